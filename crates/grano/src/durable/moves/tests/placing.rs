//! Adding a tenant to the fleet while others add it, move it, or are down.

use super::*;
use crate::durable::fleet::requests::Request;
use crate::{Error, Placement};

static STAGED_WRITES: Mutex<BTreeMap<String, oneshot::Sender<Halt>>> = Mutex::new(BTreeMap::new());

/// The first to be allowed to write a staged name halts here.
pub(in crate::durable) async fn reach_write(name: &str) {
    let staged = STAGED_WRITES.lock().remove(name);
    if let Some(reached) = staged {
        let (halt, released) = oneshot::channel();
        drop((reached.send(halt), released.await));
    }
}

impl Scene {
    /// Has that node be the one which was chosen.
    fn add_at(&self, index: usize, name: &str) -> tokio::task::JoinHandle<Result<Placement>> {
        let (node, name) = (self.node(index), name.to_owned());
        tokio::spawn(async move { node.durable().groups.ask(&node.contact(), Request::Add(name)).await })
    }

    fn keys_of(&self, name: &str) -> Vec<PublicKey> {
        let peers = Vec::from_iter(self.nodes.lock().iter().flatten().flat_map(Node::hosted_peers));
        peers.iter().filter(|peer| peer.name() == Some(name)).map(Peer::key).collect()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_who_add_at_once_get_one_tenant_for_each_name() -> Result<()> {
    let it = Scene::new().await?;
    for name in (0..12).map(|number| format!("user{number}")) {
        let anywhere = (0..3).map(async |index| it.node(index).add_to_fleet(&name).await);
        let chosen = Vec::from_iter((0..6).map(|index| it.add_at(index % 3, &name)));
        let mut placements = try_join_all(anywhere).await?;
        placements.extend(try_join_all(chosen).await.unwrap().into_iter().collect::<Result<Vec<_>>>()?);
        placements.dedup();
        assert_eq!(Vec::from_iter(placements.iter().map(|it| it.key)), it.keys_of(&name));
        assert_eq!(placements.len(), 1);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_name_that_is_about_to_be_written_is_not_free() -> Result<()> {
    let it = Scene::new().await?;
    for (first, second, name) in [(0, 1, "first at 0"), (1, 0, "first at 1"), (2, 2, "both at 2")] {
        let (reached, halted) = oneshot::channel();
        STAGED_WRITES.lock().insert(name.into(), reached);
        let first = it.add_at(first, name);
        let halt = halted.await.unwrap();
        let mut second = it.add_at(second, name);
        assert!(timeout(Duration::from_millis(500), &mut second).await.is_err(), "{name}");
        drop(halt);
        let placement = first.await.unwrap()?;
        assert_eq!((second.await.unwrap()?, it.keys_of(name)), (placement, vec![placement.key]));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_tenant_is_found_at_each_step_of_its_move() -> Result<()> {
    for step in STEPS {
        let it = Scene::new().await?;
        let carol = it.keys_of("carol");
        let (halt, moving) = it.move_until(step).await?;
        let adding = it.add_at(2, "carol");
        sleep(Duration::from_millis(100)).await;
        drop(halt);
        moving.await.unwrap()?;
        assert_eq!(
            (vec![adding.await.unwrap()?.key], it.keys_of("carol")),
            (carol.clone(), carol),
            "{step:?}"
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_tenant_that_slips_through_the_census_is_found() -> Result<()> {
    let it = Scene::new().await?;
    let carol = it.keys_of("carol");
    // The destination says that it has no Carol, and the source is asked only once she has left for there.
    it.network.cut(&it.node(2), &it.node(SOURCE));
    let adding = it.add_at(2, "carol");
    sleep(Duration::from_millis(100)).await;
    it.send(SOURCE, DESTINATION).await?;
    it.network.heal();
    assert_eq!((vec![adding.await.unwrap()?.key], it.keys_of("carol")), (carol.clone(), carol));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_is_added_while_a_ledger_is_silent() -> Result<()> {
    let it = Scene::new().await?;
    let (carol, source) = (it.keys_of("carol"), it.node(SOURCE).key());
    let dave = it.node(1).peer("dave").await?;
    it.crash(SOURCE);
    let refusal: Error = it.node(2).add_to_fleet("carol").await.unwrap_err();
    assert!(refusal.did_not_run() && refusal.message().contains(&source.to_string()), "{refusal}");
    assert_eq!(it.node(2).add_to_fleet("dave").await?.key, dave.key());
    it.start(SOURCE).await;
    assert_eq!(
        (vec![it.node(2).add_to_fleet("carol").await?.key], it.keys_of("carol")),
        (carol.clone(), carol)
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_name_is_free_again_only_once_its_tenant_is_removed_for_good() -> Result<()> {
    let it = Scene::new().await?;
    let old = it.keys_of("carol");
    it.send(SOURCE, DESTINATION).await?;
    it.node(DESTINATION).withdraw_peer("carol").await?;
    let refusal = it.add_at(SOURCE, "carol").await.unwrap().unwrap_err();
    assert!(refusal.message().contains("waits to be restored"), "{refusal}");
    it.node(DESTINATION).remove_peer("carol").await?;
    let new = it.add_at(SOURCE, "carol").await.unwrap()?;
    assert!(new.home == it.node(SOURCE).key() && it.keys_of("carol") == [new.key] && old != [new.key]);
    assert_eq!(it.node(SOURCE).moved_to("carol").await?, None);
    Ok(())
}
