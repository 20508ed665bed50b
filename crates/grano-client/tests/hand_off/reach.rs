//! A reference leads no further inside than its giver. The test has a network of its own, with no way out.

use std::process::Command;

use grano::{DialPolicy, ErrorKind, Node};
use grano_client::seam::Command as Order;

use super::binding::{Binding, no_arguments};
use super::{Desk, Doc, Site, site_of};

const INSIDE: &str = "GRANO_TEST_NETWORK";
const PUBLIC: &str = "203.0.113.7";
const PRIVATE: &str = "10.0.0.7";
const LOOPBACK: &str = "127.0.0.1";

async fn node_at(ip: &str, policy: DialPolicy) -> Node {
    Node::builder().temporary().threads(1).dial_policy(policy).listen(&format!("{ip}:0")).await.unwrap()
}

/// Whether a client, and then a node with a private address, can use what a giver hands them of a host's.
async fn is_dialled(giver: &str, host: &str) -> [bool; 2] {
    let giver: Site<Desk> = site_of(node_at(giver, DialPolicy::Anywhere).await).await;
    let host: Site<Doc> = site_of(node_at(host, DialPolicy::Anywhere).await).await;
    let doc = giver.peer.open::<Doc>(&host.ticket.parse().unwrap()).await.unwrap();
    giver.object.put(Some(doc)).await.unwrap();

    let client = Binding::start().await;
    let wait = client.ask(client.open(&giver.ticket).await, "take", no_arguments());
    let doc = client.make(|new| Order::Pipe { new, wait });
    let by_client = client.call::<Vec<u32>>(doc, "read", no_arguments()).await;

    let node = Node::builder().temporary().threads(1).advertise(format!("{PRIVATE}:1"));
    let node = node.listen("0.0.0.0:0").await.unwrap();
    let peer = node.transient_peer();
    let doc = peer.open::<Desk>(&giver.ticket.parse().unwrap()).take().await.unwrap().unwrap();
    let by_node = doc.read().await;
    assert!(by_node.as_ref().err().is_none_or(|why| why.kind() == ErrorKind::NotDelivered), "{by_node:?}");

    // Their own tickets lead anywhere.
    client.open(&host.ticket).await;
    peer.open::<Doc>(&host.ticket.parse().unwrap()).await.unwrap();
    [by_client.is_ok(), by_node.is_ok()]
}

#[tokio::test]
async fn a_reference_leads_no_further_inside_than_its_giver() {
    if std::env::var_os(INSIDE).is_none() {
        let network = format!(
            "ip link set lo up; ip address add {PUBLIC} dev lo; ip address add {PRIVATE} dev lo; exec \"$@\""
        );
        let copy = Command::new("unshare")
            .args(["--map-root-user", "--net", "sh", "-ec", &network, "sh"])
            .arg(std::env::current_exe().unwrap())
            .args(["--exact", "reach::a_reference_leads_no_further_inside_than_its_giver"])
            .env(INSIDE, "")
            .env("PATH", format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default()))
            .output()
            .expect("it needs `unshare`");
        let said = String::from_utf8_lossy(&[copy.stdout, copy.stderr].concat()).into_owned();
        return assert!(copy.status.success() && said.contains("1 passed"), "{said}");
    }
    let places = [PUBLIC, PRIVATE, LOOPBACK];
    for (giver, host) in (0..3).flat_map(|giver| (0..3).map(move |host| (giver, host))) {
        let (is_allowed, (giver, host)) = (host <= giver, (places[giver], places[host]));
        assert_eq!(is_dialled(giver, host).await, [is_allowed; 2], "{giver} names {host}");
    }
}
