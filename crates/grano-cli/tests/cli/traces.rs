//! Spans, as a collector gets them.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use grano::{CallOptions, Node, Ticket};
use grano_cli::stock::{Bot, Document, Share};
use rustix::process::Signal;
use serde_json::Value;

use crate::site::{Site, eventually};

const TRACE: &str = "0af7651916cd43dd8448eb211c80319c";
const CLIENTS_SPAN: &str = "b7ad6b7169203331";

/// Gives each span, with the key of its node added as `node`.
fn collector(address: &str) -> Receiver<Value> {
    busy_collector(address, 0)
}

/// The same, after it has refused so many requests.
fn busy_collector(address: &str, refusals: usize) -> Receiver<Value> {
    let (listener, (sender, spans)) = (TcpListener::bind(address).unwrap(), mpsc::channel());
    std::thread::spawn(move || {
        for (number, stream) in listener.incoming().enumerate() {
            let mut stream = BufReader::new(stream.unwrap());
            let head =
                Vec::from_iter((&mut stream).lines().map(Result::unwrap).take_while(|it| !it.is_empty()));
            assert_eq!(head[0], "POST /v1/traces HTTP/1.1");
            let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
            let request: Value =
                serde_json::from_reader((&mut stream).take(length.parse().unwrap())).unwrap();
            if number < refusals {
                stream
                    .get_mut()
                    .write_all(b"HTTP/1.1 503 Busy\r\nretry-after: 1\r\ncontent-length: 0\r\n\r\n")
                    .unwrap();
                continue;
            }
            stream.get_mut().write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\n{}").unwrap();
            let of_node = &request["resourceSpans"][0];
            for mut span in of_node["scopeSpans"][0]["spans"].as_array().unwrap().clone() {
                span["node"] = of_node["resource"]["attributes"][1]["value"]["stringValue"].clone();
                let _ = sender.send(span);
            }
        }
    });
    spans
}

fn traced_site(nodes: usize, per_second: usize) -> Site {
    let mut site = Site::running(nodes);
    for node in 0..nodes {
        site.stop(node, Signal::TERM);
        site.set(node, "otlp", &format!("{:?}", site.address(9)));
        site.set(node, "traces_per_second", &per_second.to_string());
        site.start(node);
        (0..nodes).for_each(|node| site.await_ready(node));
    }
    site
}

#[test]
fn one_trace_follows_a_share_across_three_nodes() {
    let site = traced_site(3, 0);
    let spans = collector(&site.address(9));
    site.furnish("node0", "bob", "bot", "bot");
    site.furnish("node1", "carol", "document", "private-name");
    site.furnish("node2", "dave", "share", "files");
    let ticket = |name: &str| site.read(&format!("{name}.ticket")).parse::<Ticket>().unwrap();
    let sharing = async {
        let node = Node::builder().threads(1).start().await?;
        let alice = node.transient_peer();
        let (bot, files) =
            (alice.open::<Bot>(&ticket("bot")).await?, alice.open::<Share>(&ticket("files")).await?);
        let document = alice.open::<Document>(&ticket("private-name")).await?;
        let traced =
            |flags| CallOptions::new().trace(format!("00-{TRACE}-{CLIENTS_SPAN}-{flags}").parse().unwrap());
        traced("00").apply(|| bot.review(&document)).await?;
        traced("01").apply(|| bot.archive(&document, &files, "private-path")).await?;
        traced("01").apply(|| bot.review_kept()).await.unwrap_err();
        grano::Fallible::Ok(())
    };
    tokio::runtime::Runtime::new().unwrap().block_on(sharing).unwrap();

    let got = [(); 4].map(|()| spans.recv_timeout(Duration::from_secs(30)).unwrap());
    assert!(spans.recv_timeout(Duration::from_secs(2)).is_err());
    let named =
        |name| got.iter().find(|span| span["name"] == name).unwrap_or_else(|| panic!("no {name} in {got:?}"));
    let [archive, read, put, failed] =
        ["Bot.archive", "Document.read", "Share.put", "Bot.review_kept"].map(named);
    assert_eq!(archive["parentSpanId"], CLIENTS_SPAN);
    assert!(read["parentSpanId"] == archive["spanId"] && put["parentSpanId"] == archive["spanId"]);
    for (node, span) in [archive, read, put].into_iter().enumerate() {
        assert!(
            span["traceId"] == TRACE
                && span["node"] == crate::census::key(&site, node)
                && span["status"]["code"] == 0
        );
    }
    assert_eq!(failed["status"]["code"], 2);
    assert!(!format!("{got:?}").contains("private"));
}

#[test]
fn a_node_begins_traces_and_outlasts_a_collector_that_is_down() {
    let site = traced_site(1, 1000);
    site.furnish("node0", "carol", "document", "plan");
    eventually("it warns", || site.read("node0.log").contains("dropping spans"));
    let spans = collector(&site.address(9));
    eventually("a read is traced", || {
        site.run("call plan.ticket read").text();
        spans.try_iter().any(|span| span["name"] == "Document.read" && span["parentSpanId"] == "")
    });
}

#[test]
fn spans_outlast_a_busy_collector_and_a_stop() {
    let mut site = traced_site(1, 1000);
    site.furnish("node0", "carol", "document", "plan");
    site.stop(0, Signal::TERM);
    let spans = busy_collector(&site.address(9), 1);
    site.start(0);
    site.await_ready(0);
    let has_come = |method: &str| {
        let mut all = std::iter::from_fn(|| spans.recv_timeout(Duration::from_secs(20)).ok());
        all.any(|span| span["name"].as_str().unwrap().contains(method))
    };
    site.run("call plan.ticket append first").text();
    assert!(has_come("append"));
    site.run("call plan.ticket read").text();
    site.stop(0, Signal::TERM);
    assert!(has_come("read"));
}
