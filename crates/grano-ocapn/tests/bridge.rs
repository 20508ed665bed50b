//! Typed objects over WebSocket, and references that cross between the two wires.

mod support;

use std::sync::Arc;

use grano::{Any, ErrorKind, Node, Ref};
use grano_ocapn::Value;
use grano_vat::untyped::Raw;
use support::{Bot, Doc, Party, Summary, counted_doc, eventually, listening};

#[tokio::test]
async fn foreign_objects_take_typed_and_dynamic_calls() {
    let (alice, carol) = (Party::start().await, Party::start().await);
    let doc = alice.ocapn.open::<Doc>(&carol.ocapn.publish(&carol.peer.host(Doc::default())));
    doc.oneway().append("one").unwrap();
    assert_eq!(doc.fork().summary().await.unwrap(), Summary { lines: 1, last: Some("one".into()) });

    let lines = grano_ocapn::call(&doc, vec![Value::symbol("read")]).await;
    grano::testing::assert_same(lines.unwrap(), Value::List(vec!["one".into()]));
    let lines = Ref::clone(&doc).cast::<Any>().call("read", &[]).await;
    grano::testing::assert_same(lines.unwrap(), vec![grano::Value::from("one")]);

    let unknown = grano_ocapn::call(&doc, vec![Value::symbol("burn")]).await.unwrap_err();
    assert!(unknown.message().contains("no method"), "{unknown}");
    let unsendable = doc.numbered().await.unwrap_err();
    assert!(unsendable.message().contains("keys are strings"), "{unsendable}");
    assert_eq!(doc.read().await.unwrap(), ["one"]);
}

