//! While the keepers are silent for 3.5 s, reads through the stock reader only wait, as those of its document do.

use grano::{ErrorKind, Fallible, Node};
use grano_cli::stock::{Document, Reader};

use crate::stage::{check, drop_packets, is_control, members, pause, shell, site};

pub async fn run() -> Fallible<()> {
    let ((home, keepers), (_a, alice)) =
        (members(|| Node::builder().saved::<Document>()).await?, site().await?);
    let carol = home.peer("carol").await?;
    let plan = carol.create("plan", Document::default()).await?;
    let document = alice.open::<Document>(carol.mint_for(&plan, "plan").await?.ticket()).await?;
    let reader = if is_control() { document.clone().cast::<Reader>() } else { document.read_only().await? };

    drop_packets("meta l4proto tcp");
    for port in keepers.iter().map(|keeper| keeper.local_addr().port()) {
        drop_packets(&format!("udp dport {port}"));
    }
    let (mut reads, _write) = (Vec::new(), document.append("a line"));
    let reading = async {
        for _ in 0..1000 {
            reader.ready().await;
            reads.push(reader.read());
            pause(4).await;
        }
    };
    let outage = async {
        pause(3500).await;
        shell("nft flush ruleset");
    };
    tokio::join!(reading, outage);
    for read in reads {
        if let Err(error) = read.await {
            check!(error.kind() != ErrorKind::Overloaded, "a read was refused: {error}");
            return Err(error.into());
        }
    }
    Ok(())
}
