//! A reference that has followed a move allows no more than it did, and ends with the same grants.

use super::*;

/// How Alice's reference is limited to reading.
#[derive(Clone, Copy, Debug)]
enum Limit {
    OfTicket,
    ByHolder,
    ByGiver,
    /// By its giver, who hands it on during the hold.
    InHold,
}

#[tokio::test(start_paused = true)]
async fn a_reader_cannot_write_at_any_step_or_by_saving_her_reference() -> Result<()> {
    let limits = [Limit::OfTicket, Limit::ByHolder, Limit::ByGiver, Limit::InHold];
    let settings = [(Change::Drain, 0), (Change::Move, 1), (Change::Restart, 3)];
    for ((change, place), limit) in settings.into_iter().flat_map(|it| limits.map(|limit| (it, limit))) {
        let (mut it, case) = (Ring::start().await?, format!("{limit:?} at {place} in a {change:?}"));
        let holder = if place < 3 { it.node(place).transient_peer() } else { it.alice.clone() };
        let mint = it.node(0).peer("carol").await?.mint::<Diary>("diary").outright();
        let grant = if let Limit::OfTicket = limit { mint.role(Diary::READER).await? } else { mint.await? };
        // The holder also has the whole object, which must not rub off.
        let (whole, bob) = (it.open(&holder, "diary").await?, it.bob.clone());
        let bobs = Ref::narrow(&bob.open::<Diary>(grant.ticket()).await?, Diary::READER);
        it.slow_disks();
        let _queued = it.prolong_hold().await?;
        let early = match limit {
            Limit::OfTicket => Some(holder.open::<Diary>(grant.ticket()).await?),
            Limit::ByHolder => Some(Ref::narrow(&holder.open::<Diary>(grant.ticket()).await?, Diary::READER)),
            Limit::ByGiver => Some(give(&bob, &bobs, &holder).await?),
            Limit::InHold => None,
        };
        let trying = async {
            sleep(15 * MOMENT).await;
            let diary = match early {
                Some(diary) => diary,
                None => give(&bob, &bobs, &holder).await?,
            };
            let (one, two) = (diary.clone(), whole.clone());
            let forbidden = steadily(move |number| {
                _ = one.oneway().write("reader", number);
                one.write("reader", number)
            });
            Result::<_>::Ok((diary, forbidden, steadily(move |number| two.write("owner", number))))
        };
        let ((), (diary, forbidden, allowed)) = tokio::try_join!(it.there_and_back(change), trying)?;
        let ((tries, refusals), (count, errors)) = tokio::join!(forbidden, allowed);
        assert_eq!((refusals.len() as u32, errors.first()), (tries, None), "{case}");
        assert_eq!(refusals.iter().find(|it| it.kind() != ErrorKind::Invalid), None, "{case}");
        let lines = diary.lines().await.expect(&case);
        assert_eq!((numbers_of(&lines, "owner"), lines.len() as u32), (Vec::from_iter(0..count), count));

        let erin = it.node(2).peer("erin").await?;
        let erins = give(&holder, &diary, &erin).await?;
        let saved = erin.spawn(async move { Ref::save(&erins).await }).await??;
        assert_eq!(saved.get().write("erin", 0).await.map_err(|it| it.kind()), Err(ErrorKind::Invalid));
        saved.get().lines().await?;
        it.node(0).peer("carol").await?.revoke(grant.id()).await?;
        assert_eq!(diary.lines().await.map_err(|it| it.kind()), Err(ErrorKind::Revoked), "{case}");
        assert!(saved.get().lines().await.is_err(), "{case}");
        whole.lines().await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn what_came_through_another_tenants_share_ends_with_it_whoever_has_moved() -> Result<()> {
    let changes = [
        (Change::Restart, "carol"),
        (Change::Drain, "carol"),
        (Change::Move, "carol"),
        (Change::Move, "dave"),
    ];
    for ((change, mover), (home, place)) in
        changes.into_iter().flat_map(|it| [(0, 3), (0, 1), (1, 3), (1, 1)].map(|at| (it, at)))
    {
        let case = format!("{mover}'s {change:?}, with Dave at {home} and the holder at {place}");
        let mut it = Ring::start().await?;
        let holder = if place < 3 { it.node(place).transient_peer() } else { it.alice.clone() };
        let dave = it.node(home).peer("dave").await?;
        let own = dave.host(Case { returned: Some(it.open(&dave, "diary").await?) });
        let grant = dave.mint_for(&own, "case").outright().await?;
        let diary = holder.open::<Case>(grant.ticket()).returned().await?.unwrap();
        diary.write("before", 0).await?;
        let owners = it.open(&it.bob, "diary").await?;
        let home = if mover == "dave" {
            it.node(home).move_peer(&dave, it.node((home + 1) % 3).key()).await?;
            (home + 1) % 3
        } else {
            it.there_and_back(change).await?;
            home
        };
        // It follows only if the share has moved with it.
        assert_eq!(diary.lines().await.is_ok(), home == 0 && !matches!(change, Change::Move), "{case}");
        it.node(home).peer("dave").await?.revoke(grant.id()).await?;
        assert!(diary.write("after", 0).await.is_err(), "{case}");
        assert_eq!(owners.lines().await?, [("before".into(), 0)], "{case}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn it_ends_with_a_grant_that_its_own_was_minted_under() -> Result<()> {
    for (change, is_early) in CHANGES.map(|it| (it, false)).into_iter().chain([(Change::Move, true)]) {
        let mut it = Ring::start().await?;
        let (carol, parent) = (it.node(0).peer("carol").await?, it.grant::<Diary>("diary").await?);
        let child = carol.mint_for(&carol.open::<Diary>(parent.ticket()).await?, "diary").outright().await?;
        let diary = it.alice.open::<Diary>(child.ticket()).await?;
        let carol = if is_early {
            it.leave_alice_behind().await?
        } else {
            it.there_and_back(change).await?;
            diary.lines().await?;
            it.node(0).peer("carol").await?
        };
        carol.revoke(parent.id()).await?;
        it.network.heal();
        assert_eq!(
            diary.lines().await.map_err(|it| it.kind()),
            Err(ErrorKind::Revoked),
            "{change:?}, {is_early}"
        );
    }
    Ok(())
}
