//! The handle that keeps a ticket open.

use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Connection, ErrorKind, Grant, Node, Peer, Reconnecting, Ref};

use crate::support::{Census, Doc, eventually, identity};

/// The host has a disk, so these tests run in real time, with a short lease.
struct Scene {
    network: Network,
    _nodes: [Node; 2],
    alice: Peer,
    carol: Peer,
    doc: Ref<Doc>,
    grant: Grant,
    census: Census,
}

impl Scene {
    async fn new() -> Self {
        let (network, census) = (Network::new(), Census::default());
        let brief = || Node::builder().lease(Duration::from_secs(3)).cert_ttl(Duration::from_secs(1));
        let nodes = [network.node(brief()).await.unwrap(), network.node(brief().temporary()).await.unwrap()];
        let (alice, carol) = (nodes[0].transient_peer(), nodes[1].peer("carol").await.unwrap());
        let doc = carol.host(Doc::counted(&census));
        let grant = carol.mint_for(&doc, "doc").outright().await.unwrap();
        Self { network, _nodes: nodes, alice, carol, doc, grant, census }
    }

    fn handle(&self) -> Reconnecting<Doc> {
        self.alice.keep_open(self.grant.ticket())
    }
}

async fn opened(handle: &mut Reconnecting<Doc>) -> Ref<Doc> {
    match handle.next().await.unwrap() {
        Connection::Opened(doc) => doc,
        Connection::Broke(why) => panic!("it broke: {why}"),
    }
}

async fn broke(handle: &mut Reconnecting<Doc>) -> ErrorKind {
    match handle.next().await.unwrap() {
        Connection::Opened(_) => panic!("it opened"),
        Connection::Broke(why) => why.kind(),
    }
}

#[tokio::test]
async fn a_break_is_reported_and_mended_and_no_call_is_repeated() {
    let scene = Scene::new().await;
    let mut handle = scene.handle();
    let first = opened(&mut handle).await;
    let mut inattentive = handle.clone();

    scene.network.mute(&scene.carol, &scene.alice);
    assert_eq!(first.append("once").await.unwrap_err().kind(), ErrorKind::OutcomeUnknown);
    assert_eq!(broke(&mut handle).await, ErrorKind::NotDelivered);

    scene.network.heal();
    assert_eq!(handle.get().await.unwrap().read().await.unwrap(), ["once"]);
    assert_eq!(opened(&mut handle).await.append("twice").await.unwrap(), 2);
    assert!(first.read().await.unwrap_err().is_broken());

    assert_eq!(broke(&mut inattentive).await, ErrorKind::NotDelivered);
    assert_eq!(opened(&mut inattentive).await.read().await.unwrap(), ["once", "twice"]);
}

#[tokio::test]
async fn it_waits_for_a_host_that_is_not_there_yet() {
    let scene = Scene::new().await;
    scene.network.isolate(&scene.carol);
    let mut handle = scene.handle();
    assert!(scene.alice.open::<Doc>(scene.grant.ticket()).await.unwrap_err().is_broken());
    scene.network.heal();
    assert_eq!(opened(&mut handle).await.append("at last").await.unwrap(), 1);
}

#[tokio::test]
async fn a_revocation_ends_it() {
    let scene = Scene::new().await;
    let mut handle = scene.handle();
    opened(&mut handle).await;
    scene.carol.revoke(scene.grant.id()).await.unwrap();
    assert_eq!(broke(&mut handle).await, ErrorKind::Revoked);
    assert_eq!(handle.next().await.unwrap_err().kind(), ErrorKind::Refused);
    assert_eq!(handle.get().await.unwrap_err().kind(), ErrorKind::Refused);
}

#[tokio::test]
async fn dropping_it_releases_the_object() {
    let scene = Scene::new().await;
    let handle = scene.handle();
    // A gift from a named peer leaves its tickets working.
    let gift = identity(&give(&scene.carol, &scene.doc, &scene.alice).await.unwrap()).await;
    assert_eq!(gift, identity(&handle.get().await.unwrap()).await);
    drop((scene.doc, handle));
    eventually("the document was freed", || scene.census.alive() == 0).await;
}
