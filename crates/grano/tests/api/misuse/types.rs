use std::sync::Mutex;

use grano::{Peer, Ref};

struct Plain;

struct Boxed(Option<Box<Ref<Boxed>>>);

#[grano::object]
impl Boxed {} //~ put `#[derive(grano::Trace)]` on it

struct Locked(Mutex<Vec<Ref<Locked>>>);

#[grano::object]
impl Locked {} //~ put `#[derive(grano::Trace)]` on it

#[derive(grano::Trace)]
struct Outer {
    inner: Vec<Boxed>, //~ derive `grano::Trace` for it
    callback: Box<dyn Fn() + Send + Sync>, //~ mark the field `#[trace(skip)]`
}

struct Doc(Peer);

#[grano::object]
impl Doc {
    pub fn append(&mut self, line: String) {}
    pub fn take(&self, plain: Plain) {} //~ add `#[derive(grano::Data)]`
    pub fn give(&self) -> Plain { Plain } //~ add `#[derive(grano::Data)]`
    pub async fn wait(&self) { let local = std::rc::Rc::new(1); async {}.await; } //~ cannot be sent between threads
}

fn misuse(peer: Peer, doc: Ref<Doc>) {
    peer.host(Plain); //~ put `#[grano::object]` on its `impl` block
    doc.append(5.5); //~ cannot be passed for a parameter of type `String`
}

struct Till;

#[grano::object]
impl Till {
    pub fn add(&mut self, #[once] key: grano::CallKey) {}
}

fn pass_on(till: Ref<Till>, key: String) {
    till.oneway().add(key); //~ take it as a `grano::CallKey`
}
