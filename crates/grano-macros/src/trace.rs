//! `#[derive(Trace)]`.
//!
//! The derive walks into the standard containers by their spelling, so that a
//! `HashMap<Uuid, Ref<Doc>>` works although `Uuid` knows nothing of `Trace`.

use proc_macro2::TokenStream;
use quote::{format_ident, quote, quote_spanned};
use syn::spanned::Spanned;
use syn::visit_mut::VisitMut;
use syn::{
    Data, DeriveInput, Error, Field, Fields, GenericParam, Generics, Ident, Result, Type, TypeParamBound,
    parse_quote,
};

use crate::types;

const CONTAINERS: [&str; 11] = [
    "BTreeSet",
    "BinaryHeap",
    "Box",
    "HashSet",
    "LinkedList",
    "Mutex",
    "OnceLock",
    "Option",
    "RwLock",
    "Vec",
    "VecDeque",
];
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
    let (name, holds) = (&input.ident, walk.holds_references());
    let (params, arguments, bounds) = input.generics.split_for_impl();
    let own = parse_quote!(#name #arguments);
    let checks = walk.checks(&input.generics, &own);
    Ok(quote! {
        #checks

        #[automatically_derived]
        #[allow(unused, clippy::all)]
        impl #params ::grano::Trace for #name #arguments #bounds {
            fn holds_references() -> bool {
                #holds
            }

            fn trace(&self, tracer: &mut ::grano::Tracer<'_>) {
                match *self { #(#arms)* }
            }
        }
    })
}

/// An expression whose type says whether `ty` implements `Trace`, or derives `Data`.
pub fn strategy(ty: &Type) -> TokenStream {
    quote!(({
        use ::grano::glue::{DerivedData as _, Untraceable as _};
        ::grano::glue::Probe::<#ty>::NEW.strategy()
    }))
}

/// An item that does not compile if `ty` holds references and has no `Trace`. `own` is what `Self` means.
pub fn require_seen(ty: &Type, unseen_in: &str, generics: &Generics, own: &Type) -> TokenStream {
    let (span, ty) = (ty.span(), types::without_self(ty, own));
    let (strategy, unseen_in) = (strategy(&ty), Ident::new(unseen_in, span));
    let mut generics = generics.clone();
    types::SpellOutSelf(own).visit_generics_mut(&mut generics);
    // Whatever ends up in an object is all of these.
    generics.lifetimes_mut().for_each(|param| param.bounds.push(parse_quote!('static)));
    for param in generics.type_params_mut() {
        param.bounds.extend::<[TypeParamBound; 3]>([
            parse_quote!(::core::marker::Send),
            parse_quote!(::core::marker::Sync),
            parse_quote!('static),
        ]);
    }
    let arguments = generics.params.iter().filter_map(|param| match param {
        GenericParam::Type(param) => Some(&param.ident),
        GenericParam::Const(param) => Some(&param.ident),
        GenericParam::Lifetime(_) => None,
    });
    let mut asking = generics.clone();
    asking.params.push(parse_quote!(__Asking));
    let hiding = parse_quote!(::grano::glue::Code: ::grano::glue::Purpose<Is = __Asking>);
    asking.make_where_clause().predicates.push(hiding);
    let ((params, _, bounds), (asking, _, hiding)) = (generics.split_for_impl(), asking.split_for_impl());
    let ask = quote_spanned!(span=> ::grano::glue::require_no_references(__unseen::<#(#arguments),*>()));
    // Two functions, because where references are not `Send` the type might not even be well formed.
    quote! {
        #[allow(unused, clippy::all)]
        const _: () = {
            fn __unseen #params() -> impl ::core::marker::Sized #bounds { #strategy.#unseen_in::<#ty>() }
            fn __ask #asking() #hiding { #ask }
        };
    }
}

#[derive(Default)]
pub struct Walk {
    innermost: Vec<Type>,
    /// For each innermost type, an expression that says whether it may hold references.
    holds: Vec<TokenStream>,
}

impl Walk {
    /// An expression that says whether anything visited may hold references.
    pub fn holds_references(&self) -> TokenStream {
        let holds = &self.holds;
        quote!(false #(|| #holds)*)
    }

    /// The types that were found inside the standard containers.
    pub fn innermost_types(&self) -> &[Type] {
        &self.innermost
    }

    /// Items that do not compile if anything visited hides references.
    pub fn checks(&self, generics: &Generics, own: &Type) -> TokenStream {
        self.innermost.iter().map(|ty| require_seen(ty, "unseen_in_field", generics, own)).collect()
    }

    fn arm(&mut self, path: TokenStream, fields: &Fields) -> Result<TokenStream> {
        let (mut bindings, mut visits) = (Vec::new(), Vec::new());
        for (position, (field, member)) in fields.iter().zip(fields.members()).enumerate() {
            if is_skipped(field)? {
                visits.push(quote!(tracer.skip();));
            } else {
                let local = format_ident!("field{position}");
                bindings.push(quote!(#member: ref #local));
                visits.push(self.visit(&field.ty, quote!(#local)));
            }
        }
        Ok(quote!(#path { #(#bindings,)* .. } => { #(#visits)* }))
    }

    /// Statements that trace `value`, a reference to a `ty`.
    pub fn visit(&mut self, ty: &Type, value: TokenStream) -> TokenStream {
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
                let (holds, visit) = (&self.holds[known..], quote!(|key, entry| { #key #entry }));
                let each =
                    quote_spanned!(ty.span()=> let map = #value; ::grano::glue::Entries::each(map, #visit););
                return quote!(if false #(|| #holds)* { #each });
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
        self.innermost.push(ty.clone());
        quote!(#strategy.trace_field::<#ty>(#value, tracer);)
    }
}

pub fn is_skipped(field: &Field) -> Result<bool> {
    let mut skipped = false;
    for attr in field.attrs.iter().filter(|attr| attr.path().is_ident("trace")) {
        attr.parse_nested_meta(|option| {
            skipped = option.path.is_ident("skip");
            if skipped { Ok(()) } else { Err(option.error("the only option is `#[trace(skip)]`")) }
        })?;
    }
    Ok(skipped)
}
