use grano::{CallOptions, Ref, Trace};

struct Doc;

#[grano::object]
impl Doc {
    pub fn read(&self) {}
}

fn options_that_would_miss_their_call(doc: Ref<Doc>) {
    CallOptions::new().apply(|| async { doc.read().await }); //~ must make its calls and return
}

fn tracing_shows_no_untyped_reference(doc: Ref<Doc>) {
    doc.trace(&mut |_| ()); //~ mismatched types
}

fn nor_does_a_client(client: &<Doc as grano::Interface>::Client) {
    client.0.local_peer(); //~ no method named `local_peer`
}

fn a_reference_cannot_be_compared(one: Ref<Doc>, other: Ref<Doc>, promised: grano::Promise<Doc>) {
    let _ = one == other; //~ `==` cannot be applied
    let _ = promised == promised; //~ `==` cannot be applied
    let _ = [one].contains(&other); //~ can't compare
}

fn nor_be_a_key(doc: Ref<Doc>) {
    std::collections::HashSet::from([doc]); //~ Hash` is not satisfied
}

pub fn the_old_deadline(when: std::time::Instant) -> grano::CallOptions {
    grano::CallOptions::new().deadline(when) //~ write `start_by(instant)`
}

pub fn a_channel_with_no_end(lines: grano::tokio::sync::mpsc::Receiver<String>) -> grano::Stream<String> {
    grano::Stream::from(lines) //~ and then `Ok(None)`
}

pub fn nor_by_into(lines: grano::tokio::sync::mpsc::Receiver<String>) -> grano::Stream<String> {
    lines.into() //~ and then `Ok(None)`
}
