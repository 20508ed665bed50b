//! A read-only share that its owner can take back.
//!
//! Carol gives Alice a ticket for a read-only view of her folder, and Alice passes her reference on to
//! Bob. One revocation cuts off both. Run it with `cargo run --example revocable_share`.

use std::collections::BTreeMap;

use grano::{Any, Bytes, Error, ErrorKind, Forward, Node, Ref, Reply, Result, Trace};

#[derive(Default)]
struct Folder {
    files: BTreeMap<String, Bytes>,
}

#[grano::object]
impl Folder {
    pub fn put(&mut self, name: String, content: Bytes) {
        self.files.insert(name, content);
    }

    pub fn get(&self, name: &str) -> Option<&Bytes> {
        self.files.get(name)
    }
}

/// Less authority is a smaller object in front of the real one.
#[derive(Trace)]
struct ReadOnly(Ref<Folder>);

#[grano::object]
impl ReadOnly {
    pub fn get(&self, name: &str) -> Forward<Option<Bytes>> {
        self.0.forward().get(name)
    }
}

#[derive(Default, Trace)]
struct Reader {
    share: Option<Ref<ReadOnly>>,
}

#[grano::object]
impl Reader {
    pub fn accept(&mut self, share: Ref<ReadOnly>) {
        self.share = Some(share);
    }

    pub fn read(&self, name: &str) -> Result<Reply<Option<Bytes>>> {
        Ok(Reply::later(
            self.share.as_ref().ok_or_else(|| Error::failed("nothing has been shared"))?.get(name),
        ))
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let carols_node = Node::builder().temporary().listen("127.0.0.1:0").await?;
    let carol = carols_node.peer("carol").await?;
    let folder = carol.host(Folder::default());
    folder.put("plan.txt", b"Fix the roof.").await?;
    let view = carol.host(ReadOnly(folder.clone()));
    let grant = carol.mint_for(&view, "view").outright().await?;

    let bobs_node = Node::builder().temporary().listen("127.0.0.1:0").await?;
    let bob = bobs_node.peer("bob").await?;
    let reader = bob.host(Reader::default());
    let bobs_address = bob.mint_for(&reader, "reader").outright().await?;

    let alices_node = Node::builder().start().await?;
    let alice = alices_node.transient_peer();
    let share = alice.open::<ReadOnly>(grant.ticket()).await?;
    println!("Alice reads {:?}", share.get("plan.txt").await?);

    // The limit is the host's, not the compiler's: changing the reference's type gains nothing.
    let write = share.clone().cast::<Any>().call("put", &["plan.txt".into(), "Mine now.".into()]).await;
    println!("Alice tries to write: {}", write.unwrap_err());

    alice.open::<Reader>(bobs_address.ticket()).accept(&share).await?;
    let plan = reader.read("plan.txt").await?;
    println!("Bob reads {plan:?}");
    assert_eq!(plan.unwrap(), "Fix the roof.");

    carol.revoke(grant.id()).await?;
    println!("Alice's reference: {}", share.broken().await);
    assert_eq!(share.get("plan.txt").await.unwrap_err().kind(), ErrorKind::Revoked);
    println!("Bob's copy: {}", reader.read("plan.txt").await.unwrap_err());
    println!("The ticket: {}", alice.open::<ReadOnly>(grant.ticket()).await.unwrap_err());
    assert!(folder.get("plan.txt").await?.is_some());

    tokio::join!(carols_node.shutdown(), bobs_node.shutdown());
    Ok(())
}

#[test]
fn runs() {
    main().unwrap();
}