#[tokio::test]
async fn a_long_stream_of_messages_keeps_its_order() {
    let (alice, carol) = (Party::start().await, Party::start().await);
    let doc = alice.ocapn.open::<Doc>(&carol.ocapn.publish(&carol.peer.host(Doc::default())));
    let lines: Vec<String> = (0..30_000).map(|n| format!("{n:>200}")).collect();
    for line in &lines {
        doc.ready().await;
        doc.oneway().append(line).unwrap();
    }
    assert!(doc.read().await.unwrap() == lines);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn messages_on_a_promise_keep_their_order_wherever_it_leads() {
    let (alice, bob, carol) = (Party::start().await, Party::start().await, Party::start().await);
    let bot = alice.ocapn.open::<Bot>(&bob.ocapn.publish(&bob.peer.host(Bot::default()))).await.unwrap();
    let lines: Vec<String> = (0..400).map(|line| line.to_string()).collect();
    for host in [&alice, &bob, &carol] {
        let (doc, census) = counted_doc();
        let blank = alice.ocapn.open::<Doc>(&host.ocapn.publish(&host.peer.host(doc)));
        for pause_every in 1..=20 {
            let doc = bot.reflect(blank.fork().await.unwrap());
            for (number, line) in lines.iter().enumerate() {
                doc.oneway().append(line).unwrap();
                if number % pause_every == 0 {
                    tokio::task::yield_now().await;
                }
                if number == 300 {
                    doc.clone().await.unwrap();
                }
            }
            assert_eq!(doc.read().await.unwrap(), lines);
        }
        eventually("the forks are freed", || Arc::strong_count(&census) == 2).await;
    }
    eventually("the answers are released", || bob.ocapn.stats().answers == 0).await;
}

#[tokio::test]
async fn hand_offs_go_direct_and_everything_is_reclaimed() {
    let (alice, bob, carol) = (Party::start().await, Party::start().await, Party::start().await);
    let (doc, census) = counted_doc();
    let doc = alice.ocapn.open::<Doc>(&carol.ocapn.publish(&carol.peer.host(doc)));
    let bot = alice.ocapn.open::<Bot>(&bob.ocapn.publish(&bob.peer.host(Bot::default()))).await.unwrap();
    for _ in 0..50 {
        let draft = doc.fork().await.unwrap();
        draft.oneway().append("Draft.").unwrap();
        let review = bot.review(&draft);
        drop(draft);
        assert_eq!(review.await.unwrap(), ["Draft.", "Approved."]);
    }
    assert_eq!(carol.ocapn.stats().sessions, 2);
    eventually("the drafts are freed", || Arc::strong_count(&census) == 2).await;

    drop((doc, bot));
    let tables = |party: &Party| {
        party.ocapn.stats().exports + party.ocapn.stats().imports + party.ocapn.stats().answers
    };
    eventually("the tables empty", || tables(&alice) + tables(&bob) + tables(&carol) == 0).await;
}

#[tokio::test]
async fn a_foreign_bob_uses_a_native_carols_object_until_it_is_revoked() {
    let (alice, bob, carol) = (Party::start().await, Party::start().await, Party::start().await);
    let plan = carol.peer.host(Doc::default());
    let (lent, given) = (
        carol.peer.mint_for(&plan, "a").outright().await.unwrap(),
        carol.peer.mint_for(&plan, "a").outright().await.unwrap(),
    );
    let lent_doc = alice.peer.open::<Doc>(lent.ticket()).await.unwrap();
    let given_doc = alice.peer.open::<Doc>(given.ticket()).await.unwrap();
    let bots = [(); 2].map(|()| bob.peer.host(Bot::default()));
    for (bot, doc) in bots.iter().zip([&given_doc, &lent_doc]) {
        alice.ocapn.open::<Bot>(&bob.ocapn.publish(bot)).keep(doc).await.unwrap();
    }
    let (given_doc, lent_doc) =
        (bots[0].take().await.unwrap().unwrap(), bots[1].take().await.unwrap().unwrap());
    lent_doc.append("before").await.unwrap();

    carol.peer.revoke(lent.id()).await.unwrap();
    let error = lent_doc.append("after").await.unwrap_err();
    assert!(error.message().contains("revoked"), "{error}");
    assert_eq!(given_doc.read().await.unwrap(), ["before"]);
}

#[tokio::test]
async fn a_native_bob_uses_a_foreign_carols_object_until_she_goes() {
    let (alice, bob, carol) = (Party::start().await, Party::start().await, Party::start().await);
    let local_bot = bob.peer.host(Bot::default());
    let bot = alice.peer.open::<Bot>(bob.peer.mint_for(&local_bot, "bot").outright().await.unwrap().ticket());
    let (doc, census) = counted_doc();
    let doc = alice.ocapn.open::<Doc>(&carol.ocapn.publish(&carol.peer.host(doc))).await.unwrap();
    assert_eq!(bot.review(doc.fork().await.unwrap()).await.unwrap(), ["Approved."]);
    eventually("the fork is freed", || Arc::strong_count(&census) == 2).await;

    bot.keep(&doc).await.unwrap();
    let bobs_copy = local_bot.take().await.unwrap().unwrap();
    carol.ocapn.shutdown().await;
    assert!(bobs_copy.broken().await.is_broken());
    assert_eq!(bobs_copy.read().await.unwrap_err().kind(), ErrorKind::NotDelivered);
}

#[tokio::test]
async fn a_ticket_is_a_sturdy_reference_that_survives_a_restart_but_not_revocation() {
    let folder = tempfile::tempdir().unwrap();
    let start = || {
        Party::with(
            Node::builder().data_dir(folder.path()).restore(|_: &str| Ok(Doc::default())),
            listening(),
        )
    };
    let (alice, carol) = (Party::start().await, start().await);
    let grant = carol.node.peer("tenant").await.unwrap().mint::<Doc>("plan").outright().await.unwrap();
    let mut sturdy = carol.ocapn.sturdy_ref(grant.ticket());
    let before = alice.ocapn.open::<Doc>(&sturdy).await.unwrap();
    carol.ocapn.shutdown().await;
    carol.node.shutdown().await;
    drop(carol);
    before.broken().await;

    let carol = start().await;
    sturdy.peer.hints = carol.ocapn.locator().hints.clone();
    let doc = alice.ocapn.open::<Doc>(&sturdy).await.unwrap();
    doc.append("again").await.unwrap();

    carol.node.peer("tenant").await.unwrap().revoke(grant.id()).await.unwrap();
    assert!(doc.read().await.unwrap_err().message().contains("revoked"));
    assert!(alice.ocapn.open::<Doc>(&sturdy).await.is_err());
}

#[tokio::test]
async fn another_nodes_ticket_is_not_opened_for_a_stranger() {
    let (alice, gateway, carol) = (Party::start().await, Party::start().await, Party::start().await);
    let doc = carol.peer.host(Doc::default());
    let grant = carol.peer.mint_for(&doc, "plan").outright().await.unwrap();
    let error = alice.ocapn.open::<Doc>(&gateway.ocapn.sturdy_ref(grant.ticket())).await.unwrap_err();
    assert!(error.message().contains("Swiss number"), "{error}");
    assert!(gateway.node.raw().link_stats().is_empty());
}

#[tokio::test]
async fn promises_for_data_cross_the_wire() {
    let (alice, carol) = (Party::start().await, Party::start().await);
    let (promise, resolver) = carol.ocapn.promise();
    let source = carol.ocapn.function(move |_| Ok(Value::List(vec![promise.clone().into()])));
    let source = alice.ocapn.open::<Any>(&carol.ocapn.publish(&source));
    let Value::List(list) = grano_ocapn::call(&source, vec![]).await.unwrap() else { panic!("not a list") };
    let Value::Ref(promise) = &list[0] else { panic!("not a promise") };
    grano_ocapn::send(&resolver, vec![Value::symbol("fulfill"), Value::int(42)]).unwrap();
    grano::testing::assert_same(alice.ocapn.settle(promise).await.unwrap(), Value::int(42));
}

#[tokio::test]
async fn a_method_that_returns_a_broken_promise_is_not_said_not_to_have_run() {
    struct Drawer;
    #[grano::object]
    impl Drawer {
        pub fn take(&self) -> grano::Ref<Doc> {
            let (promise, resolver) = grano::Promise::<Doc>::pending();
            resolver.resolve(Err(grano::Error::not_delivered("its node is down")));
            promise.into_ref()
        }
    }
    let (alice, carol) = tokio::join!(Party::start(), Party::start());
    let taken = alice.ocapn.open::<Drawer>(&carol.ocapn.publish(&carol.peer.host(Drawer))).take();
    let why = taken.await.unwrap_err().to_string();
    assert!(why.contains("outcome unknown: its node is down"), "{why}");
}
