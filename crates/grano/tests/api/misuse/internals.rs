//! A program that depends on `grano-cli` or `grano-ocapn` has the feature `internals` on, as this test does.

use grano::internals::Codec;
use grano::{Any, Node, Peer, Promise, Ref, Reply, Tracer};

fn reach(node: Node, peer: Peer, object: Ref<Any>, promise: Promise<Any>, reply: Reply<()>) {
    node.raw(); //~ private
    node.driver(); //~ private
    peer.raw(); //~ private
    object.as_cap(); //~ private
    promise.as_cap(); //~ private
    Codec::encode(&object); //~ no function or associated item
    Ref::into_cap(object); //~ private
    reply.into_raw(); //~ private
    Tracer::new(&mut |_| {}); //~ private
    peer.loaded_objects()[0].1.local_peer(); //~ no method
}
