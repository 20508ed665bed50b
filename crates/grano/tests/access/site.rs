//! A fleet of three nodes that keep each other's ledgers, a stranger's node, and a client that has no ledger.

use grano::testing::Network;
use grano::{Config, Contact, Fleet, Grant, GrantId, Mint, Node, Peer, Ref, Result, SecretKey, Ticket};
use tempfile::TempDir;
use tokio::time::sleep;

use crate::page::Page;
use crate::{HOUR, MINUTE};

pub const OUTSIDE: usize = 3;

pub struct Site {
    pub network: Network,
    keys: [SecretKey; 4],
    folder: TempDir,
    config: Config,
    nodes: [Option<Node>; 4],
    pub client: Peer,
}

/// An account, and a reference that was opened through one of its logins.
pub struct User {
    pub account: GrantId,
    pub login: Grant,
    pub home: Ref<Page>,
}

impl Site {
    pub async fn start() -> Result<Self> {
        Self::start_with(Network::new(), Config::default()).await
    }

    pub async fn start_with(network: Network, config: Config) -> Result<Self> {
        let (client, keys) = (network.peer().await, [(); 4].map(|()| network.key()));
        let (folder, nodes) = (TempDir::new().unwrap(), Default::default());
        let mut site = Self { network, keys, folder, config, nodes, client };
        for index in 0..=OUTSIDE {
            site.start_node(index).await?;
        }
        sleep(MINUTE / 12).await;
        Ok(site)
    }

    async fn start_node(&mut self, index: usize) -> Result<()> {
        let contact =
            |at: usize| Contact { key: self.keys[at].public(), hints: vec!["test.invalid:1".into()] };
        let mut builder = Node::builder()
            .saved::<Page>()
            .follows::<Page>()
            .allow_saved_refs::<Page>()
            .config(self.config.clone())
            .key(self.keys[index].clone())
            .data_dir(self.folder.path().join(index.to_string()));
        if index != OUTSIDE {
            let others = [1, 2].map(|step| contact((index + step) % OUTSIDE));
            builder = builder.keepers(others.clone()).keeps_for(others);
            builder = builder.fleet(Fleet { seeds: (0..OUTSIDE).map(contact).collect(), nodes: Vec::new() });
        }
        self.nodes[index] = Some(self.network.node(builder).await?);
        Ok(())
    }

    /// As planned, so that references follow.
    pub async fn restart(&mut self, index: usize) -> Result<()> {
        assert!(self.nodes[index].take().expect("it is running").shutdown().await.is_empty());
        self.start_node(index).await?;
        sleep(MINUTE / 6).await;
        Ok(())
    }

    pub fn node(&self, index: usize) -> &Node {
        self.nodes[index].as_ref().expect("it is running")
    }

    /// A tenant that has these pages.
    pub async fn tenant(&self, index: usize, name: &str, pages: &[&str]) -> Result<Peer> {
        let tenant = self.node(index).peer(name).await?;
        for page in pages {
            tenant.create(page, Page::default()).await?;
        }
        Ok(tenant)
    }

    /// A tenant, wherever it is now.
    pub async fn find(&self, name: &str) -> Result<Peer> {
        for index in 0..=OUTSIDE {
            if self.node(index).peers().await?.iter().any(|it| it.name() == Some(name)) {
                return self.node(index).peer(name).await;
            }
        }
        panic!("there is no {name}")
    }

    pub async fn open(&self, ticket: &Ticket) -> Result<Ref<Page>> {
        self.client.open(ticket).await
    }

    pub async fn mint(&self, host: &Peer, page: &str, options: impl FnOnce(Mint) -> Mint) -> Result<Ticket> {
        Ok(options(host.mint::<Page>(page)).outright().await?.into_ticket())
    }

    /// Through a ticket of its own.
    pub async fn shared(&self, host: &Peer, page: &str) -> Result<Ref<Page>> {
        self.open(&self.mint(host, page, |it| it).await?).await
    }

    /// Through a first-contact ticket.
    pub async fn public(&self, host: &Peer, page: &str) -> Result<Ref<Page>> {
        self.open(&self.mint(host, page, Mint::first_contact).await?).await
    }

    /// Through no grant.
    pub async fn bare(&self, host: &Peer, page: &str) -> Result<Ref<Page>> {
        grano::testing::give(host, &host.load::<Page>(page).await?, &self.client).await
    }

    /// Her home is the page of her name.
    pub async fn user(&self, host: &Peer, name: &str) -> Result<User> {
        let account = self.mint(host, name, |it| it.label(name)).await?.grant_id();
        let login = host.log_in(account, HOUR).await?;
        Ok(User { account, home: self.open(login.ticket()).await?, login })
    }
}
