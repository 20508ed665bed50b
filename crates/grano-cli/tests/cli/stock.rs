//! The stock objects, through their Rust interface.

use std::io::{BufRead, BufReader};

use grano::{ErrorKind, Node, Peer, Ref, Result, Ticket};
use grano_cli::App;
use grano_cli::stock::{Bot, Document, Folder, Reader, Share};
use rustix::process::Signal;

use crate::site::Site;

pub async fn open<T: grano::Interface>(peer: &Peer, site: &Site, name: &str) -> Result<Ref<T>> {
    peer.open::<T>(&site.read(&format!("{name}.ticket")).parse::<Ticket>()?).await
}

#[tokio::test]
async fn a_subscriber_hears_each_line_until_its_reader_is_revoked() -> Result<()> {
    subscribe_and_revoke("").await
}

#[tokio::test]
async fn a_first_contact_readers_subscription_ends_with_it_too() -> Result<()> {
    subscribe_and_revoke("--first-contact").await
}

async fn next(lines: &mut grano::Stream<(grano::Position, String)>) -> Result<Option<(u64, String)>> {
    Ok(lines.next().await?.map(|(position, line)| (position.number(), line)))
}

async fn subscribe_and_revoke(option: &str) -> Result<()> {
    let site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.run(&format!("ticket mint carol reader plan --out reader.ticket {option}")).text();
    let client = Node::builder().threads(1).start().await?;
    let peer = client.transient_peer();
    let (document, reader) =
        (open::<Document>(&peer, &site, "plan").await?, open::<Reader>(&peer, &site, "reader").await?);

    document.append("one").await?;
    let (mut revoked, mut staying) =
        (reader.follow(None).await?, document.read_only().follow(Some(1.into())).await?);
    assert_eq!(next(&mut revoked).await?, Some((1, "one".into())));
    document.append("two").await?;
    assert_eq!(next(&mut revoked).await?, Some((2, "two".into())));
    assert_eq!(reader.clone().cast::<Document>().append("no").await.unwrap_err().kind(), ErrorKind::Invalid);
    site.run("ticket revoke carol reader.ticket").text();
    document.append("three").await?;

    assert_eq!(
        [next(&mut staying).await?, next(&mut staying).await?],
        [(2, "two".into()), (3, "three".into())].map(Some)
    );
    assert_eq!(revoked.next().await.unwrap_err().kind(), ErrorKind::Revoked);
    Ok(())
}

#[tokio::test]
async fn revoking_a_folder_cuts_the_folders_taken_from_it() -> Result<()> {
    take_a_folder_and_revoke("").await
}

#[tokio::test]
async fn so_does_revoking_a_first_contact_folder() -> Result<()> {
    take_a_folder_and_revoke("--first-contact").await
}

async fn take_a_folder_and_revoke(option: &str) -> Result<()> {
    let site = Site::running(1);
    site.furnish("node0", "carol", "share", "files");
    site.furnish("node0", "carol", "document", "plan");
    site.furnish("node0", "bob", "bot", "bot");
    site.run(&format!("ticket mint carol folder files/a --out folder.ticket {option}")).text();
    let client = Node::builder().threads(1).start().await?;
    let peer = client.transient_peer();
    let inner = open::<Folder>(&peer, &site, "folder").await?.folder("b").await?;
    let document = open::<Document>(&peer, &site, "plan").await?;

    document.append("text").await?;
    let bot = open::<Bot>(&peer, &site, "bot").await?;
    assert_eq!(bot.archive(&document, inner.clone().cast::<Share>(), "copy").await?, 5);
    site.run("ticket revoke carol folder.ticket").text();
    assert!(inner.get("copy").await.is_err());
    assert!(inner.put("copy", b"other".as_slice()).await.is_err());
    assert_eq!(open::<Share>(&peer, &site, "files").await?.get("a/b/copy").await?, "text\n");
    Ok(())
}

#[test]
fn a_full_object_refuses_more_and_keeps_what_it_has() {
    let mut site = Site::running(1);
    let restart_with = |site: &mut Site, limit| {
        site.stop(0, Signal::INT);
        site.set(0, "object_bytes", limit);
        site.start(0);
        site.await_ready(0);
    };
    restart_with(&mut site, "10_000");
    site.furnish("node0", "carol", "share", "files");
    site.furnish("node0", "carol", "document", "plan");
    let put = |site: &Site, path: &str, bytes| {
        site.pipe(&vec![b'x'; bytes], &format!("call files.ticket put {path} @-"))
    };

    put(&site, "a", 6000).text();
    put(&site, "b", 6000).fails(1, "is full");
    put(&site, "a", 9000).text();
    site.run("call files.ticket remove a").text();
    put(&site, "b", 6000).text();
    let append = format!("call plan.ticket append {}", "y".repeat(6000));
    site.run(&append).text();
    site.run(&append).fails(1, "is full");

    // Objects that are over a new, lower limit open whole, and can only shrink.
    restart_with(&mut site, "1000");
    assert_eq!(site.run("call plan.ticket read").text().len(), 6001);
    assert_eq!(site.run("call files.ticket get b").stdout.len(), 6000);
    put(&site, "empty", 0).fails(1, "is full");
    put(&site, "b", 5000).text();
}

