//! A grant is a membrane for foreign peers too.

mod support;

use std::sync::Arc;

use grano::testing::give;
use grano::{Any, Peer, Ref, Result, Revoker, Trace};
use grano_ocapn::Value;
use support::{Bot, Doc, Party, eventually};
use tokio::sync::Notify;

#[derive(Default, Trace)]
struct Folder {
    docs: Vec<Ref<Doc>>,
    watchers: Vec<Ref<Bot>>,
}

#[grano::object(roles(viewer))]
impl Folder {
    #[role(viewer)]
    pub fn get(&self, index: usize) -> Ref<Doc> {
        self.docs[index].clone()
    }

    pub fn add(&mut self, doc: Ref<Doc>) {
        self.docs.push(doc);
    }

    pub fn give_away(&self, index: usize) -> Ref<Doc> {
        Ref::outright(&self.docs[index])
    }

    pub fn watch(&mut self, watcher: Ref<Bot>) {
        self.watchers.push(watcher);
    }

    pub async fn forward(&self, doc: Ref<Doc>) -> Result<()> {
        self.watchers[0].keep(doc).await
    }

    pub async fn announce(&self, index: usize) -> Result<()> {
        self.watchers[0].keep(&self.docs[index]).await
    }
}

async fn is_revoked(doc: &Ref<Doc>) -> bool {
    doc.read().await.inspect_err(|error| assert!(error.message().contains("revoked"), "{error}")).is_err()
}

#[tokio::test]
async fn revoking_ends_all_that_a_foreign_peer_got_through_a_ticket() {
    // The folder's tenant may be the one that speaks OCapN, or its neighbour.
    for tenant in ["gateway", "tenant"] {
        let (bob, carol, dave, erin) =
            tokio::join!(Party::start(), Party::start(), Party::start(), Party::start());
        let host = carol.node.peer(tenant).await.unwrap();
        let native = give(&dave.peer, &dave.peer.host(Doc::default()), &host).await.unwrap();
        let foreign = carol.ocapn.open(&dave.ocapn.publish(&dave.peer.host(Doc::default()))).await.unwrap();
        let own =
            host.host(Folder { docs: vec![host.host(Doc::default()), native, foreign], watchers: vec![] });
        let grant = host.mint_for(&own, "folder").outright().await.unwrap();

        let folder = bob.ocapn.open::<Folder>(&carol.ocapn.sturdy_ref(grant.ticket()));
        let (listener, erins) = (bob.peer.host(Bot::default()), erin.peer.host(Bot::default()));
        let bot = bob.ocapn.open::<Bot>(&erin.ocapn.publish(&erins));
        folder.watch(&listener).await.unwrap();
        let (mut shared, mut given) = (Vec::new(), Vec::new());
        for index in 0..3 {
            shared.extend([folder.get(index).await.unwrap(), folder.get(index).fork().await.unwrap()]);
            bot.keep(folder.get(index).await.unwrap()).await.unwrap();
            own.announce(index).await.unwrap();
            shared.extend([erins.take().await.unwrap().unwrap(), listener.take().await.unwrap().unwrap()]);
            given.push(folder.give_away(index).await.unwrap());
        }
        for doc in &shared {
            assert!(!is_revoked(doc).await);
        }

        host.revoke(grant.id()).await.unwrap();
        for doc in &shared {
            assert!(is_revoked(doc).await);
        }
        for doc in &given {
            assert!(!is_revoked(doc).await);
        }
        assert!(own.announce(0).await.is_err() && listener.take().await.unwrap().is_none());
    }
}

