//! A revocation is final, also if a library node's folder is rolled back and started in a new container.

use grano::{Fallible, Node};

use crate::stage::{check, is_control, shell};

struct Note;

#[grano::object]
impl Note {}

pub async fn run() -> Fallible<()> {
    let start = || {
        let builder = Node::builder().threads(2).data_dir("data").restore(|_| Ok(Note));
        if is_control() { builder.witness("data.witness") } else { builder }.listen("127.0.0.1:7000")
    };
    let node = start().await?;
    let grant = node.peer("carol").await?.mint::<Note>("plan").outright().await?;
    node.shutdown().await;
    // A snapshot keeps each file as well as its content.
    shell("cp -a data content && cp -al data files");
    let node = start().await?;
    node.peer("carol").await?.revoke(grant.id()).await?;
    node.shutdown().await;
    shell("find data -type f -delete && cp -al files/. data && cp -r content/. data");
    // A new container has neither the witness nor the count in memory.
    shell(
        r#"for site in /dev/shm/grano-$(id -u)/*; do [ ! "$site/folder" -ef data ] || rm -r "$site"; done"#,
    );
    shell("rm data.witness");

    let node = start().await?;
    let opened = node.transient_peer().open::<Note>(grant.ticket()).await;
    check!(opened.is_err(), "the revoked ticket works again");
    Ok(())
}
