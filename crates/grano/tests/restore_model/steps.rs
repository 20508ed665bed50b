//! Each step is done to the fleet, and told to the model.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use grano::testing::give;
use grano::{ErrorKind, Peer, PublicKey, Ref, Result, SecretKey, Ticket};
use rand::prelude::*;
use tokio::time::sleep;

use crate::estate::{Drawer, Estate, OWN, Paper};
use crate::model::{GrantId, Model, Records, TenantId, Verdict};

const NODES: usize = 4;
const TENANTS: usize = 4;
/// The first steps only hand out access, so that the later ones have something to break.
const QUIET_STEPS: usize = 16;

/// On the paused clock. In this time seeds hear of a move, and a copy hears from its source.
const BETWEEN_STEPS: Duration = Duration::from_secs(7);

/// How a grant is used.
pub enum Way {
    Paper(Ticket),
    Drawer(Ticket),
    SavedBy(TenantId),
}

#[derive(Clone)]
struct NodeBackup {
    node: PublicKey,
    file: PathBuf,
    tenants: BTreeMap<TenantId, Records>,
}

pub struct Run {
    pub estate: Estate,
    pub model: Model,
    /// By grant.
    pub ways: Vec<Way>,
    pub user: Peer,
    random: StdRng,
    tenants_added: usize,
    node_backups: Vec<NodeBackup>,
    tenant_backups: Vec<(TenantId, Records, Vec<u8>)>,
}

/// Whether a step could be taken.
type Taken = Result<bool>;

impl Run {
    pub async fn new(seed: u64) -> Result<Self> {
        let mut random = StdRng::seed_from_u64(seed);
        let estate = Estate::new((0..NODES).map(|_| SecretKey::from_seed(random.random())).collect()).await?;
        let (user, (model, ways, node_backups, tenant_backups)) =
            (estate.network.peer().await, Default::default());
        Ok(Self { estate, model, ways, user, random, tenants_added: 0, node_backups, tenant_backups })
    }

    pub async fn step(&mut self, number: usize) -> Result<()> {
        while !self.try_step(number).await? {}
        sleep(BETWEEN_STEPS).await;
        Ok(())
    }

    async fn try_step(&mut self, number: usize) -> Taken {
        let node = self.random.random_range(0..self.estate.nodes.len());
        let tenant = self.model.living.keys().copied().choose(&mut self.random).filter(|_| number >= TENANTS);
        let Some(tenant) = tenant else { return self.add(node % 2).await };
        match self.random.random_range(0..if number < QUIET_STEPS { 16 } else { 100 }) {
            _ if number == QUIET_STEPS => self.back_up().await,
            0..2 => self.mint(tenant, number.is_multiple_of(2)).await,
            2..8 => self.save(tenant).await,
            8..16 => self.share().await,
            16..20 => self.edit().await,
            20..24 => self.revoke().await,
            24..32 => self.back_up().await,
            32..50 => self.send(tenant, node).await,
            50..60 => self.restore_nodes(number).await,
            60..70 => self.restore_tenant(node).await,
            70..76 => self.reopen().await,
            76..83 => self.reopen_tenant(tenant).await,
            83..91 => self.reopen_node(self.estate.find(tenant).await?.0).await,
            91..94 => self.lose(node).await,
            94 if self.estate.nodes.len() == NODES => self.retire(node).await,
            95 => self.remove(tenant).await,
            96 => self.add(node).await,
            _ => {
                println!("restart node {node}");
                self.estate.restart(node).await.map(|()| true)
            }
        }
    }

    async fn peer(&self, tenant: TenantId) -> Result<Peer> {
        Ok(self.estate.find(tenant).await?.1)
    }

    async fn add(&mut self, node: usize) -> Taken {
        let tenant = self.tenants_added;
        println!("add tenant {tenant} on node {node}");
        self.tenants_added += 1;
        let peer = self.estate.nodes[node].peer(&tenant.to_string()).await?;
        peer.create(OWN, Paper::default()).await?;
        peer.create(OWN, Drawer::default()).await?;
        self.model.add(tenant);
        self.mint(tenant, false).await?;
        self.mint(tenant, true).await
    }

    async fn mint(&mut self, tenant: TenantId, is_for_drawer: bool) -> Taken {
        println!("mint grant {} of tenant {tenant}", self.model.mint(tenant, Vec::new(), false));
        let peer = self.peer(tenant).await?;
        self.ways.push(match is_for_drawer {
            true => Way::Drawer(peer.mint::<Drawer>(OWN).outright().await?.into_ticket()),
            false => Way::Paper(peer.mint::<Paper>(OWN).outright().await?.into_ticket()),
        });
        Ok(true)
    }

