//! A numbered list inside a saved object, which readers follow.

use std::cell::Cell;
use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::fmt;
use std::panic::{RefUnwindSafe, UnwindSafe};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};

use futures_util::stream;
use grano_vat::{Cap, Responder, turn};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::data::shape::Shape;
use crate::data::{self, Fault, Head, Mode, Read, Reader, Writer, places};
use crate::{Data, Error, ErrorKind, OwnedData, Position, Result, Stream, Table, Trace, Tracer};

/// A list that grows at its end, and that any number of readers can [follow](Self::follow). Its items count from 1.
///
/// ```
/// use grano::{Log, Position, Stream};
///
/// #[derive(Default, grano::Data)]
/// struct Chat {
///     lines: Log<String>,
/// }
///
/// #[grano::object]
/// impl Chat {
///     pub fn say(&mut self, line: String) -> u64 {
///         self.lines.push(line)
///     }
///
///     pub fn follow(&self, after: Position) -> Stream<(Position, String)> {
///         self.lines.follow(after)
///     }
/// }
/// ```
///
/// It is saved as a [`Table`] is, so a save writes only what has been pushed. An object that is not saved can have one too.
pub struct Log<T> {
    items: Table<Key, Arc<T>>,
    /// Present once it has been followed.
    shown: OnceLock<Arc<watch::Sender<Shown<T>>>>,
    /// Its [place](places) at the last save or load, or 0.
    place: AtomicU64,
}

/// Numbers differ within a log, so keys sort as their numbers do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    number: u64,
    /// See [`Position`]. It is 0 for a row that a `Table<u64, T>` has saved.
    mark: u32,
    /// That of the item before, which may have been forgotten.
    earlier_mark: u32,
}

/// What readers share, so that they take none of the object's turns.
struct Shown<T> {
    /// How many items have been forgotten.
    forgotten: u64,
    items: VecDeque<(u32, Arc<T>)>,
    /// The number of the last that is known to be saved.
    saved: u64,
    /// How often it has left its place. Those who followed that place would never hear of its new log.
    moves: u64,
    /// The number of its last item then, which may have yet to be saved.
    last_moved: u64,
}

/// An object's followed logs, by their places. One may leave for an unsaved field, where no save meets it, so its
/// successor tells its readers.
#[derive(Clone, Default)]
struct Followed(Arc<Mutex<HashMap<u64, Occupant>>>);

/// With how often it had moved before it came there.
type Occupant = (Weak<dyn Displace>, u64);

trait Displace: Send + Sync {
    fn displace(&self, moves: u64);
}

impl<T: Send + Sync> Displace for watch::Sender<Shown<T>> {
    fn displace(&self, moves: u64) {
        self.send_modify(|it| {
            if it.moves == moves {
                (it.moves, it.last_moved) = (moves + 1, it.forgotten + it.items.len() as u64);
            }
        });
    }
}

impl<T> Log<T> {
    /// An empty log.
    pub fn new() -> Self {
        Self { items: Table::new(), shown: OnceLock::new(), place: 0.into() }
    }

    /// The number of the last item, or 0.
    pub fn last_number(&self) -> u64 {
        self.items.last_key_value().map_or(0, |(key, _)| key.number)
    }

    /// The item of that number, unless it has been forgotten.
    pub fn get(&self, number: u64) -> Option<&T> {
        self.items.get(&number).map(|item| &**item)
    }

