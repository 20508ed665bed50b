//! The program whose data the fixtures hold. Changing a type or a value here means that it is no
//! longer the same program, so add new types instead.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use grano::{
    Bytes, Forward, GrantId, Node, NodeBuilder, Peer, Promise, Ref, Result, Table, This, Ticket, Trace, Value,
};

pub fn builder() -> NodeBuilder {
    let builder = Node::builder().threads(2).restore(Note::load).restore_with(Peephole::load);
    builder.saved::<Fields>().saved::<Tables>().saved::<Keyring>().saved::<Clicker>().saved::<Exact>()
}

/// Rebuilt from its key.
pub struct Note(pub String);

#[grano::object]
impl Note {
    fn load(key: &str) -> Result<Self> {
        Ok(Self(key.to_owned()))
    }

    pub fn key(&self) -> &str {
        &self.0
    }

    /// Added after the release, since it changes no data.
    pub fn copy(&self) -> Ref<Note> {
        Ref::new(Self(self.0.clone()))
    }

    pub async fn mint_again(&self) -> Result<Ticket> {
        let (peer, this) = (Peer::current().unwrap(), grano::this::<Note>());
        Ok(peer.mint_for(&this, &self.0).under(&grano::access()?).await?.into_ticket())
    }
}

/// Neither saved nor rebuilt.
pub struct Fleeting;

#[grano::object]
impl Fleeting {
    pub fn ping(&self) {}
}

/// Tickets and records know a [`Clicker`] by this name.
#[grano::object]
pub trait Counter {
    fn add(&mut self, amount: u64) -> u64;
}

#[derive(grano::Data)]
pub struct Clicker(pub u64);

#[grano::object]
impl Counter for Clicker {
    fn add(&mut self, amount: u64) -> u64 {
        self.0 += amount;
        self.0
    }
}

/// A facet of a saved object.
#[derive(Trace)]
pub struct Peephole(Ref<Fields>);

#[grano::object]
impl Peephole {
    async fn load(peer: Peer, key: String) -> Result<Self> {
        peer.load(&key).await.map(Self)
    }

    pub fn contents(&self) -> Forward<String> {
        self.0.forward().contents()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, grano::Data)]
enum Shape {
    Dot,
    Circle(u32),
    Line(i8, i8),
    Label { text: String, size: Option<u8> },
}

fn shapes() -> [Shape; 4] {
    [Shape::Dot, Shape::Circle(7), Shape::Line(-1, 1), Shape::Label { text: "é".into(), size: None }]
}

#[derive(Debug, grano::Data)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum Tagged {
    Idle,
    Busy { since: u64, task: Option<String> },
}

#[derive(Debug, grano::Data)]
#[serde(tag = "kind", content = "body")]
enum Adjacent {
    Nothing,
    Pair(u8, String),
}

#[derive(Debug, grano::Data)]
#[serde(untagged)]
enum Untagged {
    Number(i64),
    Text(String),
    Point { x: f64, y: f64 },
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, grano::Data)]
struct Place {
    floor: i16,
    room: String,
}

#[derive(Debug, grano::Data)]
struct Flattened {
    name: String,
    #[serde(flatten)]
    place: Place,
}

#[derive(Debug, grano::Data)]
struct Unit;

#[derive(Debug, grano::Data)]
struct Metres(f32);

#[derive(Debug, grano::Data)]
struct Nest(Vec<Nest>);

/// A field of each shape that serde knows.
#[derive(Debug, grano::Data)]
#[allow(clippy::type_complexity)]
pub struct Fields {
    edits: u32,
    small: (bool, u8, i8, char),
    large: (u64, i64, u128, i128),
    floats: [f64; 5],
    text: String,
    bytes: (Bytes, Vec<u8>, [u8; 3]),
    units: ((), Unit, Metres),
    options: (Option<u8>, Option<u8>, Option<Option<u8>>, Option<Option<u8>>, Option<Vec<u8>>),
    gaps: Vec<Option<String>>,
    results: [std::result::Result<u8, String>; 2],
    shapes: [Shape; 4],
    tagged: [Tagged; 2],
    adjacent: [Adjacent; 2],
    untagged: [Untagged; 3],
    flattened: Flattened,
    maps: (BTreeMap<u32, String>, BTreeMap<(u8, String), bool>, HashMap<String, i32>, BTreeSet<i64>),
    /// These have one form for people and another for machines.
    addresses: (IpAddr, IpAddr, SocketAddr, Option<IpAddr>),
    times: (Duration, SystemTime),
    path: PathBuf,
    nest: Nest,
    #[serde(rename = "oldName")]
    renamed: u8,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    left_out: Option<u8>,
}

