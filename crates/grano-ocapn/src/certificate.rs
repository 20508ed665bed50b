//! The two signed statements of a third-party hand-off.

use crate::{
    Locator,
    keys::{Envelope, Id, KeyPair, PublicKey},
    syrup::Syrup,
};

const GIVE: &str = "desc:handoff-give";
const RECEIVE: &str = "desc:handoff-receive";

fn id(value: &Syrup) -> Option<Id> {
    value.as_bytes()?.try_into().ok()
}

/// The gifter's word that the receiver may have what she deposited at the exporter.
pub(crate) struct Give {
    /// The receiver's key in its session with the gifter.
    pub receiver: PublicKey,
    pub exporter: Locator,
    /// The gifter's session with the exporter.
    pub session: Id,
    /// Bytes by the draft. Goblins has also used integers and text.
    pub gift: Syrup,
    pub signed: Envelope,
}

impl Give {
    /// `key` is the gifter's in `session`, and `exporter` is the location from that session's hello.
    pub fn sign(key: &KeyPair, session: Id, exporter: Syrup, receiver: PublicKey, gift: Syrup) -> Syrup {
        let (session, side) = (Syrup::Bytes(session.into()), Syrup::Bytes(key.public().id().into()));
        key.seal(Syrup::record(GIVE, [receiver.to_syrup(), exporter, session, side, gift])).into_syrup()
    }

    /// About what it takes in memory, where most of it is kept twice.
    pub fn bytes_kept(&self) -> usize {
        let content = &self.signed.content;
        2 * (content.to_bytes().len() + content.parts() * 2 * size_of::<Syrup>())
    }

    pub fn from_syrup(value: &Syrup) -> Option<Self> {
        let signed = Envelope::from_syrup(value)?;
        let [receiver, exporter, session, _gifter_side, gift] = signed.content.fields(GIVE)?;
        Some(Self {
            receiver: PublicKey::from_syrup(receiver)?,
            exporter: Locator::from_syrup(exporter)?,
            session: id(session)?,
            gift: gift.clone(),
            signed,
        })
    }
}

/// The receiver's claim to a gift, good in one session with the exporter only.
pub(crate) struct Receive {
    pub session: Id,
    pub side: Id,
    /// Never repeated within the session.
    pub count: u64,
    pub give: Give,
    pub signed: Envelope,
}

impl Receive {
    /// `key` is the one that `give` names. `session` and `side` belong to the session with the exporter.
    pub fn sign(key: &KeyPair, session: Id, side: Id, count: u64, give: Give) -> Syrup {
        let (session, side) = (Syrup::Bytes(session.into()), Syrup::Bytes(side.into()));
        key.seal(Syrup::record(RECEIVE, [session, side, Syrup::int(count), give.signed.into_syrup()]))
            .into_syrup()
    }

    pub fn from_syrup(value: &Syrup) -> Option<Self> {
        let signed = Envelope::from_syrup(value)?;
        let [session, side, count, give] = signed.content.fields(RECEIVE)?;
        let give = Give::from_syrup(give)?;
        Some(Self { session: id(session)?, side: id(side)?, count: count.as_u64()?, give, signed })
    }
}
