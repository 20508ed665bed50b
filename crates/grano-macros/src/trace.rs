//! `#[derive(Trace)]`.
//!
//! The derive walks into the standard containers by their spelling, so that a
//! `HashMap<Uuid, Ref<Doc>>` works although `Uuid` knows nothing of `Trace`.

use proc_macro2::TokenStream;
use quote::{format_ident, quote, quote_spanned};
use syn::spanned::Spanned;
use syn::{Data, DeriveInput, Error, Field, Fields, Result, Type, parse_quote};

use crate::types;

const CONTAINERS: [&str; 9] =
    ["BTreeSet", "Box", "HashSet", "LinkedList", "Mutex", "Option", "RwLock", "Vec", "VecDeque"];
const MAPS: [&str; 2] = ["BTreeMap", "HashMap"];

pub fn expand(mut input: DeriveInput) -> Result<TokenStream> {
    let mut walk = Walk::default();
    let arms = match &input.data {
        Data::Struct(data) => vec![walk.arm(quote!(Self), &data.fields)?],
        Data::Enum(data) => {
            let arm = |syn::Variant { ident, fields, .. }: &_| walk.arm(quote!(Self::#ident), fields);
            data.variants.iter().map(arm).collect::<Result<_>>()?
        }
        Data::Union(_) => {
            return Err(Error::new_spanned(&input.ident, "a union cannot be traced: use an enum"));
        }
    };
    for param in input.generics.type_params_mut() {
        param.bounds.push(parse_quote!(::grano::Trace));
    }
    let (name, holds) = (&input.ident, walk.holds);
    let (params, arguments, bounds) = input.generics.split_for_impl();
    Ok(quote! {
        #[automatically_derived]
        #[allow(unused, clippy::all)]
        impl #params ::grano::Trace for #name #arguments #bounds {
            fn holds_references() -> bool {
                false #(|| #holds)*
            }

            fn trace(&self, tracer: &mut ::grano::Tracer<'_>) {
                match *self { #(#arms)* }
            }
        }
    })
}

/// An expression whose type says whether `ty` implements `Trace`.
pub fn strategy(ty: &Type) -> TokenStream {
    quote!(({
        use ::grano::glue::Untraceable as _;
        ::grano::glue::Probe::<#ty>::NEW.strategy()
    }))
}

#[derive(Default)]
struct Walk {
    /// For each innermost type, an expression that says whether it may hold references.
    holds: Vec<TokenStream>,
}

impl Walk {
    fn arm(&mut self, path: TokenStream, fields: &Fields) -> Result<TokenStream> {
        let (mut bindings, mut visits) = (Vec::new(), Vec::new());
        for (position, (field, member)) in fields.iter().zip(fields.members()).enumerate() {
            if !is_skipped(field)? {
                let local = format_ident!("field{position}");
                bindings.push(quote!(#member: ref #local));
                visits.push(self.visit(&field.ty, quote!(#local)));
            }
        }
        Ok(quote!(#path { #(#bindings,)* .. } => { #(#visits)* }))
    }

    /// Statements that trace `value`, a reference to a `ty`.
    fn visit(&mut self, ty: &Type, value: TokenStream) -> TokenStream {
        let item = match (types::bare(ty), types::split(ty)) {
            (Type::Tuple(tuple), _) => {
                let indices = (0..).map(syn::Index::from);
                return tuple
                    .elems
                    .iter()
                    .zip(indices)
                    .map(|(ty, at)| self.visit(ty, quote!((&#value.#at))))
                    .collect();
            }
            (Type::Array(syn::TypeArray { elem, .. }) | Type::Slice(syn::TypeSlice { elem, .. }), _) => {
                &**elem
            }
            (_, Some((name, inner))) if CONTAINERS.contains(&name.as_str()) && !inner.is_empty() => inner[0],
            (_, Some((name, inner))) if MAPS.contains(&name.as_str()) && inner.len() >= 2 => {
                let known = self.holds.len();
                let (key, entry) = (self.visit(inner[0], quote!(key)), self.visit(inner[1], quote!(entry)));
                let holds = &self.holds[known..];
                return quote!(if false #(|| #holds)* { for (key, entry) in #value.iter() { #key #entry } });
            }
            _ => return self.innermost(ty, &value),
        };
        let known = self.holds.len();
        let visit = self.visit(item, quote!(item));
        let holds = &self.holds[known..];
        quote!(if false #(|| #holds)* { ::grano::glue::Contents::each(#value, |item| { #visit }); })
    }

    fn innermost(&mut self, ty: &Type, value: &TokenStream) -> TokenStream {
        let strategy = strategy(ty);
        self.holds.push(quote!(#strategy.field_holds_references::<#ty>()));
        let trace = quote_spanned!(ty.span()=> trace_field::<#ty>);
        quote!(#strategy.#trace(#value, tracer);)
    }
}

fn is_skipped(field: &Field) -> Result<bool> {
    let mut skipped = false;
    for attr in field.attrs.iter().filter(|attr| attr.path().is_ident("trace")) {
        attr.parse_nested_meta(|option| {
            skipped = option.path.is_ident("skip");
            if skipped { Ok(()) } else { Err(option.error("the only option is `#[trace(skip)]`")) }
        })?;
    }
    Ok(skipped)
}
