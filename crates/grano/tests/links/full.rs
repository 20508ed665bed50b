//! A node with no room for another link keeps those that it has, and still lets its neighbours in.

use std::time::Instant;

use grano::{Bytes, Config, Contact, DialPolicy, Fleet, Node, NodeBuilder, Ref, Result, SecretKey};
use grano_vat::untyped::Raw;
use tempfile::TempDir;

use crate::support::{Mirror, Site, case, secs};

fn small() -> NodeBuilder {
    Node::builder().config(Config { memory_budget: 1 << 20, ..Config::default() })
}

/// Clients come until one is refused. Returns those that hold something, and that one.
async fn fill(host: &Site) -> Result<(Vec<(Site, Ref<Mirror>)>, Site)> {
    let mut clients = Vec::new();
    loop {
        let client = Site::start().await?;
        if let Err(error) = client.dial(&host.node.contact()).await {
            assert!(error.message().contains("no room for another link: try again in"), "{error}");
            return Ok((clients, client));
        }
        let mirror = client.mirror_at(host).await?;
        clients.push((client, mirror));
        assert!(clients.len() < 100, "the budget does not bound links");
    }
}

#[test]
fn a_client_that_is_refused_stays_away_for_as_long_as_it_is_told() {
    case(async {
        let host = Site::at("127.0.0.1:0", small()).await?;
        let (mut clients, late) = fill(&host).await?;
        let (dials, refused) = (late.node.net_stats().dials, Instant::now());
        while refused.elapsed() < secs(1) {
            late.dial(&host.node.contact()).await.unwrap_err();
        }
        assert_eq!(late.node.net_stats().dials, dials);
        for (_, mirror) in &clients {
            mirror.echo(Bytes::new()).await?;
        }
        // The link of one who holds nothing soon makes room.
        let (_idle, mirror) = clients.pop().unwrap();
        drop(mirror);
        while late.dial(&host.node.contact()).await.is_err() {
            assert!(refused.elapsed() < secs(15), "no room was made");
            tokio::time::sleep(secs(1) / 10).await;
        }
        Ok(())
    });
}

#[test]
fn a_full_node_takes_the_bearer_of_its_pass_and_can_still_call_others() {
    case(async {
        let host = Site::at("127.0.0.1:0", small()).await?;
        let _crowd = fill(&host).await?;
        host.peer.raw().vat().links().honour_pass(7);
        for (pass, is_taken) in [(8, false), (7, true)] {
            let operator = Site::start().await?;
            operator.peer.raw().vat().links().show_pass(host.node.key(), pass);
            assert_eq!(operator.dial(&host.node.contact()).await.is_ok(), is_taken);
        }
        let other = Site::start().await?;
        host.dial(&other.node.contact()).await
    });
}

#[test]
fn keepers_that_are_full_of_clients_still_keep_a_ledger() {
    case(async {
        let (folder, key) = (TempDir::new().unwrap(), SecretKey::from_seed(rand::random()));
        let address = format!("127.44.{}.{}:7400", rand::random::<u8>(), rand::random_range(1..255));
        let home = Contact { key: key.public(), hints: vec![address.clone()] };
        let (mut keepers, mut crowds) = (Vec::new(), Vec::new());
        for name in ["one", "two"] {
            let builder = small().data_dir(folder.path().join(name)).keeps_for([home.clone()]);
            let keeper = Site::at("127.0.0.1:0", builder).await?;
            crowds.push(fill(&keeper).await?);
            keepers.push(keeper);
        }
        let builder = Node::builder().key(key).data_dir(folder.path().join("home"));
        let home = Site::at(&address, builder.keepers(keepers.iter().map(|it| it.node.contact()))).await?;
        home.node.peer("carol").await?;
        for (_, mirror) in crowds.iter().flat_map(|(clients, _)| clients) {
            mirror.echo(Bytes::new()).await?;
        }
        Ok(())
    });
}

#[test]
fn a_node_of_the_fleet_passes_both_the_limit_and_the_dial_policy() {
    case(async {
        let host = Site::at("127.0.0.1:0", small().temporary()).await?;
        let _crowd = fill(&host).await?;
        let builder = Node::builder().temporary().dial_policy(DialPolicy::PublicOnly);
        let member = Site::at("127.0.0.1:0", builder).await?;
        let fleet = Fleet { seeds: Vec::new(), nodes: vec![host.node.contact(), member.node.contact()] };
        [&host, &member].into_iter().for_each(|it| it.node.set_fleet(fleet.clone()));
        member.dial(&host.node.contact()).await?;
        let stranger = Site::start().await?;
        assert!(member.dial(&stranger.node.contact()).await.unwrap_err().message().contains("dial policy"));
        Ok(())
    });
}
