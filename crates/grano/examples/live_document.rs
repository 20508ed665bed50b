//! A shared document with live subscribers.
//!
//! Carol hosts the document. Alice and Bob open their tickets from nodes of their own and each pass it a
//! listener, so that every edit reaches both, until Carol revokes Bob's. Run it with
//! `cargo run --example live_document`.

use grano::{Node, Ref, Result, Ticket, Trace};
use tokio::sync::mpsc;

#[derive(Default, Trace)]
struct Doc {
    lines: Vec<String>,
    listeners: Vec<Ref<dyn Listener>>,
}

#[grano::object]
impl Doc {
    /// Returns the lines so far. The listener gets exactly those that come after.
    pub fn subscribe(&mut self, listener: Ref<dyn Listener>) -> &[String] {
        self.listeners.push(listener);
        &self.lines
    }

    pub fn append(&mut self, line: String) {
        // A send fails if the listener is revoked, gone or far behind. In each case it has missed a line.
        self.listeners.retain(|listener| listener.oneway().appended(&line).is_ok());
        self.lines.push(line);
    }

    pub fn listeners(&self) -> usize {
        self.listeners.len()
    }
}

#[grano::object]
trait Listener {
    fn appended(&self, line: String);
}

#[derive(Trace)]
struct Screen(#[trace(skip)] mpsc::UnboundedSender<String>);

#[grano::object]
impl Listener for Screen {
    fn appended(&self, line: String) {
        // The editor has closed if this fails.
        let _ = self.0.send(line);
    }
}

struct Editor {
    node: Node,
    doc: Ref<Doc>,
    lines: Vec<String>,
    changes: mpsc::UnboundedReceiver<String>,
}

impl Editor {
    async fn open(ticket: &Ticket) -> Result<Self> {
        let node = Node::builder().start().await?;
        let user = node.transient_peer();
        let (screen, changes) = mpsc::unbounded_channel();
        let doc = user.open::<Doc>(ticket);
        // The subscription travels right behind the opening: one round trip for both.
        let lines = doc.subscribe(user.host(Screen(screen))).await?;
        Ok(Self { node, doc: doc.await?, lines, changes })
    }

    async fn wait_for_lines(&mut self, count: usize) -> &[String] {
        while self.lines.len() < count {
            self.lines.push(self.changes.recv().await.expect("the document keeps its listener"));
        }
        &self.lines
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let node = Node::builder().temporary().listen("127.0.0.1:0").await?;
    let carol = node.peer("carol").await?;
    let doc = carol.host(Doc::default());
    let alices = carol.mint_for(&doc, "minutes").label("Alice").outright().await?;
    let bobs = carol.mint_for(&doc, "minutes").label("Bob").outright().await?;

    let mut alice = Editor::open(alices.ticket()).await?;
    alice.doc.append("Agenda: the roof.").await?;
    let mut bob = Editor::open(bobs.ticket()).await?;
    tokio::try_join!(bob.doc.append("Bob: it leaks."), alice.doc.append("Alice: I know a roofer."))?;

    println!("Alice sees {:?}", alice.wait_for_lines(3).await);
    println!("Bob sees   {:?}", bob.wait_for_lines(3).await);
    assert_eq!(alice.lines, bob.lines);

    carol.revoke(bobs.id()).await?;
    alice.doc.append("Bob has left.").await?;
    println!("Alice sees {:?}", alice.wait_for_lines(4).await);
    println!("The document has {} listener", doc.listeners().await?);

    // Carol's node has dropped Bob's listener, which closes his channel with no further line in it.
    assert_eq!(bob.changes.recv().await, None);
    println!("Bob sees   {:?}", bob.lines);
    tokio::join!(alice.node.shutdown(), bob.node.shutdown(), node.shutdown());
    Ok(())
}

#[test]
fn runs() {
    main().unwrap();
}
