//! No forward starts after its caller's break.
//!
//! Alice's call passes Bob's facet and then Carol's, all at a keeper that serves Bob, and waits at a busy document on
//! another node. The keeper loses its lease.

use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use grano::testing::{Network, give};
use grano::{Contact, Fallible, Node, Peer};

use crate::forwards::Facet;
use crate::stage::{check, is_control, offer, pause};

static LAST_LINE: AtomicU64 = AtomicU64::new(0);
/// Bob, and the node that has last served him.
static SERVED: Mutex<Option<(usize, Peer)>> = Mutex::new(None);

struct Doc;

#[grano::object]
impl Doc {
    pub async fn append(&mut self, line: u64, millis: u64) {
        LAST_LINE.store(line, SeqCst);
        pause(millis).await;
    }
}

pub async fn run() -> Fallible<()> {
    let network = Network::new();
    let keys = [(); 3].map(|()| network.key());
    let contact = |at: usize| Contact { key: keys[at].public(), hints: vec!["test.invalid:1".into()] };
    let mut nodes = Vec::new();
    for (at, key) in keys.iter().enumerate() {
        let builder =
            Node::builder().key(key.clone()).data_dir(at.to_string()).restore_with(move |bob, _| {
                *SERVED.lock().unwrap() = Some((at, bob));
                async { Ok(Doc) }
            });
        let builder = match at {
            0 => builder.keepers([contact(1), contact(2)]),
            _ => builder.keeps_for([contact(0)]),
        };
        nodes.push(network.node(builder).await?);
    }
    pause(20_000).await;
    let grant = nodes[0].peer("bob").await?.mint::<Doc>("doc").outright().await?;
    network.isolate(&nodes[0]);
    pause(30_000).await;
    let dave = network.peer().await;
    dave.open::<Doc>(grant.ticket()).await?;
    let (keeper, bob) = SERVED.lock().unwrap().take().ok_or("no keeper serves him")?;
    let carol = nodes[keeper].transient_peer();
    let alice = if is_control() { network.peer().await } else { nodes[keeper].transient_peer() };
    let doc = dave.host(Doc);
    let inner = give(&dave, &doc, &carol).await?.cast();
    let outer = Facet(offer(&carol, Facet(inner), &bob).await?.cast());
    let hers = offer(&bob, outer, &alice).await?;
    let _busy = doc.append(0, 30_000u64);
    let _call = hers.append(1, 0);
    pause(1000).await;
    network.cut(&nodes[1], &nodes[2]);
    hers.broken().await;
    let by_then = LAST_LINE.load(SeqCst);
    pause(60_000).await;
    check!(LAST_LINE.load(SeqCst) == by_then, "a forward started after her break");
    Ok(())
}
