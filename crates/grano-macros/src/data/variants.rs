//! An enum, in each of serde's four forms.

use proc_macro2::TokenStream;
use serde_derive_internals::ast::{Container, Style, Variant};
use serde_derive_internals::attr::TagType;
use syn::Result;

use super::fields::{self, Kind, closed, struct_shape};
use super::{Body, Names, local, pattern, unseen};

pub fn is_skipped(Variant { attrs, .. }: &Variant) -> bool {
    attrs.skip_serializing() && attrs.skip_deserializing()
}

pub fn expand(it: &Container, all: &[Variant]) -> Result<Body> {
    let [mut parts, mut shapes, mut checks, mut writes, mut reads] = [const { Vec::<TokenStream>::new() }; 5];
    let (skipped, variants): (Vec<_>, Vec<_>) = all.iter().partition(|variant| is_skipped(variant));
    for Variant { ident, .. } in skipped {
        let why = format!("the variant `{ident}` is skipped");
        writes.push(code!(Self::#ident { .. } => Err(__g::Fault::new(#why)),));
    }
    let mut other = code!();
    for (index, variant @ Variant { ident, attrs, fields, .. }) in variants.iter().enumerate() {
        let has_code = attrs.serialize_with().or(attrs.deserialize_with()).is_some();
        if attrs.untagged() || attrs.skip_serializing() || attrs.skip_deserializing() || has_code {
            return unseen(ident.span(), "this variant's attributes");
        }
        let (path, place) = (code!(Self::#ident), index.to_string());
        let mut names = Names::new(attrs.name(), attrs.aliases(), ident.span())?;
        let Body { shape, write, read } = body(it, variant, names.own)?;
        if let TagType::None = it.attrs.tag() {
            for (earlier, Variant { ident: first, .. }) in shapes.iter().zip(&variants) {
                let why = format!(
                    "`{ident}` could come back as `{first}`: give the enum a tag, \
                     or derive `PartialEq` and `Debug` and mark it `#[data(serde)]`"
                );
                checks.push(code_at!(ident.span()=> assert!(!__s::Shape::shadows(#earlier, #shape), #why);));
            }
            names = Names { own: &place, aliases: Vec::new(), pattern: code!(#index) };
        }
        if attrs.other() {
            let has_more =
                if let TagType::External = it.attrs.tag() { code!(has_content) } else { code!(true) };
            other = code!(_ if from.mode == __g::Mode::Call => { if #has_more { from.skip()?; } Ok(#path) });
        }
        let (bind, any) = (pattern(&path, fields), &names.pattern);
        parts.push(names.part(&code!(__s::Role::Variant), &code!(const { #shape })));
        writes.push(code!(#bind => #write,));
        reads.push(code!(#any => #read,));
        shapes.push(shape);
    }
    let by_name =
        |name| code!(match #name { #(#reads)* #other name => Err(__g::Fault::unknown("variant", name)) });
    let (form, heads, read) = match it.attrs.tag() {
        TagType::External => {
            let heads = variants.iter().map(|variant| match variant.style {
                Style::Unit => code!(__s::TEXT),
                _ => code!(__s::MAP),
            });
            let read = by_name(code!(from.name()?));
            let read = code!({
                let has_content = from.has_content();
                from.within(has_content.into(), |from| #read)
            });
            ("enum", code!(0 #(| #heads)*), read)
        }
        TagType::Internal { tag } | TagType::Adjacent { tag, .. } => {
            ("tagged", code!(__s::MAP), by_name(code!(from.tag(#tag)?)))
        }
        TagType::None => {
            let chosen = code!(from.choose(<Self as __g::Data>::SHAPE.parts)?);
            let read = code!(match #chosen { #(#reads)* _ => ::core::unreachable!() });
            ("untagged", code!(0 #(| (#shapes).heads)*), read)
        }
    };
    let shape = code!({
        #(#checks)*
        let it = &const { __s::Shape::new(#form, #heads, &const { [#(#parts),*] }) };
        assert!(!it.repeats_a_name_of(it), "two variants have one name: rename one");
        it
    });
    Ok(Body { shape, write: code!(match this { #(#writes)* _ => ::core::unreachable!() }), read })
}

/// One variant, with its tag.
fn body(it: &Container, Variant { ident, fields, style, .. }: &Variant, name: &str) -> Result<Body> {
    let path = code!(Self::#ident);
    let Body { shape, write, read } = fields::content(it, &path, *style, fields)?;
    let denies = it.attrs.deny_unknown_fields();
    let pass = code!(from.fields(whole, None, #denies, |_, _, _| Ok(false))?;);
    let tagged = |tag: &str, part: Option<TokenStream>, inline: &[TokenStream], write: TokenStream, read| {
        let parts = Vec::from_iter([code!(__s::Part::of::<str>(#tag))].into_iter().chain(part));
        let shape = struct_shape(&parts, inline, false, &[], &code!(false));
        closed(Body { shape, write: code!({ to.name(#tag)?; to.name(#name)?; #write }), read })
    };
    Ok(match (it.attrs.tag(), style) {
        (TagType::None, _) => Body { shape, write, read },
        (TagType::External, Style::Unit) => Body {
            shape,
            write: code!(to.name(#name)),
            read: code!(if has_content { #read } else { Ok(#path) }),
        },
        (TagType::External, _) => Body {
            shape,
            write: code!(to.within(__g::Head::Map(1), |to| { to.name(#name)?; #write })),
            read: code!(if has_content { #read } else { Err(__g::Fault::new("the variant lacks its content")) }),
        },
        (TagType::Internal { tag } | TagType::Adjacent { tag, .. }, Style::Unit) => {
            tagged(tag, None, &[], code!(Ok(1)), code!({ #pass Ok(#path) }))
        }
        (TagType::Internal { tag }, Style::Struct) => {
            closed(fields::named(it, &path, fields, Some((tag, name)))?)
        }
        (TagType::Internal { .. }, _) if Kind::of(&fields[0])? == Kind::Serde => {
            return unseen(ident.span(), "a tag inside serde's value");
        }
        (TagType::Internal { tag }, _) => {
            let (ty, local) = (fields[0].ty, local(0, &fields[0]));
            let write = code!(Ok(1 + <#ty as __g::Fields>::write_fields(#local, to)?));
            tagged(
                tag,
                None,
                &[shape],
                write,
                code!(<#ty as __g::ReadFields>::read_fields(from, whole).map(#path)),
            )
        }
        (TagType::Adjacent { tag, content }, _) => {
            let part = code!(__s::Part { shape: || const { #shape }, ..__s::Part::of::<()>(#content) });
            let read = code!({
                let content = from.content(#content)?;
                #pass
                from.at(content, |from| from.within(1, |from| #read))
            });
            tagged(tag, Some(part), &[], code!(to.name(#content)?; (#write).map(|()| 2)), read)
        }
    })
}
