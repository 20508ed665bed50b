use futures_util::TryStreamExt;
use grano::{Data, Error, Forward, Log, Peer, Position, Ref, Reply, Result, Stream, Trace, Unsaved};

use super::for_caller;
use super::pace::Pace;
use super::room::Room;

/// `read` returns the whole text, which must fit in one message.
const MAX_BYTES: usize = grano::MAX_MESSAGE - (1 << 20);

/// Lines of text, saved in the ledger.
#[derive(Default, Data)]
pub struct Document {
    lines: Log<String>,
    room: Unsaved<Option<Room>>,
    #[trace(skip)]
    pace: Unsaved<Pace>,
}

/// A byte-order mark is no part of a line's text, and OCapN cannot carry text that starts with one.
fn without_mark(line: &str) -> &str {
    line.trim_start_matches('\u{feff}')
}

/// Lines of text, saved in the ledger.
#[grano::object(roles(viewer < editor))]
impl Document {
    /// The whole text.
    #[role(viewer)]
    pub fn read(&self) -> String {
        // An earlier release kept the mark, which is in the way only at the very start.
        let mut lines = self.lines.iter().map(|(_, line)| &**line);
        let first = lines.next().map(without_mark);
        first.into_iter().chain(lines).flat_map(|line| [line, "\n"]).collect()
    }

    /// Adds a line, and returns its number once it is saved.
    #[role(editor)]
    pub fn append(&mut self, line: String) -> Result<u64> {
        if line.contains('\n') {
            return Err(Error::failed("a line cannot hold a line break: append each line by itself"));
        }
        let line = without_mark(&line).to_owned();
        let size = |line: &String| line.len() + "\n".len();
        let room =
            self.room.get_or_insert_with(|| Room::taken_by(self.lines.iter().map(|(_, line)| size(line))));
        if room.bytes + size(&line) > MAX_BYTES {
            return Err(Error::failed(format!("the document is full: its text can be {MAX_BYTES} bytes")));
        }
        room.put(None, size(&line))?;
        Ok(self.lines.push(line))
    }

    /// The lines after that position, or all, and then each new one. Each comes with its position.
    #[role(viewer)]
    pub fn follow(&self, after: Option<Position>) -> Stream<(Position, String)> {
        let lines = self.lines.follow(after.unwrap_or_default());
        Stream::new(lines.map_ok(|(position, mut line)| {
            line.drain(..line.len() - without_mark(&line).len());
            (position, line)
        }))
    }

    /// A reference that can read and follow, but not append.
    #[role(viewer)]
    pub fn read_only(&self) -> Result<Ref<Reader>> {
        for_caller(&Ref::new(Reader { document: grano::this::<Self>(), pace: self.pace.0.clone() }))
    }
}

/// The read-only facet of a [`Document`].
#[derive(Trace)]
pub struct Reader {
    document: Ref<Document>,
    #[trace(skip)]
    pace: Pace,
}

/// The read-only facet of a document.
#[grano::object(roles(viewer < editor))]
impl Reader {
    pub(super) async fn restore(peer: Peer, name: String) -> Result<Self> {
        Ok(Self { document: peer.load::<Document>(&name).await?, pace: Pace::default() })
    }

    /// The whole text.
    #[role(viewer)]
    pub async fn read(&mut self) -> Result<Reply<String>> {
        let document = for_caller(&self.document)?;
        Ok(Reply::later(self.pace.call(move || document.read(), String::len).await))
    }

    /// The lines after that position, or all, and then each new one. Each comes with its position.
    #[role(viewer)]
    pub fn follow(&self, after: Option<Position>) -> Forward<Stream<(Position, String)>> {
        self.document.forward().follow(after)
    }
}
