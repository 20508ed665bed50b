//! Refuses an argument or a result with an untagged enum that would arrive as another variant. serde takes the first that fits.

use std::any::TypeId;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::marker::PhantomData;

use grano_vat::{Cap, Payload};
use parking_lot::RwLock;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::census::Census;
use super::survey::Survey;
use super::{Decoder, Nesting, decode_with, encode, invalid, not_encoded, scout};
use crate::Result;

/// How a value is read at the other end, if that could change a variant.
#[derive(Clone, Copy, Default)]
pub struct ReadBack(Option<Read>);

type Read = fn(&[u8], &mut Vec<Cap>) -> Option<Census>;

/// For the late answers that need it, by their type. The code that encodes one knows only that it is `Serialize`.
static LATE: RwLock<BTreeMap<TypeId, ReadBack>> = RwLock::new(BTreeMap::new());

impl ReadBack {
    /// Reads the value that a payload has from `start` on. If it cannot be read at all, its reader says so.
    #[inline]
    pub(crate) fn read(self, payload: &mut Payload, start: usize) -> Option<Arrival> {
        self.0?(&payload.bytes[start..], &mut payload.caps).map(Arrival)
    }

    #[inline]
    pub(crate) fn encode<T: Serialize + ?Sized>(self, result: &T) -> Result<Payload> {
        let mut payload = encode(result)?;
        self.read(&mut payload, 0).map_or(Ok(()), |arrival| arrival.compare(result))?;
        Ok(payload)
    }

    /// Has it apply to every late answer of this type.
    #[inline]
    pub fn for_late<T>(self) {
        if self.0.is_some() && Self::of_late::<T>().0.is_none() {
            LATE.write().insert(typeid::of::<T>(), self);
        }
    }

    pub(crate) fn of_late<T>() -> Self {
        LATE.read().get(&typeid::of::<T>()).copied().unwrap_or_default()
    }
}

/// What a value would be at the other end.
pub struct Arrival(Census);

impl Arrival {
    pub(crate) fn compare<T: Serialize + ?Sized>(self, value: &T) -> Result<()> {
        match self.0.changed(value).map_err(|fault| not_encoded(&fault))? {
            Some(name) => Err(invalid(format!(
                "a `{name}` would arrive as another variant that looks the same: give the enum a tag"
            ))),
            None => Ok(()),
        }
    }
}

/// Finds the [`ReadBack`] for a `T`. `Item` is that type without its `Option`s and `Vec`s, which no decoder is told.
pub struct Reader<T: ?Sized, Item: ?Sized>(PhantomData<T>, PhantomData<Item>);

impl<T: ?Sized, Item: ?Sized> Reader<T, Item> {
    /// It holds nothing.
    pub const NEW: Self = Self(PhantomData, PhantomData);
}

/// Rust prefers this inherent method when its bounds hold, and otherwise finds [`OneWayType`]'s.
impl<T: Serialize + DeserializeOwned, Item> Reader<T, Item> {
    /// Only a type that may have an untagged enum in it is read back.
    #[inline]
    pub fn read_back(&self) -> ReadBack {
        ReadBack(scout::may_guess::<T>().then_some(Self::read))
    }

    fn read(bytes: &[u8], caps: &mut Vec<Cap>) -> Option<Census> {
        let survey = RefCell::new(Survey { opens_newtypes: true, ..Survey::default() });
        let copy: T =
            decode_with(&mut Decoder::for_message(bytes, Nesting::VALUE).surveyed(&survey), caps).ok()?;
        let Survey { mut types, buffered, .. } = survey.into_inner();
        types.note::<Item>(true);
        (!buffered.is_empty()).then(|| Census::of_copy(types, &copy).ok())?
    }
}

/// A type that this program can only write, or only read.
pub trait OneWayType {
    /// It cannot be read back.
    #[inline]
    fn read_back(&self) -> ReadBack {
        ReadBack(None)
    }
}

impl<T: ?Sized, Item: ?Sized> OneWayType for Reader<T, Item> {}
