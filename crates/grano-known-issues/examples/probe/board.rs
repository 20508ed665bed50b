//! A board that keeps one listener.

use grano::{Peer, Ref, Result};

#[grano::object]
pub trait Listener {
    fn note(&self, text: String);
}

#[derive(grano::Trace)]
pub struct Board(Option<Ref<dyn Listener>>);

impl Board {
    pub async fn restore(_: Peer, _key: String) -> Result<Self> {
        Ok(Self(None))
    }
}

#[grano::object]
impl Board {
    pub fn subscribe(&mut self, listener: Ref<dyn Listener>) {
        self.0 = Some(Ref::outright(&listener));
    }

    pub fn listener(&self) -> Ref<dyn Listener> {
        Ref::outright(self.0.as_ref().expect("somebody has subscribed"))
    }

    /// Sends one-way messages of 10 kB each.
    pub fn notify(&self, count: u32) -> Result<()> {
        let listener = self.listener();
        (0..count).try_for_each(|_| listener.oneway().note("x".repeat(10_000)))
    }
}