#[tokio::test]
async fn a_role_binds_a_foreign_caller_and_allows_nothing_of_a_foreign_object() {
    let (bob, carol, dave) = tokio::join!(Party::start(), Party::start(), Party::start());
    let native = give(&dave.peer, &dave.peer.host(Doc::default()), &carol.peer).await.unwrap();
    let foreign = carol.ocapn.open(&dave.ocapn.publish(&dave.peer.host(Doc::default()))).await.unwrap();
    let docs = vec![carol.peer.host(Doc::default()), native.clone(), foreign];
    let own = carol.peer.host(Folder { docs, watchers: vec![] });
    let folder = bob.ocapn.open::<Folder>(&carol.ocapn.publish(&own.narrow(Folder::VIEWER)));
    let narrowed = bob.ocapn.open::<Doc>(&carol.ocapn.publish(&native.narrow(Doc::VIEWER)));

    let is_forbidden = |error: grano::Error| error.message().contains("does not allow");
    for doc in [folder.get(0), folder.get(1), narrowed] {
        doc.read().await.unwrap();
        assert!(doc.append("mine").await.is_err_and(is_forbidden));
    }
    assert!(folder.give_away(0).await.is_err_and(is_forbidden));
    assert!(folder.get(2).read().await.is_err_and(is_forbidden));
    assert_eq!(dave.ocapn.stats().sessions, 1, "Bob was introduced");
}

#[tokio::test]
async fn references_inside_promised_data_do_not_escape() {
    let (bob, carol) = (Party::start().await, Party::start().await);
    let (promise, resolver) = carol.ocapn.promise();
    let source = carol.ocapn.function(move |_| Ok(Value::List(vec![promise.clone().into()])));
    let (lent, revoker) = source.revocable().unwrap();
    let source = bob.ocapn.open::<Any>(&carol.ocapn.publish(&lent));
    let Value::List(list) = grano_ocapn::call(&source, vec![]).await.unwrap() else { panic!("not a list") };
    let Value::Ref(promise) = &list[0] else { panic!("not a promise") };
    let data = Value::List(vec![carol.peer.host(Doc::default()).cast::<Any>().into()]);
    grano_ocapn::send(&resolver, vec![Value::symbol("fulfill"), data]).unwrap();
    let Value::List(data) = bob.ocapn.settle(promise).await.unwrap() else { panic!("not a list") };
    let Value::Ref(doc) = &data[0] else { panic!("not a reference") };
    assert!(!is_revoked(&doc.clone().cast()).await);
    revoker.revoke().await;
    assert!(is_revoked(&doc.clone().cast()).await);
}

/// A folder of `host`'s behind a membrane.
fn share(host: &Peer, docs: Vec<Ref<Doc>>) -> (Ref<Folder>, Revoker) {
    host.host(Folder { docs, watchers: vec![] }).revocable().unwrap()
}

#[tokio::test]
async fn a_foreign_object_stays_behind_its_proxy_on_any_node() {
    let (bob, bridge, carol, erin) =
        tokio::join!(Party::start(), Party::start(), Party::start(), Party::start());
    let proxy = bridge.ocapn.open::<Doc>(&erin.ocapn.publish(&erin.peer.host(Doc::default()))).await.unwrap();
    for host in [&bridge.peer, &carol.peer] {
        let (folder, revoker) = share(host, vec![give(&bridge.peer, &proxy, host).await.unwrap()]);
        let native = give(host, &folder, &bob.peer).await.unwrap();
        let foreign = bob
            .ocapn
            .open::<Folder>(&bridge.ocapn.publish(&give(host, &folder, &bridge.peer).await.unwrap()));
        let docs = [native.get(0).await.unwrap(), foreign.get(0).await.unwrap()];
        assert!(!is_revoked(&docs[0]).await && !is_revoked(&docs[1]).await);
        assert_eq!(erin.ocapn.stats().sessions, 1, "Bob was introduced");
        revoker.revoke().await;
        assert!(is_revoked(&docs[0]).await && is_revoked(&docs[1]).await && !is_revoked(&proxy).await);
    }
}

/// A document that keeps its writers waiting.
#[derive(Default)]
struct Slow {
    lines: usize,
    resume: Arc<Notify>,
}

#[grano::object]
impl Slow {
    pub async fn append(&mut self, _line: String) {
        self.lines += 1;
        if self.lines == 1 {
            self.resume.notified().await;
        }
    }

    pub fn lines(&self) -> usize {
        self.lines
    }
}