    /// Some paper that `user` can reach by a ticket, with its host and the grants that this access depends on.
    fn reach(&mut self, user: &Peer) -> Option<(Ref<Paper>, TenantId, Vec<GrantId>)> {
        let (model, mut paths) = (&self.model, Vec::new());
        let works = |grant: &GrantId| model.verdict(*grant) == Verdict::Works;
        for grant in (0..self.ways.len()).filter(works) {
            match &self.ways[grant] {
                Way::Paper(ticket) => paths.push((grant, ticket, None)),
                Way::Drawer(ticket) => {
                    let saved = model.living[&model.grants[grant].host].saved.iter().copied().filter(works);
                    paths.extend(saved.flat_map(|saved| [(grant, ticket, Some(saved)); 4]));
                }
                Way::SavedBy(_) => {}
            }
        }
        Some(match *paths.choose(&mut self.random)? {
            (grant, ticket, None) => {
                (user.open::<Paper>(ticket).into_ref(), model.grants[grant].host, vec![grant])
            }
            (grant, ticket, Some(saved)) => {
                let (paper, saved) = (user.open::<Drawer>(ticket).get(saved as u64), &model.grants[saved]);
                (paper.into_ref(), saved.host, [&[grant], &saved.parents[..]].concat())
            }
        })
    }

    async fn save(&mut self, holder: TenantId) -> Taken {
        let peer = self.peer(holder).await?;
        let Some((mut paper, host, mut parents)) = self.reach(&peer).filter(|it| it.1 != holder) else {
            return Ok(false);
        };
        if self.random.random_ratio(1, 3) {
            let giver = self.peer(host).await?;
            (paper, parents) = (give(&giver, &giver.load(OWN).await?, &peer).await?, Vec::new());
        }
        let grant = self.model.mint(host, parents.clone(), true);
        println!("tenant {holder} saves grant {grant} of tenant {host}, under {parents:?}");
        peer.load::<Drawer>(OWN).await?.put(grant as u64, &paper).await?;
        self.model.records(holder).saved.insert(grant);
        self.ways.push(Way::SavedBy(holder));
        Ok(true)
    }

    async fn share(&mut self) -> Taken {
        let Some((paper, host, parents)) = self.reach(&self.user.clone()) else { return Ok(false) };
        println!(
            "share grant {} of tenant {host}, under {parents:?}",
            self.model.mint(host, parents.clone(), false)
        );
        self.ways.push(Way::Paper(paper.share().await?));
        Ok(true)
    }

    async fn edit(&mut self) -> Taken {
        let Some((paper, host, _)) = self.reach(&self.user.clone()) else { return Ok(false) };
        println!("edit the paper of tenant {host}");
        self.model.records(host).edits += 1;
        paper.edit().await.map(|()| true)
    }

    /// Some ticket of a living tenant's with this verdict.
    fn ticket(&mut self, verdict: Verdict) -> Option<(GrantId, TenantId, Ticket)> {
        let tickets = self.ways.iter().enumerate().filter_map(|(grant, way)| match way {
            Way::Paper(ticket) | Way::Drawer(ticket) => {
                Some((grant, self.model.grants[grant].host, ticket.clone()))
            }
            Way::SavedBy(_) => None,
        });
        tickets
            .filter(|(grant, host, _)| {
                self.model.living.contains_key(host) && self.model.verdict(*grant) == verdict
            })
            .choose(&mut self.random)
    }

    async fn revoke(&mut self) -> Taken {
        let Some((grant, host, ticket)) = self.ticket(Verdict::Works) else { return Ok(false) };
        println!("revoke grant {grant}");
        self.model.revoke(grant);
        self.peer(host).await?.revoke(ticket.grant_id()).await.map(|_| true)
    }

    async fn reopen(&mut self) -> Taken {
        let Some((grant, host, ticket)) = self.ticket(Verdict::Refused) else { return Ok(false) };
        println!("reopen grant {grant}");
        self.model.reopen(grant);
        self.peer(host).await?.reopen(ticket.grant_id()).await.map(|_| true)
    }

    async fn reopen_tenant(&mut self, tenant: TenantId) -> Taken {
        println!("reopen all of tenant {tenant}");
        self.model.reopen_all(tenant);
        self.peer(tenant).await?.reopen_all().await.map(|_| true)
    }

    async fn reopen_node(&mut self, node: usize) -> Taken {
        println!("reopen all on node {node}");
        self.estate.tenants(node).await?.into_iter().for_each(|it| self.model.reopen_with_neighbours(it));
        self.estate.nodes[node].reopen_grants().await.map(|_| true)
    }

    async fn send(&mut self, tenant: TenantId, to: usize) -> Taken {
        let (from, peer) = self.estate.find(tenant).await?;
        if from != to {
            println!("move tenant {tenant} from node {from} to node {to}");
            self.estate.nodes[from].move_peer(&peer, self.estate.nodes[to].key()).await?;
            self.model.records(tenant).note_move();
        }
        Ok(from != to)
    }

