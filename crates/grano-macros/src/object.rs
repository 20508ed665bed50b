//! The three forms of `#[grano::object]`: on an `impl`, on a trait, and on a trait's `impl`.

use proc_macro2::TokenStream;
use quote::quote;
use syn::visit_mut::VisitMut;
use syn::{
    Error, Ident, ImplItem, Item, ItemImpl, ItemTrait, Result, TraitItem, TraitItemFn, Type, parse_quote,
};

use crate::interface::Interface;
use crate::method::{self, Method};
use crate::roles::{self, Roles};
use crate::{dispatch, returned, types};

pub fn expand(options: TokenStream, item: TokenStream) -> Result<TokenStream> {
    let (roles, item) = (syn::parse2(options)?, syn::parse2(item)?);
    let returned_calls = returned::check(&item);
    let (item, generated) = match item {
        Item::Impl(item) => (quote!(#item), on_impl(&item, roles)?),
        Item::Trait(mut item) => {
            let generated = on_trait(&mut item, roles)?;
            (quote!(#item), generated)
        }
        _ => {
            let text =
                "put `#[grano::object]` on the `impl` block that has the type's methods, or on a trait";
            return Err(Error::new(proc_macro2::Span::call_site(), text));
        }
    };
    let item = without_marks(item);
    Ok(quote! {
        #item
        #returned_calls
        #[allow(dead_code, unused, unreachable_code, private_interfaces, private_bounds, clippy::all)]
        const _: () = { #generated };
    })
}

/// Takes `#[data(serde)]` and `#[once]` off parameters and `#[post]` and `#[role]` off methods, since the compiler knows no such attributes.
pub fn without_marks(item: TokenStream) -> TokenStream {
    let Ok(mut item) = syn::parse2::<Item>(item.clone()) else { return item };
    DropMarks.visit_item_mut(&mut item);
    quote!(#item)
}

struct DropMarks;

impl VisitMut for DropMarks {
    fn visit_item_impl_mut(&mut self, item: &mut ItemImpl) {
        for member in item.items.iter_mut().filter(|_| item.trait_.is_none()) {
            if let ImplItem::Fn(function) = member {
                function.attrs.retain(|attr| !method::is_post_mark(attr));
            }
        }
        syn::visit_mut::visit_item_impl_mut(self, item);
    }

    fn visit_impl_item_fn_mut(&mut self, function: &mut syn::ImplItemFn) {
        function.attrs.retain(|attr| !roles::is_mark(attr));
        self.visit_signature_mut(&mut function.sig);
    }

    fn visit_trait_item_fn_mut(&mut self, function: &mut TraitItemFn) {
        function.attrs.retain(|attr| !roles::is_mark(attr));
        self.visit_signature_mut(&mut function.sig);
    }

    fn visit_pat_type_mut(&mut self, param: &mut syn::PatType) {
        param.attrs.retain(|attr| !attr.path().is_ident("data"));
        for mark in param.attrs.iter_mut().filter(|attr| method::is_once_mark(attr)) {
            *mark = parse_quote!(#[allow(unused_variables)]);
        }
    }
}

fn on_impl(item: &ItemImpl, roles: Roles) -> Result<TokenStream> {
    let ty = &*item.self_ty;
    let Type::Path(syn::TypePath { path, .. }) = types::bare(ty) else {
        return Err(Error::new_spanned(ty, "an object is a struct or an enum: wrap this type in one"));
    };
    let name = &path.segments.last().expect("a path has a segment").ident;
    for member in &item.items {
        if let ImplItem::Fn(function) = member
            && let Some(mark) = function.attrs.iter().find(|attr| roles::is_mark(attr))
            && !method::is_callable(function)
        {
            let text = "`#[role]` is for a `pub` method, or for the method in the trait";
            return Err(Error::new_spanned(mark, text));
        }
    }
    if let Some((_, implemented, _)) = &item.trait_ {
        if !roles.is_empty() {
            return Err(Error::new_spanned(implemented, "declare the roles on the trait"));
        }
        for member in &item.items {
            if let ImplItem::Fn(function) = member
                && let Some(mark) = method::arguments(&function.sig)
                    .flat_map(|it| &it.attrs)
                    .find(|it| method::is_once_mark(it))
            {
                return Err(Error::new_spanned(mark, "put `#[once]` on the trait's parameter"));
            }
        }
        return Ok(object(item, name, &parse_quote!(dyn #implemented)));
    }
    let methods = item.items.iter().filter_map(|member| match member {
        ImplItem::Fn(function) if method::is_method(&function.sig) => {
            match (method::is_callable(function), function.attrs.iter().find(|it| method::is_post_mark(it))) {
                (true, Some(mark)) => Some(Err(Error::new_spanned(
                    mark,
                    "`#[post]` is for a private method: a `pub` one takes posts without it",
                ))),
                (false, None) => None,
                _ => Some(Method::parse(&function.attrs, &function.sig, ty)),
            }
        }
        _ => None,
    });
    let interface = Interface {
        name: name.clone(),
        doc: method::doc(&item.attrs),
        ty: ty.clone(),
        generics: item.generics.clone(),
        is_trait: false,
        methods: all(methods, &roles)?,
        roles,
    };
    let parts = [interface.expand(), dispatch::expand(&interface), object(item, name, ty)];
    Ok(quote!(#(#parts)*))
}

fn on_trait(item: &mut ItemTrait, roles: Roles) -> Result<TokenStream> {
    if !item.generics.params.is_empty() {
        let text = "an object trait cannot be generic: write one trait for each concrete type";
        return Err(Error::new_spanned(&item.generics, text));
    }
    let name = item.ident.clone();
    let ty = parse_quote!(dyn #name);
    let methods = item.items.iter_mut().map(|member| match member {
        TraitItem::Fn(function) if method::is_method(&function.sig) => trait_method(function, &ty),
        other => Err(Error::new_spanned(
            other,
            "an object trait holds only methods that take `&self` or `&mut self`: move this to the type",
        )),
    });
    let methods = all(methods, &roles)?;
    item.supertraits.extend::<[syn::TypeParamBound; 2]>([
        parse_quote!(::core::marker::Send),
        parse_quote!(::core::marker::Sync),
    ]);
    let doc = method::doc(&item.attrs);
    let interface =
        Interface { name, doc, ty, generics: syn::Generics::default(), is_trait: true, methods, roles };
    let parts = [interface.expand(), dispatch::expand(&interface)];
    Ok(quote!(#(#parts)*))
}

fn trait_method(function: &mut TraitItemFn, own: &Type) -> Result<Method> {
    let (returned, sig) = (method::returned(&function.sig), &mut function.sig);
    let typed = method::arguments(sig).map(|typed| &*typed.ty);
    if let Some(found) =
        typed.chain([&returned]).find_map(|ty| types::find(ty, |ty| types::is_named(ty, "Self")))
    {
        let text = format!("callers do not know the type behind a trait: write `{}`", types::spell(own));
        return Err(Error::new_spanned(found, text));
    }
    let method = Method::parse(&function.attrs, sig, own)?;
    // `dyn Trait` must remain a type, and the future must be able to move between threads.
    if sig.asyncness.take().is_some() {
        sig.output = parse_quote!(-> impl ::core::future::Future<Output = #returned> + ::core::marker::Send);
        sig.generics.make_where_clause().predicates.push(parse_quote!(Self: ::core::marker::Sized));
        if let Some(body) = &mut function.default {
            *body = parse_quote!({ async move #body });
        }
    }
    Ok(method)
}

/// The impl that lets a value of this type be hosted.
fn object(item: &ItemImpl, name: &Ident, interface: &Type) -> TokenStream {
    let (ty, name) = (&item.self_ty, name.to_string());
    let (params, _, bounds) = item.generics.split_for_impl();
    let strategy = crate::trace::strategy(ty);
    let check = crate::trace::require_seen(ty, "unseen_in_object", &item.generics, ty);
    quote! {
        #check

        impl #params ::grano::Object for #ty #bounds {
            type Interface = #interface;
            const NAME: &'static str = #name;

            fn holds_references() -> bool {
                #strategy.object_holds_references::<#ty>()
            }

            fn trace_references(&self, tracer: &mut ::grano::Tracer<'_>) {
                #strategy.trace_object::<#ty>(self, tracer)
            }
        }
    }
}

/// Reports every faulty method at once.
fn all(methods: impl Iterator<Item = Result<Method>>, roles: &Roles) -> Result<Vec<Method>> {
    let (mut parsed, mut errors) = (Vec::new(), None::<Error>);
    for method in methods {
        match (method.and_then(|it| roles.check(&it).map(|()| it)), &mut errors) {
            (Ok(method), _) => parsed.push(method),
            (Err(error), Some(errors)) => errors.combine(error),
            (Err(error), None) => errors = Some(error),
        }
    }
    errors.map_or(Ok(()), Err)?;
    match parsed.iter().find(|method| method.holds_turn()) {
        Some(holder) if parsed.iter().any(|method| method.is_detached) => Err(Error::new_spanned(
            &holder.ident,
            "another method's `update` would have to wait for this one: take `this: &This<Self>` here too",
        )),
        _ => Ok(parsed),
    }
}
