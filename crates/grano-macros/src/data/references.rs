//! What the derive shows the cycle collector, so that the type needs no `Trace`.

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use serde_derive_internals::ast::{self, Container, Field};
use syn::spanned::Spanned;
use syn::{DeriveInput, Result, Type, parse_quote};

use super::fields::Kind;
use super::{local, pattern, variants};
use crate::trace::{self, Walk};
use crate::types;

/// The body of `show_references`, and items that do not compile if a field that is not data hides references.
pub fn show(it: &Container, input: &DeriveInput, is_serde: bool) -> Result<(TokenStream, TokenStream)> {
    if is_serde {
        return Ok(Default::default());
    }
    let mut walk = Walk::default();
    let mut arm = |path: TokenStream, fields: &[Field]| {
        let visits = fields.iter().enumerate().map(|(index, field)| {
            let (ty, local) = (field.ty, local(index, field));
            Ok(match (unwritten(field, &quote!(#local))?, Kind::of(field)?) {
                _ if trace::is_skipped(field.original)? => quote!(tracer.skip();),
                (Some((ty, value)), _) => walk.visit(ty, value),
                (_, Kind::Data | Kind::Flattened) => {
                    let tracer = quote!(tracer);
                    quote_spanned!(ty.span()=> <#ty as __g::Data>::show_references(#local, #tracer);)
                }
                _ => quote!(),
            })
        });
        let (bind, visits) = (pattern(&path, fields), visits.collect::<Result<TokenStream>>()?);
        Ok(quote!(#bind => { #visits }))
    };
    let arms = match &it.data {
        ast::Data::Struct(_, fields) => arm(quote!(Self), fields)?,
        ast::Data::Enum(all) => {
            let sent = all.iter().filter(|variant| !variants::is_skipped(variant));
            sent.map(|ast::Variant { ident, fields, .. }| arm(quote!(Self::#ident), fields))
                .collect::<Result<_>>()?
        }
    };
    let (name, arguments) = (&input.ident, input.generics.split_for_impl().1);
    Ok((
        quote!(match self { #arms _ => tracer.skip() }),
        walk.checks(&input.generics, &parse_quote!(#name #arguments)),
    ))
}

/// An expression that says whether a field that is not data may hold references.
pub fn in_unwritten(fields: &[Field]) -> Result<TokenStream> {
    let mut walk = Walk::default();
    for field in fields {
        if let Some((ty, value)) = unwritten(field, &quote!())?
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
        Kind::Unsaved => types::inside(field.ty, "Unsaved").map(|ty| (ty, quote!((&#value.0)))),
        Kind::Skipped if types::inside(field.ty, "PhantomData").is_none() => Some((field.ty, value.clone())),
        _ => None,
    })
}
