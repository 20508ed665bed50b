//! Peers that send faster than objects work, or release later than they should.

use std::sync::Arc;

use grano_vat::untyped::AsCap;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::*;

/// Takes one line for each permit.
#[derive(grano::Trace)]
struct Log {
    #[trace(skip)]
    permits: Arc<Semaphore>,
    #[trace(skip)]
    lines: Arc<Mutex<Vec<u64>>>,
}

#[grano::object]
impl Log {
    pub async fn append(&mut self, number: u64, _text: String) {
        self.permits.acquire().await.unwrap().forget();
        self.lines.lock().push(number);
    }
}

async fn send_lines(wire: &mut Wire, log: Position, numbers: std::ops::Range<u64>, bytes: usize) {
    for number in numbers {
        wire.tell(log, vec![Syrup::symbol("append"), Syrup::int(number), text(&"x".repeat(bytes))]).await;
    }
}

async fn stuck_log(config: Config) -> (Host, Wire, Position, Log) {
    let node = Node::builder()
        .threads(1)
        .quotas(grano::Quotas { queue_delay: Duration::from_millis(100), ..Default::default() });
    let host = Host::on(node, config).await;
    let (permits, lines) = (Arc::new(Semaphore::new(0)), Arc::<Mutex<Vec<u64>>>::default());
    let log = Log { permits: permits.clone(), lines: lines.clone() };
    host.ocapn.publish_as("log", &host.node.transient_peer().host(log));
    let mut wire = Site::new("a").await.session(&host).await;
    let position = wire.fetch("log").await;
    (host, wire, position, Log { permits, lines })
}

