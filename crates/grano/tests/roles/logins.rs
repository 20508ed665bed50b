//! A login ends what was opened through it, and what was shared through it is its account's.

use std::time::Duration;

use grano::testing::give;
use grano::{CallKey, ErrorKind, Grant, GrantId, Peer, Ref, Result};
use tokio::time::sleep;

use crate::ring::{Book, CAROL, DAVE, Ring, assert_views};
use crate::{MINUTE, kind};

const HOUR: Duration = Duration::from_secs(3600);

/// Alice's account at Carol's book, which links to a book of another tenant.
struct Office {
    ring: Ring,
    carol: Peer,
    other: Peer,
    account: GrantId,
}

/// Where that tenant is. Each has its own way of naming a login's account.
#[derive(Clone, Copy, Debug)]
enum Other {
    Neighbour,
    Remote,
}

const OTHERS: [Other; 2] = [Other::Neighbour, Other::Remote];

impl Office {
    async fn new(has_keepers: bool, other: Other) -> Result<Self> {
        let ring = Ring::start(has_keepers).await?;
        let carol = ring.owner(CAROL).await?;
        let other = ring.node(if let Other::Neighbour = other { CAROL } else { 2 }).peer("erin").await?;
        other.create("book", Book::default()).await?;
        let linked = ring.open(other.mint::<Book>("book").outright().await?.ticket());
        ring.book(CAROL).await?.link(&linked, true).await?;
        let account = carol.mint::<Book>("book").label("alice").outright().await?.id();
        Ok(Self { ring, carol, other, account })
    }

    async fn log_in(&self, lifetime: Duration) -> Result<(Grant, Ref<Book>)> {
        let login = self.carol.log_in(self.account, lifetime).await?;
        let book = self.ring.alice.open(login.ticket()).await?;
        Ok((login, book))
    }

    /// The grants of either tenant that were made under another, except logins.
    async fn shares(&self) -> Result<Vec<GrantId>> {
        let grants = [self.carol.grants().await?, self.other.grants().await?].concat();
        Ok(grants.iter().filter(|it| !it.parents.is_empty() && !it.login).map(|it| it.id).collect())
    }
}

#[track_caller]
fn assert_ended<T>(result: Result<T>) {
    let kind = kind(result);
    assert!(matches!(kind, Some(ErrorKind::Revoked | ErrorKind::Refused)), "{kind:?}");
}

async fn both(book: &Ref<Book>) -> Result<[Ref<Book>; 2]> {
    Ok([book.itself().await?, book.linked().await?])
}

