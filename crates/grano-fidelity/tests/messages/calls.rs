//! Arguments and results.

use grano::testing::{assert_same, give};
use grano::{Any, ErrorKind, Node, Ref, Reply, Result, Value};

use crate::shapes::{Level, Newtype, Sample, samples};

#[derive(Default)]
struct Desk(Vec<usize>);

#[grano::object]
impl Desk {
    pub fn echo(&self, sample: Sample) -> (String, Sample) {
        (format!("{sample:?}"), sample)
    }

    pub fn forward(&self, value: Option<Value>) -> Option<Value> {
        value
    }

    pub fn take(&mut self, depth: usize, _value: Level) {
        self.0.push(depth);
    }

    pub fn taken(&self) -> &[usize] {
        &self.0
    }

    pub fn nested(&self, depth: usize) -> Level {
        Level::nested(depth)
    }

    pub fn chain(&self, _chain: Newtype) {}

    pub async fn join(&self, first: Option<&[u8]>, others: &[&[u8]]) -> Vec<u8> {
        tokio::task::yield_now().await;
        [first.unwrap_or_default(), &others.concat()].concat()
    }

    pub fn bytes(&self, is_late: bool) -> Reply<Vec<u8>> {
        if is_late { Reply::later(async { Ok(vec![1, 200]) }) } else { Reply::now(vec![1, 200]) }
    }
}

async fn desk() -> Result<([Node; 2], Ref<Desk>)> {
    let start = || Node::builder().threads(2).listen("127.0.0.1:0");
    let nodes = [start().await?, start().await?];
    let (carol, alice) = (nodes[0].transient_peer(), nodes[1].transient_peer());
    Ok((nodes, give(&carol, &carol.host(Desk::default()), &alice).await?))
}

#[tokio::test]
async fn every_shape_crosses_a_call_both_ways() -> Result<()> {
    let (_nodes, desk) = desk().await?;
    for sample in samples(1000) {
        let (arrived, returned) = desk.echo(&sample).await?;
        assert_eq!(arrived, format!("{sample:?}"));
        assert_eq!(format!("{returned:?}"), arrived);
    }
    Ok(())
}

#[tokio::test]
async fn a_dynamic_value_keeps_what_a_typed_one_does() -> Result<()> {
    let (_nodes, desk) = desk().await?;
    for value in [Value::Null, Value::of(&Some(()))?, Value::Int(i128::MIN), Value::Int(i128::MAX)] {
        assert_same(desk.forward(Some(value.clone())).await?.unwrap(), value);
    }
    let typed = (Some(None::<u8>), Some(Some(())), -1i128 << 100, f32::from_bits(0x7fc0_0001));
    let back: (Option<Option<u8>>, Option<Option<()>>, i128, f32) = Value::of(&typed)?.to()?;
    assert_eq!((back.0, back.1, back.2, back.3.to_bits()), (typed.0, typed.1, typed.2, typed.3.to_bits()));
    Ok(())
}

#[test]
fn a_number_that_does_not_fit_is_refused() {
    assert!(Value::from(-1).to::<u128>().is_err());
    assert!(Value::of(&u128::MAX).and_then(|value| value.to::<i128>()).is_err());
    assert!(Value::from(1e300).to::<f32>().is_err());
    assert_eq!(Value::of(&[0.1, f64::INFINITY]).and_then(|it| it.to()), Ok([0.1, f32::INFINITY]));
}

#[tokio::test]
async fn a_send_that_is_nested_too_deep_is_refused_at_its_sender() -> Result<()> {
    let (_nodes, desk) = desk().await?;
    let send = |depth| desk.oneway().take(depth, Level::nested(depth));
    assert_eq!(Vec::from_iter((126..=130).filter(|&depth| send(depth).is_ok())), [126, 127]);
    assert_eq!(desk.taken().await?, [126, 127]);
    assert_eq!(send(128).unwrap_err().kind(), ErrorKind::Invalid);

    desk.nested(128).await?;
    assert_eq!(desk.nested(129).await.unwrap_err().kind(), ErrorKind::Failed);
    Ok(())
}

#[tokio::test]
async fn a_type_that_recurs_without_reading_does_not_overflow_the_stack() -> Result<()> {
    let (_nodes, desk) = desk().await?;
    let error = desk.cast::<Any>().call("chain", &[1.into()]).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Invalid);
    Ok(())
}

