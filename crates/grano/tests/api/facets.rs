//! A message that a facet forwards is still its caller's: it has her gates, her deadline and her credit.

use std::sync::Arc;
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{
    Bytes, CallOptions, Data, Error, ErrorKind, Forward, Node, Peer, Promise, Quotas, Ref, Reply, Resolver,
    Result, Trace, Unsaved,
};
use grano_vat::untyped::AsCap;
use grano_vat::{Gate, GateSpec, Gates};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);
const PAGE: usize = 256 << 10;

#[derive(Clone, Default, Trace)]
struct Doc {
    #[trace(skip)]
    lines: Arc<Mutex<Vec<usize>>>,
    /// Each waiting poll holds a copy.
    #[trace(skip)]
    polls: Arc<()>,
}

#[grano::object]
impl Doc {
    pub fn append(&mut self, number: usize, _line: Bytes) {
        self.lines.lock().push(number);
    }

    pub fn len(&self) -> usize {
        self.lines.lock().len()
    }

    /// How many shares a ticket that it minted would be under.
    pub fn shares(&self) -> Result<usize> {
        Ok(grano_vat::turn::membranes()?.innermost().len())
    }

    pub fn fork(&self) -> Ref<Doc> {
        Ref::new(Doc::default())
    }

    pub fn poll(&self) -> Reply<()> {
        let waiting = self.polls.clone();
        Reply::later(async move {
            let _waiting = waiting;
            std::future::pending().await
        })
    }

    pub async fn stay_busy(&mut self) {
        sleep(2 * SECOND).await;
    }

    pub async fn write_slowly(&mut self, _line: Bytes) {
        sleep(SECOND / 100).await;
    }

    pub async fn call_back(&mut self, role: Ref<Role>) -> Result<()> {
        sleep(SECOND).await;
        role.ping().await
    }

    pub async fn sign(&mut self, role: Ref<Role>, number: usize) -> Result<()> {
        role.oneway().append(number, 0usize)?;
        role.ping().await
    }
}

#[derive(Default, Data)]
struct Role {
    doc: Unsaved<Option<Ref<Doc>>>,
}

#[grano::object]
impl Role {
    fn doc(&self) -> &Ref<Doc> {
        self.doc.as_ref().unwrap()
    }

    pub fn point_at(&mut self, doc: Ref<Doc>) {
        *self.doc = Some(doc);
    }

    pub fn ping(&self) {}

    pub fn append(&self, number: usize, length: usize) -> Forward<()> {
        self.doc().forward().append(number, Bytes::from(vec![0; length]))
    }

    pub fn write_slowly(&self) -> Forward<()> {
        self.doc().forward().write_slowly(Bytes::default())
    }

    pub fn shares(&self) -> Forward<usize> {
        self.doc().forward().shares()
    }

    pub fn fork(&self) -> Forward<Ref<Doc>> {
        self.doc().forward().fork()
    }

    pub fn poll(&self) -> Forward<()> {
        self.doc().forward().poll()
    }

    pub fn len(&self, guess: Option<usize>) -> Forward<usize> {
        guess.map_or_else(|| self.doc().forward().len(), Forward::now)
    }

    pub fn own_len(&self) -> Reply<usize> {
        Reply::later(self.doc().len())
    }
}

/// Where a peer is, as seen from Carol, who hosts the role.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Place {
    Carol,
    Neighbour,
    Far,
}

const PLACES: [Place; 3] = [Place::Carol, Place::Neighbour, Place::Far];

/// Carol's role in front of Dave's document.
struct Scene {
    network: Network,
    node: Node,
    carol: Peer,
    dave: Peer,
    doc: Doc,
    own: Ref<Doc>,
    role: Ref<Role>,
}

impl Scene {
    async fn new(of_doc: Place) -> Scene {
        let network = Network::new();
        let quotas = Quotas { inbox_bytes: 4 << 20, ..Quotas::default() };
        let node = network.node(Node::builder().quotas(quotas).temporary().saved::<Role>()).await.unwrap();
        let (carol, doc) = (node.peer("carol").await.unwrap(), Doc::default());
        let dave = peer(&network, &node, &carol, of_doc).await;
        let own = dave.host(doc.clone());
        let role = carol.host(Role { doc: Unsaved(Some(give(&dave, &own, &carol).await.unwrap())) });
        Scene { network, node, carol, dave, doc, own, role }
    }

