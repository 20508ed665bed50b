//! An operator finds a program's slow and failing methods.
//!
//! The program is this test itself, started again with the argument `node`. The harness takes that for a filter, and the
//! program for its command, so no second test may have that word in its name.

#[expect(dead_code, reason = "the command's other tests use the rest")]
#[path = "cli/site.rs"]
mod site;

use std::process::Command;
use std::time::{Duration, Instant};

use grano::{Error, Node, Ref, Result, Ticket};
use site::{Site, eventually, get};

const STALL: Duration = Duration::from_millis(400);
const PROMISED: Duration = Duration::from_secs(5);
const SECRET: &str = "an-argument-that-is-private";

#[derive(Default, grano::Data)]
struct Desk;

#[grano::object]
impl Desk {
    /// Methods that only posts can call are numbered too.
    #[post]
    fn unused(&mut self) {}

    pub fn stall(&mut self, _secret: String) {
        std::thread::sleep(STALL);
    }

    pub fn glance(&self) {}

    pub fn fail(&self) -> Result<()> {
        Err(Error::failed(SECRET))
    }

    pub fn crash(&mut self) {
        panic!("as it was asked to");
    }

    pub fn drawer(&self) -> Ref<Drawer> {
        Ref::new(Drawer)
    }
}

struct Drawer;

#[grano::object]
impl Drawer {
    pub async fn jam(&mut self) {
        tokio::time::sleep(STALL).await;
    }

    pub async fn poll_for_long(&self) {
        tokio::time::sleep(STALL).await;
    }

    pub async fn block_later(&self) {
        tokio::time::sleep(Duration::from_millis(1)).await;
        std::thread::sleep(STALL);
    }

    pub async fn crash_later(&self) {
        tokio::time::sleep(Duration::from_millis(1)).await;
        panic!("as it was asked to");
    }

    pub fn peek(&self) {}
}

fn logs(site: &Site, words: &[&str]) -> bool {
    site.read("node1.log").lines().any(|line| words.iter().all(|word| line.contains(word)))
}

async fn use_it(ticket: Ticket) -> Result<()> {
    let client = Node::builder().threads(1).start().await?;
    let desk = client.transient_peer().open::<Desk>(&ticket).await?;
    let drawer = desk.drawer().await?;
    tokio::try_join!(drawer.jam(), drawer.peek())?;
    drawer.poll_for_long().await?;
    drawer.block_later().await?;
    tokio::try_join!(desk.stall(SECRET), desk.glance())?;
    desk.oneway().fail()?;
    for failure in [desk.fail().await, desk.crash().await, drawer.crash_later().await] {
        failure.unwrap_err();
    }
    Ok(())
}

#[test]
fn a_node_names_its_slow_and_failing_methods() {
    if std::env::var_os("GRANO_TEST_IS_PROGRAM").is_some() {
        grano_cli::App::new().saved::<Desk>("desk").run();
        return;
    }
    let mut site = Site::running(3);
    site.stop(1, rustix::process::Signal::TERM);
    let mut program = Command::new(std::env::current_exe().unwrap());
    program.arg("node").env("GRANO_TEST_IS_PROGRAM", "1");
    site.start_as(program, 1);
    site.await_ready(1);
    site.furnish("node1", "carol", "desk", "desk");
    let ticket = site.read("desk.ticket");
    tokio::runtime::Runtime::new().unwrap().block_on(use_it(ticket.parse().unwrap())).unwrap();

    let used = Instant::now();
    eventually("the log has each", || {
        logs(&site, &["a slow call", "method=\"Desk.stall\"", "ran_ms=4"])
            && logs(&site, &["method=\"Desk.glance\"", "behind=\"Desk.stall at the same object\""])
            && logs(&site, &["method=\"Drawer.peek\"", "behind=\"Drawer.jam at the same object\""])
            && logs(&site, &["method=\"Drawer.block_later\"", "ran_ms=4"])
    });
    let top = site.run("-c node0 top --fleet -n 1").text();
    assert!(used.elapsed() < PROMISED);
    let row = top.lines().find(|line| line.starts_with("Desk.stall")).unwrap();
    assert!(row.contains("<= 500ms") && row.ends_with(&site.address(1)), "{top}");
    assert!(site.run("-c node1 top -n 1").text().contains("Desk.stall"));
    assert!(!logs(&site, &["method=\"Drawer.poll_for_long\"", "ran_ms=4"]));

    let metrics = || get(&site.metrics_address(1), "/metrics").unwrap().1;
    let before = metrics();
    let client = async {
        let client = Node::builder().threads(1).start().await?;
        let desk = client.transient_peer().open::<Desk>(&ticket.parse()?).await?;
        for name in (0..100).map(|it| format!("made_up_{it}")).chain(["stall".into()]) {
            let call =
                grano_vat::Payload::of_bytes([&[0xa0 + name.len() as u8], name.as_bytes(), &[0x90]].concat());
            grano_vat::untyped::IntoCap::into_cap(desk.clone()).call(call).await.map(drop).unwrap_err();
        }
        grano::Fallible::Ok(())
    };
    tokio::runtime::Runtime::new().unwrap().block_on(client).unwrap();
    let page = metrics();
    assert_eq!(page.lines().count(), before.lines().count());
    for line in [
        r#"grano_calls_total{type="Desk",method="glance"} 1"#,
        r#"grano_calls_total{type="Desk",method="fail"} 2"#,
        r#"grano_call_errors_total{type="Desk",method="fail",outcome="failed"} 2"#,
        r#"grano_call_errors_total{type="Desk",method="crash",outcome="panicked"} 1"#,
        r#"grano_call_errors_total{type="Desk",method="stall",outcome="invalid"} 1"#,
        r#"grano_call_errors_total{type="Drawer",method="crash_later",outcome="panicked"} 1"#,
        r#"grano_call_wait_seconds_bucket{type="Desk",method="glance",le="0.1"} 0"#,
        r#"grano_call_run_seconds_bucket{type="Drawer",method="poll_for_long",le="0.1"} 0"#,
        r#"grano_call_run_seconds_count{type="Drawer",method="poll_for_long"} 1"#,
        r#"grano_calls_refused_total{why="invalid"} 100"#,
    ] {
        assert!(page.lines().any(|found| found == line), "no {line} in {page}");
    }
    let shown = [page, top, site.read("node1.log")].concat();
    assert!([SECRET, ticket.trim(), "made_up"].iter().all(|private| !shown.contains(private)));
}
