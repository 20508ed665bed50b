//! Reads a method's signature, and refuses those that cannot be called through a reference.

use syn::ext::IdentExt;
use syn::{Attribute, Error, FnArg, Ident, Pat, Result, ReturnType, Signature, Type, parse_quote};

use crate::types;

/// Rust would find these on the `Ref` itself and never reach the object's method.
const TAKEN_BY_REF: [&str; 17] = [
    "as_cap",
    "broken",
    "cast",
    "clone",
    "clone_from",
    "clone_into",
    "eq",
    "into",
    "into_cap",
    "into_ref",
    "ne",
    "oneway",
    "ready",
    "resolved",
    "revocable",
    "to_owned",
    "try_into",
];

pub struct Method {
    pub ident: Ident,
    pub doc: String,
    /// The method's `#[cfg]` attributes, which everything generated for it must repeat.
    pub cfg: Vec<Attribute>,
    pub exclusive: bool,
    pub is_async: bool,
    /// It takes `this: &This<Self>` in place of `self`, and so holds no turn.
    pub is_detached: bool,
    /// It is marked `#[post]`, so only its own object can reach it.
    pub is_private: bool,
    /// The least roles that allow it.
    pub roles: Vec<Ident>,
    pub params: Vec<Param>,
    pub output: Output,
}

pub struct Param {
    pub ident: Ident,
    pub ty: Type,
    /// It is marked `#[data(serde)]`.
    pub is_serde: bool,
    /// It is marked `#[once]`, and so is the call's key.
    pub is_key: bool,
}

pub struct Output {
    /// The method returns a `Result` around the rest.
    pub fallible: bool,
    /// The method returns a `Reply` around the value.
    pub later: bool,
    /// It returns a `Forward` around the value.
    pub forwards: bool,
    /// What the caller gets.
    pub value: Type,
}

impl Method {
    /// `own` is the type that `Self` stands for.
    pub fn parse(attrs: &[Attribute], sig: &Signature, own: &Type) -> Result<Self> {
        check_shape(sig)?;
        let params = arguments(sig).enumerate().map(|(position, typed)| {
            check_sendable(&typed.ty)?;
            let ident = match &*typed.pat {
                Pat::Ident(named) => named.ident.clone(),
                _ => quote::format_ident!("arg{position}"),
            };
            let is_serde = crate::data::Options::of_part(&typed.attrs)?.serde;
            Ok(Param {
                ident,
                ty: types::without_self(&typed.ty, own),
                is_serde,
                is_key: typed.attrs.iter().any(is_once_mark),
            })
        });
        let returned = returned(sig);
        check_sendable(&returned)?;
        let method = Self {
            ident: sig.ident.clone(),
            doc: doc(attrs),
            cfg: attrs.iter().filter(|attr| attr.path().is_ident("cfg")).cloned().collect(),
            exclusive: sig.receiver().is_some_and(|receiver| receiver.mutability.is_some()),
            is_async: sig.asyncness.is_some(),
            is_detached: this(sig).is_some(),
            is_private: attrs.iter().any(is_post_mark),
            roles: crate::roles::of_method(attrs)?,
            params: params.collect::<Result<_>>()?,
            output: Output::of(&types::without_self(&returned, own)),
        };
        if method.is_private && !method.ends_in_one_turn() {
            let text = "a post takes effect in one turn, so its method cannot be `async`, or return a `Reply` or a `Forward`";
            return Err(Error::new_spanned(&sig.ident, text));
        }
        let mut keys = method.params.iter().filter(|param| param.is_key);
        if let Some(key) = keys.next().filter(|_| !(method.exclusive && method.ends_in_one_turn())) {
            let text = "a call's key is saved with its change, so `#[once]` is for a `&mut self` method that is not \
                        `async` and returns no `Reply`. A facet just forwards the key";
            return Err(Error::new_spanned(&key.ident, text));
        } else if let Some(second) = keys.next() {
            return Err(Error::new_spanned(&second.ident, "a method has one `#[once]` parameter at most"));
        }
        Ok(method)
    }

    pub fn ends_in_one_turn(&self) -> bool {
        !(self.is_async || self.output.later || self.output.forwards)
    }

    /// Whether it keeps its object while it waits.
    pub fn holds_turn(&self) -> bool {
        self.is_async && !self.is_detached
    }

    /// The name on the wire.
    pub fn name(&self) -> String {
        self.ident.unraw().to_string()
    }
}

impl Param {
    pub fn name(&self) -> String {
        self.ident.unraw().to_string()
    }
}

impl Output {
    pub fn of(returned: &Type) -> Self {
        let unit = parse_quote!(());
        let (fallible, inner) = match types::split(returned) {
            Some((name, arguments)) if name == "Result" || name == "Fallible" => {
                (true, arguments.first().copied().unwrap_or(&unit))
            }
            _ => (false, returned),
        };
        let (later, forwarded) = (types::inside(inner, "Reply"), types::inside(inner, "Forward"));
        let value = types::owned(later.or(forwarded).unwrap_or(inner));
        Self { fallible, later: later.is_some(), forwards: forwarded.is_some(), value }
    }

