//! The `grano` command with two more kinds of object.

use std::collections::BTreeMap;

use grano::{
    Any, Bytes, CallKey, Data, Error, ErrorKind, Log, Position, Ref, Reply, Result, Stream, This, Unsaved,
    Value,
};

/// A log. References to it follow moves.
#[derive(Default, Data)]
struct Book {
    lines: Log<String>,
}

#[grano::object(roles(viewer < editor))]
impl Book {
    #[role(editor)]
    pub fn append(&mut self, line: String) -> u64 {
        self.lines.push(line)
    }

    #[role(editor)]
    pub fn once(&mut self, #[once] key: CallKey, line: String) -> u64 {
        self.lines.push(line)
    }

    #[role(viewer)]
    pub fn last(&self) -> u64 {
        self.lines.last_number()
    }

    #[role(viewer)]
    pub fn read(&self) -> Vec<String> {
        self.lines.iter().map(|(_, it)| it.clone()).collect()
    }

    #[role(viewer)]
    pub fn follow(&self, after: Position) -> Stream<(Position, String)> {
        self.lines.follow(after)
    }

    pub fn crash(&mut self) {
        self.lines.push("never saved".into());
        panic!("as asked");
    }
}

#[derive(Data)]
struct Payment {
    from: String,
    to: String,
}

#[derive(Default, Data)]
struct Desk {
    jobs: Vec<String>,
    #[trace(skip)]
    drawers: Unsaved<BTreeMap<String, Ref<Any>>>,
}

#[grano::object]
impl Desk {
    pub fn echo(&self, value: Value) -> Value {
        value
    }

    pub fn payment(&self, payment: Payment) -> Payment {
        payment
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

    /// Saves each job as it comes.
    pub async fn consume(this: &This<Self>, mut jobs: Stream<String>) -> Result<()> {
        while let Some(job) = jobs.next().await? {
            this.update(|desk| desk.jobs.push(job)).await?;
        }
        Ok(())
    }

    pub fn jobs(&self) -> Vec<String> {
        self.jobs.clone()
    }

    pub async fn nap(_: &This<Self>) {
        tokio::time::sleep(std::time::Duration::from_secs(3600)).await
    }

    /// Saves what a person answers.
    pub async fn approve(this: &This<Self>, person: Ref<Any>) -> Result<()> {
        let answer = person.call("decide", &[]).await?;
        this.update(|desk| desk.jobs.push(format!("{answer:?}"))).await
    }

    pub fn put(&mut self, name: String, item: Ref<Any>) {
        self.drawers.insert(name, item);
    }

    pub fn get(&self, name: String) -> Result<Ref<Any>> {
        self.drawers.get(&name).cloned().ok_or_else(|| Error::failed("the drawer is empty"))
    }

    pub fn take(&mut self, name: String) -> Result<Ref<Any>> {
        self.drawers.remove(&name).ok_or_else(|| Error::failed("the drawer is empty"))
    }

    pub fn ask(
        &self,
        target: Ref<Any>,
        method: String,
        arguments: Vec<Value>,
    ) -> Reply<Result<Value, (ErrorKind, String)>> {
        let reply = target.call(&method, &arguments);
        Reply::later(async { Ok(reply.await.map_err(|error| (error.kind(), error.message().into()))) })
    }
}

fn main() -> std::process::ExitCode {
    grano_cli::App::new().saved::<Book>("book").follows("book").saved::<Desk>("desk").run()
}
