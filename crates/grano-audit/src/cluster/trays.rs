//! Reading both ends of every saved reference, once the faults are over.

use anyhow::Result;
use futures_util::{StreamExt, stream};
use grano::{Node, Peer};
use tokio::time::{Instant, sleep};

use super::PATIENCE;
use crate::node::{Folder, Tray};
use crate::record::{self, Event, Mail, PostEvent, log, now};

pub async fn read_all(folder: &Folder) -> Result<()> {
    let node = Node::builder().start().await?;
    let (auditor, deadline) = (&node.transient_peer(), Instant::now() + PATIENCE);
    let read = async |entry: record::Entry| {
        let Event::Post(id, PostEvent::Tied { sender, receiver, .. }) = entry.event else { return };
        loop {
            let (asked, is_last) = (now(), Instant::now() > deadline);
            // In this order, so that the sender has posted all that the receiver has.
            if let (Ok(receiver), Ok(sender)) = (mail(auditor, &receiver).await, mail(auditor, &sender).await)
            {
                let arrived = receiver.received.iter().filter(|(letter, _)| letter.is_post()).count();
                if is_last || arrived + sender.returned.len() >= sender.posted.len() {
                    return log(Event::Post(id, PostEvent::Read { asked, sender, receiver }));
                }
            } else if is_last {
                return;
            }
            sleep(PATIENCE / 100).await;
        }
    };
    stream::iter(record::read(&folder.0)?).for_each_concurrent(32, read).await;
    Ok(())
}

async fn mail(auditor: &Peer, ticket: &str) -> grano::Result<Mail> {
    auditor.open::<Tray>(&ticket.parse()?).mail().await
}
