//! What a generic type's parameters must be.

use quote::{ToTokens, quote};
use serde_derive_internals::ast::{self, Container};
use serde_derive_internals::attr::Default;
use syn::visit::{self, Visit};
use syn::{Generics, Result, Type, TypeParamBound, TypePath, WherePredicate, parse_quote};

use super::fields::Kind;
use super::variants;
use crate::types;

/// The generics of the impls for writing, and of those for reading.
pub fn of(it: &Container, is_serde: bool) -> Result<(Generics, Generics)> {
    let (mut both, mut writes, mut reads) = (Vec::<WherePredicate>::new(), Vec::new(), Vec::new());
    let by_serde = quote!(__g::serde::Serialize + for<'__any> __g::serde::Deserialize<'__any>);
    let fields = match &it.data {
        _ if is_serde => Vec::new(),
        ast::Data::Struct(_, fields) => fields.iter().collect(),
        ast::Data::Enum(all) => {
            all.iter().filter(|it| !variants::is_skipped(it)).flat_map(|it| &it.fields).collect()
        }
    };
    let is_generic = it.generics.type_params().next().is_some();
    if is_serde && is_generic {
        both.push(parse_quote!(Self: #by_serde + __g::serde::Comparable));
    }
    if is_generic && matches!(it.attrs.default(), Default::Default) {
        both.push(parse_quote!(Self: ::core::default::Default));
    }
    // A table's rows are not in the reader's input, so they cannot borrow from it.
    let mut tables = Tables { keys: Vec::new(), used: Used { generics: it.generics, found: Vec::new() } };
    fields.iter().for_each(|field| tables.visit_type(field.ty));
    both.extend(tables.keys.iter().map(|key| parse_quote!(#key: ::core::cmp::Ord + ::core::clone::Clone)));
    both.extend(tables.used.found.iter().map(|used| parse_quote!(#used: ::grano::OwnedData)));
    // A second bound beside that one would be ambiguous.
    let is_owned =
        |used: &TypePath| tables.used.found.contains(&used) || is_declared_owned(it.generics, used);
    for field in fields {
        let (ty, kind) = (field.ty, Kind::of(field)?);
        let mut used = Used { generics: it.generics, found: Vec::new() };
        used.visit_type(ty);
        let (used, has_code) =
            (used.found, field.attrs.serialize_with().and(field.attrs.deserialize_with()).is_some());
        if !used.is_empty() && (matches!(field.attrs.default(), Default::Default) || kind == Kind::Unsaved) {
            both.push(parse_quote!(#ty: ::core::default::Default));
        }
        match kind {
            Kind::Data | Kind::Flattened | Kind::Removed => {
                writes.extend(used.iter().map(|used| -> WherePredicate { parse_quote!(#used: __g::Data) }));
                let may_borrow = used.iter().filter(|used| !is_owned(used));
                reads.extend(
                    may_borrow.map(|used| -> WherePredicate { parse_quote!(#used: __g::Read<'__de>) }),
                );
            }
            Kind::Serde if !used.is_empty() => {
                both.push(parse_quote!(#ty: __g::serde::Comparable));
                both.extend((!has_code).then(|| parse_quote!(#ty: #by_serde)));
            }
            _ => {}
        }
        if kind == Kind::Flattened && !used.is_empty() {
            writes.push(parse_quote!(#ty: __g::Fields));
            reads.push(parse_quote!(#ty: __g::ReadFields<'__de>));
        }
        // A view that borrows, as a result may, can be written though it cannot be read. A bound on a type that
        // holds this one would never be proved.
        let spelling = ty.to_token_stream().to_string();
        let recurs = spelling
            .split(|c: char| !c.is_alphanumeric() && c != '_')
            .any(|word| it.ident == word || word == "Self");
        match kind {
            Kind::Data if types::has_lifetime(ty) && !recurs => {
                reads.push(parse_quote!(#ty: __g::Read<'__de>))
            }
            Kind::Data | Kind::Flattened if types::has_lifetime(ty) => {
                let lifetimes = it.generics.lifetimes().map(|param| &param.lifetime);
                reads.push(parse_quote!('__de: #(#lifetimes)+*));
            }
            _ => {}
        }
    }
    let (mut writing, mut reading) = (it.generics.clone(), it.generics.clone());
    writing.make_where_clause().predicates.extend(both.iter().cloned().chain(writes));
    reading.make_where_clause().predicates.extend(both.into_iter().chain(reads));
    reading.params.insert(0, parse_quote!('__de));
    Ok((writing, reading))
}

fn is_declared_owned(generics: &Generics, used: &TypePath) -> bool {
    let inline = generics.type_params().filter(|it| used.path.is_ident(&it.ident)).flat_map(|it| &it.bounds);
    let apart =
        generics.where_clause.iter().flat_map(|it| &it.predicates).filter_map(|predicate| match predicate {
            WherePredicate::Type(it) if matches!(&it.bounded_ty, Type::Path(path) if path == used) => {
                Some(&it.bounds)
            }
            _ => None,
        });
    inline.chain(apart.flatten()).any(|bound| {
        matches!(bound, TypeParamBound::Trait(it) if it.path.segments.last().is_some_and(|last| last.ident == "OwnedData"))
    })
}

/// What a type's tables have of its parameters.
struct Tables<'a> {
    keys: Vec<&'a TypePath>,
    used: Used<'a>,
}

impl<'a> Visit<'a> for Tables<'a> {
    fn visit_type(&mut self, ty: &'a Type) {
        match types::split(ty) {
            Some((name, arguments)) if name == "Table" && arguments.len() == 2 => {
                let before = self.used.found.len();
                self.used.visit_type(arguments[0]);
                self.keys.extend(&self.used.found[before..]);
                self.used.visit_type(arguments[1]);
            }
            _ => visit::visit_type(self, ty),
        }
    }
}

/// The type parameters, and their associated types, that a type holds values of.
struct Used<'a> {
    generics: &'a Generics,
    found: Vec<&'a TypePath>,
}

impl<'a> Visit<'a> for Used<'a> {
    fn visit_type(&mut self, ty: &'a Type) {
        if ["Ref", "Promise", "PhantomData"].iter().any(|name| types::inside(ty, name).is_some()) {
            return;
        }
        match ty {
            Type::Path(path)
                if self.generics.type_params().any(|param| param.ident == path.path.segments[0].ident) =>
            {
                self.found.push(path);
            }
            _ => visit::visit_type(self, ty),
        }
    }
}
