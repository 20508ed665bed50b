//! If a call ran, so did each earlier one whose sender did not get `Overloaded`, also across a break.

use std::sync::Mutex;

use grano::{ErrorKind, Fallible};

use crate::stage::{check, drop_packets, is_control, offer, pause, site};

static RAN: Mutex<Vec<usize>> = Mutex::new(Vec::new());

struct Log;

#[grano::object]
impl Log {
    pub async fn append(&mut self, number: usize) {
        RAN.lock().unwrap().push(number);
        pause(20).await;
    }
}

pub async fn run() -> Fallible<()> {
    let ((a, alice), (_c, carol)) = (site().await?, site().await?);
    let log = offer(&carol, Log, &alice).await?;
    let mut replies: Vec<_> = (0..180usize).map(|number| log.append(number)).collect();
    for number in 180..210usize {
        pause(100).await;
        replies.push(log.append(number));
        // The host is shedding calls by now, and Alice hears no more.
        if number == 201 && !is_control() {
            drop_packets("meta l4proto tcp");
            drop_packets(&format!("udp dport {}", a.local_addr().port()));
        }
    }
    let outcomes = futures_util::future::join_all(replies).await;
    let ran = RAN.lock().unwrap();
    for skipped in (0..ran[ran.len() - 1]).filter(|number| !ran.contains(number)) {
        let kind = outcomes[skipped].as_ref().unwrap_err().kind();
        check!(
            kind == ErrorKind::Overloaded,
            "call {skipped} was skipped while later ones ran, and got {kind:?}"
        );
    }
    Ok(())
}
