//! Refuses a method that returns the `Reply` of a call.
//!
//! Such a call looks like its caller's, but would outlast her revocation. A call's reply and a method's own have one
//! type, so each `Reply` that is returned must be seen to be made: there, or in another method of the same block.

use proc_macro2::TokenStream;
use syn::visit::{self, Visit};
use syn::{Block, Error, Expr, Ident, ImplItem, Item, Pat, Signature, Stmt, TraitItem};

use crate::method::{self, Output};

const CURES: &str = "a method may return only a `Reply` that it makes with `Reply::later`, `now` or `failed`. \
                     To pass its caller's message on, take `&self` and return a `Forward`: \
                     `self.doc.forward().append(line)`. To answer with a call of its own, which no revocation takes \
                     back, write `Reply::later(self.doc.append(line))`";

/// The errors in an object's `impl` block or trait. They come beside its code, so that no others follow from them.
pub fn check(item: &Item) -> TokenStream {
    let siblings = if let Item::Impl(item) = item { &item.items[..] } else { &[] };
    let mut search = Search { siblings, entered: Vec::new(), scope: Vec::new(), found: Vec::new() };
    for (sig, body) in callable(item) {
        if Output::of(&method::returned(sig)).later && !search.entered.contains(&&sig.ident) {
            search.entered.push(&sig.ident);
            search.body(body);
        }
    }
    search.found.into_iter().map(|found| Error::new_spanned(found, CURES).into_compile_error()).collect()
}

fn callable(item: &Item) -> Vec<(&Signature, &Block)> {
    match item {
        Item::Impl(item) => Vec::from_iter(item.items.iter().filter_map(|member| match member {
            ImplItem::Fn(it) if item.trait_.is_some() || method::is_callable(it) => {
                Some((&it.sig, &it.block))
            }
            _ => None,
        })),
        Item::Trait(item) => Vec::from_iter(item.items.iter().filter_map(|member| match member {
            TraitItem::Fn(it) => Some((&it.sig, it.default.as_ref()?)),
            _ => None,
        })),
        _ => Vec::new(),
    }
}

struct Search<'a> {
    siblings: &'a [ImplItem],
    entered: Vec<&'a Ident>,
    /// The variables that keep their first value, with that.
    scope: Vec<(&'a Ident, Option<&'a Expr>)>,
    found: Vec<&'a Expr>,
}

impl<'a> Search<'a> {
    fn body(&mut self, body: &'a Block) {
        let outer = std::mem::take(&mut self.scope);
        self.visit_block(body);
        self.block(body);
        self.scope = outer;
    }

    fn declare(&mut self, statement: &'a Stmt) {
        let Stmt::Local(local) = statement else { return };
        let pattern = if let Pat::Type(typed) = &local.pat { &*typed.pat } else { &local.pat };
        if let Pat::Ident(name) = pattern {
            let value = local.init.as_ref().filter(|_| name.mutability.is_none());
            self.scope.push((&name.ident, value.map(|it| &*it.expr)));
        }
    }

    fn block(&mut self, block: &'a Block) {
        let outer = self.scope.len();
        block.stmts.iter().for_each(|statement| self.declare(statement));
        if let Some(Stmt::Expr(last, None)) = block.stmts.last() {
            self.value(last);
        }
        self.scope.truncate(outer);
    }

    /// For an expression whose value is returned, as it is or in a `Result`.
    fn value(&mut self, value: &'a Expr) {
        match value {
            Expr::Block(it) => self.block(&it.block),
            Expr::Group(it) => self.value(&it.expr),
            Expr::Paren(it) => self.value(&it.expr),
            Expr::Try(it) => self.value(&it.expr),
            Expr::Await(it) => self.value(&it.base),
            Expr::If(it) => {
                self.block(&it.then_branch);
                it.else_branch.iter().for_each(|(_, other)| self.value(other));
            }
            Expr::Match(it) => it.arms.iter().for_each(|arm| self.value(&arm.body)),
            // These end elsewhere, as `todo!()` does.
            Expr::Return(_) | Expr::Loop(_) | Expr::Macro(_) => {}
            Expr::Call(call) if let Expr::Path(function) = &*call.func => {
                let mut names = function.path.segments.iter().rev().map(|segment| &segment.ident);
                match (names.next().expect("a path has a segment"), names.next()) {
                    (name, _) if name == "Ok" => call.args.iter().for_each(|inner| self.value(inner)),
                    (name, owner) if name == "Err" || owner.is_some_and(|it| it == "Reply") => {}
                    (name, Some(owner)) if owner == "Self" => self.sibling(name, value),
                    _ => self.refuse(value),
                }
            }
            Expr::MethodCall(call) if matches!(&*call.receiver, Expr::Path(it) if it.path.is_ident("self")) =>
            {
                self.sibling(&call.method, value);
            }
            Expr::Path(variable)
                if let Some(place) =
                    self.scope.iter().rposition(|(name, _)| variable.path.is_ident(*name))
                    && let Some(first) = self.scope[place].1 =>
            {
                let later = self.scope.split_off(place);
                self.value(first);
                self.scope.extend(later);
            }
            _ => self.refuse(value),
        }
    }

    fn sibling(&mut self, name: &'a Ident, call: &'a Expr) {
        let body = self.siblings.iter().find_map(|item| match item {
            ImplItem::Fn(function) if function.sig.ident == *name => Some(&function.block),
            _ => None,
        });
        match body {
            Some(_) if self.entered.contains(&name) => {}
            Some(body) => {
                self.entered.push(name);
                self.body(body);
            }
            None => self.refuse(call),
        }
    }

    fn refuse(&mut self, value: &'a Expr) {
        self.found.push(value);
    }
}

/// Finds the `return`s of one function.
impl<'a> Visit<'a> for Search<'a> {
    fn visit_block(&mut self, block: &'a Block) {
        let outer = self.scope.len();
        for statement in &block.stmts {
            self.visit_stmt(statement);
            self.declare(statement);
        }
        self.scope.truncate(outer);
    }

    fn visit_expr(&mut self, expr: &'a Expr) {
        match expr {
            Expr::Closure(_) | Expr::Async(_) => {}
            Expr::Return(it) => it.expr.iter().for_each(|value| self.value(value)),
            _ => visit::visit_expr(self, expr),
        }
    }

    fn visit_item(&mut self, _: &'a Item) {}
}
