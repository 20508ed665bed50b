//! A bad argument fails its call and nothing else, whatever the parameter's type.

use std::process::Command;

use grano::testing::Network;
use grano::{Any, Data, ErrorKind, Fallible, Value};
use serde::{Deserialize, Serialize};

use crate::stage::{check, is_control};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Chain(Option<Box<Chain>>);

#[derive(Debug, PartialEq, Data, Serialize, Deserialize)]
#[data(serde)]
#[serde(tag = "type")]
enum Parcel {
    Wrapped { chain: Chain },
}

struct Desk;

#[grano::object]
impl Desk {
    pub fn take(&self, _parcel: Parcel) {}
}

/// The host is another process, since an overflow cannot be caught.
pub async fn run() -> Fallible<()> {
    if std::env::args().nth(2).is_some() {
        return host().await;
    }
    let host = Command::new(std::env::current_exe()?).args(["endless_wrapper", "host"]).output()?;
    let complaint = String::from_utf8_lossy(&host.stderr);
    check!(!complaint.contains("overflowed its stack"), "a bad argument overflowed its host's stack");
    if host.status.success() { Ok(()) } else { Err(complaint.into_owned().into()) }
}

async fn host() -> Fallible<()> {
    let network = Network::new();
    let desk = network.peer().await.host(Desk).cast::<Any>();
    let tag = if is_control() { "Unknown" } else { "Wrapped" };
    let parcel = Value::Map(vec![("type".into(), tag.into()), ("chain".into(), 1.into())]);
    assert_eq!(desk.call("take", &[parcel]).await.unwrap_err().kind(), ErrorKind::Invalid);
    Ok(())
}
