//! What goes out or comes in through a revocable reference ends with it.

use std::collections::HashMap;
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{ErrorKind, Identity, Peer, Promise, Ref, Reply, Resolver, Result, Revoker, Trace};
use tokio::time::sleep;

use crate::support::{Bot, Census, Doc, eventually, identity, offer};

#[derive(Default, Trace)]
struct Folder {
    docs: Vec<Ref<Doc>>,
    watchers: HashMap<Identity, Ref<Bot>>,
    #[trace(skip)]
    awaited: Vec<Resolver<Doc>>,
}

#[grano::object]
impl Folder {
    pub fn get(&self, index: usize) -> Ref<Doc> {
        self.docs[index].clone()
    }

    pub async fn get_slowly(&self, index: usize) -> Vec<Ref<Doc>> {
        sleep(Duration::from_millis(10)).await;
        vec![self.get(index)]
    }

    pub fn get_later(&self, index: usize) -> Reply<Ref<Doc>> {
        let doc = self.get(index);
        Reply::later(async { Ok(doc) })
    }

    pub fn next(&mut self) -> Promise<Doc> {
        let (promise, resolver) = Promise::pending();
        self.awaited.push(resolver);
        promise
    }

    pub fn add(&mut self, doc: Ref<Doc>) {
        self.awaited.drain(..).for_each(|resolver| resolver.resolve(Ok(doc.clone())));
        self.watchers.retain(|_, watcher| watcher.oneway().keep(&doc).is_ok());
        self.docs.push(doc);
    }

    pub async fn watch(&mut self, watcher: Ref<Bot>) -> usize {
        self.watchers.insert(identity(&watcher).await, watcher);
        self.watchers.len()
    }

    pub async fn unwatch(&mut self, watcher: Ref<Bot>) -> bool {
        self.watchers.remove(&identity(&watcher).await).is_some()
    }

    pub fn donate(&mut self, doc: Ref<Doc>) {
        self.docs.push(Ref::outright(&doc));
    }

    pub fn give_away(&self, index: usize) -> Ref<Doc> {
        Ref::outright(&self.docs[index])
    }

    pub fn give_away_later(&self, index: usize) -> Reply<Ref<Doc>> {
        let doc = self.get(index);
        Reply::later(async move { Ok(Ref::outright(&doc)) })
    }

    pub fn give_to(&self, index: usize, bot: Ref<Bot>) -> Reply<()> {
        Reply::later(bot.keep(Ref::outright(&self.docs[index])))
    }

    pub fn reflect(&self, doc: Ref<Doc>) -> Ref<Doc> {
        doc
    }

    pub fn fork_of(&self, doc: Ref<Doc>) -> Promise<Doc> {
        doc.fork()
    }

    pub async fn append_to_fork_of(&self, doc: Ref<Doc>) -> Result<usize> {
        doc.fork().append("line").await
    }
}

/// Holds a folder, and passes calls on to it.
#[derive(Trace)]
struct Facet(Ref<Folder>);

#[grano::object]
impl Facet {
    pub fn inner(&self) -> Ref<Folder> {
        self.0.clone()
    }

    pub fn watch(&self, watcher: Ref<Bot>) -> Reply<usize> {
        Reply::later(self.0.watch(watcher))
    }

    pub async fn watch_and_wait(&self, watcher: Ref<Bot>) -> Result<usize> {
        self.0.watch(watcher).await
    }

    pub async fn note_and_watch(&self, log: Ref<Doc>, watcher: Ref<Bot>) -> Result<usize> {
        log.append("watching").await?;
        self.0.watch(watcher).await
    }

    pub fn give_away(&self, index: usize) -> Promise<Doc> {
        self.0.give_away(index)
    }
}

/// Carol has a folder with one document of her own, and has lent it to Bob.
struct Scene {
    network: Network,
    bob: Peer,
    carol: Peer,
    own: Ref<Folder>,
    lent: Ref<Folder>,
    revoker: Revoker,
}

impl Scene {
    async fn new() -> Self {
        let network = Network::new();
        let (bob, carol) = (network.peer().await, network.peer().await);
        let own = carol.host(Folder { docs: vec![carol.host(Doc::default())], ..Folder::default() });
        let (lent, revoker) = lend(&carol, &own, &bob).await;
        Self { network, bob, carol, own, lent, revoker }
    }
}

async fn lend<T: ?Sized>(host: &Peer, object: &Ref<T>, to: &Peer) -> (Ref<T>, Revoker) {
    let (lent, revoker) = object.revocable().unwrap();
    (give(host, &lent, to).await.unwrap(), revoker)
}

