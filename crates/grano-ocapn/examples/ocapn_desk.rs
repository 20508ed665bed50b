//! Ordinary grano objects, offered over OCapN's WebSocket netlayer. Prints the desk's sturdy reference.
//!
//! The scripts in `endo/` and the JavaScript client in `docs/ocapn.md` talk to this program.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::future::try_join_all;
use grano::{Any, Bytes, Error, Node, Ref, Result};
use grano_ocapn::{Config, Ocapn, Stats, Value};
use percent_encoding::percent_decode_str;

struct Doc {
    lines: Vec<String>,
    census: Arc<()>,
}

#[grano::object]
impl Doc {
    pub fn append(&mut self, line: String) {
        self.lines.push(line);
    }

    pub fn read(&self) -> Vec<String> {
        self.lines.clone()
    }

    pub fn fork(&self) -> Ref<Doc> {
        Ref::new(Doc { lines: self.lines.clone(), census: self.census.clone() })
    }
}

#[derive(grano::Trace)]
struct Desk {
    ocapn: Ocapn,
    census: Arc<()>,
}

#[grano::object]
impl Desk {
    /// The exporter's part of a hand-off.
    pub fn create(&self) -> Ref<Doc> {
        Ref::new(Doc { lines: Vec::new(), census: self.census.clone() })
    }

    /// The receiver's part.
    pub async fn review(&self, doc: Ref<Doc>) -> Result<Vec<String>> {
        doc.append("Approved.").await?;
        doc.read().await
    }

    /// The gifter's part: has `carol` create a document, writes to it, and hands it to `bob`.
    pub async fn share(&self, carol: Ref<Desk>, bob: Ref<Desk>) -> Result<Vec<String>> {
        let doc = carol.create().await?;
        doc.oneway().append("Draft.")?;
        bob.review(&doc).await
    }

    /// A document of `host`'s, which may be this desk or the caller.
    pub async fn order(&self, host: Ref<Desk>) -> Result<Ref<Doc>> {
        host.create().await
    }

    /// Opens a desk, has it create a document, forks that `forks` times, and writes and reads the last.
    pub async fn chain(&self, link: String, forks: u32) -> Result<Vec<String>> {
        let desk = self.ocapn.open::<Desk>(&link.parse().map_err(Error::failed)?);
        let doc = (0..forks).fold(desk.create(), |doc, _| doc.fork());
        doc.oneway().append("End.")?;
        doc.read().await
    }

    /// Writes numbered lines to a document that `middle` orders, half of them before it has come.
    pub async fn stream(&self, middle: Ref<Desk>, host: Ref<Desk>, lines: u32) -> Result<Vec<String>> {
        let doc = middle.order(&host);
        for line in 0..lines {
            if line == lines / 2 {
                doc.clone().await?;
            }
            doc.oneway().append(line.to_string())?;
        }
        doc.read().await
    }

    /// How many of this desk's documents are alive.
    pub fn documents(&self) -> usize {
        Arc::strong_count(&self.census) - 1
    }

    pub fn stats(&self) -> Stats {
        self.ocapn.stats()
    }

    pub fn echo(&self, data: Bytes) -> Bytes {
        data
    }

    /// A function that returns its second argument, percent-decoded, as a struct's `key`, a `symbol`, a `tag` or a `string`.
    pub fn shaper(&self) -> Ref<Any> {
        self.ocapn.function(|args| {
            let [Value::Text(shape), Value::Text(text)] = &args[..] else {
                return Err(Error::failed("give a shape and a text"));
            };
            let text = percent_decode_str(text).decode_utf8().map_err(Error::failed)?.into_owned();
            Ok(match shape.as_str() {
                "key" => Value::Map([(text.into(), Value::int(1)), ("z".into(), Value::Null)].into()),
                "symbol" => Value::symbol(text),
                "tag" => Value::Tagged(text, Value::Null.into()),
                _ => Value::Text(text),
            })
        })
    }

    /// Keeps `callers` calls to `other.echo` in flight, checks each reply, and returns calls a second.
    pub async fn time_echo(&self, other: Ref<Desk>, callers: u32, millis: u32) -> Result<f64> {
        let (start, span) = (Instant::now(), Duration::from_millis(millis.into()));
        let caller = async |id: u32| {
            let mut calls = 0;
            while start.elapsed() < span {
                let data = Bytes::from(format!("{id:>32}{calls:>32}"));
                if other.echo(&data).await? != data {
                    return Err(Error::failed("the echo differs"));
                }
                calls += 1;
            }
            Ok(calls)
        };
        let calls: u32 = try_join_all((0..callers).map(caller)).await?.iter().sum();
        Ok(f64::from(calls) / start.elapsed().as_secs_f64())
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let node = Node::builder().threads(1).listen("127.0.0.1:0").await?;
    let peer = node.transient_peer();
    let ocapn =
        Ocapn::start(&peer, Config { listen: Some("127.0.0.1:0".parse()?), ..Config::default() }).await?;
    let desk = peer.host(Desk { ocapn: ocapn.clone(), census: Arc::default() });
    println!("{}", ocapn.publish(&desk));

    tokio::signal::ctrl_c().await?;
    ocapn.shutdown().await;
    node.shutdown().await;
    Ok(())
}
