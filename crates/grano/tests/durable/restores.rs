//! Which grants a restore closes and a reopening opens, where restores meet neighbours, moves and each other.

use grano::testing::give;
use grano::{Any, Node, Peer, Ref, Result, Ticket};

use crate::rehoming::Estate;
use crate::saved_refs::{Drawer, Paper};
use crate::tickets::assert_refused;

pub async fn back_up(peer: &Peer) -> Result<Vec<u8>> {
    Ok(peer.begin_backup().await?.collect::<Result<Vec<_>>>()?.concat())
}

async fn roll_back(node: &Node, peer: &Peer, backup: &[u8]) -> Result<Peer> {
    assert!(node.remove_peer(peer.name().unwrap()).await?);
    node.restore_peer().append(backup).await?.finish().await
}

async fn mint(owner: &Peer) -> Result<Ticket> {
    Ok(owner.mint::<Paper>("paper").outright().await?.into_ticket())
}

/// A tenant with a paper, and a ticket for that.
pub async fn tenant(node: &Node, name: &str) -> Result<(Peer, Ticket)> {
    let peer = node.peer(name).await?;
    peer.create("paper", Paper::default()).await?;
    mint(&peer).await.map(|ticket| (peer, ticket))
}

/// Gives `owner` a drawer with that item, and returns two tickets for it.
async fn drawer(owner: &Peer, item: Ref<Any>) -> Result<[Ticket; 2]> {
    owner.create("drawer", Drawer::default()).await?.put("paper", &item).await?;
    let mint = || owner.mint::<Drawer>("drawer").outright();
    Ok([mint().await?.into_ticket(), mint().await?.into_ticket()])
}

/// The drawer of `owner` holds the paper of `host`, by no ticket.
pub async fn drawer_with_paper(owner: &Peer, host: &Peer) -> Result<[Ticket; 2]> {
    drawer(owner, give(host, &host.load::<Paper>("paper").await?, owner).await?.cast()).await
}

pub fn paper_in(holder: &Peer, drawer: &Ticket) -> Ref<Paper> {
    holder.open::<Drawer>(drawer).get("paper").into_ref().cast()
}

