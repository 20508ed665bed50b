//! The `grano` command with one more kind of object, against which the packages in `clients/` are tested.

use std::collections::BTreeMap;
use std::time::Duration;

use grano::{
    Any, Bytes, CallKey, Data, Error, ErrorKind, Identity, Ref, Reply, Result, Stream, This, Unsaved, Value,
};
use tokio::sync::mpsc;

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

    /// Its stream has 1 and 2, and then does as `then` says.
    pub fn source(&self, then: String) -> (Stream<Value>, Ref<Feed>) {
        let (sender, receiver) = mpsc::channel(8);
        let rest = match &*then {
            "ends" => vec![Ok(None)],
            "fails" => vec![Err(Error::failed("a bad sector"))],
            "is unsendable" => vec![Ok(Some(Value::Some(Value::Int(3).into()))), item(4), Ok(None)],
            _ => Vec::new(),
        };
        [item(1), item(2)].into_iter().chain(rest).for_each(|it| drop(sender.try_send(it)));
        (receiver.into(), Ref::new(Feed(Some(sender).filter(|_| then != "dies"))))
    }

    pub fn reader(&self, stream: Stream<u32>) -> Ref<Reader> {
        Ref::new(Reader(stream))
    }

    pub fn pay(&mut self, #[once] key: CallKey, amount: f64) -> f64 {
        amount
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

fn item(number: i128) -> Result<Option<Value>> {
    Ok(Some(Value::Int(number)))
}

#[derive(grano::Trace)]
struct Feed(#[trace(skip)] Option<mpsc::Sender<Result<Option<Value>>>>);

#[grano::object]
impl Feed {
    /// Gives 3, and the end.
    pub fn resume(&self) {
        for next in [item(3), Ok(None)] {
            self.0.iter().for_each(|sender| drop(sender.try_send(next.clone())));
        }
    }

    pub fn is_closed(&self) -> bool {
        self.0.as_ref().is_none_or(mpsc::Sender::is_closed)
    }
}

#[derive(grano::Trace)]
struct Reader(#[trace(skip)] Stream<u32>);

#[grano::object]
impl Reader {
    pub async fn read(&mut self) -> String {
        match self.0.next().await {
            Ok(Some(item)) => item.to_string(),
            Ok(None) => "end".into(),
            Err(error) => format!("{:?}: {}", error.kind(), error.message()),
        }
    }

    pub async fn give_up(&mut self) {
        let _ = tokio::time::timeout(Duration::from_millis(300), self.0.next()).await;
    }

    pub fn close(&mut self) {
        self.0 = Stream::iter([]);
    }
}

fn main() -> std::process::ExitCode {
    grano_cli::App::new().saved::<Desk>("desk").run()
}