    async fn save_role(&mut self) {
        self.role = self.carol.create("editor", Role::default()).await.unwrap();
        self.role.point_at(give(&self.dave, &self.own, &self.carol).await.unwrap()).await.unwrap();
    }

    /// A new peer there, and its reference to `role`.
    async fn holder(&self, place: Place, role: &Ref<Role>) -> (Peer, Ref<Role>) {
        let holder = peer(&self.network, &self.node, &self.carol, place).await;
        let role = give(&self.carol, role, &holder).await.unwrap();
        (holder, role)
    }

    fn lines(&self) -> Vec<usize> {
        self.doc.lines.lock().clone()
    }

    fn polls(&self) -> usize {
        Arc::strong_count(&self.doc.polls) - 2
    }
}

async fn peer(network: &Network, node: &Node, carol: &Peer, place: Place) -> Peer {
    match place {
        Place::Carol => carol.clone(),
        Place::Neighbour => node.transient_peer(),
        Place::Far => network.peer().await,
    }
}

fn each_pair() -> impl Iterator<Item = (Place, Place)> {
    PLACES.into_iter().flat_map(|of_doc| PLACES.map(|of_alice| (of_doc, of_alice)))
}

#[tokio::test(start_paused = true)]
async fn no_forward_starts_after_its_caller_s_revocation() {
    for (of_doc, is_first_contact) in PLACES.into_iter().flat_map(|place| [(place, false), (place, true)]) {
        let mut it = Scene::new(of_doc).await;
        it.save_role().await;
        let mint = it.carol.mint_for(&it.role, "editor");
        let grant = if is_first_contact { mint.first_contact() } else { mint }.outright().await.unwrap();
        let alice = it.network.peer().await;
        let role = alice.open::<Role>(grant.ticket()).await.unwrap();
        role.append(0usize, 0usize).await.unwrap();

        let busy = it.own.stay_busy();
        role.oneway().append(1usize, 0usize).unwrap();
        // More than there is room for, so that some are parked and some wait behind those.
        let writes: Vec<_> = (2..50usize).map(|number| role.append(number, PAGE)).collect();
        sleep(SECOND / 2).await;
        let began = Instant::now();
        it.carol.revoke(grant.id()).await.unwrap();
        assert!(began.elapsed() < SECOND, "the revocation waited for the document");

        busy.await.unwrap();
        for write in writes {
            assert!(write.await.is_err());
        }
        assert_eq!(it.lines(), [0], "at {of_doc:?}");
        it.role.append(1usize, 0usize).await.expect("others still have access");
    }
}

