//! A node with a public name dials no private address for others, also if that name maps to its inside address.

use grano::{DialPolicy, Fallible, Node, Ref, Result};

use crate::stage::{check, is_control, offer, shell};

struct Doc;

#[grano::object]
impl Doc {
    pub fn read(&self) {}
}

struct Bot;

#[grano::object]
impl Bot {
    pub async fn review(&self, doc: Ref<Doc>) -> Result<()> {
        doc.read().await
    }
}

pub async fn run() -> Fallible<()> {
    // The addresses and the mount are this case's own.
    shell(
        "ip address add 10.0.0.1/24 dev lo; echo 10.0.0.1 bob.example.com >hosts; mount --bind hosts /etc/hosts",
    );
    let builder = Node::builder().advertise("bob.example.com:20000");
    let builder = if is_control() { builder.dial_policy(DialPolicy::PublicOnly) } else { builder };
    let (b, inside) =
        (builder.listen("10.0.0.1:20000").await?, Node::builder().listen("10.0.0.2:20000").await?);
    let a = Node::builder().listen("10.0.0.3:20000").await?;
    let alice = a.transient_peer();
    let (bot, doc) =
        (offer(&b.transient_peer(), Bot, &alice).await?, offer(&inside.transient_peer(), Doc, &alice).await?);
    check!(bot.review(&doc).await.is_err(), "the public node dialled a private address");
    Ok(())
}
