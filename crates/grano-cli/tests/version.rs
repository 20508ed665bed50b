//! The command's version is the changelog's latest, and no earlier release's.

use std::process::Command;

#[test]
fn a_release_has_a_version_of_its_own() {
    let printed = Command::new(env!("CARGO_BIN_EXE_grano")).arg("--version").output().unwrap().stdout;
    let printed = String::from_utf8(printed).unwrap();
    let version = printed.split_whitespace().nth(1).unwrap();

    let mut releases =
        include_str!("../../../CHANGELOG.md").lines().filter_map(|line| line.strip_prefix("## "));
    assert_eq!(releases.next(), Some(version));
    assert_eq!(releases.find(|release| release.starts_with(version)), None);
}