/// Whether the document can be read. The only other outcome allowed is a revocation.
async fn works(doc: &Ref<Doc>) -> bool {
    doc.read().await.inspect_err(|error| assert_eq!(error.kind(), ErrorKind::Revoked, "{error}")).is_ok()
}

#[tokio::test(start_paused = true)]
async fn whatever_came_out_of_a_revoked_reference_ends_with_it() {
    let Scene { network, bob, own, lent, revoker, .. } = Scene::new().await;
    let (dave, promised) = (network.peer().await, lent.next());
    let piped = promised.fork();
    sleep(Duration::from_secs(1)).await;
    own.add(own.get(0)).await.unwrap();
    let docs = [
        lent.get(0).await.unwrap(),
        lent.get(0).fork().fork().await.unwrap(),
        lent.get_slowly(0).await.unwrap().remove(0),
        lent.get_later(0).await.unwrap(),
        promised.resolved().await.unwrap(),
        piped.await.unwrap(),
        give(&bob, &lent.get(0), &dave).await.unwrap().fork().await.unwrap(),
    ];
    let never_kept = lent.next();
    for doc in &docs {
        assert!(works(doc).await);
    }
    assert_eq!(identity(&docs[0]).await, identity(&docs[2]).await);

    revoker.revoke().await;
    for doc in &docs {
        assert!(!works(doc).await);
    }
    assert!(!works(&never_kept).await);
    assert!(works(&own.get(0)).await);
}

#[tokio::test(start_paused = true)]
async fn a_listener_hears_nothing_after_a_revocation_and_loses_what_it_was_sent() {
    let Scene { network: _network, bob, carol, own, lent, revoker, .. } = Scene::new().await;
    let (listener, other) = (bob.host(Bot::default()), bob.host(Bot::default()));
    assert_eq!((lent.watch(&listener).await, lent.watch(&other).await), (Ok(1), Ok(2)));
    assert_eq!((lent.watch(&listener).await, lent.unwatch(&other).await), (Ok(2), Ok(true)));
    own.add(carol.host(Doc::default())).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let heard = listener.first().await.unwrap();
    assert!(works(&heard).await);

    listener.forget().await.unwrap();
    revoker.revoke().await;
    own.add(carol.host(Doc::default())).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    assert!(listener.first().await.is_err() && !works(&heard).await);
    assert_eq!(own.watch(carol.host(Bot::default())).await, Ok(1), "the failed send ended the subscription");
}

#[tokio::test(start_paused = true)]
async fn what_came_in_is_guarded_for_its_holder_and_handed_on_behind_the_gate() {
    let Scene { network, bob, carol, own, lent, revoker } = Scene::new().await;
    let (dave, bobs) = (network.peer().await, bob.host(Doc::default()));
    lent.add(&bobs).await.unwrap();
    let held = own.get(1).await.unwrap();
    let (fork, watcher) = (held.fork().await.unwrap(), held.broken());
    let (daves, daves_fork) =
        (give(&carol, &held, &dave).await.unwrap(), give(&carol, &fork, &dave).await.unwrap());
    assert!(works(&held).await && works(&fork).await && works(&daves).await && works(&daves_fork).await);

    revoker.revoke().await;
    assert!(!works(&held).await && !works(&fork).await);
    assert_eq!(watcher.await.kind(), ErrorKind::Revoked);
    assert!(!works(&daves).await && !works(&daves_fork).await && works(&bobs).await);
}

#[tokio::test(start_paused = true)]
async fn calls_on_a_guarded_reference_are_still_pipelined() {
    let Scene { network, bob, carol, own, lent, .. } = Scene::new().await;
    let census = Census::default();
    lent.add(bob.host(Doc::counted(&census))).await.unwrap();
    let held = own.get(1).await.unwrap();
    network.mute(&bob, &carol);
    let _chain = held.fork().fork().fork();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(census.alive(), 4, "every call arrived, although no answer did");
}

