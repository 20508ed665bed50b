use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use grano::{ErrorKind, Peer, PeerEvent, Result};
use tempfile::TempDir;

use crate::objects::{Note, Shelf, builder};
use crate::sites::Site;

#[tokio::test]
async fn a_node_and_its_peers_keep_their_keys() -> Result<()> {
    let folder = TempDir::new().unwrap();
    let start = async || builder().data_dir(folder.path()).start().await;
    let names: Vec<_> = (0..2000).map(|n| format!("tenant {n:04}")).collect();
    let node = start().await?;
    // Each name twice at once, which must make one peer.
    let peers = try_join_all(names.iter().chain(&names).map(|name| node.peer(name))).await?;
    assert_eq!(peers[..2000], peers[2000..]);
    let keys: Vec<_> = peers[..2000].iter().map(Peer::key).collect();
    assert_eq!(BTreeSet::from_iter(&keys).len(), 2000);
    assert!(start().await.unwrap_err().to_string().contains("another node"));
    node.shutdown().await;

    let again = start().await?;
    assert_eq!(again.key(), node.key());
    let listed = again.peers().await?;
    assert_eq!(listed.iter().map(Peer::key).collect::<Vec<_>>(), keys);
    assert_eq!(listed[7].name(), Some("tenant 0007"));
    assert!(again.find_peer("nobody").await?.is_none());
    Ok(())
}

#[tokio::test]
async fn a_removed_peer_takes_its_tickets_and_objects_with_it() -> Result<()> {
    let site = Site::new();
    let (node, client) = (site.start().await, builder().start().await?);
    let (carol, alice) = (node.peer("carol").await?, client.transient_peer());
    let mut events = node.peer_events();
    carol.create("shelf", Shelf::default()).await?;
    let grant = carol.mint::<Note>("plan").outright().await?;
    let note = alice.open::<Note>(grant.ticket()).await?;

    assert!(node.remove_peer("carol").await?);
    assert!(!node.remove_peer("carol").await?);
    assert!(note.key().await.is_err());
    assert!(carol.mint::<Note>("plan").outright().await.is_err());
    let refusal = alice.open::<Note>(grant.ticket()).key().await.unwrap_err();
    assert!(refusal.to_string().contains("removed"), "{refusal}");
    assert!(matches!(events.next().await, Some(PeerEvent::Arrived(peer)) if peer == carol));
    assert!(matches!(events.next().await, Some(PeerEvent::Left(peer)) if peer == carol));

    node.shutdown().await;
    assert!(events.next().await.is_none());
    let node = site.start().await;
    let namesake = node.peer("carol").await?;
    assert_ne!(namesake.key(), carol.key());
    assert!(namesake.grants().await?.is_empty() && namesake.saved_objects().await?.is_empty());
    assert_eq!(alice.open::<Note>(grant.ticket()).await.unwrap_err().kind(), ErrorKind::Refused);
    Ok(())
}

#[tokio::test]
async fn settings_that_cannot_work_say_why() -> Result<()> {
    let node = builder().start().await?;
    let error = node.peer("carol").await?.mint::<Note>("plan").outright().await.unwrap_err();
    assert!(error.to_string().contains("data_dir"), "{error}");
    let error = node.transient_peer().mint::<Note>("plan").outright().await.unwrap_err();
    assert!(error.to_string().contains("node.peer"), "{error}");
    assert_eq!(node.peer(&"x".repeat(5000)).await.unwrap_err().kind(), ErrorKind::Invalid);

    let keepers = [Site::new().contact(), Site::new().contact()];
    let error = builder().keepers(keepers).start().await.unwrap_err();
    assert!(error.to_string().contains("data_dir"), "{error}");
    let error = builder().saved::<Shelf>().start().await.unwrap_err();
    assert!(error.to_string().contains("Shelf"), "{error}");
    Ok(())
}

#[tokio::test]
async fn a_node_on_port_0_comes_back_where_its_tickets_look() -> Result<()> {
    let site = crate::sites::Site::new();
    let any_port = site.contact().hints[0].replace(":7400", ":0");
    let host = site.builder().listen(&any_port).await?;
    let (address, backup) = (host.local_addr(), site.scratch.path().join("backup"));
    let grant = host.peer("carol").await?.mint::<Note>("plan").outright().await?;
    host.backup(&backup).await?;
    host.close().await;

    let squatter = std::net::TcpListener::bind(address).unwrap();
    let refusal = site.builder().listen(&any_port).await.unwrap_err().to_string();
    assert!(refusal.contains(&address.to_string()) && refusal.contains("node.port"), "{refusal}");
    drop(squatter);

    let (host, client) = (site.builder().listen(&any_port).await?, builder().start().await?);
    assert_eq!(client.transient_peer().open::<Note>(grant.ticket()).key().await?, "plan");

    let drill = site.scratch.path().join("drill");
    grano::restore_backup(&backup, &drill, grano::Purpose::Live)?;
    assert_ne!(site.builder().data_dir(drill).listen(&any_port).await?.local_addr(), host.local_addr());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_keeper_makes_no_namesake_of_a_peer_that_it_serves() -> Result<()> {
    let cluster = crate::sites::Cluster::in_memory(true).await;
    let grant = cluster.carol().await.mint::<Note>("plan").outright().await?;
    cluster.node(0).drain().await?;
    cluster.alice.open::<Note>(grant.ticket()).await?;
    let mut keepers = [1, 2].map(|index| cluster.node(index)).into_iter();
    let keeper = keepers.find(|node| !node.hosted_peers().is_empty()).expect("one serves her");
    let refusal = keeper.peer("carol").await.unwrap_err();
    assert!(refusal.message().contains("is here already"), "{refusal}");
    assert!(keeper.peers().await?.is_empty());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_holders_of_a_peer_that_changes_nodes_are_told_that_it_has_moved() -> Result<()> {
    let cluster = crate::sites::Cluster::in_memory(true).await;
    let grant = cluster.carol().await.mint::<Note>("plan").outright().await?;
    cluster.node(0).drain().await?;
    cluster.alice.open::<Note>(grant.ticket()).await?;
    let guest = [1, 2].into_iter().find_map(|index| cluster.node(index).hosted_peers().pop()).unwrap();
    let shelf = grano::testing::give(&guest, &guest.host(Shelf::default()), &cluster.alice).await?;
    cluster.node(0).undrain();
    assert_eq!(grano::Ref::broken(&shelf).await.message(), "the peer has moved to another node");
    Ok(())
}