#[tokio::test]
async fn a_foreign_caller_s_writes_do_not_start_at_a_third_node_after_the_revocation() {
    let (bob, carol, dave) = tokio::join!(Party::start(), Party::start(), Party::start());
    let resume = Arc::<Notify>::default();
    let slow = dave.peer.host(Slow { lines: 0, resume: resume.clone() });
    let doc = give(&dave.peer, &slow, &carol.peer).await.unwrap();
    let (folder, revoker) = share(&carol.peer, vec![doc.cast()]);
    let doc = bob.ocapn.open::<Folder>(&carol.ocapn.publish(&folder)).get(0).await.unwrap();
    let writes: Vec<_> = (0..100).map(|_| doc.append("line")).collect();
    eventually("the writes wait at Dave", || dave.peer.stats().inbox_messages == 99).await;
    eventually("the first has started", || dave.peer.stats().delivered > 0).await;
    revoker.revoke().await;
    resume.notify_one();
    for write in writes {
        write.await.unwrap_err();
    }
    assert_eq!(slow.lines().await.unwrap(), 1);
}

#[tokio::test]
async fn two_foreign_peers_behind_one_bridge_do_not_keep_each_other_s_objects() {
    let (alice, bob, bridge, carol) =
        tokio::join!(Party::start(), Party::start(), Party::start(), Party::start());
    let neighbour = bridge.node.peer("tenant").await.unwrap();
    for host in [&bridge.peer, &neighbour, &carol.peer] {
        let (folder, revoker) = share(host, vec![]);
        let link = bridge.ocapn.publish(&give(host, &folder, &bridge.peer).await.unwrap());
        let hers = alice.peer.host(Doc::default());
        alice.ocapn.open::<Folder>(&link).add(&hers).await.unwrap();
        let his = bob.ocapn.open::<Folder>(&link).get(0).await.unwrap();
        assert!(!is_revoked(&his).await);
        revoker.revoke().await;
        assert!(is_revoked(&his).await && !is_revoked(&hers).await);
    }
}

#[tokio::test]
async fn what_one_foreign_peer_brought_is_passed_to_another_only_behind_the_gate() {
    let (alice, bob, bridge, carol) =
        tokio::join!(Party::start(), Party::start(), Party::start(), Party::start());
    let (neighbour, bobs) = (bridge.node.peer("tenant").await.unwrap(), bob.peer.host(Bot::default()));
    let bot = bridge.ocapn.open::<Bot>(&bob.ocapn.publish(&bobs)).await.unwrap();
    for host in [&bridge.peer, &neighbour, &carol.peer] {
        let watchers = vec![give(&bridge.peer, &bot, host).await.unwrap()];
        let (role, revoker) = host.host(Folder { docs: vec![], watchers }).revocable().unwrap();
        let link = bridge.ocapn.publish(&give(host, &role, &bridge.peer).await.unwrap());
        let hers = alice.peer.host(Doc::default());
        alice.ocapn.open::<Folder>(&link).forward(&hers).await.unwrap();
        let his = bobs.take().await.unwrap().unwrap();
        assert!(!is_revoked(&his).await);
        revoker.revoke().await;
        assert!(is_revoked(&his).await && !is_revoked(&hers).await);
    }
}

// The promise came in through another share, so the core takes what it settles on for a reference on its way.
#[tokio::test]
async fn a_promise_brings_no_data_through_a_closed_gate() {
    let (viewer, carol) = tokio::join!(Party::start(), Party::start());
    let ((news, resolver), own) = (carol.ocapn.promise(), carol.peer.host(Folder::default()));
    own.revocable().unwrap().0.add(news.cast::<Doc>()).await.unwrap();
    let (shared, revoker) = own.revocable().unwrap();
    let folder = viewer.ocapn.open::<Folder>(&carol.ocapn.publish(&shared));
    let waiting = folder.get(0).into_ref();
    folder.watch(viewer.peer.host(Bot::default())).await.unwrap();

    revoker.revoke().await;
    grano_ocapn::send(&resolver, vec![Value::symbol("fulfill"), "secret".into()]).unwrap();
    let error = viewer.ocapn.settle(&waiting).await.unwrap_err();
    assert!(error.message().contains("revoked"), "{error}");
}
