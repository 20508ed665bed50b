//! What the bytes of a value do not say about its arrays and maps, noted while they are written.

use std::any::type_name;
use std::hash::{BuildHasher, Hash};

use foldhash::quality::FixedState;

#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    Struct,
    /// A struct that names its fields as it goes, such as one with a flattened field.
    OpenStruct,
    /// A collection, or the one entry that names an enum's variant.
    Map,
    Tuple,
    /// A collection that keeps its items in the order given.
    List,
    /// The same, but made for taking from one end and adding to the other.
    Queue,
    /// Any other collection.
    Set,
}

impl Form {
    pub fn of_collection<C>() -> Self {
        const FORMS: [(&str, Form); 3] = [
            ("[", Form::List),
            ("alloc::vec::Vec<", Form::List),
            ("alloc::collections::vec_deque::VecDeque<", Form::Queue),
        ];
        let name = type_name::<C>().trim_start_matches('&');
        FORMS.iter().find(|(start, _)| name.starts_with(start)).map_or(Self::Set, |(_, form)| *form)
    }
}

#[derive(Clone, Copy)]
pub struct Container {
    pub form: Form,
    /// It is what a `Some` holds.
    pub is_optional: bool,
    /// The same for structs of one type, and for one variant of a tagged or untagged enum.
    pub kind: u64,
    /// A struct's name, or its variant's.
    pub name: &'static str,
}

#[derive(Default)]
pub struct Outline {
    /// In the order in which they start.
    pub containers: Vec<Container>,
    /// The fields that a `skip_serializing_if` has left out, each with the index of its container.
    pub skipped: Vec<(usize, &'static str)>,
}

impl Outline {
    #[inline(never)]
    pub(super) fn open(&mut self, form: Form) -> usize {
        self.containers.push(Container { form, is_optional: false, kind: 0, name: "" });
        self.containers.len() - 1
    }

    /// Adds something that tells this kind of container from others.
    #[inline(never)]
    pub(super) fn name(&mut self, container: usize, name: impl Hash) {
        let kind = &mut self.containers[container].kind;
        *kind = FixedState::default().hash_one((*kind, name));
    }

    /// Notes a value that has been written, if it is an enum's tag. serde passes those as no field's value is passed.
    #[inline(never)]
    pub(super) fn value(&mut self, container: usize, is_first: bool, type_name: &str, bytes: &[u8]) {
        let may_have_tag = match self.containers[container].form {
            Form::Struct => is_first,
            form => form == Form::OpenStruct,
        };
        if may_have_tag && (type_name == "str" || type_name.ends_with("::AdjacentlyTaggedEnumVariant")) {
            self.name(container, bytes);
        }
    }

    pub(super) fn skip(&mut self, container: usize, field: &'static str) {
        self.name(container, field);
        self.skipped.push((container, field));
    }
}