impl Fields {
    pub fn sample() -> Self {
        Self {
            edits: 0,
            small: (true, 255, -128, '𝄞'),
            large: (u64::MAX, i64::MIN, u128::MAX - 1, i128::MIN + 1),
            floats: [0.1, -0.0, 3.0, f64::INFINITY, f64::NAN],
            text: "\u{feff}Grüße\0\n日本語".into(),
            bytes: (Bytes::from_static(b"\0\xff\xc0"), vec![0, 255, 192], [1, 2, 3]),
            units: ((), Unit, Metres(1.1)),
            options: (None, Some(0), None, Some(Some(3)), Some(Vec::new())),
            gaps: vec![None, Some(String::new()), None],
            results: [Ok(1), Err("no".into())],
            shapes: shapes(),
            tagged: [Tagged::Idle, Tagged::Busy { since: 9, task: Some("tidy".into()) }],
            adjacent: [Adjacent::Nothing, Adjacent::Pair(2, "two".into())],
            untagged: [Untagged::Number(-5), Untagged::Text("5".into()), Untagged::Point { x: 1.0, y: 2.5 }],
            flattened: Flattened { name: "desk".into(), place: Place { floor: -1, room: "B".into() } },
            maps: (
                [(1, "one".into()), (70_000, "many".into())].into(),
                [((1, "a".into()), true)].into(),
                [("only".into(), -1)].into(),
                [-3, 0, 3].into(),
            ),
            addresses: (ip("192.0.2.1"), ip("2001:db8::1"), (ip("192.0.2.2"), 80).into(), Some(ip("::1"))),
            times: (Duration::new(5, 6), UNIX_EPOCH + Duration::new(1_700_000_000, 7)),
            path: "plans/may.txt".into(),
            nest: (0..100).fold(Nest(Vec::new()), |inner, _| Nest(vec![inner])),
            renamed: 4,
            left_out: None,
        }
    }
}

fn ip(text: &str) -> IpAddr {
    text.parse().unwrap()
}

#[grano::object]
impl Fields {
    /// As text, so that the comparison does not depend on how calls encode values.
    pub fn contents(&self) -> String {
        format!("{self:?}")
    }

    pub fn edit(&mut self) {
        self.edits += 1;
    }
}

/// Equal keys of this type can have different encodings.
#[derive(Clone, Debug, grano::Data)]
struct Caseless(String);

impl Ord for Caseless {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.to_lowercase().cmp(&other.0.to_lowercase())
    }
}

impl PartialOrd for Caseless {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Caseless {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Caseless {}

#[derive(Debug, grano::Data)]
struct Row {
    edits: u32,
    from: Option<IpAddr>,
    shape: Shape,
    inner: Table<u8, String>,
}

#[derive(Debug, grano::Data)]
enum Drawer {
    Empty,
    Full(Table<u8, Row>),
}

/// A table for each shape of key, and in each place where one can stand.
#[derive(Debug, grano::Data)]
pub struct Tables {
    texts: Table<String, Row>,
    numbers: Table<i64, Row>,
    wide: Table<u128, Row>,
    bytes: Table<Bytes, Row>,
    tuples: Table<(u8, String), Row>,
    options: Table<Option<u8>, Row>,
    shapes: Table<Shape, Row>,
    places: Table<Place, Row>,
    addresses: Table<IpAddr, Row>,
    caseless: Table<Caseless, Row>,
    listed: Vec<Table<u8, Row>>,
    optional: Option<Table<u8, Row>>,
    drawers: [Drawer; 2],
    empty: Table<u8, Row>,
}

fn table<K: Ord>(keys: [K; 4]) -> Table<K, Row> {
    let row = |shape| {
        let inner = [(1, "inside".to_owned())].into_iter().collect();
        Row { edits: 0, from: (shape != Shape::Dot).then(|| ip("192.0.2.3")), shape, inner }
    };
    keys.into_iter().zip(shapes().map(row)).collect()
}

/// Removes the first row and changes the others, so that each must be found under its stored key.
fn edit<K: Ord + Clone>(table: &mut Table<K, Row>) {
    let keys: Vec<K> = table.keys().cloned().collect();
    table.remove(&keys[0]);
    keys[1..].iter().for_each(|key| table.get_mut(key).unwrap().edits += 1);
}

impl Tables {
    pub fn sample() -> Self {
        Self {
            texts: table(["".into(), "a".into(), "b".repeat(2000), "日本語".into()]),
            numbers: table([i64::MIN, -1, 0, i64::MAX]),
            wide: table([0, 1, 1 << 64, u128::MAX]),
            bytes: table([&b""[..], b"\0", b"\0\0", b"\xff"].map(Bytes::from_static)),
            tuples: table([0, 1, 2, 3].map(|number| (number, "x".into()))),
            options: table([None, Some(0), Some(1), Some(255)]),
            shapes: table(shapes()),
            places: table([-2, -1, 0, 1].map(|floor| Place { floor, room: "A".into() })),
            addresses: table(["192.0.2.1", "192.0.2.2", "::1", "2001:db8::1"].map(ip)),
            caseless: table(["Ann", "BOB", "cy", "Di"].map(|name| Caseless(name.into()))),
            listed: vec![table([1, 2, 3, 4]), table([5, 6, 7, 8])],
            optional: Some(table([1, 2, 3, 4])),
            drawers: [Drawer::Empty, Drawer::Full(table([1, 2, 3, 4]))],
            empty: Table::new(),
        }
    }
}

#[grano::object]
impl Tables {
    pub fn contents(&self) -> String {
        format!("{self:?}")
    }

