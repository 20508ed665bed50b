//! Who may listen where, and who is believed.

mod support;

use grano::{Any, ErrorKind, Node};
use grano_ocapn::{Config, Ocapn, SturdyRef};
use support::{Bot, Doc, Party, eventually, listening};

async fn party(config: Config) -> Party {
    Party::with(Node::builder(), config).await
}

async fn refusal(party: &Party, sturdy: &SturdyRef) -> String {
    let error = party.ocapn.open::<Any>(sturdy).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::NotDelivered);
    error.message().into()
}

#[tokio::test]
async fn unsafe_or_incomplete_settings_are_refused() {
    let node = Node::builder().threads(1).listen("127.0.0.1:0").await.unwrap();
    let everywhere = "0.0.0.0:0".parse().ok();
    let cases = [
        (Config { testing_tcp: everywhere, ..Config::default() }, "only on loopback"),
        (Config { listen: everywhere, ..Config::default() }, "unencrypted"),
        (Config { listen: everywhere, allow_plaintext: true, ..Config::default() }, "set advertise"),
        (Config { advertise: Some("example.org".into()), ..listening() }, "not a ws://"),
        (Config { tls_key: Some("key.pem".into()), ..listening() }, "together"),
        (Config { tls_roots: Some("absent.pem".into()), ..listening() }, "absent.pem"),
        (Config { max_connections: 0, ..listening() }, "max_connections"),
    ];
    for (config, words) in cases {
        let error = Ocapn::start(&node.transient_peer(), config).await.err().expect(words).to_string();
        assert!(error.contains(words), "{error} should mention {words}");
    }
}

#[tokio::test]
async fn the_testing_netlayer_is_off_unless_asked_for() {
    let testing = || Config { testing_tcp: "127.0.0.1:0".parse().ok(), ..Config::default() };
    let carol = party(testing()).await;
    let sturdy = carol.ocapn.publish(&carol.peer.host(Doc::default()));
    assert!(refusal(&party(listening()).await, &sturdy).await.contains("not enabled"));
    party(testing()).await.ocapn.open::<Doc>(&sturdy).append("framed").await.unwrap();
}

#[tokio::test]
async fn a_listener_must_hold_the_key_that_was_dialled() {
    let (alice, carol, other) =
        (party(Config::default()).await, party(listening()).await, party(listening()).await);
    let mut sturdy = carol.ocapn.publish(&carol.peer.host(Doc::default()));
    sturdy.peer.hints = other.ocapn.locator().hints.clone();
    assert!(refusal(&alice, &sturdy).await.contains("does not hold its key"));
}

#[tokio::test]
async fn the_dial_policy_applies() {
    let alice =
        party(Config { dial_policy: grano_runtime::DialPolicy::PublicOnly, ..Config::default() }).await;
    let carol = party(listening()).await;
    let sturdy = carol.ocapn.publish(&carol.peer.host(Doc::default()));
    assert!(refusal(&alice, &sturdy).await.contains("dial policy"));
}

#[tokio::test]
async fn a_callers_claim_earns_it_no_swiss_number() {
    let (alice, carol) = (party(listening()).await, party(listening()).await);
    let bot = carol.ocapn.open::<Bot>(&alice.ocapn.publish(&alice.peer.host(Bot::default()))).await.unwrap();

    // Carol is connected, but only a dial can show that it is really her.
    let doc = carol.peer.host(Doc::default());
    alice.ocapn.open::<Doc>(&carol.ocapn.publish(&doc)).append("Draft.").await.unwrap();
    assert_eq!(alice.ocapn.stats().sessions, 2);
    assert_eq!(bot.review(&doc).await.unwrap(), ["Draft.", "Approved."]);

    // What Alice sends under her alias can be handed on, to Bob and back to Alice herself.
    let (mailbox, bob) = (carol.peer.host(Bot::default()), party(listening()).await);
    let note = alice.peer.host(Doc::default());
    alice.ocapn.open::<Bot>(&carol.ocapn.publish(&mailbox)).keep(&note).await.unwrap();
    let note = mailbox.take().await.unwrap().unwrap();
    let bobs_bot = carol.ocapn.open::<Bot>(&bob.ocapn.publish(&bob.peer.host(Bot::default())));
    assert_eq!(bobs_bot.review(&note).await.unwrap().len(), 1);
    assert_eq!(bot.review(&note).await.unwrap().len(), 2);
}

#[tokio::test]
async fn an_idle_session_gives_way_and_a_used_one_does_not() {
    let alice = party(Config { max_connections: 2, ..Config::default() }).await;
    let hosts = [party(listening()).await, party(listening()).await, party(listening()).await];
    let open = |host: &Party| alice.ocapn.open::<Doc>(&host.ocapn.publish(&host.peer.host(Doc::default())));
    let kept = open(&hosts[0]).await.unwrap();
    open(&hosts[1]).append("once").await.unwrap();
    eventually("the second is released", || hosts[1].ocapn.stats().exports == 0).await;

    open(&hosts[2]).append("third").await.unwrap();
    kept.append("still here").await.unwrap();
    eventually("the second is closed", || hosts[1].ocapn.stats().sessions == 0).await;
}

#[tokio::test]
async fn a_peer_that_does_not_listen_shares_through_its_contact() {
    let (alice, bob, carol) =
        (party(listening()).await, party(listening()).await, party(Config::default()).await);
    let mailbox = alice.peer.host(Bot::default());
    let doc = carol.peer.host(Doc::default());
    carol.ocapn.open::<Bot>(&alice.ocapn.publish(&mailbox)).keep(&doc).await.unwrap();
    let bot = alice.ocapn.open::<Bot>(&bob.ocapn.publish(&bob.peer.host(Bot::default())));
    assert_eq!(bot.review(mailbox.take().await.unwrap().unwrap()).await.unwrap(), ["Approved."]);
}

#[tokio::test]
async fn tls_works_with_a_trusted_certificate_only() {
    let folder = tempfile::tempdir().unwrap();
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    std::fs::write(folder.path().join("cert.pem"), identity.cert.pem()).unwrap();
    std::fs::write(folder.path().join("key.pem"), identity.signing_key.serialize_pem()).unwrap();
    let server =
        Config { tls_certificate: Some("cert.pem".into()), tls_key: Some("key.pem".into()), ..listening() };
    let carol = party(server.relative_to(folder.path())).await;
    let sturdy = carol.ocapn.publish(&carol.peer.host(Doc::default()));
    assert!(sturdy.peer.hints["url"].starts_with("wss://"));

    assert!(refusal(&party(Config::default()).await, &sturdy).await.contains("certificate"));
    let client = Config { tls_roots: Some("cert.pem".into()), ..Config::default() };
    party(client.relative_to(folder.path())).await.ocapn.open::<Doc>(&sturdy).append("secret").await.unwrap();
}
