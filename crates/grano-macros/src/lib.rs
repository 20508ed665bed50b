//! The macros behind `#[grano::object]`, `#[derive(grano::Data)]` and `#[derive(grano::Trace)]`.
//!
//! Use them through the `grano` crate, where they are documented.

mod data;
mod dispatch;
mod interface;
mod method;
mod object;
mod returned;
mod roles;
mod trace;
mod types;

use proc_macro::TokenStream;

/// Makes the methods of an `impl` block or a trait callable through a `Ref`.
#[proc_macro_attribute]
pub fn object(options: TokenStream, item: TokenStream) -> TokenStream {
    let item = proc_macro2::TokenStream::from(item);
    object::expand(options.into(), item.clone())
        .unwrap_or_else(|error| {
            // Keeping the item spares the user a cascade of errors about what it defined.
            let (error, item) = (error.into_compile_error(), object::without_marks(item));
            quote::quote!(#error #item)
        })
        .into()
}

/// Lets a type be sent and saved, and lets the cycle collector see the references in it.
#[proc_macro_derive(Data, attributes(data, serde, trace))]
pub fn derive_data(item: TokenStream) -> TokenStream {
    data::expand(&syn::parse_macro_input!(item)).unwrap_or_else(syn::Error::into_compile_error).into()
}

/// Lets the cycle collector see the references in a type's fields.
#[proc_macro_derive(Trace, attributes(trace))]
pub fn derive_trace(item: TokenStream) -> TokenStream {
    trace::expand(syn::parse_macro_input!(item)).unwrap_or_else(syn::Error::into_compile_error).into()
}
