//! Reads `roles(viewer < editor)` and `#[role(viewer)]`, and generates what checks and names them.

use std::collections::BTreeSet;

use proc_macro2::TokenStream;
use quote::{format_ident, quote};
use syn::ext::IdentExt;
use syn::parse::{Parse, ParseStream};
use syn::punctuated::Punctuated;
use syn::{Attribute, Error, Ident, Result, Token};

use crate::method::Method;

/// On a method, it stands for every role, declared or not.
const ANY: &str = "any";

/// What a type declares.
#[derive(Default)]
pub struct Roles {
    names: Vec<Ident>,
    /// The second of each pair allows all that the first does.
    order: Vec<(Ident, Ident)>,
}

impl Parse for Roles {
    fn parse(input: ParseStream<'_>) -> Result<Self> {
        let mut roles = Roles::default();
        if input.is_empty() {
            return Ok(roles);
        } else if input.fork().parse::<Ident>().ok().is_none_or(|option| option != "roles") {
            return Err(input.error("the only option is a list of roles, such as `roles(viewer < editor)`"));
        }
        let list;
        input.parse::<Ident>()?;
        syn::parenthesized!(list in input);
        for chain in
            list.parse_terminated(Punctuated::<Ident, Token![<]>::parse_separated_nonempty, Token![,])?
        {
            let chain = Vec::from_iter(chain.iter().map(Ident::unraw));
            chain.iter().try_for_each(|name| roles.declare(name))?;
            for pair in chain.windows(2) {
                if roles.at_or_above(&pair[1..]).contains(&pair[0]) {
                    return Err(Error::new_spanned(&pair[1], "this puts a role above itself"));
                }
                roles.order.push((pair[0].clone(), pair[1].clone()));
            }
        }
        Ok(roles)
    }
}

pub fn is_mark(attr: &Attribute) -> bool {
    attr.path().is_ident("role")
}

/// The roles that a method's attributes name.
pub fn of_method(attrs: &[Attribute]) -> Result<Vec<Ident>> {
    let mut names = Vec::new();
    for mark in attrs.iter().filter(|attr| is_mark(attr)) {
        let listed = mark.parse_args_with(Punctuated::<Ident, Token![,]>::parse_separated_nonempty)?;
        names.extend(listed.iter().map(Ident::unraw));
    }
    Ok(names)
}

impl Roles {
    pub fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    fn declare(&mut self, name: &Ident) -> Result<()> {
        let text = name.to_string();
        if text == ANY {
            return Err(Error::new_spanned(name, "`any` stands for every role: give this one another name"));
        } else if text.len() > 32 || !text.is_ascii() {
            return Err(Error::new_spanned(
                name,
                "a role's name is up to 32 ASCII letters, digits and underscores",
            ));
        } else if !self.names.contains(name) {
            self.names.push(name.clone());
        }
        Ok(())
    }

    fn at_or_above(&self, least: &[Ident]) -> BTreeSet<Ident> {
        let (mut found, mut next) = (BTreeSet::new(), least.to_vec());
        while let Some(role) = next.pop() {
            if found.insert(role.clone()) {
                next.extend(self.order.iter().filter(|(lower, _)| *lower == role).map(|(_, it)| it.clone()));
            }
        }
        found
    }

    pub fn check(&self, method: &Method) -> Result<()> {
        match method.roles.iter().find(|role| *role != ANY && !self.names.contains(role)) {
            Some(role) => {
                let text = format!("no role `{role}` is declared: list it in `#[grano::object(roles(..))]`");
                Err(Error::new_spanned(role, text))
            }
            None => Ok(()),
        }
    }

    /// The function that says which of these methods a role allows.
    pub fn allows(&self, methods: &[Method]) -> TokenStream {
        let arms = methods.iter().filter(|method| !method.roles.is_empty()).map(|method| {
            let (cfg, name) = (&method.cfg, method.name());
            let allowed = self.at_or_above(&method.roles).into_iter().map(|role| role.to_string());
            match method.roles.iter().any(|role| role == ANY) {
                true => quote!(#(#cfg)* #name => true,),
                false => quote!(#(#cfg)* #name => [#(#allowed),*].contains(&role),),
            }
        });
        quote! {
            fn allows(method: &str, role: &str) -> bool {
                match method {
                    #(#arms)*
                    _ => false,
                }
            }
        }
    }

    pub fn values(&self) -> impl Iterator<Item = TokenStream> {
        self.names.iter().map(Ident::to_string).map(|name| quote!(::grano::Role::checked(#name).unwrap()))
    }

    /// A constant for each role, so that a misspelt one does not compile.
    pub fn constants(&self) -> impl Iterator<Item = TokenStream> {
        self.names.iter().zip(self.values()).map(|(role, value)| {
            let name = role.to_string();
            let (constant, doc) =
                (format_ident!("{}", name.to_uppercase(), span = role.span()), format!("The role `{name}`."));
            quote!(#[doc = #doc] pub const #constant: ::grano::Role = #value;)
        })
    }
}
