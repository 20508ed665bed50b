//! A pipeline of bots, each on its own node.
//!
//! Alice hands a draft to the first bot, which works on it and hands it to the next. Each bot talks to
//! the draft's host directly, and can reach nothing else there. Run it with `cargo run --example bot_pipeline`.

use grano::{Node, Object, Ref, Result, Ticket};

struct Doc(String);

#[grano::object]
impl Doc {
    pub fn read(&self) -> &str {
        &self.0
    }

    pub fn write(&mut self, text: String) {
        self.0 = text;
    }

    pub fn fork(&self) -> Ref<Doc> {
        Ref::new(Doc(self.0.clone()))
    }
}

#[grano::object]
trait Stage {
    /// Works on the document, then passes it down the rest of the pipeline.
    async fn process(&self, doc: Ref<Doc>, rest: Vec<Ref<dyn Stage>>) -> Result<()>;
}

/// A stage that rewrites the text.
struct Rewriter(fn(&str) -> String);

#[grano::object]
impl Stage for Rewriter {
    async fn process(&self, doc: Ref<Doc>, rest: Vec<Ref<dyn Stage>>) -> Result<()> {
        let written = doc.write(self.0(&doc.read().await?));
        // No need to wait for the write: whoever is handed a reference sees the giver's earlier calls.
        if let Some((next, rest)) = rest.split_first() {
            // These came in through this bot's ticket, so they can be passed on only if they are kept outright.
            let rest: Vec<_> = rest.iter().map(Ref::outright).collect();
            next.process(Ref::outright(&doc), rest).await?;
        }
        written.await
    }
}

/// An object on a node of its own.
struct Service<T: ?Sized> {
    node: Node,
    ticket: Ticket,
    _object: Ref<T>,
}

async fn serve<O: Object>(name: &str, object: O) -> Result<Service<O::Interface>> {
    let node = Node::builder().temporary().listen("127.0.0.1:0").await?;
    let peer = node.peer(name).await?;
    let object = peer.host(object);
    let ticket = peer.mint_for(&object, name).outright().await?.ticket().clone();
    Ok(Service { node, ticket, _object: object })
}

#[tokio::main]
async fn main() -> Result<()> {
    let original = serve("carol", Doc("  teh roof leaks ".into())).await?;
    let bots = [
        serve("trimmer", Rewriter(|text| text.trim().to_owned())).await?,
        serve("speller", Rewriter(|text| text.replace("teh", "the"))).await?,
        serve("approver", Rewriter(|text| format!("{text} [approved]"))).await?,
    ];

    let node = Node::builder().start().await?;
    let alice = node.transient_peer();
    let doc = alice.open::<Doc>(&original.ticket);
    let stages: Vec<_> = bots.iter().map(|bot| alice.open::<dyn Stage>(&bot.ticket).into_ref()).collect();

    // Nothing has been awaited yet: the draft and the stages are all promises.
    let draft = doc.fork();
    stages[0].process(&draft, &stages[1..]).await?;

    let (before, after) = (doc.read().await?, draft.read().await?);
    println!("The original: {before:?}\nThe draft:    {after:?}");
    assert_eq!((&*before, &*after), ("  teh roof leaks ", "the roof leaks [approved]"));

    for node in bots.iter().map(|bot| &bot.node).chain([&original.node]) {
        node.shutdown().await;
    }
    Ok(())
}

#[test]
fn runs() {
    main().unwrap();
}
