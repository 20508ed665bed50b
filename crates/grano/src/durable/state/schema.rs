//! What a saved type writes, as the ledger keeps it, so that a later program can tell what has changed.

use std::collections::{BTreeMap, HashMap, HashSet};

use serde::{Deserialize, Serialize};

use crate::data::shape::{FLOAT, Heads, INTEGER, Part, Role, Shape};

/// A type's shapes, with its own first. It holds no name that is not in the bytes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Schema(Vec<Node>);

#[derive(Clone, Serialize, Deserialize)]
struct Node {
    form: String,
    heads: Heads,
    parts: BTreeMap<String, (Role, usize)>,
}

/// Their items can be read as each other's, and their blank is to have none.
const COLLECTIONS: [&str; 5] = ["array", "list", "set", "map", "table"];

impl Schema {
    /// What a type writes. Fails with the name of a field that would not come back.
    pub fn of(shape: &'static Shape) -> Result<Self, &'static str> {
        let mut schema = Self::default();
        schema.add(shape, &mut HashMap::new(), false).map(|_| schema)
    }

    /// What a migration reads: also former names and removed fields.
    pub fn read_by(shape: &'static Shape) -> Self {
        let mut schema = Self::default();
        schema.add(shape, &mut HashMap::new(), true).expect("only writing refuses a field");
        schema
    }

    fn add(
        &mut self,
        shape: &'static Shape,
        seen: &mut HashMap<*const Shape, usize>,
        is_reading: bool,
    ) -> Result<usize, &'static str> {
        let index = *seen.entry(shape).or_insert(self.0.len());
        if index < self.0.len() {
            return Ok(index);
        }
        self.0.push(Node { form: shape.form.into(), heads: shape.heads, parts: BTreeMap::new() });
        let mut pieces = vec![shape];
        while let Some(piece) = pieces.pop() {
            pieces.extend(piece.inline);
            for &Part { name, aliases, role, shape } in piece.parts {
                match role {
                    Role::Removed if !is_reading => continue,
                    Role::Skipped if !is_reading => return Err(name),
                    _ => {}
                }
                let part = self.add(shape(), seen, is_reading)?;
                let former =
                    aliases.iter().filter(|_| is_reading).map(|&alias| (alias.into(), (Role::Removed, part)));
                self.0[index].parts.extend(former.chain([(name.into(), (role, part))]));
            }
        }
        Ok(index)
    }

    /// Where a migration that reads `new` could miss what this schema has stored.
    pub fn loss_to(&self, new: &'static Shape) -> Option<Loss> {
        let (mut pairs, mut seen) = (vec![(0, new, String::new())], HashSet::new());
        while let Some((index, mut new, path)) = pairs.pop() {
            let Some(old) = self.0.get(index) else { break };
            if new.is("option") && old.form != "option" {
                new = (new.parts[0].shape)();
            }
            for (name, &(role, inner)) in &old.parts {
                let (path, part) = (child(&path, name), find(new, name).filter(|_| old.is_like(new)));
                match part {
                    Some(part) if part.role == Role::Removed => continue,
                    None if new.is("struct") && old.is_like(new) => return Some(Loss::Unnamed(path)),
                    // The trial refuses an object that has it.
                    None if new.is(&old.form) => continue,
                    _ => {}
                }
                let is = part.map_or(Shape::OPAQUE, |part| (part.shape)());
                if role == Role::Blank
                    && !(self.0[inner].is_like(is) && part.is_some_and(|part| part.role == role))
                {
                    return Some(Loss::Blank(path));
                }
                pairs.extend(seen.insert((inner, &raw const *is)).then_some((inner, is, path)));
            }
        }
        None
    }

    pub fn compare(&self, old: &Self) -> Difference {
        let (mut pairs, mut seen) = (vec![(0, 0, String::new())], HashSet::new());
        let (mut has_more, mut lacked) = (false, None);
        while let Some((new_index, old_index, path)) = pairs.pop() {
            let (new, old) = (&self.0[new_index], &old.0[old_index]);
            if new.form != old.form {
                return Difference::Changed(path);
            }
            for name in new.parts.keys().chain(old.parts.keys()) {
                let path = child(&path, name);
                match (new.parts.get(name), old.parts.get(name)) {
                    (Some((Role::Blank | Role::Variant, _)), None) => has_more = true,
                    (None, Some((Role::Blank | Role::Variant, _))) => lacked = Some(path),
                    (Some(new), Some(old)) if new.0 == old.0 => {
                        pairs.extend(seen.insert((new.1, old.1)).then_some((new.1, old.1, path)));
                    }
                    _ => return Difference::Changed(path),
                }
            }
        }
        match (has_more, lacked) {
            (false, _) => Difference::NoWider,
            (true, None) => Difference::Wider,
            // It may be a rename.
            (true, Some(path)) => Difference::Changed(path),
        }
    }
}

/// Each has the path of a field.
pub enum Loss {
    /// It would be carried unseen, though it may only have been renamed.
    Unnamed(String),
    /// It is left out while it is blank, and that would be read as another value.
    Blank(String),
}

/// How a schema stands to another, in blank fields and variants.
pub enum Difference {
    /// It is the same, or has fewer, as after a rollback.
    NoWider,
    Wider,
    /// It differs in another way at this path.
    Changed(String),
}

impl Node {
    fn is_like(&self, other: &Shape) -> bool {
        other.is(&self.form)
            || (other.heads | self.heads) & !(INTEGER | FLOAT) == 0
            || [other.form, &self.form].iter().all(|form| COLLECTIONS.iter().any(|it| form.starts_with(it)))
    }
}

fn child(path: &str, name: &str) -> String {
    format!("{path}.{name}")
}

fn find<'a>(shape: &'a Shape, name: &str) -> Option<&'a Part> {
    let own = shape.parts.iter().find(|part| part.name == name || part.aliases.contains(&name));
    own.or_else(|| shape.inline.iter().find_map(|inner| find(inner, name)))
}
