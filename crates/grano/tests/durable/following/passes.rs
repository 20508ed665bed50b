//! A pass works once, for its holder, while its access lasts, and not after a crash.

use std::cell::RefCell;

use grano_vat::untyped::{AsCap, Raw};
use grano_vat::{Cap, MovedLane, Payload};

use super::*;

thread_local! {
    static TAKEN: RefCell<Vec<MovedLane>> = const { RefCell::new(Vec::new()) };
}

fn request(method: &str, argument: &[u8]) -> Payload {
    let mut call = Payload::call(method);
    rmp_serde::encode::write(&mut call.bytes, &[serde_bytes::Bytes::new(argument)]).unwrap();
    call
}

impl Ring {
    /// Has Carol leave for a keeper, and returns Alice's pass for her diary in place of showing it.
    async fn take_pass(&self) -> Result<(Vec<u8>, grano::PublicKey)> {
        let diary = self.open(&self.alice, "diary").await?;
        self.alice.raw().vat().follow_moves_with(|_, _, _, lanes| TAKEN.set(lanes));
        self.leave(Change::Drain).await?;
        sleep(SECOND).await;
        Ok((TAKEN.take()[0].passes[0].clone(), diary.as_cap().lasting_identity().unwrap().node))
    }

    async fn show(&self, holder: &Peer, (pass, carol): &(Vec<u8>, grano::PublicKey)) -> Result<Cap> {
        let root = holder.raw().root_of(&self.node(self.server().unwrap()).raw().contact(), *carol);
        let binder = root.call_for_cap(request("binder", &[0; 32])).settled().await?;
        binder.call(request("bind", pass)).await?.caps.remove(0).settled().await
    }

    async fn refuses(&self, holder: &Peer, pass: &(Vec<u8>, grano::PublicKey)) -> bool {
        self.show(holder, pass).await.is_err_and(|error| error.kind() == ErrorKind::Refused)
    }
}

#[tokio::test(start_paused = true)]
pub(super) async fn it_works_once_and_only_for_its_holder_however_often_its_host_moves() -> Result<()> {
    let mut it = Ring::start().await?;
    let pass = it.take_pass().await?;
    assert!(it.refuses(&it.bob, &pass).await);
    for place in 0..pass.0.len() {
        let mut altered = pass.clone();
        altered.0[place] ^= 1;
        assert!(it.refuses(&it.alice, &altered).await, "byte {place}");
    }
    it.come_back(Change::Drain).await?;
    sleep(SECOND).await;
    it.show(&it.alice, &pass).await?;
    assert!(it.refuses(&it.alice, &pass).await);
    it.there_and_back(Change::Drain).await?;
    assert!(it.refuses(&it.alice, &pass).await);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn one_that_was_spent_before_a_crash_stays_spent() -> Result<()> {
    let mut it = Ring::start().await?;
    let pass = it.take_pass().await?;
    it.show(&it.alice, &pass).await?;
    let keeper = it.server().unwrap();
    it.crash(keeper);
    it.come_back(Change::Drain).await?;
    sleep(SECOND).await;
    assert!(it.refuses(&it.alice, &pass).await);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn it_expires() -> Result<()> {
    let it = Ring::start().await?;
    let pass = it.take_pass().await?;
    let keeper = it.node(it.server().unwrap());
    it.network.set_date(keeper, it.network.date(keeper) + 601 * SECOND);
    assert!(it.refuses(&it.alice, &pass).await);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_revocation_before_it_is_shown_loses_what_waits_and_counts_it() -> Result<()> {
    let it = Ring::start().await?;
    let grant = it.grant::<Diary>("diary").await?;
    let diary = it.alice.open::<Diary>(grant.ticket()).await?;
    (1..3).for_each(|index| it.network.cut(&it.alice, it.node(index)));
    it.leave(Change::Move).await?;
    diary.oneway().write("alice", 0)?;
    let (call, carol) = (diary.write("alice", 1), it.node(1).peer("carol").await?);
    assert!(carol.revoke(grant.id()).await?);
    it.network.heal();
    assert_eq!(call.await.unwrap_err().kind(), ErrorKind::Revoked);
    let error = Ref::broken(&diary).await;
    assert_eq!(
        (error.kind(), error.lost().not_started, error.lost().unconfirmed),
        (ErrorKind::Revoked, 1, 0)
    );
    assert_eq!(carol.load::<Diary>("diary").await?.lines().await?, []);
    Ok(())
}

/// The disks are slow, so that each step of the move lasts long enough to be met.
#[tokio::test(start_paused = true)]
async fn a_crash_of_either_home_at_any_moment_repeats_nothing_and_leaves_no_gap() -> Result<()> {
    let mut outcomes = [0; 2];
    for (victim, step) in (0..2).flat_map(|victim| (0..16).map(move |step| (victim, step))) {
        let mut it = Ring::start().await?;
        let ticket = it.grant::<Diary>("diary").await?.into_ticket();
        let diary = it.alice.open::<Diary>(&ticket).await?;
        (0..3).for_each(|index| it.network.set_sync_time(it.node(index), MOMENT));
        let (calling, acknowledged) = (diary.clone(), Arc::new(Mutex::new(0)));
        let calls = steadily({
            let acknowledged = acknowledged.clone();
            move |number| {
                let (call, acknowledged) = (calling.write("alice", number), acknowledged.clone());
                async move { call.await.map(|()| *acknowledged.lock().unwrap() += 1) }
            }
        });
        let _ = tokio::time::timeout(2 * MOMENT * step, it.leave(Change::Move)).await;
        it.crash(victim);
        sleep(2 * SECOND).await;
        let (count, errors) = calls.await;
        let lines = numbers_of(&it.bob.open::<Diary>(&ticket).lines().await?, "alice");
        let not_run = errors.iter().filter(|it| it.did_not_run()).count();
        assert_eq!(lines, Vec::from_iter(0..lines.len() as u32), "node {victim} at step {step}");
        assert!((*acknowledged.lock().unwrap()..=count as usize - not_run).contains(&lines.len()));
        assert!(errors.is_empty() || Ref::failure(&diary).is_some(), "{errors:?}");
        outcomes[usize::from(errors.is_empty())] += 1;
    }
    assert!(outcomes.iter().all(|&it| it > 0), "{outcomes:?}");
    Ok(())
}
