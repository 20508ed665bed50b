//! Values that Endo cannot read fail one call, and never reach the wire.

use grano::ErrorKind;
use grano_vat::untyped::Raw;

use super::*;

fn map_with(key: &str) -> Value {
    Value::Map([(key.into(), Value::Null)].into())
}

fn unreadable() -> Vec<Value> {
    let sturdy = |link: &str| Value::from(link.parse::<SturdyRef>().unwrap());
    vec![
        map_with("constructor"),
        map_with("__proto__"),
        Value::Float(-0.0),
        map_with("isPrototypeOf"),
        map_with("\u{feff}name"),
        "\u{feff}text".into(),
        Value::symbol("@@iterator"),
        Value::symbol("\u{feff}name"),
        Value::Tagged("\u{feff}tag".into(), Value::Null.into()),
        Value::Error("\u{feff}text".into()),
        sturdy("ocapn://a.websocket/s/x?constructor=1"),
        sturdy("ocapn://%EF%BB%BFa.websocket/s/x"),
        Value::List(vec![Value::Tagged("tag".into(), map_with("constructor").into())]),
        Value::Map([("inner".into(), Value::symbol("@@"))].into()),
    ]
}

#[tokio::test]
async fn an_unreadable_result_breaks_only_its_call() {
    let (host, site) = (Host::start().await, Site::new("a").await);
    let mut wire = site.session(&host).await;
    for value in unreadable() {
        host.ocapn.publish_as("give", &host.ocapn.function(move |_| Ok(value.clone())));
        let give = wire.fetch("give").await;
        let outcome = wire.call(give, vec![]).await;
        assert_broken(outcome.clone(), "cannot go over OCapN");
        assert_broken(outcome, "the method ran");
    }
    let echo = wire.fetch("echo").await;
    let near_misses = ["Constructor", "then", "@@key", "a\u{feff}"].map(|key| (key.into(), text("@@text")));
    let args = vec![Syrup::structure(near_misses), Syrup::symbol("@name")];
    assert_eq!(wire.call(echo, args.clone()).await, Ok(Syrup::List(args)));
}

#[tokio::test]
async fn an_unreadable_argument_fails_only_its_call() {
    let (host, site) = (Host::start().await, Site::new("a").await);
    let mut wire = site.session(&host).await;
    let object = host.import_from(&site, &mut wire).await;
    let calls: Vec<_> = unreadable().into_iter().map(|value| crate::call(&object, vec![value])).collect();
    crate::send(&object, vec!["sound".into()]).unwrap();
    assert!(matches!(wire.next_call().await, Op::Deliver { args, .. } if args == [text("sound")]));
    for call in calls {
        assert_eq!(call.await.unwrap_err().kind(), ErrorKind::Invalid);
    }
}

#[tokio::test]
async fn an_unreadable_one_way_message_is_refused_at_its_sender() {
    let (host, site) = (Host::start().await, Site::new("a").await);
    let mut wire = site.session(&host).await;
    let object = host.import_from(&site, &mut wire).await;
    let error = crate::send(&object, vec![map_with("constructor")]).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Invalid);
    crate::send(&object, vec!["sound".into()]).unwrap();
    assert!(matches!(wire.next_call().await, Op::Deliver { args, .. } if args == [text("sound")]));
}

#[tokio::test]
async fn an_unreadable_one_way_message_that_was_accepted_breaks_only_its_sender_s_reference() {
    let (host, site, native) = (Host::start().await, Site::new("a").await, Host::start().await);
    let mut wire = site.session(&host).await;
    let object = host.import_from(&site, &mut wire).await;
    let spoil = |reference: &Ref<Any>| {
        crate::send(reference, vec![map_with("constructor")]).unwrap();
        let _ = crate::send(reference, vec!["after the gap".into()]);
    };

    let (promise, resolver) = grano::Promise::<Any>::pending();
    spoil(&promise);
    resolver.resolve(Ok(object.clone()));
    assert!(promise.broken().await.message().contains("constructor"));

    // As a saved object's messages wait for its save.
    let (promise, resolver) = grano::Promise::<Any>::pending();
    let ((), output) = grano_vat::turn::hold_output(|| spoil(&promise));
    resolver.resolve(Ok(object.clone()));
    output.release(host.peer.raw());
    assert!(promise.broken().await.message().contains("constructor"));

    let (giver, holder) = (host.node.transient_peer(), native.node.transient_peer());
    let far = grano::testing::give(&giver, &object, &holder).await.unwrap();
    spoil(&far);
    assert!(far.broken().await.message().contains("constructor"));

    host.ocapn.publish_as("relayed", &object.revocable().unwrap().0);
    let mut foreign = Site::new("b").await.session(&host).await;
    let relayed = foreign.fetch("relayed").await;
    foreign.tell(relayed, vec![Syrup::structure([("constructor".into(), text(""))])]).await;
    foreign.tell(relayed, vec![text("after the gap")]).await;
    foreign.expect_abort("constructor").await;

    crate::send(&object, vec!["sound".into()]).unwrap();
    assert!(matches!(wire.next_call().await, Op::Deliver { args, .. } if args == [text("sound")]));
}