    /// The `T` of a result that is exactly one reference, on which the caller can pipeline.
    pub fn promised(&self) -> Option<&Type> {
        types::inside(&self.value, "Ref").or_else(|| types::inside(&self.value, "Promise"))
    }
}

/// The type of a first parameter that names `This`, in whatever form.
fn this(sig: &Signature) -> Option<&Type> {
    let FnArg::Typed(first) = sig.inputs.first()? else { return None };
    types::inside(&types::owned(&first.ty), "This").map(|_| &*first.ty)
}

/// Whether a function is called on an object.
pub fn is_method(sig: &Signature) -> bool {
    sig.receiver().is_some() || this(sig).is_some()
}

/// The parameters that a caller gives.
pub fn arguments(sig: &Signature) -> impl Iterator<Item = &syn::PatType> {
    sig.inputs.iter().skip(1).filter_map(|input| match input {
        FnArg::Typed(typed) => Some(typed),
        FnArg::Receiver(_) => None,
    })
}

/// For a function of a type's own `impl` block.
pub fn is_callable(function: &syn::ImplItemFn) -> bool {
    matches!(function.vis, syn::Visibility::Public(_)) && is_method(&function.sig)
}

pub fn is_post_mark(attr: &Attribute) -> bool {
    attr.meta.require_path_only().is_ok_and(|path| path.is_ident("post"))
}

pub fn is_once_mark(attr: &Attribute) -> bool {
    attr.meta.require_path_only().is_ok_and(|path| path.is_ident("once"))
}

pub fn returned(sig: &Signature) -> Type {
    match &sig.output {
        ReturnType::Default => parse_quote!(()),
        ReturnType::Type(_, ty) => (**ty).clone(),
    }
}

/// The text of an item's doc comment.
pub fn doc(attrs: &[Attribute]) -> String {
    let lines = attrs.iter().filter(|attr| attr.path().is_ident("doc")).filter_map(|attr| {
        match &attr.meta.require_name_value().ok()?.value {
            syn::Expr::Lit(syn::ExprLit { lit: syn::Lit::Str(line), .. }) => Some(line.value()),
            _ => None,
        }
    });
    lines.map(|line| line.strip_prefix(' ').unwrap_or(&line).to_owned()).collect::<Vec<_>>().join("\n")
}

fn check_shape(sig: &Signature) -> Result<()> {
    let name = sig.ident.unraw().to_string();
    if TAKEN_BY_REF.contains(&name.as_str()) {
        let text = format!("`Ref` has its own `{name}`, which would hide this method: give it another name");
        return Err(Error::new_spanned(&sig.ident, text));
    }
    if let Some(receiver) = sig.receiver().filter(|receiver| receiver.reference.is_none()) {
        let text = "others may hold references to this object, so take `&self` or `&mut self`";
        return Err(Error::new_spanned(receiver, text));
    }
    if let Some(ty) = this(sig) {
        if sig.asyncness.is_none() {
            return Err(Error::new_spanned(ty, "`This` is for an `async fn`: take `&self` or `&mut self`"));
        } else if !matches!(types::bare(ty), Type::Reference(to) if to.mutability.is_none()) {
            return Err(Error::new_spanned(ty, "write `this: &This<Self>`"));
        }
    }
    if !sig.generics.params.is_empty() {
        let text = "a method called through a reference cannot be generic: name concrete types, \
                    and leave lifetimes out";
        return Err(Error::new_spanned(&sig.generics, text));
    }
    let is_plain = sig.asyncness.is_none() && sig.receiver().is_some_and(|it| it.mutability.is_none());
    if !is_plain && Output::of(&returned(sig)).forwards {
        let text = "a forward may never start, so only a synchronous `&self` method can return one. A method that \
                    changes something makes a call of its own: return `Reply::later(self.doc.append(line))`";
        return Err(Error::new_spanned(&sig.output, text));
    }
    match sig.unsafety {
        Some(keyword) => Err(Error::new_spanned(
            keyword,
            "any holder of a reference can call this method, so it cannot be `unsafe`: check its arguments",
        )),
        None => Ok(()),
    }
}

fn check_sendable(ty: &Type) -> Result<()> {
    if let Some(found) = types::find(ty, |ty| matches!(ty, Type::ImplTrait(_))) {
        let text = "`impl Trait` cannot be sent: name a type that is `grano::Data`, or write `async fn` for a future";
        return Err(Error::new_spanned(found, text));
    }
    match types::find(ty, |ty| matches!(ty, Type::Reference(to) if to.mutability.is_some())) {
        Some(found) => Err(Error::new_spanned(
            found,
            "values are copied between peers, so `&mut` would change nothing: return the new value",
        )),
        None => Ok(()),
    }
}