#[test]
fn the_values_that_only_ocapn_makes_survive_the_native_wire() -> Result<()> {
    let tagged = |tag: &str, value: Value| Value::Tagged(tag.into(), value.into());
    let values = Value::List(vec![
        Value::symbol("red"),
        Value::int(u128::MAX),
        Value::int(-grano::BigInt::from(7).pow(99)),
        Value::Error("oops".into()),
        Value::Sturdy(grano::Sturdy("secret".into())),
        Value::Map(vec![(tagged("key", Value::Null), tagged("", tagged("inner", Value::Map(vec![]))))]),
    ]);
    assert_same(Value::of(&values)?, values.clone());
    assert!(!format!("{values:?}").contains("secret"));
    assert_eq!(Value::int(u128::MAX).to::<u128>()?, u128::MAX);
    assert!(Value::int(grano::BigInt::from(1) << 128).to::<u128>().is_err());
    assert!(Value::of(&Value::BigInt(1.into())).is_err());
    assert!(Value::of(&(0..200).fold(Value::Null, |inner, _| tagged("deep", inner))).is_err());
    Ok(())
}

#[tokio::test]
async fn a_dynamic_value_survives_a_newtype_in_a_tagged_enum() -> Result<()> {
    #[derive(Debug, grano::Data)]
    struct Body(Value);

    #[derive(Debug, grano::Data)]
    #[serde(tag = "type")]
    enum Event {
        Posted { body: Body },
    }

    let (_nodes, desk) = desk().await?;
    let look_alike = Value::List(vec![1.into(), Value::Bytes("done".into())]);
    for body in [desk.into(), Value::symbol("done"), Value::Error("no".into()), look_alike] {
        let Event::Posted { body: Body(back) } =
            Value::of(&Event::Posted { body: Body(body.clone()) })?.to()?;
        assert_same(back, body);
    }
    Ok(())
}

#[tokio::test]
async fn bytes_that_a_method_borrows_inside_another_type_arrive() -> Result<()> {
    let (_nodes, desk) = desk().await?;
    assert_eq!(
        desk.join(Some(vec![1, 200]), [vec![], vec![255; 20]]).await?,
        [&[1, 200][..], &[255; 20]].concat()
    );
    Ok(())
}

#[tokio::test]
async fn bytes_in_a_late_answer_are_one_byte_string() -> Result<()> {
    let (_nodes, desk) = desk().await?;
    for is_late in [false, true] {
        let answer = desk.clone().cast::<Any>().call("bytes", &[is_late.into()]).await?;
        assert_same(answer, Value::Bytes(vec![1, 200].into()));
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn values_that_may_hold_one_object_are_not_said_to_differ() -> Result<()> {
    use grano::testing::{Network, give};

    #[derive(grano::Trace)]
    struct Bag(Value);

    #[grano::object]
    impl Bag {
        pub async fn has(&self, value: Value) -> Result<bool> {
            self.0.same(&value).await
        }

        pub async fn compare(&self, value: Value) -> Result<[Option<bool>; 3]> {
            let beside = |number: i32, value: &Value| Value::List(vec![value.clone(), number.into()]);
            let early = [self.0.equals(&value), beside(1, &self.0).equals(&beside(2, &value))];
            grano::Ref::identity(&value.to::<grano::Ref<grano::Any>>()?).await?;
            Ok([early[0], early[1], self.0.equals(&value)])
        }
    }

    let network = Network::new();
    let (alice, bob, carol) = (network.peer().await, network.peer().await, network.peer().await);
    let doc = carol.host(Bag(Value::Null));
    let bag = give(&bob, &bob.host(Bag(give(&carol, &doc, &bob).await?.into())), &alice).await?;
    let doc = Value::from(give(&carol, &doc, &alice).await?);
    assert!(bag.has(&doc).await?);
    assert!(!bag.has(Value::from(give(&carol, &carol.host(Bag(Value::Null)), &alice).await?)).await?);
    let (failed, _) = grano::Promise::<Any>::pending();
    assert!(!bag.has(Value::from(failed.into_ref())).await?);
    assert_eq!(bag.compare(&doc).await?, [None, Some(false), Some(true)]);
    Ok(())
}
