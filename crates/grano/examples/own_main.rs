//! The tutorial's document and bot, in a program that starts its own nodes. Run each line in its own terminal:
//!
//! ```sh
//! own_main doc 127.0.0.1:7401 > doc.ticket
//! own_main bot 127.0.0.1:7402 > bot.ticket
//! own_main share doc.ticket bot.ticket "Fix the roof."
//! ```

use grano::{Fallible, Node, Ref, Result, Ticket};

#[derive(Default, grano::Data)]
struct Doc {
    lines: Vec<String>,
}

#[grano::object]
impl Doc {
    pub fn read(&self) -> &[String] {
        &self.lines
    }

    pub fn append(&mut self, line: String) {
        self.lines.push(line);
    }

    pub fn fork(&self) -> Ref<Doc> {
        Ref::new(Doc { lines: self.lines.clone() })
    }
}

async fn host_doc(address: &str, folder: &str) -> Result<(Node, Ticket)> {
    let node = Node::builder().data_dir(folder).saved::<Doc>().listen(address).await?;
    let carol = node.peer("carol").await?;
    if carol.saved_objects().await?.is_empty() {
        carol.create("plan", Doc::default()).await?;
    }
    let grant = carol.mint::<Doc>("plan").outright().await?;
    Ok((node, grant.ticket().clone()))
}

struct Bot;

#[grano::object]
impl Bot {
    pub async fn review(&self, doc: Ref<Doc>) -> Result<()> {
        let lines = doc.read().await?;
        doc.append(format!("Approved all {} lines.", lines.len())).await
    }
}

async fn host_bot(address: &str, folder: &str) -> Result<(Node, Ticket)> {
    let node = Node::builder().data_dir(folder).restore(|_key: &str| Ok(Bot)).listen(address).await?;
    let grant = node.peer("bob").await?.mint::<Bot>("bot").first_contact().outright().await?;
    Ok((node, grant.ticket().clone()))
}

async fn share(doc: &Ticket, bot: &Ticket, line: &str) -> Result<Vec<String>> {
    let node = Node::builder().start().await?;
    let alice = node.transient_peer();
    let doc = alice.open::<Doc>(doc).await?;
    let bot = alice.open::<Bot>(bot).await?;

    doc.append(line).await?;
    let draft = doc.fork();
    bot.review(&draft).await?;
    draft.read().await
}

#[tokio::main]
async fn main() -> Fallible<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let (node, ticket) = match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["doc", address] => host_doc(address, "doc-data").await?,
        ["bot", address] => host_bot(address, "bot-data").await?,
        ["share", doc, bot, line] => {
            let read = |file| -> Fallible<Ticket> { Ok(std::fs::read_to_string(file)?.parse()?) };
            println!("{:#?}", share(&read(doc)?, &read(bot)?, line).await?);
            return Ok(());
        }
        _ => return Err("usage: doc ADDRESS | bot ADDRESS | share DOC_TICKET BOT_TICKET LINE".into()),
    };
    println!("{ticket}");
    tokio::signal::ctrl_c().await?;
    node.shutdown().await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_review_fails_if_the_bot_cannot_reach_the_document() -> Result<()> {
    use grano::testing::{Network, give};

    let network = Network::new();
    let (alice, bob, carol) = (network.peer().await, network.peer().await, network.peer().await);
    let doc = give(&carol, &carol.host(Doc::default()), &alice).await?;
    let bot = give(&bob, &bob.host(Bot), &alice).await?;

    network.cut(&bob, &carol);
    assert!(bot.review(&doc).await.is_err());
    assert!(doc.read().await?.is_empty());

    network.heal();
    bot.review(&doc).await?;
    assert_eq!(doc.read().await?, ["Approved all 0 lines."]);
    Ok(())
}

#[tokio::test]
async fn the_three_roles_work_together_and_the_document_survives_a_restart() -> Fallible<()> {
    let data = tempfile::tempdir()?;
    let folder = |name| data.path().join(name).display().to_string();
    let (carols, doc) = host_doc("127.0.0.1:0", &folder("doc")).await?;
    let (bobs, bot) = host_bot("127.0.0.1:0", &folder("bot")).await?;
    assert_eq!(share(&doc, &bot, "One.").await?, ["One.", "Approved all 1 lines."]);

    carols.shutdown().await;
    let (carols, _) = host_doc(&carols.local_addr().to_string(), &folder("doc")).await?;
    assert_eq!(share(&doc, &bot, "Two.").await?, ["One.", "Two.", "Approved all 2 lines."]);
    tokio::join!(carols.shutdown(), bobs.shutdown());
    Ok(())
}