    pub fn edit(&mut self) {
        edit(&mut self.texts);
        edit(&mut self.numbers);
        edit(&mut self.wide);
        edit(&mut self.bytes);
        edit(&mut self.tuples);
        edit(&mut self.options);
        edit(&mut self.shapes);
        edit(&mut self.places);
        edit(&mut self.addresses);
        edit(&mut self.caseless);
        self.listed.iter_mut().chain(&mut self.optional).for_each(edit);
        if let Drawer::Full(table) = &mut self.drawers[1] {
            edit(table);
        }
    }
}

/// Holds tickets and references, in its fields and in rows.
#[derive(grano::Data, Trace)]
pub struct Keyring {
    pub ticket: Ticket,
    #[trace(skip)]
    pub grant: GrantId,
    pub tickets: Table<String, Ticket>,
    pub note: grano::UntilRestart<Option<Ref<Note>>>,
    pub notes: grano::UntilRestart<Table<u8, Ref<Note>>>,
    pub anything: Value,
    pub padding: Bytes,
}

pub fn anything() -> Value {
    let list = vec![Value::Null, Value::Int(-1), Value::Float(0.5), Value::Bytes(Bytes::from_static(b"\0"))];
    Value::Map(vec![(Value::Text("list".into()), Value::List(list)), (Value::Int(2), Value::Bool(true))])
}

#[grano::object]
impl Keyring {
    /// The keys of the notes that its tickets open.
    pub async fn follow_tickets(this: &This<Self>) -> Result<Vec<String>> {
        let mut keys = Vec::new();
        let all = |it: &Self| Vec::from_iter([&it.ticket].into_iter().chain(it.tickets.values()).cloned());
        for ticket in &this.read(all).await? {
            keys.push(Peer::current().unwrap().open::<Note>(ticket).key().await?);
        }
        Ok(keys)
    }

    /// Added after 94158cd, since it changes no data.
    pub fn open(&self, name: &str) -> Promise<Note> {
        Peer::current().unwrap().open(&self.tickets[name])
    }

    pub fn broken_references(&self) -> usize {
        self.note.iter().chain(self.notes.values()).filter(|note| Ref::failure(note).is_some()).count()
    }

    pub fn has_the_rest(&self) -> bool {
        self.grant == self.ticket.grant_id()
            && self.anything.equals(&anything()) == Some(true)
            && self.padding.is_empty()
    }

    pub fn pad(&mut self, byte: u8, bytes: usize) {
        self.padding = vec![byte; bytes].into();
    }
}

/// Holds another tenant's note. Neither saved nor rebuilt.
#[derive(Trace)]
pub struct Desk(pub Ref<Note>);

#[grano::object]
impl Desk {
    pub fn note(&self) -> Ref<Note> {
        self.0.clone()
    }
}

/// What 94158cd could not save, or could not load again.
#[derive(Debug, grano::Data)]
pub struct Exact {
    options: (Option<Option<u8>>, Option<()>),
    routes: Table<Option<Option<u8>>, Route>,
    /// Earlier releases had this in a `Mutex`.
    locked: u32,
}

#[derive(Debug, grano::Data)]
#[serde(tag = "kind")]
struct Route {
    via: IpAddr,
    unit: Unit,
}

impl Exact {
    pub fn sample() -> Self {
        let route = |host| Route { via: [192, 0, 2, host].into(), unit: Unit };
        let routes = [(None, route(1)), (Some(None), route(2))].into_iter().collect();
        Self { options: (Some(None), Some(())), routes, locked: 7 }
    }
}

#[grano::object]
impl Exact {
    pub fn contents(&self) -> String {
        format!("{:?}", (&self.options, &self.routes, self.locked))
    }
}