#[tokio::test(start_paused = true)]
async fn a_forward_s_result_is_its_caller_s_and_ends_with_her_access() {
    for (of_doc, of_alice) in each_pair() {
        let it = Scene::new(of_doc).await;
        let (share, revoker) = it.role.revocable().unwrap();
        let (_alice, role) = it.holder(of_alice, &share).await;
        let fork = role.fork();
        assert_eq!((fork.len().await, role.len(None::<usize>).await), (Ok(0), Ok(0)));
        assert_eq!(role.len(Some(7usize)).await, Ok(7));
        revoker.revoke().await;
        assert_eq!(fork.len().await.unwrap_err().kind(), ErrorKind::Revoked, "{of_doc:?}, {of_alice:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_forward_keeps_its_caller_s_deadline_and_can_be_cancelled() {
    for (of_doc, of_alice) in each_pair() {
        let it = Scene::new(of_doc).await;
        let (_alice, role) = it.holder(of_alice, &it.role).await;
        let busy = it.own.stay_busy();
        let late = CallOptions::new().start_by(Instant::now() + SECOND).apply(|| role.append(0usize, 0usize));
        let (withdrawn, canceller) = CallOptions::new().cancellable(|| role.append(1usize, 0usize));
        let kept = role.append(2usize, 0usize);
        sleep(SECOND / 2).await;
        canceller.cancel();

        busy.await.unwrap();
        kept.await.unwrap();
        let kinds = [late.await, withdrawn.await].map(|outcome| outcome.unwrap_err().kind());
        assert_eq!((kinds, it.lines()), ([ErrorKind::Cancelled; 2], vec![2]), "{of_doc:?}, {of_alice:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_forwarded_poll_ends_when_its_caller_gives_up_or_is_cut_off() {
    for of_doc in PLACES {
        let it = Scene::new(of_doc).await;
        let (alice, role) = it.holder(Place::Far, &it.role).await;
        let _polls = (CallOptions::new().timeout(2 * SECOND).apply(|| role.poll()), role.poll());
        sleep(SECOND).await;
        assert_eq!(it.polls(), 2);
        sleep(2 * SECOND).await;
        assert_eq!(it.polls(), 1);
        it.network.isolate(&alice);
        sleep(30 * SECOND).await;
        assert_eq!(it.polls(), 0, "at {of_doc:?}");
    }
}

/// 200 small messages become 50 MiB, and an inbox holds 4.
#[tokio::test(start_paused = true)]
async fn forwards_that_find_no_room_wait_and_hold_up_only_their_sender() {
    for ((of_doc, of_alice), is_saved) in each_pair().flat_map(|pair| [(pair, false), (pair, true)]) {
        let (mut it, case) = (Scene::new(of_doc).await, format!("{of_doc:?}, {of_alice:?}, {is_saved}"));
        if is_saved {
            it.save_role().await;
        }
        let (_alice, role) = it.holder(of_alice, &it.role).await;
        let (_bob, bobs) = it.holder(Place::Far, &it.role).await;
        let busy = it.own.stay_busy();
        (0..200usize).try_for_each(|number| role.oneway().append(number, PAGE)).unwrap();
        let last = role.append(200usize, PAGE);
        sleep(SECOND).await;

        timeout(SECOND / 2, bobs.ping()).await.expect("another sender waits").unwrap();
        let taken = [&it.carol, &it.dave].map(|it| it.stats().inbox_bytes + it.stats().waiting_bytes);
        // Another node takes 8 MiB of large messages for one object.
        let most = if of_doc == Place::Far { 9 << 20 } else { 4 << 20 };
        assert!(taken.iter().all(|&bytes| bytes < most), "{case}: {taken:?}");
        busy.await.unwrap();
        last.await.unwrap();
        assert!(it.lines().into_iter().eq(0..=200), "{case}: {:?}", it.lines());
    }
}

#[tokio::test(start_paused = true)]
async fn a_sender_who_waits_for_room_at_a_facet_is_slowed_to_its_target_s_pace() {
    for of_alice in PLACES {
        let it = Scene::new(Place::Carol).await;
        let (_alice, role) = it.holder(of_alice, &it.role).await;
        let (began, _busy) = (Instant::now(), it.own.stay_busy());
        for number in 0..60_000usize {
            role.ready().await;
            role.oneway().append(number, 0usize).unwrap();
        }
        assert!(began.elapsed() >= 2 * SECOND, "{of_alice:?} never waited");
        assert_eq!(role.len(None::<usize>).await, Ok(60_000));
    }
}

#[tokio::test(start_paused = true)]
async fn the_target_s_call_back_passes_the_messages_that_wait_for_it() {
    for (of_doc, of_alice) in each_pair() {
        let it = Scene::new(of_doc).await;
        let (_alice, role) = it.holder(of_alice, &it.role).await;
        let calling = it.own.call_back(give(&it.carol, &it.role, &it.dave).await.unwrap());
        (0..40usize).try_for_each(|number| role.oneway().append(number, PAGE)).unwrap();
        timeout(10 * SECOND, calling).await.expect("each waits for the other").unwrap();
        assert_eq!(role.len(None::<usize>).await, Ok(40), "{of_doc:?}, {of_alice:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_recipient_does_not_pass_his_giver_s_parked_forwards() {
    for (of_alice, of_bob) in each_pair() {
        let it = Scene::new(Place::Neighbour).await;
        let (alice, role) = it.holder(of_alice, &it.role).await;
        let (bob, _busy) = (peer(&it.network, &it.node, &it.carol, of_bob).await, it.own.stay_busy());
        (0..40usize).try_for_each(|number| role.oneway().append(number, PAGE)).unwrap();
        sleep(SECOND / 2).await;
        let bobs = give(&alice, &role, &bob).await.unwrap();
        assert_eq!(bobs.own_len().await, Ok(40), "{of_alice:?}, {of_bob:?}");
    }
}

/// The first forward through a gate waits until the document's node holds that, and the facet's own call need not.
#[tokio::test(start_paused = true)]
async fn her_next_message_does_not_pass_a_forward_that_waits_for_her_gates() {
    let it = Scene::new(Place::Far).await;
    let (share, _revoker) = it.role.revocable().unwrap();
    let (_alice, role) = it.holder(Place::Far, &share).await;
    for count in 1..=2usize {
        role.oneway().append(count, 0usize).unwrap();
        assert_eq!(role.own_len().await, Ok(count));
        // By then the gated reference has been let go.
        sleep(60 * SECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_forward_keeps_no_object_that_its_facet_has_let_go() {
    let it = Scene::new(Place::Far).await;
    let (share, _revoker) = it.role.revocable().unwrap();
    share.append(0usize, 0usize).await.unwrap();
    it.role.point_at(it.carol.host(Doc::default())).await.unwrap();
    drop(it.own);
    sleep(60 * SECOND).await;
    assert_eq!(Arc::strong_count(&it.doc.polls), 1);
}

#[tokio::test(start_paused = true)]
async fn parked_forwards_outlast_their_sender_s_stop_and_their_facet_s() {
    for (of_doc, stops_facet) in PLACES.into_iter().flat_map(|place| [(place, false), (place, true)]) {
        let it = Scene::new(of_doc).await;
        let (alices, (share, _revoker)) =
            (it.network.node(Node::builder()).await.unwrap(), it.role.revocable().unwrap());
        let role = give(&it.carol, &share, &alices.transient_peer()).await.unwrap();
        let _busy = it.own.stay_busy();
        (0..100usize).try_for_each(|number| role.oneway().append(number, PAGE)).unwrap();
        sleep(SECOND / 2).await;
        let _ = if stops_facet { it.node.shutdown().await } else { alices.shutdown().await };
        sleep(10 * SECOND).await;
        assert!(it.doc.lines.lock().iter().copied().eq(0..100), "{of_doc:?}, {stops_facet}");
    }
}

/// The role's own reference still works, so a later forward would find a new way there.
#[tokio::test(start_paused = true)]
async fn no_forward_passes_one_that_was_lost_when_its_target_s_node_lost_the_gate_s() {
    let it = Scene::new(Place::Far).await;
    let (erin, alice) = (it.network.peer().await, it.network.peer().await);
    let folder = erin.host(Folder(give(&it.carol, &it.role, &erin).await.unwrap()));
    let (share, _revoker) = folder.revocable().unwrap();
    let role = give(&erin, &share, &alice).await.unwrap().role().await.unwrap();
    role.append(0usize, 0usize).await.unwrap();

    it.network.cut(&erin, &it.dave);
    for number in 1..60usize {
        let _ = role.oneway().append(number, 0usize);
        sleep(SECOND).await;
        if number == 30 {
            it.network.heal();
        }
    }
    let lines = it.lines();
    assert!(lines.iter().copied().eq(0..lines.len()), "{lines:?}");
    assert!(lines.len() == 60 || Ref::failure(&role).is_some(), "she is not told");
}

#[derive(Trace)]
struct Folder(Ref<Role>);

#[grano::object]
impl Folder {
    pub fn role(&self) -> Ref<Role> {
        self.0.clone()
    }
}

#[tokio::test(start_paused = true)]
async fn a_forward_gets_its_turn_at_a_target_that_others_keep_full() {
    for of_doc in PLACES {
        let it = Scene::new(of_doc).await;
        let (_alice, role) = it.holder(Place::Far, &it.role).await;
        let doc = give(&it.dave, &it.own, &it.carol).await.unwrap();
        // Each of these has a call waiting at all times.
        let writer = async || loop {
            doc.write_slowly(Bytes::from(vec![0; 30 << 10])).await.unwrap();
        };
        let writers = futures_util::future::join_all(
            (0..if of_doc == Place::Far { 100 } else { 50 }).map(|_| writer()),
        );
        let forwards = async {
            sleep(SECOND).await;
            (0..20usize).try_for_each(|number| role.oneway().append(number, PAGE / 2)).unwrap();
            timeout(30 * SECOND, role.len(None::<usize>)).await.expect("it starves")
        };
        tokio::select! {
            _ = writers => unreachable!(),
            len = forwards => assert_eq!(len, Ok(20), "at {of_doc:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn large_forwards_wait_for_room_in_a_small_inbox_on_another_node() {
    let (network, doc) = (Network::new(), Doc::default());
    let quotas = Quotas { inbox_bytes: 4 << 20, ..Quotas::default() };
    let node = network.node(Node::builder().quotas(quotas)).await.unwrap();
    let (alice, carol, dave) = (network.peer().await, network.peer().await, node.transient_peer());
    let own = dave.host(doc.clone());
    let role = carol.host(Role { doc: Unsaved(Some(give(&dave, &own, &carol).await.unwrap())) });
    let (alices, _busy) = (give(&carol, &role, &alice).await.unwrap(), own.stay_busy());

    (0..100usize).for_each(|number| alices.oneway().append(number, PAGE).unwrap());
    sleep(30 * SECOND).await;
    assert_eq!(role.append(100usize, 0usize).await, Ok(()));
    assert_eq!(*doc.lines.lock(), Vec::from_iter(0..=100));
}

#[tokio::test(start_paused = true)]
async fn a_target_that_is_handed_its_facet_neither_passes_the_giver_nor_waits_for_ever() {
    for (of_doc, of_alice) in each_pair().filter(|(of_doc, _)| *of_doc != Place::Far) {
        let it = Scene::new(of_doc).await;
        let (alice, role) = it.holder(of_alice, &it.role).await;
        let (doc, _busy) = (give(&it.dave, &it.own, &alice).await.unwrap(), it.own.stay_busy());
        (0..12usize).try_for_each(|number| role.oneway().append(number, PAGE)).unwrap();
        sleep(SECOND / 2).await;
        timeout(20 * SECOND, doc.sign(&role, 12usize)).await.expect("each waits for the other").unwrap();
        role.len(None::<usize>).await.unwrap();
        assert_eq!(it.lines(), Vec::from_iter(0..=12), "{of_doc:?}, {of_alice:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_parked_forward_holds_no_bystander_however_much_its_tenant_hands_out() {
    let it = Scene::new(Place::Neighbour).await;
    let ((alice, role), (_bob, bobs)) =
        (it.holder(Place::Far, &it.role).await, it.holder(Place::Far, &it.role).await);
    let (doc, resolver) = Promise::<Doc>::pending();
    it.role.point_at(doc).await.unwrap();
    (0..12usize).try_for_each(|number| role.oneway().append(number, PAGE)).unwrap();
    let (mut reads, other) =
        (Vec::new(), give(&it.carol, &it.carol.host(Doc::default()), &alice).await.unwrap());
    for _ in 0..3 {
        reads.push(give(&alice, &role, &it.network.peer().await).await.unwrap().own_len());
        futures_util::future::try_join_all((0..1100).map(async |_| other.fork().await)).await.unwrap();
    }
    timeout(SECOND, bobs.ping()).await.expect("he waits for her").unwrap();
    resolver.resolve(give(&it.dave, &it.own, &it.carol).await);
    for read in reads {
        assert_eq!(read.await, Ok(12));
    }
}

#[derive(Trace)]
struct Draft(Ref<Doc>, #[trace(skip)] Option<Resolver<Doc>>);

#[grano::object]
impl Draft {
    pub fn len(&self) -> Forward<usize> {
        self.0.forward().len()
    }

    pub fn choose(&mut self) {
        self.1.take().unwrap().resolve(Ok(Ref::new(Doc::default())));
    }
}

#[tokio::test(start_paused = true)]
async fn a_forward_on_a_promise_gives_way_to_the_call_that_resolves_it() {
    for place in PLACES {
        let (it, (doc, resolver)) = (Scene::new(Place::Carol).await, Promise::<Doc>::pending());
        let (share, _revoker) = it.carol.host(Draft(doc.into_ref(), Some(resolver))).revocable().unwrap();
        let draft =
            give(&it.carol, &share, &peer(&it.network, &it.node, &it.carol, place).await).await.unwrap();
        let mut first = draft.len();
        timeout(200 * SECOND, &mut first).await.expect_err("it holds up nothing yet");
        timeout(100 * SECOND, draft.choose()).await.expect("each waits for the other").unwrap();
        assert_eq!(first.await.unwrap_err().kind(), ErrorKind::Overloaded);
        assert_eq!(draft.len().await, Ok(0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_first_contact_gate_ends_forwards_and_nothing_that_they_return() {
    for (of_doc, of_bob) in each_pair() {
        let it = Scene::new(of_doc).await;
        let (bob, role) = it.holder(of_bob, &it.role).await;
        let bobs = give(&bob, &bob.host(Role { doc: Unsaved(Some(role.cast())) }), &it.carol).await.unwrap();
        let share = Gate::new(GateSpec { tag: 2, is_membrane: true, ..GateSpec::default() });
        let parents = Gates::default().with(&share).unwrap();
        let gate = Gate::new(GateSpec { tag: 1, parents, ..GateSpec::default() });
        let desk = it.carol.host(Role { doc: Unsaved(Some(bobs.cast())) }).as_cap().through(&gate).unwrap();
        let (_alice, desk) = it.holder(Place::Far, &Ref::from_cap(desk)).await;
        let fork = desk.fork().await.unwrap();
        assert_eq!(desk.shares().await, Ok(1), "{of_doc:?}, {of_bob:?}");

        let (busy, late) = (it.own.stay_busy(), desk.append(0usize, 0usize));
        sleep(SECOND / 2).await;
        gate.close(Error::new(ErrorKind::Revoked, "revoked"));
        gate.drained().await;
        assert!(busy.await.is_ok() && late.await.is_err());
        assert_eq!((fork.len().await, it.own.len().await), (Ok(0), Ok(0)), "{of_doc:?}, {of_bob:?}");

        share.close(Error::new(ErrorKind::Revoked, "revoked"));
        share.drained().await;
        assert_eq!(
            fork.len().await.map_err(|it| it.kind()),
            Err(ErrorKind::Revoked),
            "{of_doc:?}, {of_bob:?}"
        );
    }
}

#[derive(Trace)]
struct Shelf(Option<Ref<Shelf>>);

#[grano::object]
impl Shelf {
    pub fn itself(&self) -> Ref<Shelf> {
        grano::this()
    }

    pub fn put(&mut self, item: Ref<Shelf>) {
        self.0 = Some(item);
    }

    pub fn inner(&self) -> Forward<Ref<Shelf>> {
        self.0.as_ref().unwrap().forward().itself()
    }

    pub fn put_in_inner(&self, item: Ref<Shelf>) -> Forward<()> {
        self.0.as_ref().unwrap().forward().put(item)
    }
}

#[tokio::test(start_paused = true)]
async fn a_target_keeps_its_own_reference_that_comes_back_through_another_s_facet() -> Result<()> {
    for (place, is_membrane) in
        [Place::Far, Place::Neighbour].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let it = Scene::new(place).await;
        let (shelf, gate) =
            (it.dave.host(Shelf(None)), Gate::new(GateSpec { tag: 1, is_membrane, ..GateSpec::default() }));
        let facet = it.carol.host(Shelf(Some(give(&it.dave, &shelf, &it.carol).await?)));
        let facet = Ref::<Shelf>::from_cap(facet.as_cap().through(&gate)?);
        let facet = give(&it.carol, &facet, &it.network.peer().await).await?;
        facet.put_in_inner(facet.inner().await?).await?;
        assert_eq!(shelf.inner().await.map(drop), Ok(()), "{place:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_target_s_call_gets_through_the_forwards_of_its_own_host() {
    let it = Scene::new(Place::Far).await;
    let role = give(&it.carol, &it.role, &it.dave).await.unwrap();
    let calling = it.own.call_back(&role);
    (0..9000usize).try_for_each(|number| role.oneway().append(number, 0usize)).unwrap();
    timeout(60 * SECOND, calling).await.expect("each waits for the other").unwrap();
    assert_eq!(role.len(None::<usize>).await, Ok(9000));
}

#[tokio::test(start_paused = true)]
async fn ready_on_a_facet_keeps_the_backlog_at_a_slow_target_short() {
    for (of_doc, of_alice) in each_pair() {
        let it = Scene::new(of_doc).await;
        let ((_alice, role), began) = (it.holder(of_alice, &it.role).await, Instant::now());
        let mut sent = 0;
        while began.elapsed() < 10 * SECOND {
            role.ready().await;
            role.oneway().write_slowly().unwrap();
            sent += 1;
            sleep(SECOND / 1000).await;
        }
        let drained = timeout(2 * SECOND, Ref::flush(&role)).await;
        assert!(drained == Ok(Ok(())) && sent > 800, "{of_doc:?}, {of_alice:?}: {sent}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_facet_s_holders_are_told_of_its_host_s_removal_on_any_node() {
    let it = Scene::new(Place::Carol).await;
    for place in [Place::Neighbour, Place::Far] {
        let (host, holder) = (it.node.transient_peer(), peer(&it.network, &it.node, &it.carol, place).await);
        let role = give(&host, &host.host(Role::default()), &holder).await.unwrap();
        it.node.remove_transient_peer(&host).await.unwrap();
        assert_eq!(role.broken().await.message(), "the peer has moved, or was removed", "{place:?}");
    }
}