    /// The items that have not been forgotten, with their numbers.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (u64, &T)> + ExactSizeIterator {
        self.items.iter().map(|(key, item)| (key.number, &**item))
    }

    /// Sets this log aside, as for an archive, and leaves an empty one. Its readers get the rest of its items and then
    /// an error, so that they follow the new one.
    ///
    /// Use this in place of [`std::mem::take`]. In an object that is not saved, such a move shows only with the new
    /// log's first push, and not at all in a collection or a box.
    pub fn take(&mut self) -> Self {
        self.end_readers();
        std::mem::take(self)
    }

    fn note_place(&self) {
        let Some(place) = places::place_of(self) else { return };
        let last = self.place.swap(place, Relaxed);
        if last != place
            && let Some(Followed(followed)) = turn::keepsake()
        {
            let earlier = followed.lock().remove(&place);
            earlier.into_iter().for_each(|(log, moves)| _ = log.upgrade().map(|log| log.displace(moves)));
        }
        if ![place, 0].contains(&last) {
            self.end_readers();
        }
    }

    /// No save looks through an object that is not saved. There a log's place is its address, if that cannot shift.
    fn address(&self) -> u64 {
        std::ptr::from_ref(self).addr() as u64
    }

    /// Tells the readers of another log that was at this one's address.
    fn note_address(&self) {
        let Some(Followed(followed)) = (self.place.load(Relaxed) == 0).then(turn::keepsake).flatten() else {
            return;
        };
        let is_own = |log: &Weak<_>| {
            self.shown.get().is_some_and(|it| std::ptr::addr_eq(Arc::as_ptr(it), log.as_ptr()))
        };
        if let Entry::Occupied(earlier) = followed.lock().entry(self.address())
            && !is_own(&earlier.get().0)
        {
            let (log, moves) = earlier.remove();
            log.upgrade().inspect(|log| log.displace(moves));
        }
    }

    /// They get what is here now, and then an error.
    fn end_readers(&self) {
        let note = |it: &mut Shown<T>| (it.moves, it.last_moved) = (it.moves + 1, self.last_number());
        self.shown.get().inspect(|shown| shown.send_modify(note));
    }

    fn forgotten(&self) -> u64 {
        self.items.first_key_value().map_or(0, |(key, _)| key.number - 1)
    }

    fn insert(&mut self, item: Arc<T>) -> u64 {
        let earlier_mark = self.items.last_key_value().map_or(0, |(key, _)| key.mark);
        let number = self.last_number() + 1;
        self.items.insert(Key { number, mark: rand::random(), earlier_mark }, item);
        number
    }

    /// Whether the reader has had an item that this log never held. One that is long forgotten fails later.
    fn lacks(&self, Position { number, mark }: Position) -> bool {
        let key = |number| self.items.get_key_value(&number).map(|(key, _)| key);
        let own = || key(number).map(|it| it.mark).or_else(|| key(number + 1).map(|it| it.earlier_mark));
        number > self.last_number() || mark.zip(own()).is_some_and(|(mark, own)| mark != own)
    }
}