#[tokio::test]
async fn one_way_messages_to_a_stuck_object_are_not_shed() {
    let (_host, mut wire, position, log) = stuck_log(Config::default()).await;
    send_lines(&mut wire, position, 0..5000, 1000).await;
    wire.fetch("echo").await;
    log.permits.add_permits(5000);
    while log.lines.lock().len() < 5000 {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    assert!(log.lines.lock().iter().copied().eq(0..5000));
}

#[tokio::test]
async fn a_backlog_of_one_way_messages_counts_against_its_session() {
    let (_host, mut wire, position, _log) =
        stuck_log(Config { session_bytes: 2 << 20, ..Config::default() }).await;
    send_lines(&mut wire, position, 0..50, 100_000).await;
    wire.expect_abort("more memory").await;
}

#[derive(grano::Trace)]
struct Padder(Ref<Log>, #[trace(skip)] Arc<Semaphore>);

#[grano::object]
impl Padder {
    pub fn append(&self, number: u64, _text: String) -> grano::Reply<()> {
        self.1.add_permits(1);
        grano::Reply::later(self.0.append(number, " ".repeat(256 << 10)))
    }
}

/// A peer has sent ten messages to a padder that is paused, and whose log has room for four. It counts its starts.
async fn flooded_padder() -> (Host, Wire, impl Sized, Arc<Semaphore>) {
    let quotas = grano::Quotas { inbox_bytes: 1 << 20, ..Default::default() };
    let host = Host::on(Node::builder().threads(1).quotas(quotas), Config::default()).await;
    let carol = host.node.transient_peer();
    let log = carol.host(Log { permits: Arc::new(Semaphore::new(0)), lines: Arc::default() });
    let starts = Arc::new(Semaphore::new(0));
    let padder = carol.host(Padder(log, starts.clone()));
    host.ocapn.publish_as("padder", &padder);
    let mut wire = Site::new("a").await.session(&host).await;
    let position = wire.fetch("padder").await;
    let busy = padder.as_cap().pause();
    send_lines(&mut wire, position, 0..10, 1).await;
    wire.fetch("echo").await;
    (host, wire, busy, starts)
}

#[tokio::test]
async fn a_peer_hears_that_a_facet_had_no_room_to_enlarge_its_one_way_message() {
    let (_host, mut wire, busy, _) = flooded_padder().await;
    drop(busy);
    wire.expect_abort("a one-way message was refused").await;
}

#[tokio::test]
async fn a_facets_refused_call_drops_no_message_of_a_peer_that_has_said_goodbye() {
    let (host, mut wire, busy, starts) = flooded_padder().await;
    wire.send(Op::Abort("goodbye".into())).await;
    host.reaches(|stats| stats.sessions == 0).await;
    drop(busy);
    timeout(PATIENCE, starts.acquire_many(10)).await.unwrap().unwrap().forget();
}

#[tokio::test]
async fn results_that_were_sent_do_not_fill_a_session_that_releases_late() {
    let host =
        Host::with(Config { session_bytes: 4 << 20, ..Config::default() }, Duration::from_secs(30)).await;
    let mut wire = Site::new("a").await.session(&host).await;
    let (echo, args) = (wire.fetch("echo").await, vec![text(&"x".repeat(100_000))]);
    for position in 1..=100 {
        wire.next_resolver += 1;
        let (to, resolver) = (Target::Export(echo), Some(wire.next_resolver));
        wire.send(Op::Deliver { to, args: args.clone(), answer: Some(position), resolver }).await;
        wire.outcome().await.unwrap();
    }
    wire.listen(Target::Answer(99)).await;
    assert_eq!(wire.outcome().await, Ok(Syrup::List(args)));
    wire.listen(Target::Answer(1)).await;
    assert_broken(wire.outcome().await, "no longer kept");
}

#[tokio::test]
async fn one_way_messages_that_go_on_to_a_slow_node_are_not_refused() {
    let ((far, _, _, _), host) = tokio::join!(stuck_log(Config::default()), Host::start());
    let (permits, lines) = (Arc::new(Semaphore::new(0)), Arc::<Mutex<Vec<u64>>>::default());
    let log = far.peer.host(Log { permits: permits.clone(), lines: lines.clone() });
    host.ocapn.publish_as("log", &grano::testing::give(&far.peer, &log, &host.peer).await.unwrap());
    let mut wire = Site::new("a").await.session(&host).await;
    let position = wire.fetch("log").await;
    // Too slow to make room within a pause, and steady enough for its node to say that it is behind.
    let pace = tokio::spawn({
        let permits = permits.clone();
        async move {
            loop {
                tokio::time::sleep(Duration::from_millis(10)).await;
                permits.add_permits(1);
            }
        }
    });
    send_lines(&mut wire, position, 0..5000, 1000).await;
    wire.send(Op::Abort("bye".into())).await;
    host.reaches(|stats| stats.sessions == 0).await;
    pace.abort();
    permits.add_permits(5000);
    let deadline = tokio::time::Instant::now() + PATIENCE;
    while lines.lock().len() < 5000 {
        assert!(tokio::time::Instant::now() < deadline, "only {} ran", lines.lock().len());
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    assert!(lines.lock().iter().copied().eq(0..5000));
}

#[tokio::test]
async fn a_goodbye_does_not_hide_that_a_one_way_message_was_refused() {
    let host = Host::start().await;
    let mut wire = Site::new("a").await.session(&host).await;
    let echo = wire.fetch("echo").await;
    wire.tell(echo, vec![Syrup::Set(vec![])]).await;
    wire.send(Op::Abort("bye".into())).await;
    wire.expect_abort("a one-way message was refused").await;
}

#[tokio::test]
async fn an_object_that_stalls_for_a_few_seconds_does_not_cost_a_fast_sender_its_session() {
    let (_host, mut wire, position, log) =
        stuck_log(Config { session_bytes: 8 << 20, ..Config::default() }).await;
    tokio::spawn(async move {
        tokio::time::sleep(Duration::from_secs(4)).await;
        log.permits.add_permits(120);
    });
    send_lines(&mut wire, position, 0..120, 100_000).await;
    wire.fetch("echo").await;
}

#[tokio::test]
async fn a_stall_does_not_cost_a_fast_sender_its_session_where_the_tenant_has_less_room() {
    for is_far in [false, true] {
        let quotas =
            grano::Quotas { inbox_bytes: 16 << 20, waiting_bytes_per_session: 8 << 20, ..Default::default() };
        let start = || Host::on(Node::builder().threads(1).quotas(quotas.clone()), Config::default());
        let (host, far) = tokio::join!(start(), start());
        let (permits, lines) = (Arc::new(Semaphore::new(0)), Arc::<Mutex<Vec<u64>>>::default());
        let owner = if is_far { &far.peer } else { &host.node.transient_peer() };
        let log = owner.host(Log { permits: permits.clone(), lines });
        host.ocapn.publish_as("log", &grano::testing::give(owner, &log, &host.peer).await.unwrap());
        let mut wire = Site::new("a").await.session(&host).await;
        let position = wire.fetch("log").await;
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_secs(4)).await;
            permits.add_permits(301);
        });
        send_lines(&mut wire, position, 0..300, 100_000).await;
        wire.call(position, vec![Syrup::symbol("append"), Syrup::int(300), text("")]).await.unwrap();
    }
}

