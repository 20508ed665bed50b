//! Open connections that go to a further worker with their links.
//!
//! One goes whole, with its keys, its half-read record and its unsent bytes. Only the first worker ends one, so a further
//! worker that finds anything amiss stops using it, and gives its link back.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use grano_vat::{LinkId, Vat};
use mio::event::Event;
use mio::{Registry, Token};

use super::connection::{Connection, Context, READ_SIZE};
use crate::stats::Counters;

/// A connection between two workers, or at a further one.
pub(crate) struct Travelling {
    pub(super) connection: Box<Connection>,
    /// Why it must be dropped.
    pub(super) end: Option<io::Error>,
}

/// A further worker's connections.
pub(crate) struct LentStreams {
    context: Context,
    streams: HashMap<Token, Travelling>,
    /// The links of those that need the first worker.
    troubled: Vec<LinkId>,
    scratch: Vec<u8>,
}

impl LentStreams {
    pub(crate) fn new(vat: Arc<Vat>, registry: &Registry, counters: Arc<Counters>) -> io::Result<Self> {
        let context = Context { vat, registry: registry.try_clone()?, counters };
        Ok(Self { context, streams: HashMap::default(), troubled: Vec::new(), scratch: vec![0; READ_SIZE] })
    }

    pub(crate) fn add(&mut self, stream: Travelling) -> Token {
        let token = stream.connection.token;
        self.streams.insert(token, stream);
        self.with(token, |connection, context, _| connection.register(context));
        token
    }

    pub(crate) fn remove(&mut self, token: Token) -> Travelling {
        let stream = self.streams.remove(&token).expect("it has been added");
        stream.connection.deregister(&self.context);
        stream
    }

    /// Handles an event, if it is for one of these. Returns the link that was heard, and the bytes that came.
    pub(crate) fn serve(&mut self, event: &Event) -> Option<(LinkId, usize)> {
        self.with(event.token(), |connection, context, scratch| connection.serve(context, event, scratch))?
    }

    /// Sends what a connection's link has for it.
    pub(crate) fn flush(&mut self, token: Token) {
        self.with(token, |connection, context, _| connection.flush(context));
    }

    pub(crate) fn tick(&mut self, now: Instant) {
        for token in self.streams.keys().copied().collect::<Vec<_>>() {
            let unheard = self.with(token, |connection, context, _| {
                connection.tick(context, now)?;
                Ok(connection.link().filter(|_| connection.is_unheard(context, now)))
            });
            self.troubled.extend(unheard.flatten());
        }
    }

    pub(crate) fn has_trouble(&self) -> bool {
        !self.troubled.is_empty()
    }

    pub(crate) fn take_troubled(&mut self) -> impl Iterator<Item = LinkId> {
        self.troubled.drain(..)
    }

    /// Runs `action` unless the connection has failed.
    fn with<T>(
        &mut self,
        token: Token,
        action: impl FnOnce(&mut Connection, &Context, &mut [u8]) -> io::Result<T>,
    ) -> Option<T> {
        let Travelling { connection, end } = self.streams.get_mut(&token).filter(|it| it.end.is_none())?;
        let fail = |error| *end = Some(error);
        let outcome = action(connection, &self.context, &mut self.scratch).map_err(fail).ok();
        self.troubled.extend(connection.link().filter(|_| outcome.is_none()));
        outcome
    }
}