impl<T: Send + Sync + 'static> Log<T> {
    /// Adds an item, and returns its number. Readers get it once it is saved.
    pub fn push(&mut self, item: T) -> u64 {
        self.note_address();
        let number = self.insert(Arc::new(item));
        if let Some(shown) = self.shown.get() {
            // It wakes no reader, and none looks beyond `saved`.
            shown.send_if_modified(|shown| {
                shown.items.extend(self.items.last_key_value().map(marked));
                false
            });
        }
        self.publish();
        number
    }

    /// Forgets the items before that number, but never the last. Once that is saved, a reader who has yet to get one of
    /// them fails.
    pub fn forget_before(&mut self, number: u64) {
        for number in self.forgotten() + 1..number.min(self.last_number()) {
            self.items.remove(&number);
        }
        let forgotten = self.forgotten();
        self.once_saved(move |shown| {
            let count = forgotten.saturating_sub(shown.forgotten);
            shown.forgotten += count;
            Vec::from_iter(shown.items.drain(..count as usize))
        });
    }

    /// The items after that position, and then each new one, with their positions. The stream keeps the object in memory.
    ///
    /// It breaks when the object is unloaded, as at a restart. Follow again from the last position, as
    /// [`Stream::resuming`] does. It fails as `Invalid` rather than skip a forgotten item, or if `after` is no item of
    /// this log, as when that has been replaced or restored.
    pub fn follow(&self, after: impl Into<Position>) -> Stream<(Position, T)>
    where
        T: Clone,
    {
        let after = after.into();
        if self.lacks(after) {
            let why = format_args!("the log has no item {after}, and may have been replaced or restored");
            return Stream::fixed(stream::iter([Err(Error::new(ErrorKind::Invalid, why))]));
        }
        let all = || Shown {
            forgotten: self.forgotten(),
            items: self.items.iter().map(marked).collect(),
            saved: 0,
            moves: 0,
            last_moved: 0,
        };
        let (shown, object) =
            (self.shown.get_or_init(|| Arc::new(watch::Sender::new(all()))).subscribe(), turn::this());
        let moves = shown.borrow().moves;
        object.iter().for_each(|object| self.list_as_followed(object, moves));
        self.publish();
        Stream::fixed(stream::try_unfold(
            (shown, after.number + 1, object),
            move |(mut shown, number, object)| async move {
                let (mark, item) = item(&mut shown, number, moves).await?;
                Ok(Some((
                    (Position { number, mark: Some(mark) }, T::clone(&item)),
                    (shown, number + 1, object),
                )))
            },
        ))
    }

    fn list_as_followed(&self, object: &Cap, moves: u64) {
        self.note_address();
        let place = Some(self.place.load(Relaxed)).filter(|&place| place != 0);
        let place = place.or_else(|| is_inline(self).then(|| self.address()));
        let (Some(place), Some(shown)) = (place, self.shown.get()) else { return };
        let Followed(followed) = object.keepsake().unwrap_or_else(|| {
            let new = Followed::default();
            object.keep_until_dropped(new.clone());
            new
        });
        let mut followed = followed.lock();
        if followed.len() == followed.capacity() {
            followed.retain(|_, (log, _)| log.strong_count() > 0);
        }
        followed.insert(place, (Arc::downgrade(shown) as _, moves));
    }

    /// Shows readers all that is here, once it is saved.
    fn publish(&self) {
        let last = self.last_number();
        if self.shown.get().is_some_and(|shown| !shown.is_closed() && shown.borrow().saved < last) {
            self.once_saved(move |shown| shown.saved = last.max(shown.saved));
        }
    }

    /// Changes what readers see once the running turn is saved.
    fn once_saved<R>(&self, change: impl FnOnce(&mut Shown<T>) -> R + Send + Sync + 'static) {
        let Some(shown) = self.shown.get().cloned() else { return };
        once_saved(move || {
            let mut _dropped_once_unlocked = None;
            shown.send_modify(|shown| _dropped_once_unlocked = Some(change(shown)));
        });
    }
}

/// Runs `tell` once the running turn is saved, if ever. Its replies wait for just that, so this is one.
pub(in crate::durable) fn once_saved(tell: impl FnOnce() + Send + Sync + 'static) {
    Responder::callback(move |outcome: Result<_>| _ = outcome.map(|_| tell())).reply(Ok(Default::default()));
}

thread_local! {
    /// The addresses of the last object with room for a log whose method this thread has called.
    static CALLED: Cell<(usize, usize)> = const { Cell::new((0, 0)) };
}

/// Before each synchronous method.
#[inline]
pub(crate) fn note_called<O>(object: &O) {
    if size_of::<O>() >= size_of::<Log<()>>() {
        CALLED.set((std::ptr::from_ref(object).addr(), size_of::<O>()));
    }
}

/// Whether it lies in that object itself, and not behind a pointer.
fn is_inline<T>(log: &Log<T>) -> bool {
    let (start, size) = CALLED.get();
    (start..start + size).contains(&std::ptr::from_ref(log).addr())
}

fn marked<T>((key, item): (&Key, &Arc<T>)) -> (u32, Arc<T>) {
    (key.mark, item.clone())
}