#[tokio::test]
async fn an_unreadable_reason_goes_as_text() {
    let (host, site) = (Host::start().await, Site::new("a").await);
    host.ocapn
        .publish_as("fail", &host.ocapn.function(|_| Err(crate::value::rejection(Value::symbol("@@why")))));
    let mut wire = site.session(&host).await;
    let fail = wire.fetch("fail").await;
    assert_broken(wire.call(fail, vec![]).await, "desc:error");

    let long = |_| Err(grano::Error::failed("é".repeat(crate::MAX_MESSAGE)));
    host.ocapn.publish_as("ramble", &host.ocapn.function(long));
    let ramble = wire.fetch("ramble").await;
    assert!(wire.call(ramble, vec![]).await.unwrap_err().len() < crate::MAX_MESSAGE);
}

#[tokio::test]
async fn what_endo_cannot_read_is_still_accepted_from_others() {
    let (host, site) = (Host::start().await, Site::new("a").await);
    let is_whole = |args: Vec<Value>| {
        Ok(Value::Bool(Value::List(args).equals(&vec![map_with("constructor")].into()) == Some(true)))
    };
    host.ocapn.publish_as("take", &host.ocapn.function(is_whole));
    let mut wire = site.session(&host).await;
    let take = wire.fetch("take").await;
    let map = Syrup::structure([("constructor".into(), Syrup::record("null", []))]);
    assert_eq!(wire.call(take, vec![map]).await, Ok(Syrup::Bool(true)));
}

#[tokio::test]
async fn an_object_whose_hosts_location_is_unreadable_is_relayed() {
    let (host, mut odd) = (Host::start().await, Site::new("odd").await);
    odd.tcp.locator.hints.insert("constructor".into(), String::new());
    let mut exporter = odd.session(&host).await;
    let object = Value::from(host.import_from(&odd, &mut exporter).await);
    host.ocapn.publish_as("give", &host.ocapn.function(move |_| Ok(object.clone())));
    let mut receiver = Site::new("a").await.session(&host).await;
    let give = receiver.fetch("give").await;
    assert!(op::position(&receiver.call(give, vec![]).await.unwrap(), IMPORT_OBJECT).is_some());
}

#[tokio::test]
async fn an_unreadable_result_and_a_functions_own_error_do_not_deny_that_it_ran() {
    let host = Host::start().await;
    for value in unreadable() {
        let give = host.ocapn.function(move |_| Ok(value.clone()));
        let kind = crate::call(&give, vec![]).await.err().map(|error| error.kind());
        assert!(matches!(kind, None | Some(ErrorKind::Failed)), "{kind:?}");
    }
    let refusing = host.ocapn.function(|_| Err(grano::Error::refused("no")));
    assert_eq!(crate::call(&refusing, vec![]).await.unwrap_err().kind(), ErrorKind::Failed);
}

#[tokio::test]
async fn an_unreadable_item_ends_its_stream_for_good_after_the_items_before_it() {
    struct Gauge;

    #[grano::object]
    impl Gauge {
        pub fn readings(&self) -> grano::Stream<f64> {
            grano::Stream::iter([1.5, -0.0, 2.5])
        }
    }

    let host = Host::start().await;
    host.ocapn.publish_as("gauge", &host.peer.host(Gauge));
    let mut wire = Site::new("a").await.session(&host).await;
    let gauge = wire.fetch("gauge").await;
    let stream = wire.call(gauge, vec![Syrup::symbol("readings")]).await.unwrap();
    let stream = op::position(&stream, IMPORT_OBJECT).unwrap();
    let mut next = async || wire.call(stream, vec![Syrup::symbol("next")]).await;
    assert!(matches!(next().await, Ok(Syrup::List(items)) if items.len() == 1));
    for _ in 0..3 {
        assert_broken(next().await, "a negative zero");
    }
}

