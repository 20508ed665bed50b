use std::collections::{BTreeMap, LinkedList};
use std::marker::PhantomData;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Mutex, OnceLock, RwLock, mpsc};

use grano::{Any, Node, Peer, Promise, Reconnecting, Ref, Revoker, Table, Ticket, Trace, Value};

struct Holder<T>(T);

#[grano::object]
impl Holder<Mutex<Box<Ref<Any>>>> {} //~ hides references
#[grano::object]
impl Holder<RwLock<BTreeMap<u8, Ref<Any>>>> {} //~ hides references
#[grano::object]
impl Holder<Mutex<LinkedList<Value>>> {} //~ hides references
#[grano::object]
impl Holder<Mutex<Option<Promise<Any>>>> {} //~ hides references
#[grano::object]
impl Holder<Mutex<Table<u8, Ref<Any>>>> {} //~ hides references
#[grano::object]
impl Holder<Mutex<Reconnecting<Any>>> {} //~ hides references
#[grano::object]
impl Holder<Arc<Mutex<Vec<Ref<Any>>>>> {} //~ hides references
#[grano::object]
impl Holder<mpsc::Sender<Ref<Any>>> {} //~ hides references
#[grano::object]
impl Holder<AssertUnwindSafe<Box<Ref<Any>>>> {} //~ hides references

#[grano::object]
impl Holder<(Arc<Mutex<Box<u8>>>, Node, Peer, Revoker, Ticket, Table<u8, u8>)> {}

type Children<T> = Mutex<BTreeMap<std::net::IpAddr, Ref<T>>>;

/// Its clones share their entries.
struct HashMap<K, V>(Arc<Vec<(K, V)>>);

#[derive(Trace)]
struct Fields<T> {
    shared: Arc<Mutex<Vec<Ref<Self>>>>, //~ mark the field `#[trace(skip)]`
    aliased: Children<T>, //~ mark the field `#[trace(skip)]`
    nested: Vec<Holder<Mutex<Box<Ref<T>>>>>, //~ mark the field `#[trace(skip)]`
    foreign: HashMap<u8, Ref<T>>, //~ mark the field `#[trace(skip)]`
    #[trace(skip)]
    skipped: Arc<Mutex<Ref<T>>>,
}

#[derive(Trace)]
struct Bounded<T: Send>(T);

#[derive(Trace)]
struct Fine<'a, T, const N: usize>
where
    Self: Sized,
{
    name: &'a str,
    items: [T; N],
    bounded: Bounded<Ref<Any>>,
    late: OnceLock<Ref<Self>>,
    maker: PhantomData<fn(&'a T)>,
}