#[tokio::test(start_paused = true)]
async fn a_rollback_closes_a_neighbours_reshares_until_their_parents_are_reopened() -> Result<()> {
    let it = Estate::new(1).await?;
    let node = &it.nodes[0];
    let (carol, dave) = (node.peer("carol").await?, tenant(node, "dave").await?.0);
    let [kept, revoked] = drawer_with_paper(&carol, &dave).await?;
    let shares = [paper_in(&it.alice, &kept).share().await?, paper_in(&it.alice, &revoked).share().await?];
    let backup = back_up(&carol).await?;
    carol.revoke(revoked.grant_id()).await?;

    assert!(roll_back(node, &carol, &backup).await?.reopen(kept.grant_id()).await?);
    assert_refused(&it.alice, &shares[1]).await;
    assert_refused(&it.alice, &revoked).await;
    it.alice.open::<Paper>(&shares[0]).edit().await?;
    for (share, is_closed) in shares.iter().zip([false, true]) {
        assert_eq!(dave.grant(share.grant_id()).await?.unwrap().closed, is_closed);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_move_beside_a_restored_parent_neither_opens_nor_closes_a_reshare() -> Result<()> {
    for (mover, from, to) in [("carol", 0, 1), ("dave", 1, 0)] {
        let mut it = Estate::new(2).await?;
        let (carol, dave) = (it.nodes[0].peer("carol").await?, tenant(&it.nodes[0], "dave").await?.0);
        let [kept, closed] = drawer_with_paper(&carol, &dave).await?;
        let shares = [paper_in(&it.alice, &kept).share().await?, paper_in(&it.alice, &closed).share().await?];
        it.send(&dave, 1).await?;
        it.restart_from_a_copy(0).await?;
        it.nodes[0].peer("carol").await?.reopen(kept.grant_id()).await?;

        it.send(&it.nodes[from].peer(mover).await?, to).await?;
        it.alice.open::<Paper>(&shares[0]).edit().await?;
        assert_refused(&it.alice, &shares[1]).await;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_restore_closes_a_saved_reference_whose_only_parent_is_another_tenants() -> Result<()> {
    for has_dave_left in [true, false] {
        let mut it = Estate::new(2).await?;
        let (carol, dave) = (tenant(&it.nodes[0], "carol").await?.0, it.nodes[0].peer("dave").await?);
        let (erin, [daves, _]) = (it.nodes[1].peer("erin").await?, drawer_with_paper(&dave, &carol).await?);
        let [erins, _] = drawer(&erin, erin.open::<Drawer>(&daves).get("paper").await?).await?;
        if has_dave_left {
            it.send(&dave, 1).await?;
            it.restart_from_a_copy(0).await?;
        } else {
            roll_back(&it.nodes[0], &carol, &back_up(&carol).await?).await?;
        }
        // Erin then holds no live reference from before.
        it.restart_from_a_copy(1).await?;
        it.nodes[1].reopen_grants().await?;

        let refusal = paper_in(&it.alice, &erins).edit().await.unwrap_err();
        assert!(refusal.message().contains("closed"), "{refusal}");
        it.nodes[0].peer("carol").await?.reopen_all().await?;
        assert_eq!(paper_in(&it.alice, &erins).edit().await?, 1);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_node_reopens_nothing_that_an_arrival_had_left_closed() -> Result<()> {
    let mut it = Estate::new(2).await?;
    let ((carol, kept), (_, daves)) =
        (tenant(&it.nodes[0], "carol").await?, tenant(&it.nodes[1], "dave").await?);
    let closed = mint(&carol).await?;
    it.restart_from_a_copy(0).await?;
    it.restart_from_a_copy(1).await?;
    let carol = it.nodes[0].peer("carol").await?;
    carol.reopen(kept.grant_id()).await?;
    it.send(&carol, 1).await?;

    assert_eq!(it.nodes[1].reopen_grants().await?, 1);
    assert_refused(&it.alice, &closed).await;
    it.alice.open::<Paper>(&kept).edit().await?;
    it.alice.open::<Paper>(&daves).edit().await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn two_restores_count_as_one_unless_a_grant_was_reopened_between_them() -> Result<()> {
    for of_node in [[false, false], [false, true], [true, false], [true, true]] {
        for is_decided in [false, true] {
            let mut it = Estate::new(1).await?;
            let (carol, kept) = tenant(&it.nodes[0], "carol").await?;
            let other = mint(&carol).await?;
            for (is_of_node, reopens) in of_node.into_iter().zip([is_decided, false]) {
                if is_of_node {
                    it.restart_from_a_copy(0).await?;
                } else {
                    let carol = it.nodes[0].peer("carol").await?;
                    roll_back(&it.nodes[0], &carol, &back_up(&carol).await?).await?;
                }
                if reopens {
                    it.nodes[0].peer("carol").await?.reopen(kept.grant_id()).await?;
                }
            }
            assert_eq!(it.nodes[0].reopen_grants().await?, if is_decided { 1 } else { 2 }, "{of_node:?}");
            it.alice.open::<Paper>(&kept).edit().await?;
            assert_eq!(it.alice.open::<Paper>(&other).await.is_err(), is_decided);
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_arrival_decides_nothing_about_the_grants_that_its_new_home_has_closed() -> Result<()> {
    let mut it = Estate::new(2).await?;
    let ((_, carols), (dave, _)) =
        (tenant(&it.nodes[0], "carol").await?, tenant(&it.nodes[1], "dave").await?);
    it.restart_from_a_copy(0).await?;
    mint(&it.send(&dave, 0).await?).await?;
    assert!(it.nodes[0].are_grants_closed());
    it.restart_from_a_copy(0).await?;
    assert_eq!(it.nodes[0].reopen_grants().await?, 3);
    it.alice.open::<Paper>(&carols).edit().await?;

    it.restart_from_a_copy(1).await?;
    it.send(&it.nodes[0].peer("dave").await?, 1).await?;
    assert!(!it.nodes[1].are_grants_closed(), "it was empty when it was restored");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_new_tenant_decides_nothing_about_an_earlier_restore() -> Result<()> {
    let mut it = Estate::new(1).await?;
    let (_, carols) = tenant(&it.nodes[0], "carol").await?;
    it.restart_from_a_copy(0).await?;
    tenant(&it.nodes[0], "dave").await?;
    assert!(it.nodes[0].are_grants_closed());
    it.restart_from_a_copy(0).await?;
    assert_eq!(it.nodes[0].reopen_grants().await?, 2);
    it.alice.open::<Paper>(&carols).edit().await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_tenant_that_was_left_wholly_closed_beside_a_reopened_one_stays_so() -> Result<()> {
    let mut it = Estate::new(1).await?;
    let (_, (_, daves)) = (tenant(&it.nodes[0], "carol").await?, tenant(&it.nodes[0], "dave").await?);
    it.restart_from_a_copy(0).await?;
    it.nodes[0].peer("carol").await?.reopen_all().await?;
    for _ in 0..2 {
        it.restart_from_a_copy(0).await?;
    }
    assert_eq!(it.nodes[0].reopen_grants().await?, 1);
    assert_refused(&it.alice, &daves).await;
    Ok(())
}
