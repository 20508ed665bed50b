//! A hand-off, a host restart and a revocation. This process is Alice.

use std::path::Path;
use std::time::Instant;

use grano::{ErrorKind, Peer, Ref, Ticket};

use super::{Narrator, expect};
use crate::admin::Admin;
use crate::args::{GrantOptions, ObjectName};
use crate::cluster::{self, NodeProcess, Plan};
use crate::commands::connect;
use crate::failure::{Exit, Failure, Outcome};
use crate::output::progress;
use crate::stock::{Bot, Document};

const LINE: &str = "Ship on Friday.";

struct Story<'a> {
    alice: &'a Peer,
    narrator: &'a Narrator,
    nodes: Vec<NodeProcess>,
    plan: Ticket,
    bot: Ref<Bot>,
}

pub(super) async fn tell(alice: &Peer, root: &Path, narrator: &Narrator) -> Outcome {
    narrator.chapter("A cluster")?;
    cluster::create(root, &Plan { nodes: 3, keepers: true, base_port: None, extra_config: "threads = 2\n" })?;
    let nodes = progress("Starting three nodes", cluster::start(root)).await?;
    let pids: Vec<_> = nodes.iter().filter_map(NodeProcess::pid).map(|pid| pid.to_string()).collect();
    narrator.say(format_args!(
        "Three nodes run as processes {}. Each keeps the others' ledgers.",
        pids.join(", ")
    ))?;
    let plan = furnish(alice, &nodes[0], "carol", "document", "plan").await?;
    let bot = furnish(alice, &nodes[1], "bob", "bot", "reviewer").await?;
    narrator.say("Carol hosts a document on node 0, and Bob a bot on node 1. Each gives Alice a ticket.")?;

    let mut story = Story { alice, narrator, nodes, plan, bot: alice.open::<Bot>(&bot).await? };
    let document = story.hand_off().await?;
    let document = story.restart(document).await?;
    story.revoke(document).await?;
    cluster::stop(story.nodes).await
}

async fn admin(alice: &Peer, node: &NodeProcess) -> Outcome<Ref<Admin>> {
    connect(alice, &node.folder().join("admin.cap"), None).await
}

async fn furnish(alice: &Peer, node: &NodeProcess, tenant: &str, kind: &str, name: &str) -> Outcome<Ticket> {
    let admin = admin(alice, node).await?;
    let object = ObjectName { tenant: tenant.to_owned(), kind: kind.to_owned(), name: name.to_owned() };
    admin.add_tenant(tenant).await??;
    admin.create_object(&object).await??;
    admin.mint(&object, GrantOptions::default()).await?
}

impl Story<'_> {
    async fn hand_off(&self) -> Outcome<Ref<Document>> {
        self.narrator.chapter("A hand-off")?;
        let document = self.alice.open::<Document>(&self.plan).await?;
        document.append(LINE).await?;
        self.narrator.say(format_args!("Alice opens her ticket and appends {LINE:?}"))?;
        let start = Instant::now();
        let verdict = self.bot.review(&document).await?;
        self.narrator.say(format_args!(
            "Alice hands the document to Bob's bot. After {:.1?} it says {verdict:?}",
            start.elapsed()
        ))?;
        let redeemed = admin(self.alice, &self.nodes[0]).await?.status().await??.counters.handoffs_redeemed;
        expect(redeemed == 1, "Carol's node had redeemed one certificate")?;
        self.narrator
            .say("Carol's node has redeemed one certificate: Bob called her directly, not through Alice.")?;
        Ok(document)
    }

    async fn restart(&mut self, document: Ref<Document>) -> Outcome<Ref<Document>> {
        self.narrator.chapter("A host restart")?;
        let before = document.read().await?;
        self.nodes[0].kill().await?;
        self.nodes[0] = NodeProcess::spawn(self.nodes[0].folder().to_owned())?;
        self.narrator.say("Carol's node is killed with SIGKILL, and started again.")?;
        progress("Waiting for it to catch up with its keepers", self.nodes[0].ready()).await?;
        self.narrator.say("It has caught up with its keepers. It tells Alice that the old process has gone, so nothing she sent can arrive late.")?;
        let reason = progress("Waiting until no old message can be delivered", document.broken()).await;
        self.narrator.say(format_args!("Alice's old reference is broken, and stays so: {reason}"))?;
        let document = self.alice.open::<Document>(&self.plan).await?;
        let after = document.read().await?;
        expect(after == before, "the text had survived the restart")?;
        self.narrator.say(format_args!("The same ticket opens again, and nothing is lost: {after:?}"))?;
        Ok(document)
    }

    async fn revoke(&self, document: Ref<Document>) -> Outcome {
        self.narrator.chapter("A revocation")?;
        self.bot.keep(Some(document.clone())).await?;
        let verdict = self.bot.review_kept().await?;
        self.narrator
            .say(format_args!("Bob's bot keeps a copy of Alice's reference, and it works: {verdict:?}"))?;
        admin(self.alice, &self.nodes[0]).await?.revoke("carol", self.plan.grant_id()).await??;
        self.narrator.say("Carol revokes Alice's ticket.")?;
        let alice = refusal(document.read().await)?;
        expect(alice.kind() == ErrorKind::Revoked, "Alice's reference was revoked")?;
        self.narrator.say(format_args!("Alice's reference: {alice}"))?;
        self.narrator.say(format_args!("Bob's copy of it: {}", refusal(self.bot.review_kept().await)?))?;
        self.narrator.say(format_args!(
            "The ticket itself: {}",
            refusal(self.alice.open::<Document>(&self.plan).await)?
        ))
    }
}

fn refusal<T>(result: grano::Result<T>) -> Outcome<grano::Error> {
    result.err().ok_or_else(|| Failure::new(Exit::Failed, "something got through after the revocation"))
}
