//! A facet with two targets, which note their lines in one list.

use std::sync::{Arc, Mutex};

use grano::{Forward, Peer, Ref, Result, Trace};

use crate::stage::pause;

#[derive(Clone, Default, Trace)]
pub struct Pad(#[trace(skip)] pub Arc<Mutex<Vec<u32>>>);

#[grano::object]
impl Pad {
    pub fn write(&mut self, line: u32) {
        self.0.lock().unwrap().push(line);
    }

    pub async fn stay_busy(&mut self) {
        pause(5000).await;
    }

    /// Takes no other message until the author has approved.
    pub async fn consult(&mut self, author: Ref<Author>) -> Result<()> {
        author.oneway().approve()?;
        author.approved().await
    }
}

/// With whether she first writes to the pad that consults her.
#[derive(Trace)]
pub struct Author(pub Ref<Router>, pub bool);

#[grano::object]
impl Author {
    pub async fn approve(&mut self) -> Result<()> {
        if self.1 {
            self.0.oneway().write(0usize, 1u32)?;
        }
        self.0.write(1usize, 2u32).await
    }

    /// It starts once `approve` has ended.
    pub fn approved(&self) {}
}

#[derive(Trace)]
pub struct Router(Vec<Ref<Pad>>);

#[grano::object]
impl Router {
    pub fn write(&self, pad: usize, line: u32) -> Forward<()> {
        self.0[pad].forward().write(line)
    }
}

/// The router and its first pad, as their host holds them.
pub fn host(host: &Peer, lines: &Pad) -> (Ref<Router>, Ref<Pad>) {
    let first = host.host(lines.clone());
    (host.host(Router(vec![first.clone(), host.host(lines.clone())])), first)
}
