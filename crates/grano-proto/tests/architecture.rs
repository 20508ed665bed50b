//! `docs/architecture.md` names only files and functions that exist.

use std::path::Path;

fn quoted(text: &str) -> impl Iterator<Item = &str> {
    text.split('`').skip(1).step_by(2)
}

/// The text of a file, named as on that page.
fn source(file: &str) -> String {
    let (short, rest) = file.split_once('/').unwrap();
    let name = if short == "grano" { short.into() } else { format!("grano-{short}") };
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(name).join("src").join(rest);
    std::fs::read_to_string(path).unwrap_or_else(|error| panic!("{file}: {error}"))
}

#[test]
fn a_reader_finds_every_step_of_a_share() {
    let page = include_str!("../../../docs/architecture.md");
    let is_file = |word: &&str| word.ends_with(".rs") && !word.starts_with("crates/");
    quoted(page).filter(is_file).for_each(|file| drop(source(file)));

    let mut steps = 0;
    for row in page.lines() {
        let ["", file, functions, _, ""] = row.split('|').collect::<Vec<_>>()[..] else { continue };
        let Some(file) = quoted(file).find(is_file) else { continue };
        for function in quoted(functions) {
            let is_there = |next| source(file).contains(&format!("fn {function}{next}"));
            assert!(['(', '<'].into_iter().any(is_there), "{file} has no function {function}");
        }
        steps += 1;
    }
    assert!(steps > 20, "the tables were not read");
}
