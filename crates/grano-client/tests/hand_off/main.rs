//! A client takes each part in a hand-off, among real nodes on loopback.

mod binding;
mod reach;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use binding::{Binding, as_argument, no_arguments, plain, reference};
use grano::{ErrorKind, Interface, Node, Object, Peer, Ref, Result, Trace};
use grano_client::seam::{Command, Event, Id};

#[derive(Default, Trace)]
struct Doc(Vec<u32>);

#[grano::object]
impl Doc {
    pub fn append(&mut self, line: u32) {
        self.0.push(line);
    }

    pub fn read(&self) -> Vec<u32> {
        self.0.clone()
    }

    pub fn child(&self) -> Ref<Doc> {
        Ref::new(Doc::default())
    }
}

/// Keeps a document, and hands it on.
#[derive(Default, Trace)]
struct Desk(Option<Ref<Doc>>);

#[grano::object]
impl Desk {
    pub fn put(&mut self, doc: Option<Ref<Doc>>) {
        self.0 = doc;
    }

    pub fn take(&self) -> Option<Ref<Doc>> {
        self.0.clone()
    }

    pub async fn review(&self, doc: Ref<Doc>) -> Result<Vec<u32>> {
        doc.read().await
    }
}

/// A node with one object.
struct Site<T> {
    node: Node,
    peer: Peer,
    object: Ref<T>,
    ticket: String,
}

async fn site<T: Object<Interface = T> + Interface + Default>() -> Site<T> {
    site_of(Node::builder().temporary().listen("127.0.0.1:0").await.unwrap()).await
}

async fn site_of<T: Object<Interface = T> + Interface + Default>(node: Node) -> Site<T> {
    let peer = node.peer("host").await.unwrap();
    let object = peer.host(T::default());
    // With a membrane, what a desk hands on would end with the desk.
    let grant = peer.mint_for(&object, "object").first_contact().outright().await.unwrap();
    let ticket = grant.ticket().to_string();
    Site { node, peer, object, ticket }
}

/// Its `child` is answered after the method has returned.
fn host_doc(client: &Binding, line: u32) -> Id {
    client.host(&["read", "child"], move |client, delivery| match &*delivery.method {
        "read" => client.answer(delivery.call, plain([line])),
        _ => {
            let client = client.clone();
            tokio::spawn(async move { client.answer(delivery.call, reference(host_doc(&client, line + 1))) });
        }
    })
}

/// Leaves a reference at a desk, from which `taker` gets it by a hand-off.
async fn hand_over(client: &Arc<Binding>, doc: Id, desk: &Site<Desk>, taker: &Peer) -> Ref<Doc> {
    client.call::<()>(client.open(&desk.ticket).await, "put", as_argument(doc)).await.unwrap();
    taker.open::<Desk>(&desk.ticket.parse().unwrap()).take().await.unwrap().unwrap()
}

#[tokio::test]
async fn a_client_gives_a_reference_behind_its_earlier_messages() {
    let (alice, bob, carol) = (Binding::start().await, site::<Desk>().await, site::<Doc>().await);
    let (desk, doc) = (alice.open(&bob.ticket).await, alice.open(&carol.ticket).await);
    for line in 0..200 {
        alice.give(Command::Send { target: doc, method: "append".into(), arguments: plain([line]) }).unwrap();
    }
    assert_eq!(alice.call(desk, "review", as_argument(doc)).await, Ok(Vec::from_iter(0..200)));
}

#[tokio::test]
async fn a_client_receives_a_reference_that_outlives_its_giver() {
    let (alice, bob, carol) = (site::<Desk>().await, Binding::start().await, site::<Doc>().await);
    carol.object.append(7).await.unwrap();
    let doc = alice.peer.open::<Doc>(&carol.ticket.parse().unwrap()).await.unwrap();
    alice.object.put(Some(doc)).await.unwrap();

    let target = bob.open(&alice.ticket).await;
    let wait = bob.ask(target, "take", no_arguments());
    let doc = bob.make(|new| Command::Pipe { new, wait });
    bob.done(bob.make(|wait| Command::Settled { wait, reference: doc })).await.unwrap();
    alice.node.shutdown().await;
    assert_eq!(bob.call(doc, "read", no_arguments()).await, Ok([7]));

    let identity =
        async |reference| bob.done(bob.make(|wait| Command::Identity { wait, reference })).await.unwrap();
    assert_eq!(identity(doc).await, identity(bob.open(&carol.ticket).await).await);
    assert_ne!(identity(doc).await, identity(target).await);
    assert_ne!(identity(doc).await, plain(()));
}

#[tokio::test]
async fn a_piped_message_arrives_though_its_sender_hears_nothing() {
    let (bob, carol) = (Binding::start().await, site::<Desk>().await);
    let doc = carol.peer.host(Doc::default());
    carol.object.put(Some(doc.clone())).await.unwrap();
    let desk = bob.open(&carol.ticket).await;

    bob.is_deaf.store(true, Relaxed);
    let wait = bob.ask(desk, "take", no_arguments());
    bob.ask(desk, "take", no_arguments());
    bob.ask(bob.make(|new| Command::Pipe { new, wait }), "append", plain([7]));
    let arrival = async {
        while doc.read().await.unwrap() != [7] {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), arrival).await.unwrap();
}

