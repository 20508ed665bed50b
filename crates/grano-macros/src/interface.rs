//! Generates the caller's side: the methods that a `Ref` dereferences to, and their description.

use proc_macro2::TokenStream;
use quote::{format_ident, quote};
use syn::{Generics, Ident, Type, parse_quote};

use crate::method::{Method, Param};
use crate::roles::Roles;
use crate::types;

/// The callable methods of an `impl` block or a trait.
pub struct Interface {
    pub name: Ident,
    pub doc: String,
    /// The `T` in `Ref<T>`.
    pub ty: Type,
    /// The parameters of `ty`.
    pub generics: Generics,
    pub is_trait: bool,
    pub methods: Vec<Method>,
    pub roles: Roles,
}

impl Interface {
    pub fn expand(&self) -> TokenStream {
        let Self { name, doc, ty, generics, methods, .. } = self;
        let (params, arguments, bounds) = generics.split_for_impl();
        // Futures forget that a `dyn Trait` is 'static, and then need the impl for every lifetime.
        let header = if self.is_trait {
            quote!(impl<'a> ::grano::Interface for #ty + 'a)
        } else {
            quote!(impl #params ::grano::Interface for #ty #bounds)
        };
        let (poster, posts) =
            (format_ident!("{name}Poster"), methods.iter().filter(|it| it.ends_in_one_turn()));
        let posts = posts.map(|method| stub(method, quote!(::grano::Post), quote!(post)));
        let methods = || methods.iter().filter(|method| !method.is_private);
        let (client, oneway) = (format_ident!("{name}Client"), format_ident!("{name}Oneway"));
        let (forwarder, forwards) = (format_ident!("{name}Forwarder"), methods().map(forward));
        // An object's own method of that name comes first.
        let is_free = |name: &str| methods().all(|method| method.name() != name);
        let to_forwarder = is_free("forward").then(|| {
            quote! {
                /// The object's methods as forwards, for a facet's method to return.
                pub fn forward(&self) -> &#forwarder #arguments {
                    <#ty as ::grano::Interface>::forwarder(&self.0)
                }
            }
        });
        let narrow = is_free("narrow").then(|| {
            quote! {
                /// A reference that allows only what this role does. See `Ref::narrow`.
                pub fn narrow(&self, role: ::grano::Role) -> ::grano::Ref<#ty> {
                    ::grano::Ref::narrow(&self.0.typed(), role)
                }
            }
        });
        let expires_in = is_free("expires_in").then(|| {
            quote! {
                /// A reference that ends this long from now. See `Ref::expires_in`.
                pub fn expires_in(&self, lifetime: ::core::time::Duration) -> ::grano::Ref<#ty> {
                    ::grano::Ref::expires_in(&self.0.typed(), lifetime)
                }
            }
        });
        let (constants, roles) = (self.roles.constants(), self.roles.values());
        let constants = (!self.roles.is_empty()).then(|| quote!(impl #params #ty #bounds { #(#constants)* }));
        let marker = quote!(::core::marker::PhantomData<fn() -> ::std::boxed::Box<#ty>>);
        let (calls, sends) = (methods().map(call), methods().map(send));
        let (name, descriptions) = (name.to_string(), methods().map(description));
        let passes_references = methods().map(passes_references);
        quote! {
            #[repr(transparent)]
            pub struct #client #params (::grano::glue::Target, #marker) #bounds;
            impl #params #client #arguments #bounds { #(#calls)* #to_forwarder #narrow #expires_in }

            #constants

            #[repr(transparent)]
            pub struct #oneway #params (::grano::glue::Target, #marker) #bounds;
            impl #params #oneway #arguments #bounds { #(#sends)* }

            #[repr(transparent)]
            pub struct #forwarder #params (::grano::glue::Target, #marker) #bounds;
            impl #params #forwarder #arguments #bounds { #(#forwards)* }

            pub struct #poster #params (::grano::glue::Addressee, #marker) #bounds;
            impl #params #poster #arguments #bounds { #(#posts)* }

            #header {
                type Client = #client #arguments;
                type Oneway = #oneway #arguments;
                type Forwarder = #forwarder #arguments;
                type Poster = #poster #arguments;

                const NAME: &'static str = #name;
                const ROLES: &'static [::grano::Role] = &[#(#roles),*];

                fn client(target: &::grano::glue::Target) -> &Self::Client {
                    // SAFETY: the client is a transparent wrapper around a `Target`.
                    unsafe { &*::core::ptr::from_ref(target).cast() }
                }

                fn oneway_client(target: &::grano::glue::Target) -> &Self::Oneway {
                    // SAFETY: as above.
                    unsafe { &*::core::ptr::from_ref(target).cast() }
                }

                fn forwarder(target: &::grano::glue::Target) -> &Self::Forwarder {
                    // SAFETY: as above.
                    unsafe { &*::core::ptr::from_ref(target).cast() }
                }

                fn poster(to: ::grano::glue::Addressee) -> Self::Poster {
                    #poster(to, ::core::marker::PhantomData)
                }

                fn passes_references() -> bool {
                    #[allow(unused_imports)]
                    use ::grano::glue::data::shape::NotData as _;
                    #(#passes_references)*
                    false
                }

                fn description() -> ::grano::Description {
                    ::grano::Description {
                        name: #name.into(),
                        doc: #doc.into(),
                        methods: ::std::vec![#(#descriptions),*],
                    }
                }
            }
        }
    }
}

fn call(method: &Method) -> TokenStream {
    let value = &method.output.value;
    match method.output.promised() {
        Some(object) => stub(method, quote!(::grano::Promise<#object>), quote!(call_for_ref)),
        None => stub(method, quote!(::grano::Reply<#value>), quote!(call)),
    }
}

fn send(method: &Method) -> TokenStream {
    stub(method, quote!(::grano::Result<()>), quote!(send))
}

fn forward(method: &Method) -> TokenStream {
    let value = &method.output.value;
    match method.output.promised() {
        Some(object) => stub(method, quote!(::grano::Forward<::grano::Ref<#object>>), quote!(forward)),
        None => stub(method, quote!(::grano::Forward<#value>), quote!(forward)),
    }
}

fn stub(method: &Method, returns: TokenStream, how: TokenStream) -> TokenStream {
    let Method { ident, doc, cfg, params, .. } = method;
    let (name, count) = (method.name(), params.len() as u32);
    let lifetime =
        params.iter().any(|param| types::has_lifetime(&types::owned(&param.ty))).then(|| quote!(<'__sent>));
    let (declared, written): (Vec<_>, Vec<_>) = params.iter().map(argument).unzip();
    let visibility = (!method.is_private).then(|| quote!(pub));
    quote! {
        #(#cfg)*
        #[doc = #doc]
        #visibility fn #ident #lifetime(&self, #(#declared),*) -> #returns {
            ::grano::glue::Outgoing::new(#name, #count) #(#written)* .#how(&self.0)
        }
    }
}

/// A stub's parameter, and the step that writes it.
fn argument(Param { ident, ty, is_serde, .. }: &Param) -> (TokenStream, TokenStream) {
    let owned = types::with_lifetime(&types::owned(ty), parse_quote!('__sent));
    if *is_serde {
        let written = quote!(.serde_arg::<#owned>(::core::borrow::Borrow::borrow(&#ident)));
        return (quote!(#ident: impl ::core::borrow::Borrow<#owned>), written);
    }
    let sent_as = if types::is_bytes(ty) { parse_quote!(::grano::Bytes) } else { owned };
    (quote!(#ident: impl ::grano::Arg<#sent_as>), quote!(.arg::<#sent_as>(&#ident)))
}

/// A statement that returns true if one of its arguments or its result can hold a reference.
fn passes_references(Method { cfg, params, output, .. }: &Method) -> TokenStream {
    let types = params.iter().filter(|param| !param.is_serde).map(|param| types::owned(&param.ty));
    let shape = |ty| quote!(::grano::glue::data::shape::Held::<#ty>(::core::marker::PhantomData).shape());
    let (arguments, result) = (types.map(shape), shape(output.value.clone()));
    quote! {
        #(#cfg)*
        {
            if #(#arguments.may_bring_references() ||)* #result.may_hold_references() {
                return true;
            }
        }
    }
}

fn description(method: &Method) -> TokenStream {
    let Method { doc, cfg, params, output, .. } = method;
    let (name, returns) = (method.name(), types::spell(&output.value));
    let names = params.iter().map(Param::name);
    let types = params.iter().map(|param| {
        let ty = types::owned(&param.ty);
        let spelling = types::spell(&ty);
        quote!(::grano::glue::without_alias::<#ty>(#spelling))
    });
    quote! {
        #(#cfg)*
        ::grano::MethodDescription {
            name: #name.into(),
            doc: #doc.into(),
            params: ::std::vec![#(::grano::ParamDescription { name: #names.into(), ty: #types.into() }),*],
            returns: #returns.into(),
        }
    }
}
