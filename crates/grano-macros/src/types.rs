//! Questions about types that can be answered from their spelling alone.

use quote::ToTokens;
use syn::visit::Visit;
use syn::visit_mut::{self, VisitMut};
use syn::{GenericArgument, PathArguments, Type, parse_quote};

/// Sees through parentheses, and through the invisible group around a `macro_rules!` fragment.
pub fn bare(ty: &Type) -> &Type {
    match ty {
        Type::Group(group) => bare(&group.elem),
        Type::Paren(paren) => bare(&paren.elem),
        other => other,
    }
}

/// The last name in a type's path and its type arguments: `a::B<C, D>` gives `("B", [C, D])`.
pub fn split(ty: &Type) -> Option<(String, Vec<&Type>)> {
    let Type::Path(path) = bare(ty) else { return None };
    let last = path.path.segments.last()?;
    let mut types = Vec::new();
    if let PathArguments::AngleBracketed(arguments) = &last.arguments {
        types.extend(arguments.args.iter().filter_map(|argument| match argument {
            GenericArgument::Type(ty) => Some(ty),
            _ => None,
        }));
    }
    Some((last.ident.to_string(), types))
}

/// The `T` in `name<T>`.
pub fn inside<'a>(ty: &'a Type, name: &str) -> Option<&'a Type> {
    match split(ty)? {
        (found, arguments) if found == name && arguments.len() == 1 => Some(arguments[0]),
        _ => None,
    }
}

pub fn is_named(ty: &Type, name: &str) -> bool {
    matches!(bare(ty), Type::Path(path) if path.path.is_ident(name))
}

/// Whether this is `Vec<u8>` or `&[u8]`, which travel as one byte string.
pub fn is_bytes(ty: &Type) -> bool {
    inside(&owned(ty), "Vec").is_some_and(|item| is_named(item, "u8"))
}

/// The type that the other side of a call sees: `&str` is `String`, `&[T]` is `Vec<T>`, `&T` is `T`.
pub fn owned(ty: &Type) -> Type {
    struct Own;
    impl VisitMut for Own {
        fn visit_type_mut(&mut self, ty: &mut Type) {
            while let Type::Reference(reference) = ty {
                *ty = match bare(&reference.elem) {
                    Type::Slice(syn::TypeSlice { elem, .. }) => parse_quote!(::std::vec::Vec<#elem>),
                    text if is_named(text, "str") => parse_quote!(::std::string::String),
                    other => other.clone(),
                };
            }
            visit_mut::visit_type_mut(self, ty);
        }
    }
    let mut ty = ty.clone();
    Own.visit_type_mut(&mut ty);
    ty
}

/// Whether it names a lifetime, as `View<'_>` does.
pub fn has_lifetime(ty: &Type) -> bool {
    struct Find(bool);
    impl Visit<'_> for Find {
        fn visit_lifetime(&mut self, _: &syn::Lifetime) {
            self.0 = true;
        }
    }
    let mut find = Find(false);
    find.visit_type(ty);
    find.0
}

/// Gives a name to each `'_`, which cannot stand in an `impl Trait`.
pub fn with_lifetime(ty: &Type, name: syn::Lifetime) -> Type {
    struct Name(syn::Lifetime);
    impl VisitMut for Name {
        fn visit_lifetime_mut(&mut self, lifetime: &mut syn::Lifetime) {
            if lifetime.ident == "_" {
                *lifetime = self.0.clone();
            }
        }
    }
    let mut ty = ty.clone();
    Name(name).visit_type_mut(&mut ty);
    ty
}

/// Spells out `Self`, which would mean something else in the generated items.
pub struct SpellOutSelf<'a>(pub &'a Type);

impl VisitMut for SpellOutSelf<'_> {
    fn visit_type_mut(&mut self, ty: &mut Type) {
        if is_named(ty, "Self") {
            *ty = self.0.clone();
        } else {
            visit_mut::visit_type_mut(self, ty);
        }
    }
}

pub fn without_self(ty: &Type, own: &Type) -> Type {
    let mut ty = ty.clone();
    SpellOutSelf(own).visit_type_mut(&mut ty);
    ty
}

/// The first type within `ty`, itself included, that `wanted` accepts.
pub fn find(ty: &Type, wanted: fn(&Type) -> bool) -> Option<&Type> {
    struct Find<'a> {
        wanted: fn(&Type) -> bool,
        found: Option<&'a Type>,
    }
    impl<'a> Visit<'a> for Find<'a> {
        fn visit_type(&mut self, ty: &'a Type) {
            if (self.wanted)(ty) {
                self.found.get_or_insert(ty);
            }
            syn::visit::visit_type(self, ty);
        }
    }
    let mut find = Find { wanted, found: None };
    find.visit_type(ty);
    find.found
}

/// The type as a programmer would write it.
pub fn spell(ty: &Type) -> String {
    const TIGHT: [(&str, &str); 9] = [
        (":: std :: vec :: ", ""),
        (":: std :: string :: ", ""),
        (" :: ", "::"),
        (" <", "<"),
        ("< ", "<"),
        (" >", ">"),
        (" ,", ","),
        (" ;", ";"),
        ("& ", "&"),
    ];
    TIGHT.iter().fold(ty.to_token_stream().to_string(), |text, (loose, tight)| text.replace(loose, tight))
}
