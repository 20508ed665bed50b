//! An ordered map that keeps a lone entry in place. Most gates have one row, and a tree's first node takes 300 bytes.

use std::collections::BTreeMap;

#[derive(Default)]
pub(super) enum Few<K, V> {
    #[default]
    None,
    One(K, V),
    /// Never empty.
    Many(BTreeMap<K, V>),
}

impl<K: Ord, V> Few<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        match self {
            Self::One(own, value) if own == key => Some(value),
            Self::Many(map) => map.get(key),
            _ => None,
        }
    }

    pub fn insert(&mut self, key: K, value: V) {
        *self = match std::mem::take(self) {
            Self::One(own, other) if own != key => Self::Many([(own, other), (key, value)].into()),
            Self::Many(mut map) => {
                map.insert(key, value);
                Self::Many(map)
            }
            _ => Self::One(key, value),
        };
    }

    pub fn remove(&mut self, key: &K) {
        let is_empty = match self {
            Self::None => true,
            Self::One(own, _) => own == key,
            Self::Many(map) => map.remove(key).is_some() && map.is_empty(),
        };
        if is_empty {
            *self = Self::None;
        }
    }

    /// In the order of their keys.
    pub fn values(&self) -> impl Iterator<Item = &V> {
        let (one, many) = match self {
            Self::None => (None, None),
            Self::One(_, value) => (Some(value), None),
            Self::Many(map) => (None, Some(map.values())),
        };
        one.into_iter().chain(many.into_iter().flatten())
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        matches!(self, Self::None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_agrees_with_a_tree_after_any_five_changes() {
        for mut changes in 0..6usize.pow(5) {
            let (mut few, mut tree) = (Few::default(), BTreeMap::new());
            for value in 0..5 {
                let key = changes % 3;
                if changes % 6 < 3 {
                    few.insert(key, value);
                    tree.insert(key, value);
                } else {
                    few.remove(&key);
                    tree.remove(&key);
                }
                changes /= 6;
                assert!(few.values().eq(tree.values()) && few.is_empty() == tree.is_empty());
                assert!((0..3).all(|key| few.get(&key) == tree.get(&key)));
            }
        }
    }
}
