//! How sessions start and end.

use futures_util::SinkExt;
use grano::ErrorKind;

use super::*;
use crate::{keys::Signature, netlayer::Frame};

#[tokio::test]
async fn a_bad_hello_is_aborted_with_its_reason() {
    let (host, site) = (Host::start().await, Site::new("a").await);
    let hello = |wire: &Wire| Hello::new(&wire.key, &wire.locator);

    let mut wire = site.dial(&host).await;
    wire.send(Op::Hello(Hello { version: "0.9".into(), ..hello(&wire) }.into())).await;
    wire.expect_abort("version").await;

    let mut wire = site.dial(&host).await;
    wire.send(Op::Hello(Hello { key: KeyPair::generate().public(), ..hello(&wire) }.into())).await;
    wire.expect_abort("signature").await;

    let mut wire = site.dial(&host).await;
    wire.tell(BOOTSTRAP, fetch("echo")).await;
    wire.expect_abort("op:start-session").await;

    let mut wire = site.session(&host).await;
    wire.send_hello().await;
    wire.expect_abort("already started").await;
}

#[tokio::test]
async fn a_key_that_anyone_can_sign_for_starts_no_session() {
    let (host, site) = (Host::start().await, Site::new("a").await);
    // With the neutral point as the key, that point and a zero sign every message.
    let neutral = std::array::from_fn(|i| u8::from(i == 0));
    let forged = Hello {
        key: PublicKey(neutral, crate::Dialect::Current),
        signature: Signature(std::array::from_fn(|i| u8::from(i == 0)), crate::Dialect::Current),
        ..Hello::new(&KeyPair::generate(), &site.tcp.locator)
    };
    let mut wire = site.dial(&host).await;
    wire.send(Op::Hello(forged.into())).await;
    wire.expect_abort("signature").await;

    let designator = data_encoding::BASE32_NOPAD.encode(&neutral);
    let link = format!("ocapn://{designator}.websocket/s/x?url=ws://{}", site.listener.local_addr().unwrap());
    let error = host.ocapn.open::<Any>(&link.parse().unwrap()).await.unwrap_err();
    assert!(error.message().contains("anyone can sign"), "{error}");
}

#[tokio::test]
async fn an_abort_before_the_hello_closes_cleanly() {
    let (host, site) = (Host::start().await, Site::new("a").await);
    let mut wire = site.dial(&host).await;
    wire.send(Op::Abort("never mind".into())).await;
    wire.send_hello().await;
    assert_eq!(wire.next_raw().await, None);
}

#[tokio::test]
async fn of_two_crossed_hellos_the_higher_identifier_wins() {
    for host_wins in [true, false] {
        let (host, site) = (Host::start().await, Site::new("a").await);
        let _object = host.ocapn.open::<Any>(&site.sturdy());
        let mut dialled_by_host = site.accept().await;
        dialled_by_host.read_hello().await;

        let mut dialled_by_us = site.dial(&host).await;
        while (dialled_by_host.their_key.id() > dialled_by_us.key.public().id()) != host_wins {
            dialled_by_us.key = KeyPair::generate();
        }
        dialled_by_us.send_hello().await;
        let mut winner = if host_wins {
            dialled_by_us.expect_abort("crossed").await;
            dialled_by_host.send_hello().await;
            dialled_by_host
        } else {
            dialled_by_host.expect_abort("crossed").await;
            dialled_by_us.read_hello().await;
            dialled_by_us
        };
        assert!(matches!(winner.next().await, Op::Deliver { args, .. } if args == fetch("thing")));
    }
}

#[tokio::test]
async fn a_restarted_peer_replaces_its_session_and_inherits_nothing() {
    let (host, site) = (Host::start().await, Site::new("a").await);
    let mut old = site.session(&host).await;
    let echo = old.fetch("echo").await;
    let mut new = site.session(&host).await;
    old.expect_abort("replaced").await;
    new.tell(echo, vec![]).await;
    new.expect_abort("no such export").await;
}

#[tokio::test]
async fn a_break_says_what_is_known_and_frees_everything() {
    let (host, site) = (Host::start().await, Site::new("a").await);
    let mut wire = site.session(&host).await;
    wire.fetch("echo").await;
    let object = host.import_from(&site, &mut wire).await;
    let sent = crate::call(&object, vec![]);
    wire.next_call().await;
    drop(wire);

    assert_eq!(sent.await.unwrap_err().kind(), ErrorKind::OutcomeUnknown);
    assert!(object.broken().await.is_broken());
    assert_eq!(crate::call(&object, vec![]).await.unwrap_err().kind(), ErrorKind::NotDelivered);
    host.reaches(|stats| stats == Stats::default()).await;
}

#[tokio::test]
async fn nonsense_ends_only_its_own_session() {
    let (host, site) = (Host::start().await, Site::new("a").await);
    let mut bystander = Site::new("b").await.session(&host).await;
    let cases: [(&[u8], &str); 6] = [
        (b"?", "bad Syrup"),
        (b"<6'op:huh>", "malformed"),
        (b"<10'op:deliver<11'desc:answer7+>[]ff>", "no such answer"),
        (b"<13'op:gc-exports[2+][1+]>", "not exported"),
        (b"<13'op:gc-exports[1+][2+]>", "more than was sent"),
        (b"<13'op:gc-answers[0+]>", "no such answer"),
    ];
    for (bytes, reason) in cases {
        let mut wire = site.session(&host).await;
        assert_eq!(wire.fetch("echo").await, 1);
        wire.connection.outgoing.send(Frame::Message(bytes.into())).await.unwrap();
        wire.expect_abort(reason).await;
    }
    assert_eq!(bystander.fetch("echo").await, 1);
}

#[tokio::test]
async fn a_session_that_releases_nothing_meets_its_bound() {
    let host = Host::with(Config { session_bytes: 64 << 10, ..Config::default() }, PATIENCE / 2).await;
    let mut wire = Site::new("a").await.session(&host).await;
    for answer in 0..200 {
        wire.pipeline(Target::Export(BOOTSTRAP), fetch("echo"), answer).await;
    }
    wire.expect_abort("memory").await;
    host.reaches(|stats| stats == Stats::default()).await;
}
