//! `#[derive(Data)]`. It reads serde's attributes with serde's own parser, and writes the bytes that serde would.

/// `quote!`, with local names that cannot hide a function which a serde attribute names.
macro_rules! code {
    ($($tokens:tt)*) => { ::quote::quote_spanned!(::proc_macro2::Span::mixed_site()=> $($tokens)*) };
}

/// The same, with errors shown at `$span`.
macro_rules! code_at {
    ($span:expr=> $($tokens:tt)*) => {
        ::quote::quote_spanned!(::proc_macro2::Span::mixed_site().located_at($span)=> $($tokens)*)
    };
}

mod bounds;
mod fields;
mod references;
mod variants;

use std::num::NonZeroU32;

use proc_macro2::{Literal, Span, TokenStream};
use quote::format_ident;
use serde_derive_internals::ast::{self, Container, Field, Style};
use serde_derive_internals::attr::{Name, TagType};
use serde_derive_internals::{Ctxt, Derive};
use syn::spanned::Spanned;
use syn::{Attribute, DeriveInput, Error, Result, Type};

use crate::types;

/// The code for a struct, or for a variant's content. Its fields are bound to [`local`] names.
struct Body {
    shape: TokenStream,
    write: TokenStream,
    read: TokenStream,
}

#[derive(Default)]
pub struct Options {
    pub serde: bool,
    buffered: bool,
    ignore_serde: bool,
    version: Option<NonZeroU32>,
    since: Option<NonZeroU32>,
    from: Option<Type>,
}

impl Options {
    fn of_type(attrs: &[Attribute]) -> Result<Self> {
        Self::parse(attrs, true)
    }

    /// Those of a field or a parameter.
    pub fn of_part(attrs: &[Attribute]) -> Result<Self> {
        Self::parse(attrs, false)
    }

    fn parse(attrs: &[Attribute], is_type: bool) -> Result<Self> {
        let mut options = Self::default();
        for attr in attrs.iter().filter(|attr| attr.path().is_ident("data")) {
            attr.parse_nested_meta(|it| {
                let version = || {
                    let number = it.value()?.parse::<syn::LitInt>()?.base10_parse()?;
                    NonZeroU32::new(number).ok_or_else(|| it.error("versions start at 1"))
                };
                match it.path.require_ident()?.to_string().as_str() {
                    "serde" => options.serde = true,
                    "buffered" if is_type => options.buffered = true,
                    "ignore_serde" if is_type => options.ignore_serde = true,
                    "version" if is_type => options.version = Some(version()?),
                    "since" if is_type => options.since = Some(version()?),
                    "from" if is_type => options.from = Some(it.value()?.parse()?),
                    _ if is_type => {
                        return Err(it.error(
                            "the options are `serde`, `buffered`, `ignore_serde`, `version`, `since` and `from`",
                        ));
                    }
                    _ => return Err(it.error("the only option here is `#[data(serde)]`")),
                }
                Ok(())
            })?;
        }
        if options.since > options.version {
            return Err(Error::new(Span::call_site(), "`since` must be an earlier version: raise `version`"));
        }
        if options.serde && options.ignore_serde {
            return Err(Error::new(Span::call_site(), "say `serde` or `ignore_serde`, and not both"));
        }
        if options.buffered && !options.serde {
            return Err(Error::new(
                Span::call_site(),
                "only what serde reads is buffered: remove `buffered`",
            ));
        }
        Ok(options)
    }
}

