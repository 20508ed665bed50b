//! A keyed call is known again by its values, and a one-way one that is refused is counted.

use std::collections::{BTreeSet, BinaryHeap, HashMap, HashSet, LinkedList, VecDeque};

use grano::testing::Network;
use grano::{Any, CallKey, Data, ErrorKind, Forward, Node, Ref, Result, Serde, Value};

#[derive(Default, Data)]
struct Till(u32);

#[derive(Data)]
#[serde(tag = "kind")]
enum Order {
    Goods { counts: HashMap<String, BTreeSet<u8>>, steps: Vec<u8> },
}

/// The order of the first three matters.
type Lists = (
    VecDeque<u16>,
    LinkedList<u16>,
    Serde<VecDeque<u16>>,
    BinaryHeap<u16>,
    Serde<BTreeSet<u16>>,
    Serde<Option<HashSet<u16>>>,
);

#[grano::object]
impl Till {
    pub fn take(&mut self, #[once] key: CallKey, _order: Option<Order>) -> u32 {
        self.0 += 1;
        self.0
    }

    pub fn sort(&mut self, #[once] key: CallKey, _lists: Lists) -> u32 {
        self.0 += 1;
        self.0
    }

    pub fn pass(&self, key: CallKey) -> Forward<u32> {
        grano::this::<Self>().forward().take(key, None::<Order>)
    }
}

fn order(counts: &[(&str, &[u8])], steps: &[u8]) -> Value {
    let list = |items: &[u8]| Value::List(items.iter().map(|&it| Value::Int(it.into())).collect());
    let counts = Value::Map(counts.iter().map(|(name, set)| ((*name).into(), list(set))).collect());
    let mut fields = [("kind", "Goods".into()), ("counts", counts), ("steps", list(steps))];
    fields.rotate_left(rand::random_range(0..3));
    Value::Map(fields.map(|(name, value)| (name.into(), value)).into())
}

async fn till(network: &Network) -> Result<(Node, Ref<Till>)> {
    let node = network.node(Node::builder().temporary().saved::<Till>()).await?;
    let carol = node.peer("carol").await?;
    carol.create("till", Till::default()).await?;
    let till = network.peer().await.open(carol.mint::<Till>("till").outright().await?.ticket()).await?;
    Ok((node, till))
}

#[tokio::test(start_paused = true)]
async fn a_repeat_may_have_its_maps_and_sets_in_any_order_but_not_its_lists() -> Result<()> {
    let network = Network::new();
    let (_node, till) = till(&network).await?;
    let till = till.cast::<Any>();
    let take = async |order| till.call("take", &["key".into(), order]).await?.to::<u32>();
    assert_eq!(take(order(&[("tea", &[1, 2]), ("jam", &[])], &[1, 2])).await?, 1);
    assert_eq!(take(order(&[("jam", &[]), ("tea", &[2, 1])], &[1, 2])).await?, 1);
    let others = [
        order(&[("tea", &[1, 2]), ("jam", &[])], &[2, 1]),
        order(&[("tea", &[]), ("jam", &[1, 2])], &[1, 2]),
        order(&[("tea", &[1]), ("jam", &[2])], &[1, 2]),
    ];
    for other in others {
        assert_eq!(take(other).await.unwrap_err().kind(), ErrorKind::Invalid);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn order_matters_for_each_type_that_keeps_it_whoever_reads_it() -> Result<()> {
    let network = Network::new();
    let (_node, till) = till(&network).await?;
    let till = till.cast::<Any>();
    for reversed in [6, 0, 1, 2, 3, 4, 5] {
        let items = |index| if index == reversed { [2, 1] } else { [1, 2] };
        let lists = (0..6).map(|index| Value::List(items(index).map(Value::Int).into()));
        let reply = till.call("sort", &["key".into(), Value::List(lists.collect())]).await;
        let expected = if reversed < 3 { Err(ErrorKind::Invalid) } else { Ok(1) };
        assert_eq!(reply.and_then(|it| it.to::<u32>()).map_err(|it| it.kind()), expected, "{reversed}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn one_may_come_directly_after_a_method_has_passed_the_first_on() -> Result<()> {
    let network = Network::new();
    let (_node, till) = till(&network).await?;
    assert_eq!(till.pass(CallKey::new("key")).await?, 1);
    assert_eq!(till.take(CallKey::new("key"), None::<Order>).await?, 1);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_one_way_message_whose_key_is_refused_fails_the_next_flush() -> Result<()> {
    for (key, steps, is_repeat) in [("key", [1], true), ("key", [2], false), ("", [1], false)] {
        let network = Network::new();
        let (_node, till) = till(&network).await?;
        let till = till.cast::<Any>();
        till.oneway().call("take", &["key".into(), order(&[], &[1])])?;
        till.oneway().call("take", &[key.into(), order(&[], &steps)])?;
        assert_eq!(Ref::flush(&till).await.is_ok(), is_repeat);
    }
    Ok(())
}
