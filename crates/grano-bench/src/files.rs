//! The two ways in which the harness opens files that may already hold records.

use std::fs::File;
use std::io;
use std::path::Path;

pub fn open_in_place(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

pub fn open_to_append(path: &Path) -> io::Result<File> {
    File::options().read(true).append(true).create(true).open(path)
}
