//! No node has another dial further inside than it is itself: not by a redirection, a saved address or a relay.

use futures_util::future::try_join_all;
use grano::{
    Contact, Data, DialPolicy, ErrorKind, Fleet, Node, NodeBuilder, Ref, Relay, Result, SavedRef, SecretKey,
    This,
};

use grano_vat::untyped::Raw;

use crate::machine::{on_own_machine, run};

/// From the outside in.
const PLACES: [&str; 3] = ["203.0.113.7", "10.0.0.7", "127.0.0.1"];

#[derive(Default, Data)]
struct Note(Option<SavedRef<Note>>);

#[grano::object]
impl Note {
    pub fn read(&self) {}

    pub async fn keep(this: &This<Self>, other: Ref<Note>) -> Result<()> {
        let other = Ref::save(&Ref::outright(&other)).await?;
        this.update(|note| note.0 = Some(other)).await
    }

    pub async fn read_kept(this: &This<Self>) -> Result<()> {
        this.read(|note| note.0.as_ref().unwrap().get()).await?.read().await
    }
}

fn builder() -> NodeBuilder {
    Node::builder().threads(1).saved::<Note>().follows::<Note>().allow_saved_refs::<Note>()
}

/// Its policy allows all three places.
async fn insider(builder: NodeBuilder) -> Result<Node> {
    builder.temporary().advertise(format!("{}:1", PLACES[1])).listen("0.0.0.0:0").await
}

/// For each stranger's place and each that she names, with a free port. `is_dialled` must hold unless that is further inside.
fn for_all_places(is_dialled: impl AsyncFn(&'static str, &'static str, usize) -> Result<bool>) {
    on_own_machine(async {
        run(&format!("ip address add {} dev lo; ip address add {} dev lo", PLACES[0], PLACES[1]));
        let check = async |number: usize| {
            let (stranger, named) = (number / 3, number % 3);
            let outcome = is_dialled(PLACES[stranger], PLACES[named], 7000 + 2 * number).await?;
            assert_eq!(outcome, named <= stranger, "{} names {}", PLACES[stranger], PLACES[named]);
            Ok::<_, grano::Error>(())
        };
        try_join_all((0..9).map(check)).await.map(drop)
    });
}

#[test]
fn a_host_that_has_moved_leads_neither_a_ticket_nor_a_reference_further_inside() {
    for_all_places(async |stranger, named, port| {
        let keys = [(); 2].map(|()| SecretKey::from_seed(rand::random()));
        let addresses = [format!("{stranger}:{port}"), format!("{named}:{}", port + 1)];
        let contact =
            |at: usize| vec![Contact { key: keys[at].public(), hints: vec![addresses[at].clone()] }];
        let start = async |at: usize| {
            let node = builder().temporary().key(keys[at].clone()).dial_policy(DialPolicy::Anywhere);
            node.fleet(Fleet { seeds: contact(0), nodes: contact(1) }).listen(&addresses[at]).await
        };
        let (old, new) = tokio::try_join!(start(0), start(1))?;
        let host = old.peer("host").await?;
        host.create("note", Note::default()).await?;
        let grant = host.mint::<Note>("note").outright().await?;
        let (holder, opener) = tokio::try_join!(insider(builder()), insider(builder()))?;
        let held = holder.transient_peer().open::<Note>(grant.ticket()).await?;
        old.move_peer(&host, new.key()).await?;
        let (followed, opened) =
            tokio::join!(held.read(), opener.transient_peer().open::<Note>(grant.ticket()).read());
        assert_eq!(followed.is_ok(), opened.is_ok(), "{stranger} names {named}: {followed:?}");
        Ok(opened.inspect_err(|why| assert_eq!(why.kind(), ErrorKind::NotDelivered, "{why}")).is_ok())
    });
}

#[test]
fn nor_does_the_address_that_comes_with_a_saved_reference() {
    for_all_places(async |stranger, named, port| {
        let (folder, key) = (tempfile::tempdir().unwrap(), SecretKey::from_seed(rand::random()));
        let inside = builder().temporary().advertise(format!("{}:{port}", PLACES[1]));
        let inside = inside.listen(&format!("0.0.0.0:{port}")).await?;
        let saver = inside.peer("saver").await?;
        let kept = saver.create("note", Note::default()).await?;
        let start = async |place: &str| {
            let node = builder().data_dir(folder.path()).key(key.clone()).dial_policy(DialPolicy::Anywhere);
            node.advertise(format!("{named}:{}", port + 1)).listen(&format!("{place}:{}", port + 1)).await
        };
        let outside = start(stranger).await?;
        // She is seen at her own place, though she names another.
        let there = Contact { key: inside.key(), hints: vec![format!("{stranger}:{port}")] };
        let host = outside.peer("host").await?;
        _ = host.raw().root_of(&there, there.key).call(grano_vat::Payload::call("anything")).await;
        let grant = saver.mint::<Note>("note").outright().await?;
        host.open::<Note>(grant.ticket()).keep(host.create("note", Note::default()).await?).await?;
        outside.shutdown().await;
        let _moved = start(named).await?;
        let read = kept.read_kept().await;
        Ok(read.inspect_err(|why| assert!(why.message().contains("further inside"), "{why}")).is_ok())
    });
}

#[test]
fn nor_does_a_guest_its_relay() {
    for_all_places(async |stranger, named, port| {
        let relay = builder().temporary().serve_relays().advertise(format!("{}:{port}", PLACES[1]));
        let relay = relay.listen(&format!("0.0.0.0:{port}")).await?;
        let grant = relay.peer("operator").await?.mint::<Relay>("default").outright().await?;
        let guest = builder().dial_policy(DialPolicy::Anywhere).listen(&format!("{stranger}:0")).await?;
        let peer = guest.transient_peer();
        let there = Contact { key: relay.key(), hints: vec![format!("{stranger}:{port}")] };
        _ = peer.raw().root_of(&there, there.key).call(grano_vat::Payload::call("anything")).await;
        let relay = peer.open::<Relay>(grant.ticket()).await?;
        relay.attach_guest().await?;
        let node = SecretKey::from_seed(rand::random()).public().0;
        let paths = relay.dial(node, vec![format!("{named}:{}", port + 1)]).await;
        Ok(paths.inspect_err(|why| assert!(why.message().contains("dial policy"), "{why}")).is_ok())
    });
}
