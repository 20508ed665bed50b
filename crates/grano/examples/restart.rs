//! A client that survives its host's restart.
//!
//! The host keeps a guest book in its ledger. The client holds a ticket, which outlives the host's
//! process, and decides for itself what to do about a call that broke. Run it with `cargo run --example restart`.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;

use grano::{Connection, Node, Reconnecting, Result};

#[derive(Default, grano::Data)]
struct GuestBook {
    names: BTreeSet<String>,
}

#[grano::object]
impl GuestBook {
    /// Signing twice is the same as signing once, so a caller who is unsure may repeat it.
    pub fn sign(&mut self, name: String) -> &BTreeSet<String> {
        self.names.insert(name);
        &self.names
    }
}

async fn start_host(data: &Path, address: SocketAddr) -> Result<Node> {
    Node::builder().data_dir(data).saved::<GuestBook>().listen(address).await
}

/// grano never repeats a call. This does, because it knows that `sign` is safe to repeat.
async fn sign(book: &Reconnecting<GuestBook>, name: &str) -> Result<BTreeSet<String>> {
    loop {
        match book.get().await?.sign(name).await {
            Err(error) if error.is_broken() => println!("Signing again after: {error}"),
            outcome => return outcome,
        }
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let data = tempfile::tempdir().expect("a temporary folder");
    let host = start_host(data.path(), ([127, 0, 0, 1], 0).into()).await?;
    let carol = host.peer("carol").await?;
    carol.create("guests", GuestBook::default()).await?;
    let grant = carol.mint::<GuestBook>("guests").outright().await?;

    let client = Node::builder().start().await?;
    let mut book = client.transient_peer().keep_open::<GuestBook>(grant.ticket());
    assert!(matches!(book.next().await?, Connection::Opened(_)));
    println!("Signed: {:?}", sign(&book, "Alice").await?);

    let address = host.local_addr();
    host.shutdown().await;
    let Connection::Broke(why) = book.next().await? else { unreachable!("openings and breaks alternate") };
    println!("The host has gone: {why}");

    let (names, host) = tokio::try_join!(sign(&book, "Bob"), start_host(data.path(), address))?;
    println!("Signed: {names:?}");
    assert!(names.iter().eq(["Alice", "Bob"]));

    host.peer("carol").await?.revoke(grant.id()).await?;
    println!("After a revocation: {}", sign(&book, "Mallory").await.unwrap_err());
    host.shutdown().await;
    Ok(())
}

#[test]
fn runs() {
    main().unwrap();
}
