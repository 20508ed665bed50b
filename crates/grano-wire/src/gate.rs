//! Gates as other nodes know them, and what a giver asks a host to do about them.

use serde::{Deserialize, Serialize};

use crate::codec::Bytes;
use crate::keys::PublicKey;

/// The most gates that one crossing names. That is as many as a reference can be behind at another node.
pub const MAX_NAMED_GATES: usize = 64;
/// The most gates that one reference can be behind, with their ancestors.
pub const MAX_GATES: usize = 1024;
/// The most bytes of hints for one gate's maker.
pub const MAX_MAKER_HINTS: usize = 256;
/// The most that [`Note::gate_bytes`] can be, so that a redemption stays inline.
pub const MAX_NOTED_BYTES: usize = 8192;

/// The random number that a node gives one of its gates. It grants nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GateId(#[serde(with = "postcard::fixint::le")] pub u64);

impl GateId {
    const FIRST_CONTACT: u64 = 1 << 63;
    const LOGIN: u64 = 1 << 62;
    const STAND_IN: u64 = 1 << 61;

    /// A holder must know the gate's kind before its maker has answered. In the name, no giver can change it.
    pub fn new(random: u64, is_first_contact: bool, is_login: bool, is_stand_in: bool) -> GateId {
        let bits =
            [(Self::FIRST_CONTACT, is_first_contact), (Self::LOGIN, is_login), (Self::STAND_IN, is_stand_in)];
        GateId(bits.into_iter().fold(random, |id, (bit, is_set)| if is_set { id | bit } else { id & !bit }))
    }

    /// Whether it stands for a gate that its maker has on another node's word alone.
    pub fn is_stand_in(self) -> bool {
        self.0 & Self::STAND_IN != 0
    }

    /// Whether its maker vouches for an account in its place.
    pub fn is_login(self) -> bool {
        self.0 & Self::LOGIN != 0
    }

    /// Whether it stands for a gate that is no membrane.
    pub fn is_first_contact(self) -> bool {
        self.0 & Self::FIRST_CONTACT != 0
    }
}

/// A gate, by the node that made it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GateName {
    pub maker: PublicKey,
    pub id: GateId,
}

/// The lasting names of a gate and its ancestors, which no restart, takeover or move changes. They grant nothing.
#[derive(Debug)]
pub struct Lineage {
    /// The grant that it stands for, or zero.
    pub grant: u128,
    /// That grant and all its ancestors, except those for first contact.
    pub shares: Vec<u128>,
}

impl Lineage {
    /// Its form in a frame.
    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.grant].into_iter().chain(&self.shares).flat_map(|id| id.to_le_bytes()).collect()
    }

    /// `None` if it is malformed or too long.
    pub fn from_bytes(bytes: &[u8]) -> Option<Lineage> {
        let (ids, []) = bytes.as_chunks() else { return None };
        let mut ids = ids.iter().copied().map(u128::from_le_bytes);
        let grant = ids.next().unwrap_or(0);
        (ids.len() <= MAX_GATES).then(|| Lineage { grant, shares: ids.collect() })
    }
}

/// A gate, and where to ask about it. There are no hints for a gate of the giver's or the host's own node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedGate<'a> {
    pub name: GateName,
    pub hints: &'a str,
}

/// A giver's record of what a reference was before it went out through a membrane.
///
/// It travels with the reference, so the giver need not keep the object. Only the giver can make or check one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Note {
    /// A run of [`NamedGate`]s: what guarded the reference then.
    #[serde(with = "serde_bytes")]
    pub guard: Vec<u8>,
    /// A run of [`NamedGate`]s: the guards that it had inherited then.
    #[serde(with = "serde_bytes")]
    pub inherited: Vec<u8>,
    pub seal: [u8; 16],
}

impl Note {
    /// As much as tells a recipient whether it may be his own.
    pub fn advice(&self) -> Note {
        Note { seal: self.seal, ..Note::default() }
    }

    /// What the gates that it names take.
    pub fn gate_bytes(&self) -> usize {
        self.guard.len() + self.inherited.len()
    }
}

/// A [`Note`] as it is kept for each of many references. Most name no guard, and so take a quarter of the room.
#[derive(Debug, PartialEq, Eq, Hash)]
pub enum KeptNote {
    Seal([u8; 16]),
    Whole(Box<Note>),
}

impl KeptNote {
    pub fn new(note: Note) -> Self {
        match note.gate_bytes() == 0 {
            true => Self::Seal(note.seal),
            false => Self::Whole(Box::new(note)),
        }
    }

    pub fn note(&self) -> Note {
        match self {
            Self::Seal(seal) => Note { seal: *seal, ..Note::default() },
            Self::Whole(note) => Note::clone(note),
        }
    }

    /// The bytes that it takes besides its own size.
    pub fn extra_bytes(&self) -> usize {
        match self {
            Self::Seal(_) => 0,
            Self::Whole(note) => size_of::<Note>() + note.gate_bytes(),
        }
    }
}

/// What a giver tells a recipient about a reference that has been through a membrane.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks<'a> {
    /// The note that the giver expects it to come with.
    pub note: Option<Note>,
    /// A run of [`NamedGate`]s, which the recipient's node checks before it sends on the reference.
    #[serde(borrow)]
    pub guards: Bytes<'a>,
}

impl<'a> Marks<'a> {
    /// `None` if there is nothing to tell.
    #[inline]
    pub fn new(note: Option<Note>, guards: &'a [u8]) -> Option<Self> {
        (note.is_some() || !guards.is_empty()).then(|| Marks { note, guards: guards.into() })
    }
}

/// How a reference's gates change as it is passed on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Crossing<'a> {
    /// They stay as they are.
    #[default]
    None,
    /// It goes out through a membrane, or its giver has narrowed it.
    Out {
        /// A run of [`NamedGate`]s, which it gains.
        #[serde(borrow)]
        gates: Bytes<'a>,
        note: Option<Note>,
        /// It had come in through that membrane, so it gains nothing if it is going to its own host.
        is_echo: bool,
        /// A run of [`Limit`](crate::Limit)s, which it gains too.
        #[serde(borrow)]
        limits: Bytes<'a>,
        /// A secret of the giver's, by which the host tells her claims from others'. It is zero if she makes none.
        token: u64,
        /// One of the gates is shut for its maker's stop or move, so the reference takes no one-way message on its way.
        is_shut: bool,
    },
    /// It has come back, and loses what the giver's own last crossing added.
    Back,
}
