//! `list.txt`, and its agreement with the manual and with the tests on disk.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};

/// An open bug.
pub struct Issue {
    /// As in the README's known issues.
    pub id: String,
    /// Its test, or why it has none.
    pub test: Result<Test, String>,
}

/// What CI makes of a test.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// It shows its bug every time, so that not showing it is an error.
    Strict,
    /// It may not show its bug.
    Race,
    /// It needs a large machine to itself for minutes, and so runs only if it is named.
    Heavy,
}

/// A program that fails for as long as its bug is open.
pub struct Test {
    /// When it runs, and whether it must show its bug.
    pub kind: Kind,
    /// When it is killed.
    pub seconds: u32,
    /// A script's file, a find's folder and file, or a case's name and `.rs`.
    pub file: String,
    /// What it must say after `BUG: `, or before a bare `BUG`.
    pub reason: String,
}

impl Test {
    /// Its source, if it is in Python.
    pub fn script(&self) -> PathBuf {
        source(if self.file.contains('/') { "finds" } else { "scripts" }).join(&self.file)
    }
}

impl FromStr for Issue {
    type Err = anyhow::Error;

    fn from_str(line: &str) -> Result<Self> {
        let (id, test) = match *line.split('|').map(str::trim).collect::<Vec<_>>() {
            [id, "untested", why] => (id, Err(why.to_owned())),
            [id, kind, seconds, file, reason] if !reason.is_empty() => {
                let kind = match kind {
                    "strict" => Kind::Strict,
                    "race" => Kind::Race,
                    "heavy" => Kind::Heavy,
                    _ => bail!("a test is `strict`, `race` or `heavy`"),
                };
                let (file, reason) = (file.to_owned(), reason.to_owned());
                (id, Ok(Test { kind, seconds: seconds.parse()?, file, reason }))
            }
            _ => bail!("expected `ID | KIND | SECONDS | FILE | REASON`, or `ID | untested | WHY`"),
        };
        Ok(Self { id: id.to_owned(), test })
    }
}

/// The path of a file of this crate.
pub fn source(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(path)
}

/// Reads the list. It fails if the manual has other ids, or if the list names other tests than there are.
pub fn read() -> Result<Vec<Issue>> {
    let issues = parse(&fs::read_to_string(source("list.txt"))?)?;
    let bugs = fs::read_to_string(source("../../README.md"))?;
    let guarantees = fs::read_to_string(source("../../docs/guarantees.md"))?;
    let described = bugs_in(&bugs).chain(assumptions_in(&guarantees));
    agree(issues.iter().map(|issue| &*issue.id), "the known issues and assumptions", described)?;

    let mut files = Vec::new();
    for entry in fs::read_dir(source("scripts"))?.chain(fs::read_dir(source("examples/case/cases"))?) {
        let entry = entry?;
        if entry.file_type()?.is_file() {
            files.push(entry.file_name().to_string_lossy().into_owned());
        }
    }
    for folder in fs::read_dir(source("finds"))? {
        let folder = folder?;
        for entry in fs::read_dir(folder.path())? {
            let entry = entry?;
            if entry.file_type()?.is_file() && entry.file_name() != "rig.py" {
                files.push(format!("{}/{}", folder.file_name().display(), entry.file_name().display()));
            }
        }
    }
    let tests = issues.iter().flat_map(|issue| &issue.test);
    agree(tests.map(|test| &*test.file), "the scripts and cases", files.iter().map(String::as_str))?;
    Ok(issues)
}

fn parse(list: &str) -> Result<Vec<Issue>> {
    let lines = list.lines().filter(|line| !line.is_empty() && !line.starts_with('#'));
    lines.map(|line| line.parse().with_context(|| format!("list.txt has `{line}`"))).collect()
}

/// The ids of the lines `- **ID** ...` in the section "Known issues".
fn bugs_in(readme: &str) -> impl Iterator<Item = &str> {
    let items = section(readme, "## Known issues").filter_map(|line| line.strip_prefix("- "));
    items.map(|item| item.split("**").nth(1).unwrap_or(item))
}

/// The ids of the rows `| **ID** ...` in the section "Assumptions".
fn assumptions_in(guarantees: &str) -> impl Iterator<Item = &str> {
    section(guarantees, "## Assumptions").filter_map(|line| line.strip_prefix("| **")?.split("**").next())
}

fn section<'a>(page: &'a str, heading: &'a str) -> impl Iterator<Item = &'a str> {
    page.lines().skip_while(move |line| *line != heading).skip(1).take_while(|line| !line.starts_with("## "))
}

fn agree<'a>(
    listed: impl Iterator<Item = &'a str>,
    place: &str,
    found: impl Iterator<Item = &'a str>,
) -> Result<()> {
    let (listed, found) = (distinct(listed, "list.txt")?, distinct(found, place)?);
    let (extra, missing) = (&listed - &found, &found - &listed);
    ensure!(extra.is_empty(), "list.txt has {extra:?}, and {place} do not");
    ensure!(missing.is_empty(), "{place} have {missing:?}, and list.txt does not");
    Ok(())
}

fn distinct<'a>(names: impl Iterator<Item = &'a str>, place: &str) -> Result<BTreeSet<&'a str>> {
    let mut set = BTreeSet::new();
    for name in names {
        ensure!(set.insert(name), "{name} is twice in {place}");
    }
    Ok(set)
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUGS: &str =
        "- **0.1** A\n## Known issues\n### Hangs\n- **1.1** B\n### More\n- **1.2** C\n## Next\n- **0.2** D";

    #[test]
    fn the_list_must_name_each_of_the_manuals_bugs_once() {
        let check = |ids: &[&str]| agree(ids.iter().copied(), "the manual", bugs_in(BUGS));
        assert!(check(&["1.2", "1.1"]).is_ok());
        for ids in [&["1.1"][..], &["1.1", "1.2", "1.3"], &["1.1", "1.2", "1.2"]] {
            assert!(check(ids).is_err(), "{ids:?}");
        }
    }

    #[test]
    fn only_numbered_assumptions_need_a_line() {
        let page = "| **0.1** A |\n## Assumptions\n| B |\n| **1.1** C |\n## Next\n| **0.2** D |";
        assert!(assumptions_in(page).eq(["1.1"]));
    }

    #[test]
    fn a_test_must_state_its_reason() {
        assert!(parse("1.1 | strict | 30 | a.py | a line is lost").is_ok());
        assert!(parse("1.1 | strict | 30 | a.py |").is_err());
    }
}
