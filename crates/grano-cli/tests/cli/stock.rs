//! The stock objects, through their Rust interface.

use grano::{ErrorKind, Node, Peer, Ref, Result, Ticket};
use grano_cli::App;
use grano_cli::stock::{Bot, Document, Folder, Reader, Share, Subscriber};
use rustix::process::Signal;

use crate::site::Site;

#[derive(Default)]
struct Listener(Vec<(u64, String)>);

#[grano::object]
impl Listener {
    pub fn appended(&mut self, number: u64, line: String) {
        self.0.push((number, line));
    }

    pub fn heard(&self) -> &Vec<(u64, String)> {
        &self.0
    }
}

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

async fn subscribe_and_revoke(option: &str) -> Result<()> {
    let site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.run(&format!("ticket mint carol reader plan --out reader.ticket {option}")).text();
    let client = Node::builder().threads(1).start().await?;
    let peer = client.transient_peer();
    let (document, reader) =
        (open::<Document>(&peer, &site, "plan").await?, open::<Reader>(&peer, &site, "reader").await?);
    let (revoked, staying) = (peer.host(Listener::default()), peer.host(Listener::default()));

    document.append("one").await?;
    assert_eq!(reader.subscribe(revoked.clone().cast::<dyn Subscriber>()).await?, "one\n");
    document.read_only().subscribe(staying.clone().cast::<dyn Subscriber>()).await?;
    document.append("two").await?;
    assert_eq!(reader.clone().cast::<Document>().append("no").await.unwrap_err().kind(), ErrorKind::Invalid);
    site.run("ticket revoke carol reader.ticket").text();
    document.append("three").await?;

    // Notices leave the document before its reply, in the same session.
    assert_eq!(staying.heard().await?, [(2, "two".to_owned()), (3, "three".to_owned())]);
    assert_eq!(revoked.heard().await?, [(2, "two".to_owned())]);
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

#[tokio::test]
async fn a_line_that_its_subscribers_cannot_be_sent_takes_no_room() -> Result<()> {
    let mut site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.stop(0, Signal::INT);
    site.set(0, "object_bytes", "10_000");
    site.set(0, "quotas", "{ waiting_bytes = 1 }");
    site.start(0);
    site.await_ready(0);
    let client = Node::builder().threads(1).start().await?;
    let peer = client.transient_peer();
    let document = open::<Document>(&peer, &site, "plan").await?;
    document.subscribe(peer.host(Listener::default()).cast::<dyn Subscriber>()).await?;
    // The notice of one line waits for its save, and leaves no room for the next.
    let (line, mut refused) = ("x".repeat(400), 0);
    for append in Vec::from_iter((0..18).map(|_| document.append(&line))) {
        refused += usize::from(append.await.is_err());
    }
    assert!(refused > 0);
    while document.append(&line).await.err().is_none_or(|error| !error.message().contains("is full")) {}
    assert_eq!(document.read().await?.lines().count(), 18);
    Ok(())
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
