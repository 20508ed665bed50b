//! `docs/protocol.md` and the code describe the same bytes.

use std::time::Duration;

use grano_wire::{
    Acknowledgement, After, Asked, Barrier, Batch, Beacon, Body, Bytes, Certificate, Content, Crossing,
    Descriptor, ErrorKind, ExportId, Features, Frame, GateId, GateName, Hello, NamedGate, ObjectId, Packet,
    Pair, Payload, PublicKey, Run, Target, Time, decode, encode,
};

const PAGE: &str = include_str!("../../../docs/protocol.md");
/// The examples' comments start here.
const MARGIN: usize = 33;

fn example(name: &str) -> Vec<u8> {
    let lines = PAGE.lines().skip_while(|line| *line != format!("```text {name}")).skip(1);
    let words = lines.take_while(|line| *line != "```").flat_map(|line| line[..MARGIN].split_whitespace());
    let bytes = words.map(|word| word.split_once('*').unwrap_or((word, "1")));
    bytes
        .flat_map(|(byte, times)| vec![u8::from_str_radix(byte, 16).unwrap(); times.parse().unwrap()])
        .collect()
}

/// The cells of the table with this heading.
fn table(heading: &str) -> Vec<Vec<&'static str>> {
    let rows = PAGE.lines().skip_while(|line| !line.starts_with(heading)).skip(2);
    let rows = rows.take_while(|line| line.starts_with('|'));
    rows.map(|row| row.split('|').skip(1).map(str::trim).collect()).collect()
}

#[test]
fn the_examples_are_what_a_node_writes() {
    let (lease, cert_ttl) = (Duration::from_secs(10), Duration::from_secs(30));
    let hello = Hello {
        nonce: 300,
        knows: 0,
        received: 0,
        stamp: Time(1000),
        lease,
        cert_ttl,
        hints: "a:1",
        process: None,
        took_flight: false,
        asks_patience: false,
        pass: None,
        return_after: None,
        upload_window: 8,
        features: Features::KNOWN,
    };
    assert_eq!(example("hello"), hello.to_bytes());

    let key = |byte| PublicKey([byte; 32]);
    let name = GateName { maker: key(0x11), id: GateId(u64::from_le_bytes([0x99; 8])) };
    let gates = encode(&NamedGate { name, hints: "" });
    let certificate = encode(&Certificate {
        link: u128::from_le_bytes([0xcc; 16]),
        export: ExportId(5),
        object: ObjectId(u64::from_le_bytes([0xdd; 8])),
        barrier: Barrier { after: After::Through(8), number: 42 },
        recipient: key(0x22),
        gift: u64::from_le_bytes([0xee; 8]),
        expiry: Time(3000),
        is_shut: false,
        crossing: Crossing::Out {
            gates: gates[..].into(),
            note: None,
            is_echo: false,
            limits: Default::default(),
            token: 0,
            is_shut: false,
        },
    });
    let gift = encode(&Descriptor::ThirdPartyHosted {
        certificate: 0,
        node: key(0x33),
        hints: "c:1",
        host: key(0x44),
        beacon: Some(Beacon([0x55; 32])),
        marks: None,
    });
    let body = [Payload::<()>::call("give").bytes, vec![0x91], Payload::of_cap(()).bytes].concat();
    let call = Frame::Call {
        session: Pair { from: 0, to: 1 },
        number: 6,
        after: After::Batch(2),
        target: Target::Export(ExportId(7)),
        asked: Some(Asked::default()),
        options: Default::default(),
        content: Content { references: gift[..].into(), body: Body::Inline(body[..].into()) },
    };
    let frames =
        [Frame::Name { name: 1, key: key(0x22), vouch: None }, call].map(|frame| encode(&frame)).concat();
    let (beyond, digest) = (encode(&Run { first: 3, last: 4 }), u64::from_le_bytes([0xbb; 8]));
    let batch = encode(&Packet::Batch(Batch {
        number: 3,
        history: u64::from_le_bytes([0xaa; 8]),
        earlier: [0xab; 8][..].into(),
        acknowledgement: Acknowledgement { through: 1, beyond: beyond[..].into(), digest },
        prompt: false,
        stamp: Time(2000),
        echo: Time(100),
        renews_after: Some(0),
        certificates: encode(&Bytes::from(&certificate[..]))[..].into(),
        signature: Some([0xff; 64].into()),
        frames: frames[..].into(),
        ordered: encode(&Frame::Release { export: ExportId(9), count: 2 })[..].into(),
    }));
    assert_eq!(example("batch"), batch);
}

/// A value of the type for each tag that it has, with every field zero but the lengths of keys.
fn one_of_each<T>(read: impl Fn(&[u8]) -> Option<T>) -> Vec<T> {
    let key = [&[32][..], &[0; 32]].concat();
    let fields = [vec![0; 32], [&[0][..], &key, &[0], &key, &[0, 0]].concat(), key];
    let of_tag = |tag: u8| {
        let mut prefixes =
            fields.iter().flat_map(|fields| (0..=fields.len()).map(|length| &fields[..length]));
        prefixes.find_map(|fields| read(&[&[tag], fields].concat()))
    };
    (0..).map_while(of_tag).collect()
}

#[test]
fn the_tables_give_every_tag() {
    let name =
        |value: &dyn std::fmt::Debug| format!("{value:?}").split([' ', '(']).next().unwrap().to_lowercase();
    let names = |heading| {
        let rows = table(heading);
        assert!(rows.iter().enumerate().all(|(tag, row)| row[0] == tag.to_string()));
        rows.iter().map(|row| row[1].replace(' ', "").to_lowercase()).collect::<Vec<_>>()
    };
    assert_eq!(names("| Kind |"), one_of_each(|bytes| Some(name(&decode::<ErrorKind>(bytes).ok()?))));
    assert_eq!(names("| Tag | Frame |"), one_of_each(|bytes| Some(name(&decode::<Frame<'_>>(bytes).ok()?))));
    assert_eq!(
        names("| Tag | Descriptor |"),
        one_of_each(|bytes| Some(name(&decode::<Descriptor<'_>>(bytes).ok()?)))
    );
    let always: Vec<_> = table("| Tag | Frame |").iter().map(|row| row[3] == "always").collect();
    assert_eq!(always, one_of_each(|bytes| Some(decode::<Frame<'_>>(bytes).ok()?.is_ordered())));
}

#[test]
fn a_hello_with_later_additions_is_read() {
    let known = example("hello");
    let later = [&known[..known.len() - 1], &[0x85, 0x01], b"their fields"].concat();
    assert_eq!(
        Hello::parse(&later).unwrap(),
        Hello { features: Features(0x85), ..Hello::parse(&known).unwrap() }
    );
}
