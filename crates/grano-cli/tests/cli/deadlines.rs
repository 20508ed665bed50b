//! `grano call --timeout` and `--start-within`.

use std::io::Write;
use std::thread::sleep;
use std::time::{Duration, Instant};

use grano::{Node, Result};
use rustix::process::{Signal, kill_process};
use tokio::sync::mpsc;

use crate::site::Site;

#[derive(grano::Trace)]
struct Oven(#[trace(skip)] mpsc::UnboundedSender<&'static str>);

#[grano::object]
impl Oven {
    pub async fn bake(&self) {
        grano::caller_gone().await;
        self.0.send("abandoned").unwrap();
        std::future::pending().await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_call_tells_its_method() -> Result<()> {
    let (events, mut heard) = mpsc::unbounded_channel();
    let builder = Node::builder().threads(2).temporary().restore(move |_: &str| Ok(Oven(events.clone())));
    let node = builder.listen("127.0.0.1:0").await?;
    let ticket = node.peer("carol").await?.mint::<Oven>("only").outright().await?.ticket().to_string();
    let line = format!("call {ticket} bake --timeout 2s");
    tokio::task::block_in_place(|| Site::empty().run(&line)).fails(76, "no answer within 2s");
    assert_eq!(tokio::time::timeout(Duration::from_secs(30), heard.recv()).await, Ok(Some("abandoned")));
    Ok(())
}

#[test]
fn a_call_that_cannot_start_in_time_never_does() {
    let site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.run("call plan.ticket append late --start-within 1ns").fails(69, "deadline passed");
    assert_eq!(site.run("call plan.ticket read --start-within 50s").text(), "");
}

#[test]
fn the_timeout_covers_the_whole_command() {
    let site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    let mut slow = site.command("call - append late --timeout 1s").spawn().unwrap();
    // More than a pipe holds, so that the command is reading by the time that this returns.
    let mut input = slow.stdin.take().unwrap();
    input.write_all(&vec![b' '; 100_000]).unwrap();
    sleep(Duration::from_millis(1100));
    // It may have given up already.
    _ = input.write_all(site.read("plan.ticket").as_bytes());
    drop(input);
    assert_eq!(slow.wait().unwrap().code(), Some(69));
    assert_eq!(site.run("call plan.ticket read").text(), "");

    kill_process(site.pid(0), Signal::STOP).unwrap();
    let began = Instant::now();
    site.run("call plan.ticket read --timeout 200ms").fails(69, "no answer within");
    assert!(began.elapsed() < Duration::from_secs(5), "it waited for the silent node");
}

#[test]
fn the_timeout_ends_a_wait_for_standard_input() {
    let site = Site::running(1);
    site.furnish("node0", "carol", "share", "files");
    for line in ["call - list --timeout 500ms", "call files.ticket put a @- --timeout 500ms"] {
        let mut waiting = site.command(line).spawn().unwrap();
        let _open = waiting.stdin.take();
        crate::site::eventually("it has given up", || waiting.try_wait().unwrap().is_some());
        assert_eq!(waiting.wait().unwrap().code(), Some(69));
    }
}