async fn item<T>(shown: &mut watch::Receiver<Shown<T>>, number: u64, moves: u64) -> Result<(u32, Arc<T>)> {
    let gone = || Error::not_delivered("the log was unloaded or replaced: follow it again");
    // Tokio would otherwise cut each batch short.
    let shown = tokio::task::unconstrained(
        shown.wait_for(|it| it.saved >= number || it.moves != moves && it.last_moved < number),
    )
    .await;
    let shown = shown.ok().filter(|shown| shown.saved >= number).ok_or_else(gone)?;
    let index = number.checked_sub(shown.forgotten + 1).ok_or_else(|| {
        let why = format_args!("the log has forgotten item {number}, and goes on after {}", shown.forgotten);
        Error::new(ErrorKind::Invalid, why)
    })?;
    Ok(shown.items[index as usize].clone())
}

impl<T: Data> Data for Log<T> {
    const SHAPE: &'static Shape = Table::<u64, T>::SHAPE;
    fn refuse_plain_refs<Saved>() {
        T::refuse_plain_refs::<Saved>();
    }
    const HAS_BLANK: bool = true;

    fn is_blank(this: &Self) -> bool {
        // A save leaves a blank one out.
        this.note_place();
        this.items.is_empty()
    }

    fn write(this: &Self, to: &mut Writer<'_>) -> data::Result<()> {
        this.note_place();
        Data::write(&this.items, to)
    }

    fn show_references(this: &Self, tracer: &mut Tracer<'_>) {
        // A reader shares the items, but holds their object too.
        if !T::SHAPE.is_scalar() {
            this.iter().for_each(|(_, item)| T::show_references(item, tracer));
        }
    }
}

impl<'de, T: OwnedData> Read<'de> for Log<T> {
    fn read(from: &mut Reader<'de>) -> data::Result<Self> {
        let mut log = Self { items: Table::read(from)?, ..Self::new() };
        if log.items.contains_key(&0) || log.last_number() - log.forgotten() != log.items.len() as u64 {
            return Err(Fault::new("a log's numbers must follow one another, and start at 1 or later"));
        }
        // A message carries no marks.
        if from.mode == Mode::Call {
            let mut mark = rand::random();
            let marked = |(Key { number, .. }, item)| {
                let earlier_mark = std::mem::replace(&mut mark, rand::random());
                (Key { number, mark, earlier_mark }, item)
            };
            log.items = log.items.into_iter().map(marked).collect();
        }
        Ok(log)
    }
}

impl std::borrow::Borrow<u64> for Key {
    fn borrow(&self) -> &u64 {
        &self.number
    }
}

impl Data for Key {
    const SHAPE: &'static Shape = u64::SHAPE;

    fn write(&Self { number, mark, earlier_mark }: &Self, to: &mut Writer<'_>) -> data::Result<()> {
        match to.is_save && (mark, earlier_mark) != (0, 0) {
            true => Data::write(&(number, mark, earlier_mark), to),
            false => Data::write(&number, to),
        }
    }
}

impl<'de> Read<'de> for Key {
    fn read(from: &mut Reader<'de>) -> data::Result<Self> {
        let (number, mark, earlier_mark) = match from.peek()? {
            Head::List(_) if from.mode != Mode::Call => Read::read(from)?,
            _ => (u64::read(from)?, 0, 0),
        };
        Ok(Self { number, mark, earlier_mark })
    }
}

impl<T> Default for Log<T> {
    fn default() -> Self {
        Self::new()
    }
}

/// It numbers them from 1.
impl<T> FromIterator<T> for Log<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut log = Self::new();
        items.into_iter().for_each(|item| _ = log.insert(Arc::new(item)));
        log
    }
}

impl<T: fmt::Debug> fmt::Debug for Log<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

impl<T: Trace> Trace for Log<T> {
    const PLAIN: bool = T::PLAIN;

    fn trace(&self, tracer: &mut Tracer<'_>) {
        if !T::PLAIN {
            self.iter().for_each(|(_, item)| item.trace(tracer));
        }
    }
}

// These tell `#[grano::object]` that a log of plain data holds no references.
impl<T: UnwindSafe> UnwindSafe for Log<T> {}
impl<T: RefUnwindSafe> RefUnwindSafe for Log<T> {}
