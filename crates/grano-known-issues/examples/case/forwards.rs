//! Live objects for the cases about forwards and overload.

use std::time::{Duration, Instant};

use grano::{Forward, Ref, Trace};

use crate::stage::pause;

pub struct Doc;

#[grano::object]
impl Doc {
    /// Waits as for a disk, and uses no CPU.
    pub async fn append(&mut self, _line: u64, millis: u64) {
        pause(millis).await;
    }

    /// Holds its thread.
    pub fn compute(&self, micros: u64) {
        let began = Instant::now();
        while began.elapsed() < Duration::from_micros(micros) {}
    }
}

/// Callers may hold it as a `Ref<Doc>`.
#[derive(Trace)]
pub struct Facet(pub Ref<Doc>);

#[grano::object]
impl Facet {
    pub fn append(&self, line: u64, millis: u64) -> Forward<()> {
        self.0.forward().append(line, millis)
    }

    pub fn compute(&self, micros: u64) -> Forward<()> {
        self.0.forward().compute(micros)
    }
}

#[derive(Trace)]
pub struct Folder(pub Vec<Ref<Doc>>);

#[grano::object]
impl Folder {
    pub fn get(&self, index: usize) -> Ref<Doc> {
        self.0[index].clone()
    }
}
