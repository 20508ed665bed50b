//! Overload, quotas and sizes: past a limit, a call is refused with a reason, and nothing breaks.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use grano::testing::{Network, give};
use grano::{Error, ErrorKind, Node, Peer, Quotas, Ref, Reply, Result};
use grano_vat::untyped::AsCap;
use grano_vat::wire::{MAX_MESSAGE, MAX_REFERENCES};
use tokio::time::{Instant, sleep};

use crate::support::{Bot, Doc, offer, pair};

#[derive(Default)]
struct Service {
    served: Arc<AtomicUsize>,
}

#[grano::object]
impl Service {
    pub fn serve(&self, _load: &[u8]) {
        self.served.fetch_add(1, SeqCst);
    }

    pub async fn serve_in(&mut self, time: Duration) {
        sleep(time).await;
        self.serve(&[]);
    }

    pub async fn linger(&self) {
        sleep(Duration::from_secs(1)).await;
    }

    pub async fn itself_in(&self, time: Duration) -> Ref<Self> {
        sleep(time).await;
        grano::this()
    }

    pub async fn serve_later(&self) {
        self.linger().await;
        self.serve(&[]);
    }

    pub fn answer_later(&self) -> Reply<()> {
        Reply::later(async {
            sleep(Duration::from_secs(1)).await;
            Ok(())
        })
    }

    pub fn hold(&self, _docs: Vec<Ref<Doc>>) {}

    pub fn produce(&self, size: usize) -> Vec<u8> {
        vec![0; size]
    }
}

async fn limited(network: &Network, limit: impl FnOnce(&mut Quotas)) -> (Node, Peer) {
    let mut quotas = Quotas::default();
    limit(&mut quotas);
    let node = network.node(Node::builder().quotas(quotas)).await.unwrap();
    let peer = node.transient_peer();
    (node, peer)
}

#[track_caller]
fn assert_overloaded(error: &Error, reason: &str) {
    assert_eq!(error.kind(), ErrorKind::Overloaded, "{error}");
    assert!(error.message().contains(reason), "{error}");
}

/// How many succeeded. The rest must have been refused for `reason`.
async fn admitted<T>(calls: impl IntoIterator<Item: Future<Output = Result<T>>>, reason: &str) -> Vec<T> {
    let outcomes = futures_util::future::join_all(calls).await;
    outcomes
        .into_iter()
        .filter_map(|outcome| outcome.inspect_err(|error| assert_overloaded(error, reason)).ok())
        .collect()
}

/// The clock is simulated, so the rates here are exact on any machine.
async fn offer_twice_the_capacity(is_tenant_slow: bool) {
    // The backlog rises and falls, so the load is ended at many points of that cycle.
    for seconds in (2..=20).chain([60]) {
        overload_for(seconds, 64, is_tenant_slow).await;
        if is_tenant_slow {
            // These also queue at the sender, for credit.
            overload_for(seconds, 4096, true).await;
        }
    }
}

