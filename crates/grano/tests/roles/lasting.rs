//! Limits across planned moves, takeovers and restores.

use std::time::Duration;

use grano::testing::give;
use grano::{ErrorKind, Ref, Result};
use tokio::time::{sleep, timeout};

use crate::ring::{Book, CAROL, DAVE, Ring, assert_views};
use crate::{MINUTE, assert_forbidden, kind};

#[derive(Clone, Copy, Debug)]
enum Change {
    Stop,
    Drain,
    Move,
}

const CHANGES: [Change; 3] = [Change::Stop, Change::Drain, Change::Move];

async fn leave(ring: &Ring, change: Change) -> Result<()> {
    let home = ring.node(CAROL);
    match change {
        Change::Stop => assert!(home.shutdown().await.is_empty()),
        Change::Drain => home.drain().await?,
        Change::Move => home.move_peer(&ring.owner(CAROL).await?, ring.node(2).key()).await?,
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_role_follows_a_move() -> Result<()> {
    let mut wrong = Vec::new();
    for change in CHANGES {
        let ring = Ring::start(true).await?;
        let (book, viewers) =
            (ring.book(CAROL).await?, ring.ticket(CAROL, |it| it.role(Book::VIEWER)).await?);
        let inbox = ring.ticket(CAROL, |it| it.role(Book::VIEWER).first_contact()).await?;
        let used = book.narrow(Book::VIEWER);
        used.read().await?;
        let books = [
            ("used", used.clone()),
            ("given", give(&ring.alice, &book.narrow(Book::VIEWER), &ring.bob).await?.resolved().await?),
            ("itself", used.itself().await?),
            ("outright", used.itself_outright().await?),
            ("ticket", ring.open(&viewers).resolved().await?),
            ("first contact", ring.open(&inbox).resolved().await?),
            ("first contact's", ring.open(&inbox).itself().await?),
            ("unused", book.narrow(Book::VIEWER)),
        ];
        let (ungiven, brief) = (book.narrow(Book::VIEWER), book.narrow(Book::VIEWER));
        leave(&ring, change).await?;
        sleep(MINUTE / 6).await;
        let given = give(&ring.alice, &ungiven, &ring.bob).await;
        let given = given.inspect_err(|it| wrong.push(format!("{change:?} given late: {it}")));
        let later = given
            .into_iter()
            .map(|it| ("given late", it))
            .chain([("after", book.narrow(Book::VIEWER)), ("brief", brief.expires_in(MINUTE))]);
        for (name, book) in books.into_iter().chain(later) {
            let (read, edit) = (timeout(MINUTE, book.read()).await, timeout(MINUTE, book.edit()).await);
            if !matches!((&read, &edit), (Ok(Ok(_)), Ok(Err(it))) if it.kind() == ErrorKind::Invalid) {
                wrong.push(format!("{change:?} {name}: {read:?} {edit:?}"));
            }
        }
        book.edit().await?;
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn nothing_that_is_narrowed_or_used_during_a_move_is_widened() -> Result<()> {
    for change in CHANGES {
        let ring = Ring::start(true).await?;
        let book = ring.book(CAROL).await?;
        let early = Vec::from_iter((0..400).map(|_| book.narrow(Book::VIEWER)));
        let brief = Vec::from_iter((0..400).map(|_| book.expires_in(MINUTE)));
        let (mut tries, mut later) = (Vec::new(), Vec::new());
        let trying = async {
            for (early, brief) in early.into_iter().zip(brief) {
                let (alice, bob, fresh) = (ring.alice.clone(), ring.bob.clone(), book.narrow(Book::VIEWER));
                let given = book.narrow(Book::VIEWER);
                tries.push(tokio::spawn(async move { early.edit().await }));
                tries.push(tokio::spawn(async move { fresh.edit().await }));
                tries.push(tokio::spawn(async move { give(&alice, &given, &bob).await?.edit().await }));
                drop(brief.read());
                later.extend([brief, book.expires_in(MINUTE)]);
                sleep(Duration::from_millis(3)).await;
            }
        };
        let leaving = async {
            sleep(Duration::from_millis(30)).await;
            leave(&ring, change).await
        };
        tokio::join!(trying, leaving).1?;
        sleep(MINUTE * 2).await;
        tries.extend(later.into_iter().map(|it| tokio::spawn(async move { it.edit().await })));
        let mut kinds = std::collections::BTreeMap::<_, u32>::new();
        for it in tries {
            let outcome = timeout(MINUTE * 5, it).await.map(|it| kind(it.unwrap()));
            *kinds.entry(format!("{outcome:?}")).or_default() += 1;
        }
        // Each role has followed, and was checked.
        assert_eq!(kinds["Ok(Some(Invalid))"], 1200, "{change:?} {kinds:?}");
        assert!(kinds.keys().all(|it| it.starts_with("Ok(Some")), "{change:?} {kinds:?}");
        assert_eq!(book.read().await?.0, 0);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_move_widens_nothing_that_is_held_at_the_old_home_or_the_new() -> Result<()> {
    for (change, place) in
        [(Change::Drain, CAROL), (Change::Move, CAROL), (Change::Move, 2), (Change::Drain, 1)]
    {
        let ring = Ring::start(true).await?;
        let [holder, neighbour] = [(); 2].map(|()| ring.node(place).transient_peer());
        let book: Ref<Book> = holder.open(&ring.ticket(CAROL, |it| it).await?).await?;
        let narrowed = || [book.narrow(Book::VIEWER), book.expires_in(MINUTE)];
        let (mut books, ungiven) = (Vec::from(narrowed()), narrowed());
        for book in narrowed() {
            book.read().await?;
            books.extend([book.itself().await?, give(&holder, &book, &neighbour).await?, book]);
        }
        leave(&ring, change).await?;
        books.extend(narrowed());
        for book in ungiven {
            books.extend(give(&holder, &book, &neighbour).await);
        }
        for book in &books {
            drop(timeout(MINUTE, book.read()).await.expect("it is answered"));
        }
        sleep(MINUTE * 2).await;
        for (index, book) in books.iter().enumerate() {
            assert!(book.edit().await.is_err(), "{change:?} {place} {index}");
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_rollback_widens_nothing() -> Result<()> {
    let ring = Ring::start(false).await?;
    let viewers = ring.ticket(CAROL, |it| it.role(Book::VIEWER)).await?;
    let (daves, hers) = (ring.book(DAVE).await?, ring.book(CAROL).await?.narrow(Book::VIEWER));
    hers.link(&daves, false).await?;
    for book in [hers, ring.open(&viewers)] {
        assert_eq!(kind(book.spoil().await), Some(ErrorKind::Failed));
        assert_views(&book).await?;
        assert_views(&book.itself()).await?;
        assert_eq!(book.read().await?.0, 0);
    }
    ring.book(CAROL).await?.notify().await?;
    assert_views(&daves.heard().await?.unwrap()).await
}

#[derive(grano::Trace)]
struct Shelf(Ref<Book>);

#[grano::object]
impl Shelf {
    pub fn book(&self) -> Ref<Book> {
        self.0.clone()
    }
}

#[tokio::test(start_paused = true)]
async fn what_came_out_of_a_share_and_is_first_used_after_a_move_ends_with_that_share() -> Result<()> {
    for change in CHANGES {
        let ring = Ring::start(true).await?;
        let (shared, revoker) = ring.alice.host(Shelf(ring.book(CAROL).await?)).revocable()?;
        let book = shared.book().await?;
        leave(&ring, change).await?;
        sleep(MINUTE / 6).await;
        drop(book.read().await);
        revoker.revoke().await;
        assert!(book.edit().await.is_err(), "{change:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn tickets_and_saved_references_keep_their_limits_at_a_keeper_and_in_an_archive() -> Result<()> {
    for is_restored in [false, true] {
        let mut ring = Ring::start(true).await?;
        let narrowed = ring.book(CAROL).await?.narrow(Book::VIEWER).expires_in(MINUTE * 30);
        let (ticket, daves) = (narrowed.share(Book::EDITOR).await?, ring.ticket(DAVE, |it| it).await?);
        ring.open(&daves).link(&narrowed, true).await?;
        if is_restored {
            let backup = ring.owner(CAROL).await?.begin_backup().await?.collect::<Result<Vec<_>>>()?.concat();
            ring.node(CAROL).remove_peer("carol").await?;
            ring.node(CAROL).restore_peer().append(&backup).await?.finish().await?.reopen_all().await?;
        } else {
            ring.network.isolate(ring.node(CAROL));
            ring.nodes[CAROL] = None;
        }
        sleep(MINUTE).await;
        let fetch = || [ring.open(&ticket), ring.open(&daves).linked().into_ref()];
        let books = fetch();
        for book in &books {
            assert_views(book).await?;
            assert_views(&book.itself_outright()).await?;
            assert_views(&ring.open(&book.share(Book::EDITOR).await?)).await?;
        }
        sleep(MINUTE * 30).await;
        for book in books.into_iter().chain(fetch()) {
            assert!(matches!(kind(book.read().await), Some(ErrorKind::Revoked | ErrorKind::Refused)));
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn another_nodes_stream_is_narrowed_and_ends_at_the_expiry() -> Result<()> {
    let ring = Ring::start(false).await?;
    let (carols, daves) = (ring.book(CAROL).await?, ring.book(DAVE).await?);
    carols.link(&daves, true).await?;
    daves.link(&carols, true).await?;
    let hers = carols.narrow(Book::VIEWER).expires_in(MINUTE);
    let (mut stream, mut unread, mut books) =
        (hers.linked_books().await?, hers.linked_books().await?, Vec::new());
    while let Some(book) = stream.next().await? {
        assert_views(&book).await?;
        books.push(book);
    }
    sleep(MINUTE).await;
    while let Ok(Some(book)) = unread.next().await {
        books.push(book);
    }
    assert!(books.len() >= 2);
    for book in books {
        assert_eq!(kind(book.read().await), Some(ErrorKind::Revoked));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_saved_listener_is_told_only_of_narrowed_references_after_a_restart() -> Result<()> {
    for is_first_contact in [false, true] {
        let mut ring = Ring::start(false).await?;
        let options = |it: grano::Mint| if is_first_contact { it.first_contact() } else { it };
        let viewers = ring.ticket(CAROL, |it| options(it).role(Book::VIEWER)).await?;
        ring.open(&viewers).link(ring.book(DAVE).await?, false).await?;
        ring.stop_node(CAROL).await;
        ring.start_node(CAROL).await?;
        ring.book(CAROL).await?.notify().await?;
        assert_views(&ring.book(DAVE).await?.heard().await?.unwrap()).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_shortest_and_the_longest_expiry_hold_on_a_link_that_has_been_quiet() -> Result<()> {
    let ring = Ring::start(false).await?;
    let (book, daves) = (ring.book(CAROL).await?, ring.book(DAVE).await?);
    sleep(MINUTE * 60).await;
    book.expires_in(MINUTE / 120).read().await?;
    assert_eq!(kind(book.expires_in(Duration::ZERO).read().await), Some(ErrorKind::Revoked));
    let unused = book.expires_in(MINUTE);
    let lasting = book.narrow(Book::VIEWER).expires_in(Duration::MAX);
    daves.link(&lasting, true).await?;
    let ticket = lasting.share(Book::VIEWER).await?;
    sleep(MINUTE).await;
    assert_eq!(kind(unused.read().await), Some(ErrorKind::Revoked));
    assert_views(&ring.open(&ticket)).await?;
    assert_forbidden(daves.linked().edit().await);
    assert_eq!(ring.owner(CAROL).await?.holders::<Book>("book").await?.len(), 3);
    Ok(())
}
