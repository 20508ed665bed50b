//! What the derive shows the cycle collector, so that the type needs no `Trace`.

use proc_macro2::TokenStream;
use serde_derive_internals::ast::{self, Container, Field};
use syn::spanned::Spanned;
use syn::{DeriveInput, Result, Type, parse_quote};

use super::fields::Kind;
use super::{local, pattern, variants};
use crate::trace::{self, Walk};
use crate::types;

/// The name that [`Walk`]'s code uses.
pub fn tracer() -> syn::Ident {
    syn::Ident::new("tracer", proc_macro2::Span::call_site())
}

/// The body of `show_references`, and items that do not compile if a field that is not data hides references.
pub fn show(it: &Container, input: &DeriveInput, is_serde: bool) -> Result<(TokenStream, TokenStream)> {
    if is_serde {
        return Ok(Default::default());
    }
    let (mut walk, tracer) = (Walk::default(), tracer());
    let mut arm = |path: TokenStream, fields: &[Field]| {
        let visits = fields.iter().enumerate().map(|(index, field)| {
            let (ty, local) = (field.ty, local(index, field));
            Ok(match (unwritten(field, &code!(#local))?, Kind::of(field)?) {
                _ if trace::is_skipped(field.original)? => code!(#tracer.skip();),
                (Some((ty, value)), _) => walk.visit(ty, value),
                (_, Kind::Data | Kind::Flattened) => {
                    code_at!(ty.span()=> <#ty as __g::Data>::show_references(#local, #tracer);)
                }
                _ => code!(),
            })
        });
        let (bind, visits) = (pattern(&path, fields), visits.collect::<Result<TokenStream>>()?);
        Ok(code!(#bind => { #visits }))
    };
    let arms = match &it.data {
        ast::Data::Struct(_, fields) => arm(code!(Self), fields)?,
        ast::Data::Enum(all) => {
            let sent = all.iter().filter(|variant| !variants::is_skipped(variant));
            sent.map(|ast::Variant { ident, fields, .. }| arm(code!(Self::#ident), fields))
                .collect::<Result<_>>()?
        }
    };
    let (name, arguments) = (&input.ident, input.generics.split_for_impl().1);
    Ok((
        code!(match this { #arms _ => #tracer.skip() }),
        walk.checks(&input.generics, &parse_quote!(#name #arguments)),
    ))
}

/// The body of `refuse_plain_refs`.
pub fn refuse_plain(it: &Container, is_serde: bool) -> Result<TokenStream> {
    let fields: Vec<&Field> = match &it.data {
        _ if is_serde => Vec::new(),
        ast::Data::Struct(_, fields) => fields.iter().collect(),
        ast::Data::Enum(all) => {
            all.iter().filter(|variant| !variants::is_skipped(variant)).flat_map(|it| &it.fields).collect()
        }
    };
    let check = |field @ Field { ty, .. }: &Field| {
        let is_written = matches!(Kind::of(field)?, Kind::Data | Kind::Flattened);
        Ok(is_written.then(|| code_at!(ty.span()=> <#ty as __g::Data>::refuse_plain_refs::<__Saved>();)))
    };
    fields.into_iter().map(check).filter_map(Result::transpose).collect()
}

/// An expression that says whether a field that is not data may hold references.
pub fn in_unwritten(fields: &[Field]) -> Result<TokenStream> {
    let mut walk = Walk::default();
    for field in fields {
        if let Some((ty, value)) = unwritten(field, &code!())?
            && !trace::is_skipped(field.original)?
        {
            walk.visit(ty, value);
        }
    }
    Ok(walk.holds_references())
}

/// The type and the value of a field that need not be data.
fn unwritten<'a>(field: &Field<'a>, value: &TokenStream) -> Result<Option<(&'a Type, TokenStream)>> {
    Ok(match Kind::of(field)? {
        Kind::Unsaved => types::inside(field.ty, "Unsaved").map(|ty| (ty, code!((&#value.0)))),
        Kind::Skipped if types::inside(field.ty, "PhantomData").is_none() => Some((field.ty, value.clone())),
        _ => None,
    })
}