async fn overload_for(seconds: usize, size: usize, is_tenant_slow: bool) {
    const CAPACITY: usize = 200;
    let turn = Duration::from_secs(1) / CAPACITY as u32;
    let (network, served) = (Network::new(), Arc::new(AtomicUsize::new(0)));
    let (alice, carol) = (network.peer().await, network.peer().await);
    let service = offer(&carol, Service { served: served.clone() }, &alice).await;
    carol.throttle(is_tenant_slow.then_some(CAPACITY as f64));
    let call = || if is_tenant_slow { service.serve(vec![0; size]) } else { service.serve_in(turn) };

    let mut calls = Vec::new();
    for _ in 0..seconds * CAPACITY {
        calls.extend([call(), call()]);
        sleep(turn).await;
    }
    let throughput = served.load(SeqCst) / seconds;
    assert!(throughput >= CAPACITY * 9 / 10, "{throughput} calls a second");

    let load_ended = Instant::now();
    let answered = admitted(calls, "the host is").await.len();
    assert_eq!(answered, served.load(SeqCst), "a refused call must not have run");
    call().await.unwrap();
    assert!(load_ended.elapsed() <= Duration::from_secs(5), "it recovered after {:?}", load_ended.elapsed());
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_tenant_keeps_working_refuses_the_rest_and_recovers() {
    offer_twice_the_capacity(true).await;
}

#[tokio::test(start_paused = true)]
async fn an_overloaded_object_keeps_working_refuses_the_rest_and_recovers() {
    offer_twice_the_capacity(false).await;
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_one_way_sends_is_refused_at_the_sender_and_loses_nothing() {
    const CAPACITY: usize = 200;
    for seconds in (2..=20).chain([60]) {
        let (network, served) = (Network::new(), Arc::new(AtomicUsize::new(0)));
        let (alice, carol) = (network.peer().await, network.peer().await);
        let service = offer(&carol, Service { served: served.clone() }, &alice).await;
        let (turn, mut accepted) = (Duration::from_secs(1) / CAPACITY as u32, 0);
        for _ in 0..seconds * CAPACITY {
            for sent in [service.oneway().serve_in(turn), service.oneway().serve_in(turn)] {
                accepted +=
                    sent.inspect_err(|error| assert_overloaded(error, "the host is")).is_ok() as usize;
            }
            sleep(turn).await;
        }
        let throughput = served.load(SeqCst) / seconds;
        assert!(throughput >= CAPACITY * 9 / 10, "{throughput} messages a second over {seconds} s");
        sleep(Duration::from_secs(5)).await;
        assert_eq!(served.load(SeqCst), accepted, "after {seconds} s of load");
        service.oneway().serve_in(turn).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_sender_that_waits_for_room_is_never_refused() {
    let (network, served) = (Network::new(), Arc::new(AtomicUsize::new(0)));
    let (_node, alice) = limited(&network, |quotas| quotas.waiting_bytes_per_session = 4 << 20).await;
    let carol = network.peer().await;
    let service = offer(&carol, Service { served: served.clone() }, &alice).await;
    carol.throttle(Some(200.0));
    for _ in 0..2000 {
        service.ready().await;
        service.oneway().serve([0; 20_000]).unwrap();
    }
    service.ready().await;
    service.serve([]).await.unwrap();
    assert_eq!(served.load(SeqCst), 2001);
}

#[tokio::test(start_paused = true)]
async fn open_questions_and_running_methods_are_limited() {
    let network = Network::new();
    let (_node, alice) = limited(&network, |quotas| quotas.questions = 10).await;
    let (_node, carol) = limited(&network, |quotas| quotas.running_methods = 20).await;
    let bob = network.peer().await;
    let service = carol.host(Service::default());
    for (caller, quota, reason) in [(&alice, 10, "quota of 10"), (&bob, 20, "quota of 20 running methods")] {
        let service = give(&carol, &service, caller).await.unwrap();
        assert_eq!(admitted((0..50).map(|_| service.linger()), reason).await.len(), quota);
        service.linger().await.unwrap();
    }

    let late = futures_util::future::join_all((0..50).map(|_| service.answer_later())).await;
    assert_eq!(late.iter().flatten().count(), 20);
    service.answer_later().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn one_holder_cannot_use_up_a_hosts_exports() {
    let network = Network::new();
    let (_node, carol) =
        limited(&network, |quotas| (quotas.exports, quotas.exports_per_session) = (150, 100)).await;
    let (alice, bob) = (network.peer().await, network.peer().await);
    let (alices, bobs) =
        (offer(&carol, Doc::default(), &alice).await, offer(&carol, Doc::default(), &bob).await);
    let hoard = async |doc: &Ref<Doc>| {
        let mut forks = Vec::new();
        loop {
            match doc.fork().await {
                Ok(fork) if forks.len() < 1000 => forks.push(fork),
                outcome => return (forks, outcome.unwrap_err()),
            }
        }
    };
    let (alices_forks, error) = hoard(&alices).await;
    assert_eq!(alices_forks.len(), 99, "{error}");
    assert!(error.message().contains("quota of 100"), "{error}");
    let (bobs_forks, error) = hoard(&bobs).await;
    assert_eq!(bobs_forks.len(), 49, "{error}");
    assert!(error.message().contains("quota of 150"), "{error}");

    drop(alices_forks);
    sleep(Duration::from_secs(10)).await;
    bobs.fork().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn certificates_are_limited_until_they_expire() {
    let network = Network::new();
    let (_node, alice) = limited(&network, |quotas| quotas.certificates = 5).await;
    let (bob, carol) = (network.peer().await, network.peer().await);
    let (bot, doc) = (offer(&bob, Bot::default(), &alice).await, offer(&carol, Doc::default(), &alice).await);
    assert_eq!(admitted((0..20).map(|_| bot.review(&doc)), "quota of 5").await.len(), 5);
    sleep(Duration::from_secs(60)).await;
    assert_eq!(bot.review(&doc).await.unwrap().len(), 6);
}

#[tokio::test(start_paused = true)]
async fn sessions_are_limited_on_both_sides() {
    let network = Network::new();
    let (_node, popular) = limited(&network, |quotas| quotas.sessions = 3).await;
    let crowd = network.node(Node::builder()).await.unwrap();
    let mut held = Vec::new();
    for _ in 0..3 {
        held.push(offer(&popular, Doc::default(), &crowd.transient_peer()).await);
    }
    let latecomer = crowd.transient_peer();
    let inward = give(&popular, &popular.host(Doc::default()), &latecomer).await.unwrap_err();
    let outward = give(&latecomer, &latecomer.host(Doc::default()), &popular).await.unwrap_err();
    for error in [inward, outward] {
        assert!(error.message().contains("quota of 3"), "{error}");
    }
    assert_eq!(held.pop().unwrap().append("unharmed").await.unwrap(), 1);

    sleep(Duration::from_secs(120)).await;
    offer(&popular, Doc::default(), &latecomer).await;
}

#[tokio::test(start_paused = true)]
async fn a_full_inbox_loses_no_message_in_silence() {
    let (network, served) = (Network::new(), Arc::new(AtomicUsize::new(0)));
    let (_node, carol) = limited(&network, |quotas| quotas.inbox_bytes = 100_000).await;
    let service = offer(&carol, Service { served: served.clone() }, &network.peer().await).await;
    carol.throttle(Some(100.0));
    let answered = admitted((0..50).map(|_| service.serve([0; 10_000])), "messages waiting").await.len();
    assert!((5..50).contains(&answered));
    assert_eq!(served.swap(0, SeqCst), answered);

    // One-way sends have no reply to carry a refusal, so each arrives or the reference breaks.
    let sent = (0..50).filter(|_| service.oneway().serve([0; 10_000]).is_ok()).count();
    sleep(Duration::from_secs(5)).await;
    assert!(served.load(SeqCst) == sent || Ref::failure(&service).is_some(), "{served:?} of {sent} arrived");
}

#[tokio::test(start_paused = true)]
async fn the_quota_of_running_methods_loses_no_one_way_send_in_silence() {
    let network = Network::new();
    let (_node, carol) = limited(&network, |quotas| quotas.running_methods = 5).await;
    for holder in [network.peer().await, carol.clone()] {
        let served = Arc::new(AtomicUsize::new(0));
        let service = offer(&carol, Service { served: served.clone() }, &holder).await;
        let sent = (0..50).filter(|_| service.oneway().serve_later().is_ok()).count();
        sleep(Duration::from_secs(30)).await;
        let arrived = served.load(SeqCst);
        assert!(arrived == sent || service.serve([]).await.is_err(), "{arrived} of {sent} arrived");
    }
}

#[tokio::test(start_paused = true)]
async fn one_way_sends_that_waited_on_a_promise_get_into_a_full_inbox() {
    let (network, served) = (Network::new(), Arc::new(AtomicUsize::new(0)));
    let (_node, carol) = limited(&network, |quotas| quotas.inbox_bytes = 100_000).await;
    carol.throttle(Some(100.0));
    let (promise, resolver) = grano::Promise::<Service>::pending();
    (0..50).for_each(|_| promise.oneway().serve([0; 10_000]).unwrap());
    resolver.resolve(Ok(carol.host(Service { served: served.clone() })));
    sleep(Duration::from_secs(5)).await;
    assert_eq!(served.load(SeqCst), 50);
}

#[tokio::test]
async fn a_message_past_the_size_limit_is_refused_and_the_session_lives() {
    let (alice, carol) = pair().await;
    let service = carol.offer(Service::default(), &alice).await;
    let too_many = vec![alice.peer.host(Doc::default()); MAX_REFERENCES + 1];
    for error in
        [service.serve(vec![0; MAX_MESSAGE]).await.unwrap_err(), service.hold(too_many).await.unwrap_err()]
    {
        assert_eq!(error.kind(), ErrorKind::Invalid);
        assert!(error.message().contains("the limit is"), "{error}");
    }
    let error = service.produce(MAX_MESSAGE).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Failed, "the method did run: {error}");
    assert!(error.message().contains("the limit is"), "{error}");

    service.serve(vec![0; MAX_MESSAGE - 100]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_wait_for_a_ledgers_lease_is_not_taken_for_an_overload() {
    use grano_vat::{Gate, GateSpec, Tenure, Time};

    let (network, tenure) = (Network::new(), Tenure::new());
    let carol = network.peer().await;
    let gate = Gate::new(GateSpec { tenure: Some(tenure.clone()), ..GateSpec::default() });
    let service = carol.host(Service::default()).as_cap().through(&gate).unwrap();
    let service = Ref::<Service>::from_cap(service);
    let mut calls = Vec::new();
    for _ in 0..400 {
        calls.push(service.serve_in(Duration::from_millis(1)));
        sleep(Duration::from_millis(10)).await;
    }
    tenure.extend(Time::NEVER);
    for _ in 0..400 {
        calls.push(service.serve_in(Duration::from_millis(1)));
        sleep(Duration::from_millis(10)).await;
    }
    futures_util::future::try_join_all(calls).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_wait_behind_a_promise_is_not_taken_for_an_overload() {
    let network = Network::new();
    let service = offer(&network.peer().await, Service::default(), &network.peer().await).await;
    let slow = service.itself_in(Duration::from_secs(4));
    let mut calls: Vec<_> = (0..100).map(|_| slow.serve_in(Duration::from_millis(1))).collect();
    sleep(Duration::from_secs(3)).await;
    calls.extend((0..100).map(|_| slow.serve_in(Duration::from_millis(1))));
    futures_util::future::try_join_all(calls).await.unwrap();
}