#[tokio::test(start_paused = true)]
async fn another_peers_object_is_itself_until_the_share_ends() {
    for is_neighbour in [false, true] {
        let network = Network::new();
        let node = network.node(grano::Node::builder()).await.unwrap();
        let (bob, carol, census) = (network.peer().await, node.transient_peer(), Census::default());
        let dave = if is_neighbour { node.transient_peer() } else { network.peer().await };
        let daves = dave.host(Folder { docs: vec![dave.host(Doc::counted(&census))], ..Folder::default() });
        let facet = carol.host(Facet(give(&dave, &daves, &carol).await.unwrap()));
        let (lent, revoker) = lend(&carol, &facet, &bob).await;

        let (folder, listener) = (lent.inner().await.unwrap(), bob.host(Bot::default()));
        assert_eq!((identity(&folder).await, Ref::host(&folder)), (identity(&daves).await, Some(dave.key())));
        assert_eq!(Ref::describe(&folder).await, Ref::describe(&daves).await);
        assert_eq!((folder.watch(&listener).await, folder.watch(&listener).await), (Ok(1), Ok(1)));
        let (doc, fork) = (folder.get(0).await.unwrap(), folder.get(0).fork().await.unwrap());
        assert_eq!(identity(&doc.itself()).await, identity(&doc).await);
        assert_eq!(identity(&folder.reflect(&doc)).await, identity(&doc).await);
        let given_away = folder.give_away(0).await.unwrap();
        let lines: Vec<_> = (0..2000).map(|line| format!("{line:>2000}")).collect();
        lines.iter().for_each(|line| fork.oneway().append(line).unwrap());
        assert!(fork.read().await.unwrap() == lines);
        daves.add(daves.get(0)).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let heard = listener.first().await.unwrap();
        assert!(works(&heard).await);
        listener.forget().await.unwrap();

        revoker.revoke().await;
        for doc in [&doc, &fork, &heard] {
            assert!(!works(doc).await);
        }
        assert!(works(&given_away).await, "Dave may give his own for good");
        daves.add(daves.get(0)).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        assert_eq!(census.alive(), 1, "the fork is freed under its dead reference");
        sleep(Duration::from_secs(1)).await;
        assert!(listener.first().await.is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn another_peers_object_breaks_and_is_revoked_as_if_its_host_had_given_it() {
    let Scene { network, carol, own, lent, .. } = Scene::new().await;
    let dave = network.peer().await;
    let (daves, revoker) = lend(&dave, &dave.host(Doc::default()), &carol).await;
    own.add(daves).await.unwrap();
    own.add(offer(&dave, Doc::default(), &carol).await).await.unwrap();
    let (revoked, cut_off) = (lent.get(1).await.unwrap(), lent.get(2).await.unwrap());
    revoker.revoke().await;
    assert!(!works(&revoked).await && works(&cut_off).await);
    assert_eq!(revoked.broken().await.kind(), ErrorKind::Revoked);
    network.isolate(&dave);
    assert!(cut_off.broken().await.is_broken());
    assert!(works(&lent.get(0)).await);
}

#[tokio::test(start_paused = true)]
async fn a_reference_that_is_given_or_kept_outright_outlasts_the_share() {
    let Scene { network: _network, bob, own, lent, revoker, .. } = Scene::new().await;
    let bot = bob.host(Bot::default());
    lent.donate(bob.host(Doc::default())).await.unwrap();
    lent.give_to(0, &bot).await.unwrap();
    let (mine, later) = (lent.give_away(0).await.unwrap(), lent.give_away_later(0).await.unwrap());
    // It was outright for the call that kept it, and for no other.
    let donated = lent.get(1).await.unwrap();

    revoker.revoke().await;
    for doc in [mine, later, bot.first().await.unwrap(), own.get(1).await.unwrap()] {
        assert!(works(&doc).await);
    }
    assert!(!works(&donated).await);
}

#[tokio::test(start_paused = true)]
async fn outright_removes_no_gate_that_a_reference_has() {
    let Scene { network: _network, bob, carol, own, lent, revoker, .. } = Scene::new().await;
    let shared = lent.get(0).await.unwrap();
    // Bob tries another share of Carol's folder, a box of his own, and a facet whose folder gives outright.
    let (other, _kept) = lend(&carol, &own, &bob).await;
    other.donate(&shared).await.unwrap();
    let bobs_box = bob.host(Folder::default());
    bobs_box.donate(&shared).await.unwrap();
    let (facet, facets_revoker) = lend(&carol, &carol.host(Facet(own.clone())), &bob).await;
    let through_facet = facet.give_away(0).await.unwrap();
    other.add(bob.host(Doc::default())).await.unwrap();
    let laundered = [lent.give_away(1).await.unwrap(), other.give_away(1).await.unwrap()];

    revoker.revoke().await;
    for doc in laundered.iter().chain([&bobs_box.give_away(0).await.unwrap(), &own.get(1).await.unwrap()]) {
        assert!(!works(doc).await);
    }
    assert!(works(&through_facet).await);
    facets_revoker.revoke().await;
    assert!(!works(&through_facet).await);
}

#[tokio::test(start_paused = true)]
async fn a_method_that_meets_a_revoked_reference_has_still_run() {
    let Scene { network: _network, bob, lent, revoker, .. } = Scene::new().await;
    let (facet, bot, log) = (bob.host(Facet(lent)), bob.host(Bot::default()), bob.host(Doc::default()));
    revoker.revoke().await;
    for call in [facet.watch(&bot), facet.watch_and_wait(&bot), facet.note_and_watch(&log, &bot)] {
        assert_eq!(call.await, Err(grano::Error::failed("revoked by its host")));
    }
    assert!(!works(&facet.give_away(0)).await);
}

#[tokio::test(start_paused = true)]
async fn a_call_that_ran_does_not_fail_as_revoked_when_the_promise_that_it_returned_is() {
    let Scene { network: _network, lent, revoker, .. } = Scene::new().await;
    let promised = lent.next();
    sleep(Duration::from_secs(1)).await;
    revoker.revoke().await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(promised.await.unwrap_err().kind(), ErrorKind::Failed);
    assert_eq!(lent.next().await.unwrap_err().kind(), ErrorKind::Revoked);
}

#[tokio::test(start_paused = true)]
async fn a_reference_that_goes_back_and_forth_gathers_nothing() {
    let Scene { network: _network, bob, carol, own, lent, .. } = Scene::new().await;
    own.add(offer(&bob, Doc::default(), &carol).await).await.unwrap();
    for first in [0, 1] {
        let mut doc = lent.get(first).await.unwrap();
        for round in 0..1500 {
            lent.add(&doc).await.unwrap();
            doc = lent.get(2 + 1500 * first + round).await.unwrap();
        }
        assert_eq!(identity(&doc).await, identity(&lent.get(first)).await);
        assert_eq!(lent.append_to_fork_of(&doc).await, Ok(1));
        assert!(works(&lent.fork_of(&doc)).await);
    }
    assert!(carol.stats().exports < 20 && carol.stats().objects < 20, "{:?}", carol.stats());
}

#[tokio::test(start_paused = true)]
async fn a_chain_of_shares_is_cut_from_any_link_and_has_a_limit() {
    let Scene { network: _network, bob, carol, own, .. } = Scene::new().await;
    let mut chain = vec![own.revocable().unwrap()];
    let error = loop {
        match chain.last().unwrap().0.revocable() {
            Ok(link) => chain.push(link),
            Err(error) => break error,
        }
    };
    assert_eq!((chain.len(), error.kind()), (1024, ErrorKind::Overloaded));
    let mut docs = Vec::new();
    for link in [49, 50, 1023] {
        docs.push(give(&carol, &chain[link].0, &bob).await.unwrap().get(0).await.unwrap());
    }
    chain[50].1.revoke().await;
    assert!(works(&docs[0]).await && !works(&docs[1]).await && !works(&docs[2]).await);
}

#[tokio::test(start_paused = true)]
async fn cycles_through_guards_and_gates_are_freed() {
    let network = Network::new();
    let node = network.node(grano::Node::builder()).await.unwrap();
    let (carol, dave, census) = (node.transient_peer(), node.transient_peer(), Census::default());
    for host in [&carol, &dave] {
        // The folder holds the bot behind a guard, and the bot's `Doc` is really that folder, behind the gate.
        let folder = host.host(Folder { docs: vec![host.host(Doc::counted(&census))], ..Folder::default() });
        let lent = carol.host(Facet(folder)).revocable().unwrap().0.inner().await.unwrap();
        let bot = carol.host(Bot::default());
        bot.keep(lent.clone().cast::<Doc>()).await.unwrap();
        lent.watch(bot).await.unwrap();
    }
    assert_eq!(census.alive(), 2);
    eventually("both cycles are freed", || census.alive() == 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_dead_reference_keeps_its_identity_and_its_error_but_not_its_object() {
    let (network, census) = (Network::new(), Census::default());
    let (alice, bob, carol) = (network.peer().await, network.peer().await, network.peer().await);
    let (kept, dropped) = (carol.host(Doc::counted(&census)), carol.host(Doc::counted(&census)));
    let mut dead = Vec::new();
    for doc in [kept.clone(), dropped] {
        let (lent, revoker) = lend(&carol, &doc, &alice).await;
        revoker.revoke().await;
        dead.push((identity(&doc).await, lent));
    }
    sleep(Duration::from_secs(60)).await;
    assert_eq!(census.alive(), 1);
    for (was, hers) in dead {
        let (his, home) =
            (give(&alice, &hers, &bob).await.unwrap(), give(&alice, &hers, &carol).await.unwrap());
        for doc in [hers, his, home] {
            assert_eq!(doc.read().await.unwrap_err().kind(), ErrorKind::Revoked);
            assert_eq!(identity(&doc).await, was);
        }
    }
    assert!(works(&give(&carol, &kept, &alice).await.unwrap()).await);
}