#[tokio::test(start_paused = true)]
async fn a_share_outlasts_the_login_that_stops_her_books_and_her_next_login_revokes_it() -> Result<()> {
    for (other, expires) in OTHERS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let office = Office::new(false, other).await?;
        let (ring, (login, first)) = (&office.ring, office.log_in(MINUTE).await?);
        let (books, mut shares, mut handed) = (both(&first).await?, Vec::new(), Vec::new());
        for book in &books {
            shares.push(book.share(Book::VIEWER).await?);
            handed.push(give(&ring.alice, book, &ring.bob).await?);
        }
        if expires {
            sleep(MINUTE).await;
        } else {
            assert!(office.carol.revoke(login.id()).await?);
        }
        for book in books.iter().chain(&handed).chain([&first, &ring.open(login.ticket())]) {
            assert_ended(book.read().await);
        }

        let (_, next) = office.log_in(HOUR).await?;
        for (book, share) in both(&next).await?.iter().zip(&shares) {
            let bobs = ring.open(share);
            assert_views(&bobs).await?;
            assert!(!book.narrow(Book::VIEWER).unshare(share.grant_id()).await?);
            assert!(book.unshare(share.grant_id()).await?, "{other:?}");
            assert_ended(bobs.read().await);
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_accounts_end_is_that_of_its_logins_and_of_all_that_they_shared() -> Result<()> {
    for other in OTHERS {
        let office = Office::new(false, other).await?;
        let (ring, (login, first)) = (&office.ring, office.log_in(HOUR).await?);
        let (daves, mut books) = (ring.book(DAVE).await?, Vec::new());
        for book in both(&first).await? {
            daves.link(&book, true).await?;
            books.extend([ring.open(&book.share(Book::EDITOR).await?), daves.linked().await?, book]);
        }
        for book in &books {
            book.edit().await?;
        }
        assert!(office.carol.revoke(office.account).await?);
        for book in books.iter().chain([&ring.open(login.ticket())]) {
            assert_ended(book.read().await);
        }
        assert_eq!(kind(office.log_in(HOUR).await), Some(ErrorKind::Refused));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_reference_that_is_saved_through_a_login_is_listed_and_can_be_revoked_alone() -> Result<()> {
    for (other, index) in OTHERS.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let mut office = Office::new(false, other).await?;
        let (login, first) = office.log_in(HOUR).await?;
        let daves = office.ring.ticket(DAVE, |it| it).await?;
        office.ring.open(&daves).link(both(&first).await?[index].narrow(Book::VIEWER), true).await?;
        office.carol.revoke(login.id()).await?;
        office.ring.stop_node(DAVE).await;
        office.ring.start_node(DAVE).await?;

        let saved = office.ring.open(&daves).linked().await?;
        assert_views(&saved).await?;
        let [share] = office.shares().await?[..] else { panic!("there is one share") };
        assert_eq!(saved.user().await?, (None, Some(share)));
        let again = office.ring.open(&saved.share(Book::VIEWER).await?);
        assert!(!saved.unshare(login.id()).await? && !saved.unshare(office.account).await?);

        let (_, next) = office.log_in(HOUR).await?;
        assert!(both(&next).await?[index].unshare(share).await?);
        for book in [saved, again, office.ring.open(&daves).linked().into_ref()] {
            assert_ended(book.read().await);
        }
        assert_eq!(office.shares().await?, []);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_access_that_was_kept_mints_nothing_once_its_login_has_ended() -> Result<()> {
    for (other, expires) in OTHERS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let office = Office::new(false, other).await?;
        let ((ended, first), (_, second)) = (office.log_in(MINUTE / 2).await?, office.log_in(HOUR).await?);
        for book in [both(&first).await?, both(&second).await?].concat() {
            book.share_late().await?;
        }
        if !expires {
            office.carol.revoke(ended.id()).await?;
        }
        sleep(MINUTE * 2).await;
        assert_eq!(office.shares().await?.len(), 2, "only the second login's: {other:?} {expires}");
    }
    Ok(())
}

/// With slow disks, a logout falls in turn on each step of a mint and of a save.
#[tokio::test(start_paused = true)]
async fn no_share_appears_after_a_logout_that_it_raced() -> Result<()> {
    for other in OTHERS {
        let office = Office::new(false, other).await?;
        let (ring, step) = (&office.ring, Duration::from_millis(40));
        let (daves, mut worked) = (ring.book(DAVE).await?, [0, 0]);
        ring.network.set_sync_time(ring.node(DAVE), step * 5);
        ring.network.set_sync_time(ring.node(2), step * 5);
        for round in 0..40 {
            let (login, first) = office.log_in(HOUR).await?;
            let book = first.linked().await?;
            let sharing = async {
                match round % 2 {
                    0 => book.share(Book::VIEWER).await.map(drop),
                    _ => daves.link(&book, true).await,
                }
            };
            let ending = async {
                sleep(step * (round / 2)).await;
                office.carol.revoke(login.id()).await?;
                office.shares().await
            };
            let (shared, listed) = tokio::join!(sharing, ending);
            worked[usize::from(shared.is_ok())] += 1;
            sleep(MINUTE / 6).await;
            let listed = listed?;
            assert!(office.shares().await?.iter().all(|it| listed.contains(it)), "{other:?} {round}");
        }
        assert!(worked.iter().all(|&it| it > 0), "{other:?} {worked:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn only_the_hosts_one_login_names_a_user() -> Result<()> {
    for other in OTHERS {
        let office = Office::new(false, other).await?;
        let (ring, (_, hers)) = (&office.ring, office.log_in(HOUR).await?);
        let alice = (Some("alice".to_owned()), Some(office.account));
        assert_eq!(hers.user().await?, alice);
        assert_eq!(
            give(&ring.alice, &hers.itself().narrow(Book::VIEWER), &ring.bob).await?.user().await?,
            alice
        );
        assert_eq!(hers.path().await?, [office.account]);
        assert_eq!(hers.linked().user().await?.0, None);
        assert_eq!(hers.linked().path().await?.last(), Some(&office.account));
        assert_eq!(ring.open(&hers.share(Book::VIEWER).await?).user().await?.0, None);

        // A reference that one user has left for another is behind both logins.
        let bobs = office.carol.mint::<Book>("book").label("bob").outright().await?;
        assert_eq!(ring.open(bobs.ticket()).user().await?.0, None);
        let his = ring.open(office.carol.log_in(bobs.id(), HOUR).await?.ticket());
        assert_eq!(his.user().await?.0.as_deref(), Some("bob"));
        ring.book(CAROL).await?.hear(&hers).await?;
        assert_eq!(his.heard().await?.unwrap().user().await?.0, None);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn her_logins_share_their_keys() -> Result<()> {
    for other in OTHERS {
        let office = Office::new(false, other).await?;
        let (login, first) = office.log_in(HOUR).await?;
        for book in both(&first).await? {
            assert_eq!(book.edit_once(CallKey::new("one")).await?, 1);
        }
        office.carol.revoke(login.id()).await?;
        sleep(MINUTE * 2).await;
        let (strangers, (_, next)) = (office.ring.book(CAROL).await?, office.log_in(HOUR).await?);
        for (hers, his) in both(&next).await?.iter().zip(both(&strangers).await?) {
            assert_eq!(hers.edit_once(CallKey::new("one")).await?, 1, "{other:?}");
            assert_eq!(his.edit_once(CallKey::new("one")).await?, 2);
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_login_has_its_accounts_limits_and_is_no_account() -> Result<()> {
    let office = Office::new(false, Other::Remote).await?;
    let (ring, carol) = (&office.ring, &office.carol);
    let guest = ring.ticket(CAROL, |it| it.role(Book::VIEWER).expires_in(MINUTE)).await?;
    let login = carol.log_in(guest.grant_id(), Duration::MAX).await?;
    let book = ring.open(login.ticket());
    let books = [ring.open(&book.share(Book::EDITOR).await?), book.linked().await?, book];
    for book in &books {
        assert_views(book).await?;
    }
    let listed = carol.grant(login.id()).await?.unwrap();
    assert_eq!(
        (listed.login, listed.roles, listed.parents),
        (true, vec![Book::VIEWER], vec![guest.grant_id()])
    );
    assert!(carol.holders::<Book>("book").await?.iter().all(|it| it.share.id != login.id()));

    let inbox = ring.ticket(CAROL, |it| it.first_contact()).await?;
    for unfit in [login.id(), inbox.grant_id()] {
        assert_eq!(kind(carol.log_in(unfit, HOUR).await), Some(ErrorKind::Invalid));
    }
    assert_eq!(kind(office.other.log_in(office.account, HOUR).await), Some(ErrorKind::Refused));
    sleep(MINUTE).await;
    for book in &books {
        assert_ended(book.read().await);
    }
    assert_eq!(kind(carol.log_in(guest.grant_id(), HOUR).await), Some(ErrorKind::Refused));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn she_logs_out_here_or_elsewhere_and_nobody_she_has_shared_with_can() -> Result<()> {
    let office = Office::new(false, Other::Remote).await?;
    let ((lost, laptop), (_, phone)) = (office.log_in(HOUR).await?, office.log_in(HOUR).await?);
    let bobs = office.ring.open(&phone.share(Book::EDITOR).await?);
    assert!(!bobs.unshare(lost.id()).await? && !phone.narrow(Book::EDITOR).unshare(lost.id()).await?);
    assert!(!phone.unshare(office.account).await? && phone.unshare(lost.id()).await?);
    assert_ended(laptop.read().await);
    assert!(phone.log_out().await?);
    assert_ended(phone.read().await);
    bobs.edit().await
}

#[derive(Clone, Copy, Debug)]
enum Change {
    Restart,
    Drain,
    Move,
    Crash,
}

#[tokio::test(start_paused = true)]
async fn no_change_of_home_frees_a_reference_of_its_login_or_loses_a_share() -> Result<()> {
    let changes = [Change::Restart, Change::Drain, Change::Move, Change::Crash];
    for (change, other) in changes.into_iter().flat_map(|it| OTHERS.map(|other| (it, other))) {
        let mut office = Office::new(true, other).await?;
        let ((login, first), (ended, _)) = (office.log_in(MINUTE * 10).await?, office.log_in(HOUR).await?);
        let (next, daves) = (office.log_in(HOUR).await?.0, office.ring.ticket(DAVE, |it| it).await?);
        let books = both(&first).await?;
        let shares = [books[0].share(Book::VIEWER).await?, books[1].share(Book::VIEWER).await?];
        office.ring.open(&daves).link(first.narrow(Book::VIEWER), true).await?;
        office.carol.revoke(ended.id()).await?;

        let ring = &mut office.ring;
        match change {
            Change::Restart => {
                ring.stop_node(CAROL).await;
                ring.start_node(CAROL).await?;
            }
            Change::Drain => ring.node(CAROL).drain().await?,
            Change::Move => ring.node(CAROL).move_peer(&office.carol, ring.node(DAVE).key()).await?,
            Change::Crash => {
                ring.network.isolate(ring.node(CAROL));
                ring.nodes[CAROL] = None;
            }
        }
        sleep(MINUTE).await;
        if !matches!(change, Change::Crash) {
            for followed in [&first, &books[0]] {
                assert_eq!(
                    followed.user().await?,
                    (Some("alice".into()), Some(office.account)),
                    "{change:?}"
                );
            }
        }
        if let (Change::Restart | Change::Drain, Other::Neighbour) = (change, other) {
            books[1].read().await?;
        }
        let again = ring.open(login.ticket());
        assert_eq!(again.user().await?, (Some("alice".into()), Some(office.account)), "{change:?}");
        assert_ended(ring.open(ended.ticket()).read().await);
        let (fresh, late) = (both(&again).await?, again.linked().share(Book::VIEWER).await?);

        sleep(MINUTE * 10).await;
        for book in books.iter().chain(&fresh).chain([&first, &again]) {
            assert!(book.read().await.is_err(), "{change:?} {other:?}");
        }
        assert_views(&ring.open(&daves).linked()).await?;
        assert_views(&ring.open(&late)).await?;
        for (book, share) in both(&ring.open(next.ticket())).await?.iter().zip(&shares) {
            assert_views(&ring.open(share)).await?;
            assert!(book.unshare(share.grant_id()).await?, "{change:?} {other:?}");
            assert_ended(ring.open(share).read().await);
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_neighbours_book_outlasts_no_login_by_moving_away_from_it() -> Result<()> {
    let office = Office::new(true, Other::Neighbour).await?;
    let (ring, (_, first)) = (&office.ring, office.log_in(HOUR).await?);
    let book = first.linked().await?;
    book.read().await?;
    ring.node(CAROL).move_peer(&office.other, ring.node(2).key()).await?;
    sleep(MINUTE / 6).await;
    let fresh = first.linked().await?;
    let share = fresh.share(Book::VIEWER).await?;
    assert!(first.log_out().await?);
    assert!(book.read().await.is_err() && fresh.read().await.is_err());
    assert_views(&ring.open(&share)).await
}

#[tokio::test(start_paused = true)]
async fn a_restore_brings_back_her_shares_and_no_login() -> Result<()> {
    let mut office = Office::new(false, Other::Remote).await?;
    let (login, first) = office.log_in(HOUR).await?;
    let (share, daves) = (first.share(Book::VIEWER).await?, office.ring.book(DAVE).await?);
    daves.link(first.narrow(Book::VIEWER), true).await?;
    let backup = office.carol.begin_backup().await?.collect::<Result<Vec<_>>>()?.concat();
    office.carol.revoke(login.id()).await?;
    office.carol = office.ring.restore_carol(&backup).await?;
    assert_eq!(kind(office.log_in(HOUR).await), Some(ErrorKind::Refused));

    assert!(!office.carol.reopen(login.id()).await?);
    office.carol.reopen_all().await?;
    assert!(!office.carol.reopen(login.id()).await? && office.carol.grant(login.id()).await?.is_none());
    assert_ended(office.ring.open(login.ticket()).read().await);
    sleep(MINUTE).await;
    assert_views(&daves.linked()).await?;
    assert_views(&office.ring.open(&share)).await?;
    assert!(office.log_in(HOUR).await?.1.unshare(share.grant_id()).await?);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_argument_that_is_saved_for_a_login_ends_with_it_and_adds_no_share_later() -> Result<()> {
    for end in ["logout", "expiry", "account"] {
        let mut office = Office::new(false, Other::Remote).await?;
        let (login, first) = office.log_in(MINUTE * 10).await?;
        let daves = office.ring.book(DAVE).await?;
        first.link(&daves, false).await?;
        office.ring.stop_node(CAROL).await;
        office.ring.start_node(CAROL).await?;
        office.carol = office.ring.owner(CAROL).await?;
        let carols = office.ring.book(CAROL).await?;
        carols.notify().await?;
        let share = daves.heard().await?.unwrap().share(Book::EDITOR).await?;

        match end {
            "logout" => assert!(office.carol.revoke(login.id()).await?),
            "expiry" => sleep(MINUTE * 10).await,
            _ => assert!(office.carol.revoke(office.account).await?),
        }
        let (listed, notified) = (office.shares().await?, carols.notify().await);
        let heard = daves.heard().await?.unwrap();
        assert!(heard.share(Book::EDITOR).await.is_err(), "a share was added after the {end}");
        assert!(daves.link(&heard, true).await.is_err(), "{end}");
        assert!(notified.unwrap_err().message().contains("the saved access has ended"), "{end}");
        assert_eq!(office.shares().await?, listed);
        assert_eq!(office.ring.open(&share).read().await.is_ok(), end != "account");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_alarm_ends_with_its_login_and_adds_no_share_later() -> Result<()> {
    for expires in [false, true] {
        let office = Office::new(false, Other::Neighbour).await?;
        let ((ended, first), (_, second)) = (office.log_in(MINUTE / 2).await?, office.log_in(HOUR).await?);
        let lasting = both(&second).await?;
        for book in both(&first).await?.iter().chain(&lasting) {
            book.share_by_alarm().await?;
            book.edit_later().await?;
        }
        if !expires {
            office.carol.revoke(ended.id()).await?;
        }
        sleep(MINUTE * 2).await;
        assert_eq!(office.shares().await?.len(), 2, "only the second login's: {expires}");
        for book in &lasting {
            assert_eq!(book.read().await?, (1, 0));
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn another_node_keeps_no_alarm_or_argument_that_it_could_not_end_with_her_login() -> Result<()> {
    let office = Office::new(false, Other::Remote).await?;
    let (book, daves) = (office.log_in(HOUR).await?.1.linked().await?, office.ring.book(DAVE).await?);
    for refused in [book.share_by_alarm().await, book.link(&daves, false).await] {
        assert!(refused.unwrap_err().message().contains("would outlast the login"));
    }
    book.link(&daves, true).await?;
    // A post that is not timed does not keep her access.
    book.order(None).await?;
    sleep(MINUTE).await;
    assert_eq!(daves.read().await?, (1, 0));

    let shared = office.ring.open(&book.share(Book::EDITOR).await?);
    shared.order(Some(1)).await?;
    shared.link(&daves, false).await
}

#[tokio::test(start_paused = true)]
async fn a_login_of_another_tenant_or_at_another_node_counts_as_a_second() -> Result<()> {
    for other in OTHERS {
        let office = Office::new(false, other).await?;
        let (ring, (_, hers)) = (&office.ring, office.log_in(HOUR).await?);
        let erins = ring.open(office.other.mint::<Book>("book").outright().await?.ticket());
        erins.hear(&hers).await?;
        assert_eq!(erins.heard().await?.unwrap().user().await?.0.as_deref(), Some("alice"));
        for (host, is_linked) in [(&office.other, false), (&office.carol, true)] {
            let bobs = host.mint::<Book>("book").label("bob").outright().await?.id();
            let his = ring.open(host.log_in(bobs, HOUR).await?.ticket());
            let book = if is_linked { his.linked().await? } else { his };
            assert_eq!(book.heard().await?.unwrap().user().await?.0, None, "{other:?} {is_linked}");
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_reference_behind_two_logins_names_nobody_after_it_has_followed() -> Result<()> {
    let office = Office::new(true, Other::Remote).await?;
    let (ring, (_, hers)) = (&office.ring, office.log_in(HOUR).await?);
    let bobs = office.carol.mint::<Book>("book").label("bob").outright().await?.id();
    let his = ring.open(office.carol.log_in(bobs, HOUR).await?.ticket());
    // Carol takes it herself, since one that came in through a share would not follow.
    let handed = give(&ring.alice, &hers, &office.carol).await?;
    office.carol.load::<Book>("book").await?.hear(&handed).await?;
    let left = his.heard().await?.unwrap();
    assert_eq!(left.user().await?.0, None);
    ring.node(CAROL).move_peer(&office.carol, ring.node(DAVE).key()).await?;
    sleep(MINUTE).await;
    assert_eq!(left.user().await?.0, None);
    Ok(())
}

/// Each tenant has a ledger of its own after the move, so the login is named by a voucher.
#[tokio::test(start_paused = true)]
async fn an_alarm_or_a_listener_still_ends_with_its_login_once_their_tenants_have_parted() -> Result<()> {
    for (moves_carol, logs_out) in [(false, false), (false, true), (true, false), (true, true)] {
        let office = Office::new(true, Other::Neighbour).await?;
        let (ring, (login, first)) = (&office.ring, office.log_in(HOUR).await?);
        let (carols, daves) = (ring.ticket(CAROL, |it| it).await?, ring.book(DAVE).await?);
        let erins = office.other.mint::<Book>("book").outright().await?.into_ticket();
        let book = first.linked().await?;
        book.share_by_alarm().await?;
        book.watch(&daves).await?;
        let mover = if moves_carol { &office.carol } else { &office.other };
        ring.node(CAROL).move_peer(mover, ring.node(2).key()).await?;
        ring.open(&erins).announce().await?;
        sleep(MINUTE / 6).await;
        let heard = daves.heard().await?.unwrap();
        let share = heard.share(Book::VIEWER).await?;

        if logs_out {
            assert!(ring.open(&carols).revoke(login.id()).await?);
        }
        sleep(MINUTE * 2).await;
        ring.open(&erins).announce().await?;
        sleep(MINUTE / 6).await;
        assert_eq!(daves.heard().await?.unwrap().edit().await.is_err(), logs_out, "{moves_carol}");
        assert_eq!(ring.open(&erins).shares().await?.len(), if logs_out { 1 } else { 2 }, "{moves_carol}");
        assert_views(&ring.open(&share)).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_restore_from_before_her_logout_brings_back_no_alarm_or_listener_of_that_login() -> Result<()> {
    let mut office = Office::new(false, Other::Remote).await?;
    let ((login, first), daves) = (office.log_in(HOUR).await?, office.ring.book(DAVE).await?);
    first.share_by_alarm().await?;
    first.watch(&daves).await?;
    let backup = office.carol.begin_backup().await?.collect::<Result<Vec<_>>>()?.concat();
    office.carol.revoke(login.id()).await?;
    office.carol = office.ring.restore_carol(&backup).await?;
    office.carol.reopen_all().await?;
    sleep(MINUTE * 2).await;
    office.ring.book(CAROL).await?.announce().await?;
    sleep(MINUTE).await;
    assert!(daves.heard().await?.is_none());
    assert_eq!(office.shares().await?, []);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_login_that_ends_while_its_holder_is_away_from_a_move_does_not_follow() -> Result<()> {
    for end in ["none", "logout", "expiry"] {
        let office = Office::new(true, Other::Remote).await?;
        let lifetime = if end == "expiry" { MINUTE / 15 } else { HOUR };
        let (ring, (login, first)) = (&office.ring, office.log_in(lifetime).await?);
        let (carols, books) = (ring.ticket(CAROL, |it| it).await?, both(&first).await?);
        // She gets her passes, and cannot show them yet.
        ring.network.cut(&ring.alice, ring.node(DAVE));
        ring.node(CAROL).move_peer(&office.carol, ring.node(DAVE).key()).await?;
        if end == "logout" {
            assert!(ring.bob.open::<Book>(&carols).revoke(login.id()).await?);
        } else {
            sleep(MINUTE / 15).await;
        }
        ring.network.heal();
        for book in [&first, &books[0]] {
            assert_eq!(book.edit().await.is_ok(), end == "none", "{end}");
        }
        assert!(end == "none" || books[1].edit().await.is_err(), "{end}");
    }
    Ok(())
}