#[tokio::test]
async fn a_read_with_no_count_is_given_one() {
    struct Numbers;

    #[grano::object]
    impl Numbers {
        pub fn count(&self) -> grano::Stream<u32> {
            grano::Stream::iter(0..80_000)
        }
    }

    let host = Host::start().await;
    host.ocapn.publish_as("numbers", &host.peer.host(Numbers));
    let mut wire = Site::new("a").await.session(&host).await;
    let numbers = wire.fetch("numbers").await;
    let stream = wire.call(numbers, vec![Syrup::symbol("count")]).await.unwrap();
    let stream = op::position(&stream, IMPORT_OBJECT).unwrap();
    for _ in 0..2 {
        wire.call(stream, vec![Syrup::symbol("next")]).await.unwrap();
    }
    // Nobody gets this batch.
    wire.tell(stream, vec![Syrup::symbol("next"), Syrup::Int((2 << 14).into())]).await;
    assert_broken(wire.call(stream, vec![Syrup::symbol("next")]).await, "another reader");
}

#[tokio::test]
async fn a_method_that_is_only_named_next_is_no_stream() {
    struct Pages(Vec<Vec<f64>>);

    #[grano::object]
    impl Pages {
        pub fn next(&mut self) -> Vec<f64> {
            self.0.remove(0)
        }
    }

    let host = Host::start().await;
    host.ocapn.publish_as("pages", &host.peer.host(Pages(vec![vec![1.5, -0.0], vec![2.5, 3.5]])));
    let mut wire = Site::new("a").await.session(&host).await;
    let pages = wire.fetch("pages").await;
    let mut next = async || wire.call(pages, vec![Syrup::symbol("next")]).await;
    assert_broken(next().await, "a negative zero");
    assert!(matches!(next().await, Ok(Syrup::List(items)) if items.len() == 2));
}

#[tokio::test]
async fn a_batch_that_is_dropped_for_a_slow_reader_ends_its_stream() {
    const STREAMS: usize = 40;
    struct Files;

    #[grano::object]
    impl Files {
        pub fn download(&self) -> grano::Stream<String> {
            grano::Stream::iter(["x".repeat(1 << 20), "the end".into()])
        }
    }

    let config = Config { session_bytes: 16 << 20, ..Config::default() };
    let (host, far) = tokio::join!(Host::with(config, Duration::from_secs(30)), Host::start());
    let files = grano::testing::give(&far.peer, &far.peer.host(Files), &host.peer).await.unwrap();
    host.ocapn.publish_as("files", &files);
    let mut wire = Site::new("a").await.session(&host).await;
    let (files, mut streams) = (wire.fetch("files").await, std::collections::HashMap::new());
    let mut downloads = Vec::new();
    for _ in 0..STREAMS {
        let stream = wire.call(files, vec![Syrup::symbol("download")]).await.unwrap();
        downloads.push(op::position(&stream, IMPORT_OBJECT).unwrap());
    }
    for stream in downloads {
        wire.ask(Target::Export(stream), vec![Syrup::symbol("next")]).await;
        streams.insert(wire.next_resolver, stream);
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
    let mut dropped = Vec::new();
    for _ in 0..STREAMS {
        let Op::Deliver { to: Target::Export(resolver), args, .. } = wire.next_call().await else { panic!() };
        dropped.extend((args[0].as_symbol() == Some("break")).then(|| streams[&resolver]));
    }
    for stream in dropped {
        assert_broken(wire.call(stream, vec![Syrup::symbol("next")]).await, "too many results");
    }
}

#[tokio::test]
async fn another_node_s_unreadable_one_way_message_spares_its_other_references() {
    let (host, far) = tokio::join!(Host::start(), Host::start());
    let (sender, mut foreign) = (far.node.transient_peer(), Vec::new());
    for name in ["a", "b"] {
        let site = Site::new(name).await;
        let mut wire = site.session(&host).await;
        let object = host.import_from(&site, &mut wire).await;
        foreign.push((grano::testing::give(&host.peer, &object, &sender).await.unwrap(), wire, site));
    }
    let [(first, ..), (second, wire, _)] = &mut foreign[..] else { unreachable!() };
    crate::send(first, vec![Value::Float(-0.0)]).unwrap();
    assert!(Ref::flush(first).await.is_err());
    crate::send(second, vec!["sound".into()]).unwrap();
    assert!(matches!(wire.next_call().await, Op::Deliver { args, .. } if args == [text("sound")]));
}
