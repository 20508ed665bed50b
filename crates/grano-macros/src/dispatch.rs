//! Generates the host's side: from a call to its method, and from the result to a reply.

use proc_macro2::TokenStream;
use quote::{format_ident, quote, quote_spanned};
use syn::spanned::Spanned;
use syn::{Ident, Type};

use crate::interface::Interface;
use crate::method::{Method, Output, Param};
use crate::types;

pub fn expand(interface: &Interface) -> TokenStream {
    let Interface { name, ty, generics, methods, .. } = interface;
    let (header, object, path) = if interface.is_trait {
        let header = quote!(impl<O__: #name> ::grano::glue::Dispatch<O__> for #ty);
        (header, quote!(O__), quote!(<O__ as #name>))
    } else {
        let (params, _, bounds) = generics.split_for_impl();
        (quote!(impl #params ::grano::glue::Dispatch<#ty> for #ty #bounds), quote!(#ty), quote!(<#ty>))
    };
    let lookup = |(method, index): (&Method, u32)| {
        let Method { cfg, exclusive, is_async, .. } = method;
        let name = method.name();
        quote! {
            #(#cfg)* #name => ::grano::glue::Method { index: #index, exclusive: #exclusive, is_async: #is_async },
        }
    };
    let finder = |finder: TokenStream, is_private: bool| {
        let lookups = methods.iter().zip(0..).filter(|(it, _)| it.is_private == is_private).map(lookup);
        quote! {
            fn #finder(name: &str) -> ::core::option::Option<::grano::glue::Method> {
                ::core::option::Option::Some(match name {
                    #(#lookups)*
                    _ => return ::core::option::Option::None,
                })
            }
        }
    };
    let finders = [finder(quote!(method), false), finder(quote!(private_method), true)];
    let allows = interface.roles.allows(methods);
    let late = methods
        .iter()
        .zip(0u32..)
        .filter(|(method, _)| method.output.later || method.output.forwards)
        .map(|(_, index)| index);
    let forwarding = methods.iter().filter(|method| method.output.forwards).map(Method::name);
    let detached =
        methods.iter().zip(0u32..).filter(|(method, _)| method.is_detached).map(|(_, index)| index);
    let entry = |signature: TokenStream, takes: fn(&Method) -> bool| {
        let arms = methods.iter().zip(0u32..).filter(|(method, _)| takes(method)).map(|(method, index)| {
            let (cfg, turn) = (&method.cfg, turn(name, &path, method));
            quote!(#(#cfg)* #index => #turn,)
        });
        quote! {
            fn #signature {
                match call.method() {
                    #(#arms)*
                    _ => ::core::unreachable!("the index came from `method`"),
                }
            }
        }
    };
    let (call, future) = (quote!(call: ::grano::glue::Incoming), quote!(::grano::glue::Turn<'_>));
    let entries = [
        entry(quote!(call(object: &#object, #call)), |it| !it.is_async && !it.exclusive),
        entry(quote!(call_mut(object: &mut #object, #call)), |it| !it.is_async && it.exclusive),
        entry(quote!(call_async(object: &#object, #call) -> #future), |it| it.holds_turn() && !it.exclusive),
        entry(quote!(call_async_mut(object: &mut #object, #call) -> #future), |it| {
            it.is_async && it.exclusive
        }),
        entry(quote!(call_detached(object: &::grano::This<#object>, #call) -> #future), |it| it.is_detached),
    ];
    let readers = methods.iter().zip(0u32..).filter(|(method, _)| !method.is_async).map(|(method, index)| {
        let (cfg, unused) = (&method.cfg, format_ident!("_unused"));
        let reads = method.params.iter().map(|param| argument(param, &unused).0);
        quote!(#(#cfg)* #index => { #(let _ = #reads;)* })
    });
    let labels = methods.iter().map(|method| format!("{name}.{}", method.name()));
    let turns = if methods.iter().any(Method::holds_turn) { quote!(AsyncSelf) } else { quote!(NoAsyncSelf) };
    quote! {
        #header {
            type Turns = ::grano::glue::#turns;
            const LABELS: &'static [&'static str] = &[#(#labels),*];

            #(#finders)*
            #allows
            fn answers_later(method: u32) -> bool {
                [#(#late),*].contains(&method)
            }
            fn forwarding_methods() -> &'static [&'static str] {
                &[#(#forwarding),*]
            }
            fn is_detached(method: u32) -> bool {
                [#(#detached),*].contains(&method)
            }
            #(#entries)*
            // Inline, so that only a saved type gets the code.
            #[inline]
            #[allow(unused_variables)]
            fn read_arguments(method: u32, arguments: &mut ::grano::glue::Arguments<'_, '_>) -> ::grano::Result<()> {
                match method {
                    #(#readers)*
                    _ => {}
                }
                ::core::result::Result::Ok(())
            }
        }
    }
}

fn turn(interface: &Ident, path: &TokenStream, method: &Method) -> TokenStream {
    let Method { ident, params, output, .. } = method;
    let label = format!("{interface}.{}", method.name());
    let locals: Vec<_> = (0..params.len()).map(|position| format_ident!("arg{position}")).collect();
    let (reads, passed): (Vec<_>, Vec<_>) =
        params.iter().zip(&locals).map(|(param, local)| argument(param, local)).unzip();
    let (wait, answer) = (method.is_async.then(|| quote!(.await)), answer(output));
    let key = params.iter().zip(&locals).find(|(param, _)| param.is_key).map(|(_, key)| key);
    let print = key.map(|_| quote!(let print = request.print();));
    let once = key.map(
        |key| quote!(let ::core::option::Option::Some(answer) = answer.once(&#key, print) else { return };),
    );
    let body = quote! {{
        let (mut request, answer) = ::grano::glue::Request::open(call, #label);
        #print
        let (#(#locals,)*) = match request.read(|arguments| ::core::result::Result::Ok((#(#reads,)*))) {
            ::core::result::Result::Ok(arguments) => arguments,
            ::core::result::Result::Err(error) => return answer.refuse(error),
        };
        #once
        let result = #path::#ident(object, #(#passed),*) #wait;
        #answer;
    }};
    if method.is_async {
        // This span points "future cannot be sent between threads" at the method.
        quote_spanned!(ident.span()=> ::std::boxed::Box::pin(async move #body))
    } else {
        body
    }
}

/// The expression that reads an argument, and the one that passes it to the method.
fn argument(param: &Param, local: &Ident) -> (TokenStream, TokenStream) {
    let ty = types::bare(&param.ty);
    let (read_as, passed) = match ty {
        _ if param.is_serde => {
            let (owned, borrow) = (types::owned(ty), matches!(ty, Type::Reference(_)).then(|| quote!(&)));
            (quote!(::grano::Serde<#owned>), quote!(#borrow #local.0))
        }
        Type::Reference(_) if types::is_bytes(ty) => (quote!(::grano::glue::ByteString), quote!(&#local.0)),
        _ if types::is_bytes(ty) => (quote!(::grano::glue::ByteString), quote!(#local.0.into_owned())),
        Type::Reference(to) => match types::bare(&to.elem) {
            Type::Slice(syn::TypeSlice { elem, .. }) => (quote!(::std::vec::Vec<#elem>), quote!(&#local)),
            text if types::is_named(text, "str") => (quote!(&str), quote!(#local)),
            other => (quote!(#other), quote!(&#local)),
        },
        _ => (quote!(#ty), quote!(#local)),
    };
    let name = param.name();
    (quote!(arguments.next::<#read_as>(#name)?), passed)
}

fn answer(output: &Output) -> TokenStream {
    // Errors about the result's type should point at that type.
    let span = proc_macro2::Span::call_site().located_at(output.value.span());
    let result = quote_spanned!(span=> result);
    let success = if output.later {
        quote!(answer.later(#result, &request))
    } else if output.forwards {
        quote!(answer.forward(#result))
    } else if types::is_bytes(&output.value) {
        quote!(answer.bytes(&#result))
    } else {
        quote_spanned!(span=> answer.value(&result))
    };
    if !output.fallible {
        return success;
    }
    quote! {
        match result {
            ::core::result::Result::Ok(result) => #success,
            ::core::result::Result::Err(#result) => answer.fail(#result),
        }
    }
}
