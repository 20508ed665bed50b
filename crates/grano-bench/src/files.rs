//! How the harness opens and reads files that may already hold records.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::Path;

use serde::de::DeserializeOwned;

pub fn open_in_place(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

pub fn open_to_append(path: &Path) -> io::Result<File> {
    File::options().read(true).append(true).create(true).open(path)
}

/// Reads lines of JSON, except those that a kill has torn. A missing file has none.
pub fn read_lines<T: DeserializeOwned>(path: &Path) -> io::Result<Vec<T>> {
    let mut values = Vec::new();
    for line in BufReader::new(open_to_append(path)?).lines() {
        match serde_json::from_str(&line?) {
            Ok(value) => values.push(value),
            Err(torn) if torn.is_eof() => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(values)
}