    async fn retire(&mut self, node: usize) -> Taken {
        println!("retire node {node}, so that the later ones are numbered one lower");
        self.estate.tenants(node).await?.into_iter().for_each(|it| self.model.records(it).note_move());
        self.estate.retire(node).await.map(|()| true)
    }

    async fn remove(&mut self, tenant: TenantId) -> Taken {
        println!("remove tenant {tenant}");
        self.model.remove(tenant);
        self.estate.nodes[self.estate.find(tenant).await?.0].remove_peer(&tenant.to_string()).await
    }

    async fn lose(&mut self, node: usize) -> Taken {
        println!("start node {node} empty");
        self.model.lose(&self.estate.tenants(node).await?);
        self.estate.replace_disks(&[(node, None)]).await.map(|()| true)
    }

    async fn back_up(&mut self) -> Taken {
        println!("back up every node and tenant");
        for (index, node) in self.estate.nodes.iter().enumerate() {
            let file = self.estate.folder.path().join(self.node_backups.len().to_string());
            node.backup(&file).await?;
            let tenants = self.estate.tenants(index).await?.into_iter();
            let tenants = tenants.map(|it| (it, self.model.living[&it].clone())).collect();
            self.node_backups.push(NodeBackup { node: node.key(), file, tenants });
        }
        for (&tenant, records) in &self.model.living {
            let pieces = self.estate.find(tenant).await?.1.begin_backup().await?;
            self.tenant_backups.push((tenant, records.clone(), pieces.collect::<Result<Vec<_>>>()?.concat()));
        }
        Ok(true)
    }

    /// One or two at once, each from any of its backups. Then the operator forces the copies that they have set aside.
    async fn restore_nodes(&mut self, step: usize) -> Taken {
        let mut chosen = BTreeMap::new();
        for _ in 0..self.random.random_range(1..=2) {
            let Some(backup) = self.node_backups.choose(&mut self.random).cloned() else { continue };
            chosen.extend(
                self.estate.nodes.iter().position(|it| it.key() == backup.node).map(|it| (it, backup)),
            );
        }
        for (&node, NodeBackup { file, tenants, .. }) in &chosen {
            println!(
                "restore node {node} from {:?}, with tenants {:?}",
                file.file_name().unwrap(),
                tenants.keys()
            );
            self.model.lose(&self.estate.tenants(node).await?);
        }
        self.estate
            .replace_disks(&Vec::from_iter(chosen.iter().map(|(&node, it)| (node, Some(&*it.file)))))
            .await?;
        for &node in chosen.keys() {
            self.estate.tenants(node).await?;
        }
        for (&node, backup) in &chosen {
            let served = self.estate.tenants(node).await?;
            for (&tenant, records) in &backup.tenants {
                let shared_restore = served.contains(&tenant).then_some(step * NODES + node);
                if shared_restore.is_some() || self.force(node, tenant).await? {
                    assert!(!self.model.living.contains_key(&tenant), "tenant {tenant} has two homes");
                    self.model.restore(tenant, records.clone(), shared_restore);
                }
            }
        }
        for tenant in chosen.values().flat_map(|backup| backup.tenants.keys()) {
            let is_back = self.model.living.contains_key(tenant) || self.model.once_removed.contains(tenant);
            assert!(is_back, "the only copy of tenant {tenant} is gone");
        }
        Ok(!chosen.is_empty())
    }

    async fn force(&self, node: usize, tenant: TenantId) -> Result<bool> {
        match self.estate.nodes[node].force_arrival(&tenant.to_string()).await {
            Err(refusal) if refusal.kind() == ErrorKind::Invalid => Ok(false),
            outcome => outcome,
        }
    }

    /// Rolls a tenant back, or brings a lost or removed one back on the first node that takes it.
    async fn restore_tenant(&mut self, first: usize) -> Taken {
        let weight =
            |backup: &(TenantId, _, _)| if self.model.living.contains_key(&backup.0) { 1 } else { 5 };
        let Ok((tenant, records, bytes)) =
            self.tenant_backups.choose_weighted(&mut self.random, weight).cloned()
        else {
            return Ok(false);
        };
        println!("restore tenant {tenant}, on node {first} if that takes it");
        let nodes = &self.estate.nodes;
        let restore = async |index: usize| {
            nodes[index % nodes.len()].restore_peer().append(&bytes).await?.finish().await
        };
        if self.model.living.contains_key(&tenant) {
            assert_eq!(restore(first).await.expect_err("it has a home").kind(), ErrorKind::Invalid);
            nodes[self.estate.find(tenant).await?.0].withdraw_peer(&tenant.to_string()).await?;
        }
        let mut refusals = Vec::new();
        while let Err(refusal) = restore(first + refusals.len()).await {
            refusals.push(refusal);
            assert!(refusals.len() < nodes.len(), "no node restores tenant {tenant}: {refusals:?}");
        }
        self.model.restore(tenant, records, None);
        Ok(true)
    }
}