pub fn expand(input: &DeriveInput) -> Result<TokenStream> {
    let options = Options::of_type(&input.attrs)?;
    let errors = Ctxt::new();
    let it = Container::from_ast(&errors, input, Derive::Deserialize);
    errors.check()?;
    let it = it.expect("it had no errors");

    let (writing, reading) = bounds::of(&it, options.serde)?;
    let ((writing, arguments, write_bounds), (reading, _, read_bounds)) =
        (writing.split_for_impl(), reading.split_for_impl());
    let name = &it.ident;
    let (written, read_as) = (code!(#name #arguments #write_bounds), code!(#name #arguments #read_bounds));

    let mut field_impls = code!();
    let Body { shape, write, read } = match &it.data {
        _ if options.serde => {
            let code = if options.buffered { code!(buffered) } else { code!(own) };
            let with = code_at!(name.span()=> __g::serde::With::<Self>::#code());
            Body {
                shape: code!(__s::Shape::OPAQUE),
                write: code_at!(name.span()=> __g::serde::With::write(&#with, this, to)),
                read: code_at!(name.span()=> __g::serde::With::read(&#with, from)),
            }
        }
        _ if it.attrs.type_from().or(it.attrs.type_try_from()).or(it.attrs.type_into()).is_some() => {
            return unseen(name.span(), "a conversion");
        }
        ast::Data::Struct(_, fields) if wraps_itself(&it, fields) => {
            return unseen(name.span(), "a type that is only a wrapper of itself");
        }
        ast::Data::Enum(variants) => variants::expand(&it, variants)?,
        ast::Data::Struct(Style::Struct, fields) if !it.attrs.transparent() => {
            let tag = match it.attrs.tag() {
                TagType::Internal { tag } => Some((&**tag, it.attrs.name().serialize_name())),
                _ => None,
            };
            let Body { shape, write, read } = fields::named(&it, &code!(Self), fields, tag)?;
            let bind = pattern(&code!(Self), fields);
            field_impls = code! {
                impl #writing __g::Fields for #written {
                    #[inline]
                    fn write_fields(&self, to: &mut __g::Writer<'_>) -> __g::Result<usize> {
                        let #bind = self;
                        #write
                    }
                }
                impl #reading __g::ReadFields<'__de> for #read_as {
                    #[inline]
                    fn read_fields(from: &mut __g::Reader<'__de>, whole: Option<&__s::Shape>) -> __g::Result<Self> {
                        #read
                    }
                }
            };
            Body {
                shape,
                write: code!(to.fields(|to| __g::Fields::write_fields(this, to))),
                read: code!(__g::ReadFields::read_fields(from, Some(<Self as __g::Data>::SHAPE))),
            }
        }
        ast::Data::Struct(style, fields) => {
            let Body { shape, write, read } = match it.attrs.transparent() {
                true => fields::transparent(fields)?,
                false => fields::content(&it, &code!(Self), *style, fields)?,
            };
            let bind = pattern(&code!(Self), fields);
            Body { shape, write: code!({ let #bind = this; #write }), read }
        }
    };
    let (show, unwritten) = references::show(&it, input, options.serde)?;
    let (tracer, refusals) = (references::tracer(), references::refuse_plain(&it, options.serde)?);
    let no_serde = (!options.serde && !options.ignore_serde).then(|| refuse_serde(input));
    let versions = versions(options);
    // A generic type's shape is checked where it is used.
    let is_generic = input.generics.params.len() > input.generics.lifetimes().count();
    let check = (!is_generic).then(|| {
        let lifetimes = input.generics.lifetimes().map(|_| code!('static));
        code_at!(name.span()=> const _: &__s::Shape = <#name<#(#lifetimes),*> as __g::Data>::SHAPE;)
    });
    let holds_references = (!is_generic).then(|| {
        code! {
            fn holds_references() -> bool {
                static KNOWN: ::core::sync::atomic::AtomicU8 = ::core::sync::atomic::AtomicU8::new(0);
                <Self as __g::Data>::SHAPE.holds_references(&KNOWN)
            }
        }
    });
    Ok(code! {
        #[allow(unused, non_snake_case, clippy::all)]
        const _: () = {
            use ::core::option::Option::{self, None, Some};
            use ::core::result::Result::{Err, Ok};
            use ::grano::glue::data::{self as __g, shape as __s};

            #[automatically_derived]
            impl #writing __g::Data for #written {
                const SHAPE: &'static __s::Shape = #shape;
                fn write(this: &Self, to: &mut __g::Writer<'_>) -> __g::Result<()> {
                    let _checked = <Self as __g::Data>::SHAPE;
                    #write
                }
                fn show_references(this: &Self, #tracer: &mut ::grano::Tracer<'_>) { #show }
                fn refuse_plain_refs<__Saved>() { #refusals }
            }
            #[automatically_derived]
            impl #reading __g::Read<'__de> for #read_as {
                #versions
                fn read(from: &mut __g::Reader<'__de>) -> __g::Result<Self> {
                    let _checked = <Self as __g::Data>::SHAPE;
                    #read
                }
            }
            impl #writing ::grano::glue::Derived for #written {
                #holds_references
                fn show(&self, tracer: &mut ::grano::Tracer<'_>) { __g::Data::show_references(self, tracer) }
            }
            #field_impls
            #check
            #no_serde
            #unwritten
        };
    })
}

/// Fails to compile if the type has one of serde's traits. A generic type is tried with parameters that have both.
fn refuse_serde(input: &DeriveInput) -> TokenStream {
    let mut generics = input.generics.clone();
    for parameter in generics.type_params_mut() {
        parameter.bounds.push(syn::parse_quote!(__g::serde::Serialize));
        parameter.bounds.push(syn::parse_quote!(for<'__any> __g::serde::Deserialize<'__any>));
    }
    let (name, (parameters, arguments, bounds)) = (&input.ident, generics.split_for_impl());
    let is_generic = input.generics.params.len() > input.generics.lifetimes().count();
    let rivals = is_generic.then(|| rival_impls(input));
    code_at! {name.span()=>
        #rivals
        fn __refuse_serde #parameters (_: &#name #arguments) #bounds {
            use __g::serde::unused::{self as __u, Otherwise as _};
            __u::require((__u::Probe::<#name #arguments>::writing(), __u::Probe::<#name #arguments>::reading()));
        }
    }
}

/// These conflict with an `impl` that has any other bounds, or is for some arguments only. They never apply.
fn rival_impls(DeriveInput { ident: name, generics, .. }: &DeriveInput) -> TokenStream {
    let mut writing = generics.clone();
    let never =
        syn::parse_quote!(for<'__any> (): __g::serde::unused::MarkItDataSerdeOrDataIgnoreSerde<'__any>);
    writing.make_where_clause().predicates.push(never);
    let mut reading = writing.clone();
    reading.params.insert(0, syn::parse_quote!('__de));
    let ((writing, arguments, bounds), (reading, ..)) = (writing.split_for_impl(), reading.split_for_impl());
    code_at! {name.span()=>
        #[doc(hidden)]
        impl #writing __g::serde::Serialize for #name #arguments #bounds {
            fn serialize<__S: __g::serde::Serializer>(&self, _: __S) -> ::core::result::Result<__S::Ok, __S::Error> {
                ::core::unreachable!()
            }
        }
        #[doc(hidden)]
        impl #reading __g::serde::Deserialize<'__de> for #name #arguments #bounds {
            fn deserialize<__D: __g::serde::Deserializer<'__de>>(_: __D) -> ::core::result::Result<Self, __D::Error> {
                ::core::unreachable!()
            }
        }
    }
}

/// Such a type could recur for ever without reading a byte.
fn wraps_itself(it: &Container, fields: &[Field]) -> bool {
    let [Field { ty, member, .. }] = fields else { return false };
    let innermost = std::iter::successors(Some(*ty), |ty| {
        ["Option", "Box", "Arc"].into_iter().find_map(|name| types::inside(ty, name))
    })
    .last();
    let is_own = innermost.and_then(types::split).is_some_and(|(name, _)| it.ident == name || name == "Self");
    let is_path = matches!(innermost, Some(Type::Path(ty)) if ty.path.segments.len() == 1);
    is_own && is_path && (it.attrs.transparent() || matches!(member, syn::Member::Unnamed(_)))
}

fn versions(Options { version, since, from, .. }: Options) -> TokenStream {
    let version = version.map(NonZeroU32::get).map(|number| code!(const VERSION: u32 = #number;));
    let since = since.map(NonZeroU32::get).map(|number| code!(const SINCE: u32 = #number;));
    let migrate = from.map(|old| {
        let last = code!(<#old as __g::Read>::VERSION);
        code! {
            fn migrate(from: &mut __g::Reader<'__de>, version: u32) -> __g::Result<Self> {
                const { assert!(#last < <Self as __g::Read>::SINCE, "`from` must name a version before `version` and `since`") };
                if version > #last {
                    return __g::Read::read(from);
                }
                Self::try_from(<#old as __g::Read>::migrate(from, version)?).map_err(__g::Fault::new)
            }
            fn conversions() -> ::std::vec::Vec<u32> {
                [<#old as __g::Read>::conversions(), ::std::vec![#last]].concat()
            }
            fn shape_at(version: u32) -> Option<&'static __s::Shape> {
                if version > #last { __g::own_shape_at::<Self>(version) } else { <#old as __g::Read>::shape_at(version) }
            }
        }
    });
    code!(#version #since #migrate)
}

fn unseen<T>(span: Span, what: &str) -> Result<T> {
    let cure = "derive `PartialEq` and `Debug`, and mark the type `#[data(serde)]`";
    Err(Error::new(span, format!("grano cannot check {what}: {cure}")))
}

/// Errors about it point at the field's type.
fn local(index: usize, field: &Field) -> syn::Ident {
    format_ident!("__f{index}", span = Span::mixed_site().located_at(field.ty.span()))
}

fn pattern(path: &TokenStream, fields: &[Field]) -> TokenStream {
    let (members, locals) = (
        fields.iter().map(|field| &field.member),
        fields.iter().enumerate().map(|(index, field)| local(index, field)),
    );
    code!(#path { #(#members: #locals),* })
}

/// What a field or a variant is called.
struct Names<'a> {
    own: &'a str,
    aliases: Vec<&'a str>,
    /// Matches any of them.
    pattern: TokenStream,
}

impl<'a> Names<'a> {
    fn new(name: &'a Name, all: impl IntoIterator<Item = &'a String>, span: Span) -> Result<Self> {
        let own = name.serialize_name();
        if own != name.deserialize_name() {
            return unseen(span, "a name that is written one way and read another");
        }
        let aliases = Vec::from_iter(all.into_iter().map(String::as_str).filter(|it| *it != own));
        let bytes = aliases.iter().chain([&own]).map(|it| Literal::byte_string(it.as_bytes()));
        Ok(Self { own, pattern: code!(#(#bytes)|*), aliases })
    }

    fn part(&self, role: &TokenStream, shape: &TokenStream) -> TokenStream {
        let Self { own, aliases, .. } = self;
        code!(__s::Part { name: #own, aliases: &[#(#aliases),*], role: #role, shape: || #shape })
    }
}
