//! Objects and parties for tests that run whole endpoints.

#![allow(dead_code, reason = "each test program uses its own part")]

pub mod line;

use std::{collections::HashMap, sync::Arc, time::Duration};

use grano::{Node, NodeBuilder, Peer, Ref, Result};
use grano_ocapn::{Config, Ocapn};

#[derive(Debug, PartialEq, grano::Data)]
pub struct Summary {
    pub lines: u32,
    pub last: Option<String>,
}

#[derive(Default)]
pub struct Doc {
    lines: Vec<String>,
    /// Its count tells a test how many documents are alive.
    census: Arc<()>,
}

#[grano::object(roles(viewer))]
impl Doc {
    pub fn append(&mut self, line: String) {
        self.lines.push(line);
    }

    #[role(viewer)]
    pub fn read(&self) -> Vec<String> {
        self.lines.clone()
    }

    pub fn summary(&self) -> Summary {
        Summary { lines: self.lines.len() as u32, last: self.lines.last().cloned() }
    }

    pub fn numbered(&self) -> HashMap<usize, String> {
        self.lines.iter().cloned().enumerate().collect()
    }

    pub fn fork(&self) -> Ref<Doc> {
        Ref::new(Doc { lines: self.lines.clone(), census: self.census.clone() })
    }
}

pub fn counted_doc() -> (Doc, Arc<()>) {
    let doc = Doc::default();
    let census = doc.census.clone();
    (doc, census)
}

#[derive(Default, grano::Trace)]
pub struct Bot {
    kept: Option<Ref<Doc>>,
}

#[grano::object]
impl Bot {
    pub async fn review(&self, doc: Ref<Doc>) -> Result<Vec<String>> {
        doc.append("Approved.").await?;
        doc.read().await
    }

    pub fn keep(&mut self, doc: Ref<Doc>) {
        self.kept = Some(doc);
    }

    pub fn reflect(&self, doc: Ref<Doc>) -> Ref<Doc> {
        doc
    }

    pub fn take(&mut self) -> Option<Ref<Doc>> {
        self.kept.take()
    }
}

pub fn listening() -> Config {
    Config { listen: "127.0.0.1:0".parse().ok(), ..Config::default() }
}

/// A node of its own, with one peer that speaks OCapN.
pub struct Party {
    pub node: Node,
    pub peer: Peer,
    pub ocapn: Ocapn,
}

impl Party {
    pub async fn start() -> Self {
        Self::with(Node::builder().temporary(), listening()).await
    }

    pub async fn with(builder: NodeBuilder, config: Config) -> Self {
        let node = builder.threads(1).listen("127.0.0.1:0").await.unwrap();
        let peer = node.peer("gateway").await.unwrap();
        Self { ocapn: Ocapn::start(&peer, config).await.unwrap(), node, peer }
    }
}

pub async fn eventually(what: &str, is_so: impl Fn() -> bool) {
    let wait = async {
        while !is_so() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    assert!(tokio::time::timeout(Duration::from_secs(60), wait).await.is_ok(), "never happened: {what}");
}
