//! A revocation is final, also if a node's folder lies directly in the system's temporary folder and is rolled back.

use grano::{Fallible, Node};

use crate::stage::{check, is_control, shell};

struct Note;

#[grano::object]
impl Note {}

pub async fn run() -> Fallible<()> {
    // The runner gives each case a temporary folder of its own, which must pass for a shared one.
    shell(r#"[ -k "${TMPDIR:-/tmp}" ] || chmod +t "$TMPDIR""#);
    let data = tempfile::tempdir()?;
    let start = || {
        let builder = Node::builder().threads(2).data_dir(data.path()).restore(|_| Ok(Note));
        if is_control() { builder.witness("witness") } else { builder }.listen("127.0.0.1:7000")
    };
    let files = data.path().with_extension("files");
    let shell = |script| shell(&format!("data={:?} files={files:?}; {script}", data.path()));
    let node = start().await?;
    let grant = node.peer("carol").await?.mint::<Note>("plan").outright().await?;
    node.shutdown().await;
    // A snapshot keeps each file as well as its content.
    shell(r#"cp -a "$data" content && cp -al "$data" "$files""#);
    let node = start().await?;
    node.peer("carol").await?.revoke(grant.id()).await?;
    node.shutdown().await;
    shell(r#"find "$data" -type f -delete && cp -al "$files"/. "$data" && cp -r content/. "$data""#);
    shell(r#"rm -r "$files""#);
    // A reboot loses the count in memory.
    shell(
        r#"for site in /dev/shm/grano-$(id -u)/*; do [ ! "$site/folder" -ef "$data" ] || rm -r "$site"; done"#,
    );

    let node = start().await?;
    let opened = node.transient_peer().open::<Note>(grant.ticket()).await;
    node.shutdown().await;
    data.close()?;
    check!(opened.is_err(), "the revoked ticket works again");
    Ok(())
}
