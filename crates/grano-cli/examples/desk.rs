//! The `grano` command with one more kind of object, against which the packages in `clients/` are tested.

use std::collections::BTreeMap;

use grano::{Any, Bytes, Data, Error, ErrorKind, Identity, Ref, Reply, Result, Stream, This, Unsaved, Value};

#[derive(Default, Data)]
struct Desk {
    #[trace(skip)]
    drawers: Unsaved<BTreeMap<String, Ref<Any>>>,
}

#[derive(Data)]
struct Sample {
    count: u64,
    ratio: f64,
    big: i128,
    data: Bytes,
    by_number: BTreeMap<u32, String>,
    note: Option<String>,
}

/// How a call that the desk has made ended.
type Ending = Result<Value, (ErrorKind, String)>;

#[grano::object]
impl Desk {
    pub fn echo(&self, value: Value) -> Value {
        value
    }

    pub fn typed(&self, sample: Sample) -> Sample {
        sample
    }

    pub fn fetch(&self, length: u16) -> Vec<u8> {
        vec![7; length.into()]
    }

    pub fn count(&self, to: u32) -> Stream<u32> {
        Stream::iter(0..to)
    }

    pub async fn join(_: &This<Self>, mut chunks: Stream<Bytes>) -> Result<Bytes> {
        let mut whole = Vec::new();
        while let Some(chunk) = chunks.next().await? {
            whole.extend(chunk);
        }
        Ok(whole.into())
    }

    pub fn put(&mut self, name: String, item: Ref<Any>) {
        self.drawers.insert(name, item);
    }

    pub fn take(&mut self, name: String) -> Result<Ref<Any>> {
        self.drawers.remove(&name).ok_or_else(|| Error::failed("the drawer is empty"))
    }

    pub fn ask(&self, target: Ref<Any>, method: String, arguments: Vec<Value>) -> Reply<Ending> {
        let reply = target.call(&method, &arguments);
        Reply::later(async { Ok(reply.await.map_err(|error| (error.kind(), error.message().into()))) })
    }

    pub fn ask_drawer(&mut self, name: String, method: String) -> Result<Reply<Ending>> {
        Ok(Reply::later(self.take(name).map(|target| self.ask(target, method, Vec::new()))?))
    }

    pub fn is_named(&self, item: Ref<Any>, identity: Identity) -> Reply<bool> {
        Reply::later(async move { Ok(Ref::identity(&item).await? == identity) })
    }

    pub fn new_log(&self) -> Ref<Log> {
        Ref::new(Log::default())
    }

    pub fn itself(&self) -> Ref<Desk> {
        grano::this()
    }
}

#[derive(Default, Data)]
struct Log(Vec<u32>);

#[grano::object]
impl Log {
    pub fn append(&mut self, line: u32) {
        self.0.push(line);
    }

    pub fn read(&self) -> Vec<u32> {
        self.0.clone()
    }

    /// Ends when its caller has gone. Meanwhile `read` runs, and `append` waits.
    pub async fn stall(&self) -> String {
        grano::caller_gone().await;
        "gone".into()
    }
}

fn main() -> std::process::ExitCode {
    grano_cli::App::new().saved::<Desk>("desk").run()
}