#[tokio::test]
async fn a_document_never_outgrows_what_can_be_read() -> Result<()> {
    let site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    let client = Node::builder().threads(1).start().await?;
    let document = open::<Document>(&client.transient_peer(), &site, "plan").await?;

    let line = "x".repeat((7 << 20) - 1);
    for _ in 0..9 {
        document.append(&line).await?;
    }
    assert!(document.append("").await.unwrap_err().message().contains("is full"));
    assert_eq!(document.read().await?.len(), 63 << 20);
    Ok(())
}

#[tokio::test]
async fn a_file_too_large_to_save_breaks_nobodys_reference() -> Result<()> {
    let site = Site::running(1);
    site.furnish("node0", "carol", "share", "files");
    let client = Node::builder().threads(1).start().await?;
    let share = open::<Share>(&client.transient_peer(), &site, "files").await?;

    let largest = (8 << 20) - 1024 - "a".len();
    share.put("a", vec![1; largest]).await?;
    assert!(share.put("a", vec![2; 8 << 20]).await.unwrap_err().message().contains("too much"));
    assert!(share.get("a").await? == vec![1; largest]);
    Ok(())
}

#[test]
fn a_program_whose_kinds_could_be_confused_refuses_to_run() {
    macro_rules! saved_type {
        ($module:ident::$name:ident) => {
            mod $module {
                #[derive(Default, grano::Data)]
                pub struct $name;

                #[grano::object]
                impl $name {}
            }
        };
    }
    saved_type!(pages::Record);
    saved_type!(invoices::Record);
    saved_type!(mine::Folder);

    let confused = [
        App::new().saved::<pages::Record>("page").saved::<invoices::Record>("invoice"),
        App::new().saved::<pages::Record>("page").restored("invoice", |_, _| async { Ok(invoices::Record) }),
        App::new().saved::<mine::Folder>("tray"),
        App::new().saved::<pages::Record>("document"),
    ];
    for app in confused {
        assert_eq!(app.run(), std::process::ExitCode::from(78));
    }
}

#[tokio::test]
async fn a_share_and_its_folder_slow_a_sender_of_large_files_down() -> Result<()> {
    let mut site = Site::running(1);
    site.stop(0, Signal::INT);
    site.set(0, "quotas", "{ inbox_bytes = 33554432 }");
    site.start(0);
    site.await_ready(0);
    site.furnish("node0", "carol", "share", "files");
    site.run("ticket mint carol folder files/a --out folder.ticket").text();
    let client = Node::builder().threads(1).start().await?;
    let content = grano::Bytes::from(vec![7; 7_000_000]);
    for ticket in ["files", "folder"] {
        let (share, mut puts) = (open::<Share>(&client.transient_peer(), &site, ticket).await?, Vec::new());
        for name in 0..30 {
            share.ready().await;
            puts.push(share.put((name % 10).to_string(), &content));
        }
        futures_util::future::try_join_all(puts).await?;
        assert_eq!(share.list(None).await?.len(), 10);
    }
    Ok(())
}

#[test]
fn a_call_prints_a_streams_items_as_they_come_until_it_is_revoked() {
    let site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    let mut follow = site.command("call plan.ticket follow").spawn().unwrap();
    let mut printed = BufReader::new(follow.stdout.take().unwrap()).lines();
    for (number, line) in [(1, "one"), (2, "two")] {
        site.run(&format!("call plan.ticket append {line}")).text();
        let [position, text]: [String; 2] = serde_json::from_str(&printed.next().unwrap().unwrap()).unwrap();
        assert_eq!((position.parse::<grano::Position>().unwrap().number(), &*text), (number, line));
    }
    site.run("ticket revoke carol plan.ticket").text();
    assert_eq!(follow.wait().unwrap().code(), Some(77));
}

#[test]
fn a_call_whose_stream_breaks_does_not_say_that_its_method_never_ran() {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.run("call plan.ticket append one").text();
    let mut follow = site.command("call plan.ticket follow").spawn().unwrap();
    let mut printed = BufReader::new(follow.stdout.take().unwrap()).lines();
    printed.next().unwrap().unwrap();
    site.stop(0, Signal::TERM);
    assert_eq!(follow.wait().unwrap().code(), Some(76));
}

#[tokio::test]
async fn a_reader_breaks_with_the_first_contact_ticket_that_it_came_from() -> Result<()> {
    let site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.run("ticket mint carol document plan --first-contact --out first.ticket").text();
    let client = Node::builder().threads(1).start().await?;
    let peer = client.transient_peer();
    let reader = open::<Document>(&peer, &site, "first").await?.read_only().await?;
    site.run("ticket revoke carol first.ticket").text();
    assert_eq!(reader.read().await.unwrap_err().kind(), ErrorKind::Revoked);
    assert_eq!(reader.broken().await.kind(), ErrorKind::Revoked);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_prints_a_streams_empty_line() -> Result<()> {
    struct Letter;

    #[grano::object]
    impl Letter {
        pub fn lines(&self) -> grano::Stream<String> {
            grano::Stream::iter(["one", "", "two"].map(String::from))
        }
    }

    let (site, node) = (Site::running(1), Node::builder().temporary().start().await?);
    let carol = node.peer("carol").await?;
    let letter = carol.host(Letter);
    let grant = carol.mint_for(&letter, "letter").outright().await?;
    std::fs::write(site.path("letter.ticket"), grant.ticket().to_string()).unwrap();
    assert_eq!(site.run("call letter.ticket lines").text().trim(), "one\n\ntwo");
    Ok(())
}
