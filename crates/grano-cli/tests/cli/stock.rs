//! The stock objects, through their Rust interface.

use grano::{ErrorKind, Node, Peer, Ref, Result, Ticket};
use grano_cli::stock::{Bot, Document, Folder, Reader, Share, Subscriber};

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

async fn open<T: grano::Interface>(peer: &Peer, site: &Site, name: &str) -> Result<Ref<T>> {
    peer.open::<T>(&site.read(&format!("{name}.ticket")).parse::<Ticket>()?).await
}

#[tokio::test]
async fn a_subscriber_hears_each_line_until_its_reader_is_revoked() -> Result<()> {
    let site = Site::running(1);
    site.furnish("node0", "carol", "document", "plan");
    site.run("ticket mint carol reader plan --out reader.ticket").text();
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
    let site = Site::running(1);
    site.furnish("node0", "carol", "share", "files");
    site.furnish("node0", "carol", "document", "plan");
    site.furnish("node0", "bob", "bot", "bot");
    site.run("ticket mint carol folder files/a --out folder.ticket").text();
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
