//! One saved type for the cases about tickets and alarms, and nodes that serve it.

use grano::testing::Network;
use grano::{Fleet, Log, Node, NodeBuilder, Peer, Promise, Ref, Result, SavedRef, Table, This, Ticket};

/// A document that is a folder too.
#[derive(Default, grano::Data)]
pub struct Page {
    lines: Log<String>,
    entries: Table<String, SavedRef<Page>>,
}

#[grano::object]
impl Page {
    pub fn add(&mut self, line: String) {
        self.lines.push(line);
    }

    pub fn add_later(&mut self, line: String, seconds: u64) -> Result<()> {
        grano::post::<Self>().add(line).after(std::time::Duration::from_secs(seconds)).send()
    }

    pub fn read(&self) -> Vec<String> {
        self.lines.iter().map(|(_, line)| line.clone()).collect()
    }

    /// The entry outlasts the caller's access to this page.
    pub async fn put(this: &This<Self>, name: String, item: Ref<Page>) -> Result<()> {
        let item = Ref::save(&Ref::outright(&item)).await?;
        this.update(|page| _ = page.entries.insert(name, item)).await
    }

    pub fn get(&self, name: String) -> Promise<Page> {
        self.entries.get(&name).expect("an entry's name").get()
    }
}

pub fn builder() -> NodeBuilder {
    Node::builder().temporary().saved::<Page>().allow_saved_refs::<Page>()
}

/// Makes an empty page, and returns a ticket for it.
pub async fn make(host: &Peer, key: &str) -> Result<Ticket> {
    host.create(key, Page::default()).await?;
    Ok(host.mint::<Page>(key).outright().await?.into_ticket())
}

/// Two nodes of one fleet, with no keepers.
pub async fn pair(network: &Network) -> Result<[Node; 2]> {
    let nodes = [network.node(builder()).await?, network.node(builder()).await?];
    let fleet = Fleet { seeds: nodes.iter().map(Node::contact).collect(), nodes: Vec::new() };
    nodes.iter().for_each(|node| node.set_fleet(fleet.clone()));
    Ok(nodes)
}
