//! A program that cannot load what the one before it saved.

use grano::glue::data;
use grano::{Node, Table};
use rustix::process::Signal;

use crate::site::{Site, eventually, get};

/// It has the stock document's shape, and saves what that cannot load.
#[derive(grano::Data)]
struct Document {
    lines: Table<u64, Damaged>,
}

struct Damaged;

impl data::Data for Damaged {
    const SHAPE: &'static data::shape::Shape = <String as data::Data>::SHAPE;

    fn write(_: &Self, to: &mut data::Writer<'_>) -> data::Result<()> {
        to.put(data::Head::Bool(true))
    }
}

impl data::Read<'_> for Damaged {
    fn read(from: &mut data::Reader<'_>) -> data::Result<Self> {
        from.skip().map(|_| Self)
    }
}

#[grano::object]
impl Document {}

#[test]
fn a_node_that_cannot_load_its_objects_is_not_ready() {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "document", "fine");
    site.stop(0, Signal::TERM);
    site.with_library(Node::builder().saved::<Document>(), async |node| {
        node.peer("carol")
            .await?
            .create("plan", Document { lines: Table::from_iter([(0, Damaged)]) })
            .await
            .map(drop)
    });
    site.start(0);
    eventually("it says why it is not ready", || {
        let Some((status, body)) = get(&site.metrics_address(0), "/readyz") else { return false };
        assert_eq!(status, 503);
        body.contains("cannot be loaded, such as Document \"plan\" of \"carol\"")
    });
    assert!(site.read("node0.log").lines().any(|line| line.contains("ERROR") && line.contains("plan")));
    assert!(get(&site.metrics_address(0), "/metrics").unwrap().1.contains("\ngrano_ready 0\n"));
    site.run("call fine.ticket append served").text();

    site.run("object delete carol document plan").text();
    site.await_ready(0);
}

#[derive(grano::Data)]
struct Pad;

#[grano::object]
impl Pad {}

#[test]
fn an_object_of_a_kind_that_was_dropped_can_be_deleted() {
    let mut site = Site::running(1);
    site.stop(0, Signal::TERM);
    site.with_library(Node::builder().saved::<Pad>(), async |node| {
        node.peer("carol").await?.create("plan", Pad).await.map(drop)
    });
    site.start(0);
    let page = || get(&site.metrics_address(0), "/readyz");
    eventually("it names the object", || page().is_some_and(|page| page.1.contains("Pad")));
    site.run("object delete carol Pod plan").fails(65, "no kind");
    site.run("object delete carol Pad plan").text();
    site.await_ready(0);
}
