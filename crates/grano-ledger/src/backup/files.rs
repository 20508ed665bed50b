//! The files of a data folder that are not the ledger's own.

use std::{
    fs::{self, File},
    io::{self, Read},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use super::{MAGIC, PIECE_BYTES, Piece};
use crate::folder;

#[derive(Default)]
pub(super) struct Files {
    waiting: Vec<PathBuf>,
    /// The name of the file that has been begun, and the rest of it.
    current: Option<(Vec<u8>, io::Take<File>)>,
}

impl Files {
    pub(super) fn of(folder: &Path) -> io::Result<Self> {
        let mut waiting = Vec::new();
        for entry in fs::read_dir(folder.canonicalize()?)? {
            let entry = entry?;
            let is_partial = entry.path().extension().is_some_and(|extension| extension == "partial");
            let is_callers = entry.file_type()?.is_file() && !folder::is_ledgers_own(&entry.file_name());
            if is_callers && !is_partial && !is_backup(&entry.path())? {
                waiting.push(entry.path());
            }
        }
        Ok(Self { waiting, current: None })
    }

    pub(super) fn remove(&mut self, path: &Path) {
        let path = path.canonicalize().ok();
        self.waiting.retain(|other| Some(other) != path.as_ref());
    }

    pub(super) fn next_piece(&mut self) -> io::Result<Option<Piece>> {
        if let Some((name, rest)) = &mut self.current {
            let contents = read_piece(rest)?;
            if !contents.is_empty() {
                return Ok(Some(Piece::More { name: name.clone().into(), contents: contents.into() }));
            }
        }
        let (file, path) = loop {
            let Some(path) = self.waiting.pop() else { return Ok(None) };
            if let Some(file) = open_unless_gone(&path)? {
                break (file, path);
            }
        };
        let name = path.file_name().unwrap_or_default().as_bytes().to_vec();
        // A file that keeps growing, such as a log, must not keep the backup from ending.
        let length = file.metadata()?.len();
        let (_, rest) = self.current.insert((name.clone(), file.take(length)));
        Ok(Some(Piece::File { name: name.into(), contents: read_piece(rest)?.into() }))
    }
}

/// A running node and its program write temporary files, and rename them.
fn open_unless_gone(path: &Path) -> io::Result<Option<File>> {
    match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        opened => opened.map(Some),
    }
}

fn read_piece(file: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut contents = Vec::new();
    file.take(PIECE_BYTES as u64).read_to_end(&mut contents).map(|_| contents)
}

/// Backups that are kept in the folder would otherwise each hold all the earlier ones.
fn is_backup(path: &Path) -> io::Result<bool> {
    let mut start = Vec::new();
    if let Some(file) = open_unless_gone(path)? {
        file.take(MAGIC.len() as u64).read_to_end(&mut start)?;
    }
    Ok(start == MAGIC)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_has_gone_since_it_was_listed_is_left_out() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        ["draft", "kept"].iter().try_for_each(|name| fs::write(folder.path().join(name), "text"))?;
        let mut files = Files::of(folder.path())?;
        fs::remove_file(folder.path().join("draft"))?;
        files.waiting.extend(vec![folder.path().join("draft"); 100_000]);
        assert!(matches!(files.next_piece()?, Some(Piece::File { name, .. }) if name[..] == *b"kept"));
        assert!(files.next_piece()?.is_none());
        Ok(())
    }
}
