//! Copying and comparing data folders.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use xxhash_rust::xxh3::xxh3_64;

pub fn copy(from: &Path, to: &Path) {
    let _ = fs::remove_dir_all(to);
    assert!(
        std::process::Command::new("cp")
            .arg("-a")
            .arg("--sparse=always")
            .args([from, to])
            .status()
            .unwrap()
            .success()
    );
}

pub const TABLES: &str = "ledger/keyspaces/1/tables";

/// Everything under `folder`, each folder before what is in it.
pub fn walk(folder: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    let with_contents =
        |path: PathBuf| [vec![path.clone()], if path.is_dir() { walk(&path) } else { Vec::new() }].concat();
    paths.into_iter().flat_map(with_contents).collect()
}

/// The name of everything under `folder`, and a checksum of each file. Every start creates `LOCK`.
pub fn contents(folder: &Path) -> BTreeMap<PathBuf, Option<u64>> {
    let checksum = |path: &Path| path.is_file().then(|| xxh3_64(&fs::read(path).unwrap()));
    let paths = walk(folder).into_iter().filter(|path| !path.ends_with("LOCK"));
    paths.map(|path| (path.clone(), checksum(&path))).collect()
}
