//! Opens saved objects after a restart, 256 at a time, and holds and watches them all. Prints what each takes of the host's budget.
//!
//! `cargo run --release --example cold_opens -- OBJECTS TENANTS BUDGET_MEGABYTES`

use std::time::Instant;

use futures_util::{StreamExt, TryStreamExt, stream};
use grano::{Data, Node, Ticket};

#[derive(Data)]
struct Empty;

#[grano::object]
impl Empty {}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let argument = |index, default| std::env::args().nth(index).map_or(Ok(default), |text| text.parse());
    let (objects, tenants, megabytes): (usize, usize, usize) =
        (argument(1, 1_000_000)?, argument(2, 100)?, argument(3, 2048)?);
    let folder = tempfile::tempdir()?;
    let builder = || Node::builder().data_dir(folder.path().join("data")).memory_budget(megabytes << 20);
    let node = builder().saved::<Empty>().start().await?;
    let mint = async |number: usize| {
        let (owner, key) = (node.peer(&(number % tenants).to_string()).await?, number.to_string());
        owner.create(&key, Empty).await?;
        anyhow::Ok(owner.mint::<Empty>(&key).outright().await?.into_ticket().to_string())
    };
    let tickets: Vec<_> = stream::iter(0..objects).map(mint).buffered(1024).try_collect().await?;
    node.close().await;

    let (node, client) = (builder().saved::<Empty>().start().await?, Node::builder().start().await?);
    let (alice, began, mut held) = (client.transient_peer(), Instant::now(), Vec::new());
    let open = async |ticket: &String| alice.open::<Empty>(&ticket.parse::<Ticket>()?).await;
    let mut opens = stream::iter(&tickets).map(open).buffered(256);
    while let Some(opened) = opens.next().await {
        let Ok(object) = opened.inspect_err(|error| println!("{error}")) else { break };
        held.push((object.broken(), object));
    }
    let each = node.stats().budget_bytes / held.len();
    println!("{} are open after {:.1?}, at {each} bytes of the budget each", held.len(), began.elapsed());
    Ok(())
}
