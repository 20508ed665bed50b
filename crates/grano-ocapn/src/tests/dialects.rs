//! Peers that speak the draft, beside those that speak as Endo does.

use super::*;
use crate::{Dialect, certificate::Give};

async fn draft_session(site: &Site, host: &Host) -> Wire {
    Wire { key: KeyPair::generate().in_dialect(Dialect::Draft), ..site.dial(host).await }.greeted().await
}

#[tokio::test]
async fn each_caller_is_answered_in_her_own_dialect() {
    let (host, site) = (Host::start().await, Site::new("a").await);
    let (mut draft, mut endo) =
        (draft_session(&site, &host).await, Site::new("b").await.session(&host).await);
    assert_eq!(draft.their_key.to_syrup(), Syrup::Bytes(draft.their_key.0.into()));

    let _fetching = host.ocapn.open::<Any>(&site.sturdy());
    assert_eq!(draft.next_raw().await.unwrap().fields::<5>("op:deliver").unwrap()[4], Syrup::int(3));
    draft.ask(Target::Export(BOOTSTRAP), fetch("echo")).await;
    assert!(draft.next_raw().await.unwrap().fields::<2>("op:deliver-only").is_some());
    endo.ask(Target::Export(BOOTSTRAP), fetch("echo")).await;
    assert!(endo.next_raw().await.unwrap().fields::<4>("op:deliver").is_some());
}

#[tokio::test]
async fn a_resolver_that_only_wants_to_hear_of_shortening_is_released_untold() {
    let host = Host::start().await;
    let mut wire = draft_session(&Site::new("a").await, &host).await;
    let call = Some((fetch("echo"), Some(1)));
    wire.send(Op::Unheeded { resolver: 7, to: Target::Export(BOOTSTRAP), call }).await;
    wire.send(Op::Unheeded { resolver: 7, to: Target::Answer(1), call: None }).await;
    wire.ask(Target::Answer(1), vec![text("piped")]).await;
    let Op::Deliver { to, args, .. } = wire.next_call().await else { panic!("no reply") };
    assert_eq!((to, &args[1]), (Target::Export(wire.next_resolver), &Syrup::List(vec![text("piped")])));
    wire.expect_release(7, 2).await;
}

#[tokio::test]
async fn a_peer_that_keeps_refusing_one_dialect_is_dialled_in_the_other() {
    let (host, site) = (Host::start().await, Site::new("a").await);
    let _fetching = host.ocapn.open::<Any>(&site.sturdy());
    let mut wire = loop {
        let mut wire = Wire { key: KeyPair::generate().in_dialect(Dialect::Draft), ..site.accept().await };
        wire.read_hello().await;
        if wire.their_key.dialect() == Dialect::Draft {
            break wire;
        }
    };
    wire.send_hello().await;
    assert!(matches!(wire.next_call().await, Op::Deliver { args, .. } if args == fetch("thing")));
}

#[tokio::test]
async fn an_object_is_handed_off_within_a_dialect_and_relayed_between_two() {
    let host = Host::start().await;
    let [bobs, carols, daves] = [Site::new("bob").await, Site::new("carol").await, Site::new("dave").await];
    let mut carol = draft_session(&carols, &host).await;
    let doc = host.import_from(&carols, &mut carol).await;
    let give = async |site: &Site, mut wire: Wire| {
        crate::send(&host.import_from(site, &mut wire).await, vec![doc.clone().into()]).unwrap();
        let Op::Deliver { mut args, .. } = wire.next_call().await else { panic!("no call") };
        args.remove(0)
    };
    let certificate = Give::from_syrup(&give(&bobs, draft_session(&bobs, &host).await).await).unwrap();
    assert!(certificate.signed.is_signed_by(&carol.their_key));
    assert!(op::position(&give(&daves, daves.session(&host).await).await, IMPORT_OBJECT).is_some());
}

/// Fulfils the next call with what `result` makes of its arguments.
async fn fulfil(wire: &mut Wire, result: impl FnOnce(Vec<Syrup>) -> Syrup) {
    let Op::Deliver { args, resolver: Some(resolver), .. } = wire.next_call().await else {
        panic!("no call")
    };
    wire.tell(resolver, vec![Syrup::symbol("fulfill"), result(args)]).await;
}

#[tokio::test]
async fn a_call_whose_result_moves_to_our_own_promise_ends_as_that_does() {
    let (host, site) = (Host::start().await, Site::new("a").await);
    let mut wire = draft_session(&site, &host).await;
    let object = host.import_from(&site, &mut wire).await;
    for verb in ["fulfill", "break"] {
        let (promise, resolver) = host.ocapn.promise();
        let reply = crate::call(&object, vec![promise.into()]);
        let back = |args: Vec<_>| Target::Export(op::position(&args[0], op::IMPORT_PROMISE).unwrap());
        fulfil(&mut wire, |args| back(args).to_syrup()).await;
        wire.fetch("echo").await;
        crate::send(&resolver, vec![Value::symbol(verb), "late".into()]).unwrap();
        match (verb, reply.await) {
            ("fulfill", Ok(Value::Text(text))) => assert_eq!(text, "late"),
            ("break", Err(error)) => assert_eq!(error.kind(), grano::ErrorKind::Failed),
            other => panic!("{other:?}"),
        }
    }
}

#[tokio::test]
async fn a_call_whose_result_moves_to_a_third_party_gets_the_value_from_there() {
    let (host, alices, carols) = (Host::start().await, Site::new("alice").await, Site::new("carol").await);
    let (mut alice, mut carol) = (draft_session(&alices, &host).await, draft_session(&carols, &host).await);
    let reply = crate::call(&host.import_from(&alices, &mut alice).await, vec![]);
    let give = Give::sign(&alice.key, [7; 32], carols.tcp.locator.to_syrup(), alice.their_key, text("gift"));
    fulfil(&mut alice, |_| give).await;
    fulfil(&mut carol, |_| text("late")).await;
    let result = reply.await.unwrap();
    assert!(matches!(&result, Value::Text(text) if text == "late"), "{result:?}");
}

#[test]
fn releases_are_also_read_under_their_singular_labels() {
    let one = |number: u64| Syrup::List(vec![Syrup::int(number)]);
    let export = Op::from_syrup(Syrup::record("op:gc-export", [one(7), one(2)]));
    assert_eq!(export, Some(Op::GcExports(vec![(7, 2)])));
    assert_eq!(Op::from_syrup(Syrup::record("op:gc-answer", [one(7)])), Some(Op::GcAnswers(vec![7])));
}
