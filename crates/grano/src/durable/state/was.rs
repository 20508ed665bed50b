//! One place in a record, as it was with and without its unknown parts.

use super::tree::Tree;
use crate::codec::outline::Form;

#[derive(Clone, Copy)]
pub struct Was<'t, 'a> {
    pub full: &'t Tree<'a>,
    pub known: &'t Tree<'a>,
}

impl<'t, 'a> Was<'t, 'a> {
    pub fn has_unknown(self) -> bool {
        self.full.hash != self.known.hash
    }

    /// A list's items, or a map's known values. Each has its key, or itself if it is an item.
    pub fn parts(self) -> Vec<(&'t Tree<'a>, Self)> {
        if self.full.is_caught {
            return Self { full: self.known, ..self }.parts();
        }
        if !self.known.is_map() {
            let items = self.full.parts.iter().filter(|item| !self.leaves_out(item)).zip(&self.known.parts);
            return items.map(|(full, known)| (known, Self { full, known })).collect();
        }
        let full = self.full.by_key();
        let was = |key: &Tree<'_>, known| Self { full: full.get(&key.hash).copied().unwrap_or(known), known };
        self.known.entries().map(|(key, known)| (key, was(key, known))).collect()
    }

    /// Whether loading has left this item out of the list.
    pub fn leaves_out(self, item: &Tree<'_>) -> bool {
        item.is_caught && self.full.parts.len() > self.known.parts.len()
    }

    /// A struct's unknown fields, or the entries that loading has left out of a map.
    pub fn extra(self) -> Vec<(&'t Tree<'a>, &'t Tree<'a>)> {
        if !self.known.is_map() || self.full.is_caught || !self.has_unknown() {
            return Vec::new();
        }
        let known = self.known.by_key();
        let is_extra = |key: &Tree<'_>, value: &Tree<'_>| {
            !known.contains_key(&key.hash) && (self.known.is_struct() || value.is_caught)
        };
        self.full.entries().filter(|(key, value)| is_extra(key, value)).collect()
    }

    /// The name of an unknown part of it.
    pub fn name(self) -> String {
        match (self.extra().first(), self.parts().into_iter().find(|(_, part)| part.has_unknown())) {
            (Some((key, _)), _) => key.name(),
            (None, Some((key, part))) if part.known.is_float() => {
                format!("the digits of {}", key.text().unwrap_or("a number"))
            }
            (None, Some((_, part))) => part.name(),
            (None, None) if self.known.is_float() => "the digits of a number".to_owned(),
            (None, None) => self.full.parts.iter().find(|part| part.is_caught).unwrap_or(self.full).name(),
        }
    }

    /// Whether it has an unknown part that no method can remove, being in no `Option` and no member of a collection.
    pub fn has_fixed_unknown(self) -> bool {
        self.has_unknown()
            && self.known.container.is_none_or(|container| {
                let holds_one = || self.parts().into_iter().any(|(_, part)| part.has_fixed_unknown());
                !container.is_optional
                    && match container.form {
                        Form::Struct | Form::OpenStruct | Form::Tuple => {
                            !self.extra().is_empty() || holds_one()
                        }
                        _ => self.full.parts.len() > self.known.parts.len(),
                    }
            })
    }
}