/// Publishes `file`, a function that returns a megabyte and counts how often it has.
async fn host_with_file(config: Config) -> (Host, Arc<Semaphore>) {
    let (host, reads) = (Host::with(config, Duration::from_secs(30)).await, Arc::new(Semaphore::new(0)));
    let counted = reads.clone();
    let read = move |_| {
        counted.add_permits(1);
        Ok("x".repeat(1 << 20).as_str().into())
    };
    host.ocapn.publish_as("file", &host.ocapn.function(read));
    (host, reads)
}

#[tokio::test]
async fn idle_peers_that_each_hold_a_large_answer_keep_their_sessions() {
    let (host, _) = host_with_file(Config { total_bytes: 8 << 20, ..Config::default() }).await;
    let mut wires = Vec::new();
    for number in 0..12 {
        let mut wire = Site::new(&format!("peer{number}")).await.session(&host).await;
        let to = Target::Export(wire.fetch("file").await);
        wire.next_resolver += 1;
        wire.send(Op::Deliver { to, args: vec![], answer: Some(1), resolver: Some(wire.next_resolver) })
            .await;
        wire.outcome().await.unwrap();
        wires.push(wire);
    }
    for wire in &mut wires {
        wire.fetch("echo").await;
    }
}

#[tokio::test]
async fn a_peer_s_calls_wait_while_its_replies_pile_up() {
    let (host, reads) = host_with_file(Config { session_bytes: 16 << 20, ..Config::default() }).await;
    let mut wire = Site::new("a").await.session(&host).await;
    let file = wire.fetch("file").await;
    for _ in 0..80 {
        wire.ask(Target::Export(file), vec![]).await;
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(reads.available_permits() < 80);
    // The object's other holders do not wait for this one.
    let mut other = Site::new("b").await.session(&host).await;
    let same = other.fetch("file").await;
    other.call(same, vec![]).await.unwrap();
    for _ in 0..80 {
        assert!(
            matches!(wire.next_call().await, Op::Deliver { args, .. } if args[0] == Syrup::symbol("fulfill"))
        );
    }
}

#[tokio::test]
async fn a_stop_waits_for_a_slow_reader_on_a_bare_connection() {
    let (host, reads) = host_with_file(Config::default()).await;
    let mut wire = Site::new("a").await.session(&host).await;
    let file = wire.fetch("file").await;
    for _ in 0..24 {
        wire.ask(Target::Export(file), vec![]).await;
    }
    reads.acquire_many(24).await.unwrap().forget();
    tokio::join!(host.ocapn.shutdown(), async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        for _ in 0..24 {
            assert!(matches!(wire.next_call().await, Op::Deliver { .. }));
        }
    });
}
