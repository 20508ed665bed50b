//! Every event of one node as JSON lines, for another checker. The crate's README has the format.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

pub struct History(File);

impl History {
    pub fn open(folder: &Path, node: usize) -> io::Result<Self> {
        crate::files::open_to_append(&folder.join(format!("node-{node}.jsonl"))).map(Self)
    }

    /// One write for each event, so that a kill loses none.
    pub fn write(&self, event: &serde_json::Value) -> io::Result<()> {
        let mut line = serde_json::to_vec(event)?;
        line.push(b'\n');
        (&self.0).write_all(&line)
    }
}