#[tokio::test]
async fn a_client_hosts_an_object_that_is_handed_on() {
    let (alice, bob, carol) = (site::<Desk>().await, site::<Desk>().await, Binding::start().await);
    let object = host_doc(&carol, 7);
    let doc = hand_over(&carol, object, &alice, &bob.peer).await;
    assert_eq!(doc.read().await, Ok(vec![7]));
    assert_eq!(Ref::describe(&doc).await.unwrap().to_string(), "Doc\n  read() -> Value\n  child() -> Value");
    assert_eq!(doc.append(8).await.unwrap_err().kind(), ErrorKind::Invalid);

    alice.node.shutdown().await;
    carol.give(Command::Drop { id: object }).unwrap();
    assert_eq!(doc.read().await, Ok(vec![7]));
}

#[tokio::test]
async fn a_client_hears_when_its_last_holder_lets_go() {
    let (alice, carol) = (site::<Desk>().await, Binding::start().await);
    let (desk, object) = (carol.open(&alice.ticket).await, host_doc(&carol, 7));
    assert_eq!(carol.call(desk, "review", as_argument(object)).await, Ok([7]));
    carol.give(Command::Drop { id: object }).unwrap();
    carol
        .event(|event| matches!(event, Event::Freed { object: freed } if *freed == object).then_some(()))
        .await;
}

#[tokio::test]
async fn a_client_revokes_what_was_handed_on_and_what_it_answered_late() {
    let (alice, bob, carol) = (site::<Desk>().await, site::<Desk>().await, Binding::start().await);
    let (reference, revoker) = (host_doc(&carol, 7), carol.id());
    let shared = carol.make(|new| Command::Revocable { new, revoker, reference });
    let doc = hand_over(&carol, shared, &alice, &bob.peer).await;
    let child = doc.child().await.unwrap();
    assert_eq!(child.read().await, Ok(vec![8]));

    carol.done(carol.make(|wait| Command::Revoke { wait, revoker })).await.unwrap();
    for revoked in [doc, child] {
        assert_eq!(revoked.read().await.unwrap_err().kind(), ErrorKind::Revoked);
    }
}

#[tokio::test]
async fn a_host_hears_of_a_call_that_is_cancelled_or_timed_out() {
    let (alice, bob, carol) = (site::<Desk>().await, Binding::start().await, Binding::start().await);
    let started = Arc::new(tokio::sync::Notify::new());
    let silent = carol.host(&["read"], {
        let started = started.clone();
        move |_, _| started.notify_one()
    });
    carol.call::<()>(carol.open(&alice.ticket).await, "put", as_argument(silent)).await.unwrap();
    let (_, taken) = bob.done(bob.ask(bob.open(&alice.ticket).await, "take", no_arguments())).await.unwrap();

    for (timeout_ms, kind) in [(None, ErrorKind::Failed), (Some(2000.0), ErrorKind::TimedOut)] {
        let (target, method, arguments) = (taken[0], "read".into(), no_arguments());
        let wait = bob.make(|wait| Command::Call {
            wait,
            target,
            method,
            arguments,
            timeout_ms,
            start_within_ms: None,
        });
        started.notified().await;
        if timeout_ms.is_none() {
            bob.give(Command::Cancel { wait }).unwrap();
        }
        let call = carol
            .event(|event| if let Event::CallerGone { call, .. } = event { Some(*call) } else { None })
            .await;
        // A call that has started gets whatever its method answers.
        if timeout_ms.is_none() {
            carol.give(Command::Answer { call, result: Err((ErrorKind::Failed, "stopped".into())) }).unwrap();
        }
        assert_eq!(bob.done(wait).await, Err(kind));
    }
}

#[tokio::test]
async fn a_bad_command_is_refused_and_harms_nothing() {
    let client = Binding::start().await;
    let doc = client.host(&["read"], |client, delivery| {
        assert_eq!(client.give(Command::Turn), Err(ErrorKind::Invalid));
        let unknown = Command::Answer { call: delivery.call, result: Ok(reference(99)) };
        assert_eq!(client.give(unknown), Err(ErrorKind::Invalid));
        client.answer(delivery.call, plain(7));
    });
    assert_eq!(client.give_bytes(b"\xa7Nothing"), Err(ErrorKind::Invalid));
    for command in [
        Command::Open { wait: client.id(), ticket: "no ticket".into() },
        Command::Answer { call: doc, result: Ok(plain(())) },
        Command::Revoke { wait: client.id(), revoker: doc },
    ] {
        assert_eq!(client.give(command), Err(ErrorKind::Invalid));
    }
    assert_eq!(client.call(doc, "read", no_arguments()).await, Ok(7));
}
