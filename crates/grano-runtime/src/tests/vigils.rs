//! Only the end of a node passes for that.

use std::time::Duration;

use grano_vat::Contact;
use tokio::sync::oneshot;

use super::support::{Node, echo, relayed};
use crate::{Vigil, VigilOutcome};

async fn keep(keeper: &Node, home: Contact) -> (Vigil, oneshot::Receiver<VigilOutcome>) {
    let (done, outcome) = oneshot::channel();
    let vigil = Vigil::keep(keeper.key.clone(), home, |outcome| _ = done.send(outcome));
    tokio::time::sleep(Duration::from_secs(1)).await;
    (vigil, outcome)
}

#[tokio::test]
async fn a_vigil_tells_an_end_from_being_replaced_or_dropped() {
    let (keeper, home) = (Node::start(), Node::start());
    assert_eq!(keep(&keeper, home.contact()).await.1.await, Ok(VigilOutcome::Impossible), "it has no link");
    let root = keeper.reach(&home);
    echo(&root, b"").await.unwrap();
    let (_first, replaced) = keep(&keeper, home.contact()).await;
    let (second, dropped) = keep(&keeper, home.contact()).await;
    drop(second);
    assert_eq!([replaced.await, dropped.await], [Ok(VigilOutcome::Over), Ok(VigilOutcome::Over)]);
    let (_third, ended) = keep(&keeper, home.contact()).await;
    drop(home);
    assert_eq!(ended.await, Ok(VigilOutcome::Ended));
}

#[tokio::test]
async fn a_vigil_outlasts_the_links_of_a_node_that_is_shutting_down() {
    let (keeper, home) = (Node::start(), Node::start());
    let root = keeper.reach(&home);
    echo(&root, b"").await.unwrap();
    let (_vigil, ended) = keep(&keeper, home.contact()).await;
    home.driver.vat().close();
    tokio::time::sleep(Duration::from_secs(1)).await;
    drop(home);
    assert_eq!(ended.await, Ok(VigilOutcome::Ended));
}

#[tokio::test]
async fn no_vigil_is_kept_through_a_proxy() {
    let (keeper, home, _proxy) = relayed().await;
    let root = keeper.reach(&home);
    echo(&root, b"").await.unwrap();
    let (_vigil, mut outcome) = keep(&keeper, home.contact()).await;
    assert_eq!(outcome.try_recv(), Ok(VigilOutcome::Impossible));
}
