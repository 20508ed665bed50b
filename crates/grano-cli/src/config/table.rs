//! Reads the keys of a TOML file one by one, so that every error names the file, the key and the fix.

use std::fmt::Display;
use std::path::Path;

use toml::Value;

use crate::failure::{Exit, Failure, Outcome};

/// A key of the file, with a right value to show beside a wrong one.
#[derive(Clone, Copy)]
pub(super) struct Key {
    pub name: &'static str,
    pub example: &'static str,
}

pub(super) struct Table<'a> {
    path: &'a Path,
    values: toml::Table,
}

impl<'a> Table<'a> {
    pub(super) fn parse(path: &'a Path, text: &str, known: &[Key]) -> Outcome<Self> {
        let values = text.parse().map_err(|error| syntax_error(path, text, &error, known))?;
        let table = Self { path, values };
        match table.values.keys().find(|name| known.iter().all(|key| key.name != *name)) {
            Some(name) => Err(table.unknown_key(name, known)),
            None => Ok(table),
        }
    }

    pub(super) fn set(&mut self, name: &str, value: Value) {
        self.values.insert(name.to_owned(), value);
    }

    pub(super) fn optional<T>(
        &self,
        key: Key,
        read: impl Fn(&Value) -> Result<T, String>,
    ) -> Outcome<Option<T>> {
        self.values.get(key.name).map(read).transpose().map_err(|problem| self.wrong(key, problem))
    }

    pub(super) fn required<T>(&self, key: Key, read: impl Fn(&Value) -> Result<T, String>) -> Outcome<T> {
        self.optional(key, read)?.ok_or_else(|| self.wrong(key, "it is missing"))
    }

    /// A list, or one value that stands for a list of one.
    pub(super) fn list<T>(&self, key: Key, read: impl Fn(&Value) -> Result<T, String>) -> Outcome<Vec<T>> {
        let items = self.optional(key, |value| match value {
            Value::Array(items) => items.iter().map(&read).collect(),
            one => Ok(vec![read(one)?]),
        })?;
        Ok(items.unwrap_or_default())
    }

    pub(super) fn wrong(&self, key: Key, problem: impl Display) -> Failure {
        key.wrong(self.path, problem)
    }

    fn unknown_key(&self, name: &str, known: &[Key]) -> Failure {
        let likeness = |key: &&Key| strsim::jaro_winkler(key.name, &name.to_lowercase());
        let nearest = known.iter().max_by(|a, b| likeness(a).total_cmp(&likeness(b)));
        let fix = match nearest.filter(|key| likeness(key) > 0.8) {
            Some(key) => format!("write it as  {} = {}", key.name, key.example),
            None if self.values[name].is_table() => {
                "remove that heading, and put its keys at the top of the file".to_owned()
            }
            None => {
                let names: Vec<_> = known.iter().map(|key| key.name).collect();
                format!("remove it; the keys are {}", names.join(", "))
            }
        };
        Failure::new(Exit::Config, format_args!("{}: unknown key `{name}`.\nFix: {fix}", self.path.display()))
    }
}

impl Key {
    pub(super) fn wrong(self, path: &Path, problem: impl Display) -> Failure {
        let Self { name, example } = self;
        let message =
            format!("{}: key `{name}`: {problem}.\nFix: write it as  {name} = {example}", path.display());
        Failure::new(Exit::Config, message)
    }
}

fn syntax_error(path: &Path, text: &str, error: &toml::de::Error, known: &[Key]) -> Failure {
    let before = text.get(..error.span().map_or(0, |span| span.start)).unwrap_or_default();
    let number = before.matches('\n').count() + 1;
    let line = text.lines().nth(number - 1).unwrap_or_default().trim();
    let name = line.split(['=', ':', ' ', '\u{a0}']).next().unwrap_or_default();
    let fix = match known.iter().find(|key| key.name == name) {
        Some(key) => format!("write it once, as  {} = {}", key.name, key.example),
        None => {
            "write each line as  key = \"value\"  with straight quotes, and start comments with #".to_owned()
        }
    };
    let line = line.replace('\u{a0}', "<no-break space>");
    let message = format!("{}, line {number}: {}.\n  {line}\nFix: {fix}", path.display(), error.message());
    Failure::new(Exit::Config, message)
}

pub(super) fn text(value: &Value) -> Result<&str, String> {
    match value.as_str().map(str::trim) {
        Some("") => Err("it is empty".to_owned()),
        Some(text) => Ok(text),
        None => Err(format!("{value} is not text in quotes")),
    }
}
