//! The fields of a struct or of a variant.

use proc_macro2::TokenStream;
use serde_derive_internals::ast::{Container, Field, Style};
use serde_derive_internals::attr::Default;
use syn::spanned::Spanned;
use syn::{Error, Result};

use super::{Body, Names, Options, local, references, unseen};
use crate::types;

/// What becomes of a field.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Data,
    /// Serde's code writes it.
    Serde,
    Flattened,
    /// Neither written nor read.
    Skipped,
    Unsaved,
    Removed,
    Rest,
}

impl Kind {
    pub fn of(Field { attrs, ty, original, .. }: &Field) -> Result<Self> {
        let has_code = attrs.serialize_with().or(attrs.deserialize_with()).is_some();
        let is_serde = Options::of_part(&original.attrs)?.serde || has_code;
        Ok(match types::split(ty).as_ref().map(|(name, arguments)| (&**name, arguments.len())) {
            Some(("Unsaved", 1)) => Self::Unsaved,
            Some(("Removed", 1)) => Self::Removed,
            Some(("Rest", 0)) if !attrs.flatten() => Self::Rest,
            _ if attrs.skip_serializing() && attrs.skip_deserializing() => Self::Skipped,
            _ if attrs.flatten() && is_serde => return unseen(ty.span(), "what serde flattens"),
            _ if attrs.flatten() => Self::Flattened,
            _ if is_serde => Self::Serde,
            _ => Self::Data,
        })
    }
}

/// One field's value, with no name.
fn value(field: &Field, index: usize) -> Result<Body> {
    let (ty, local, span) = (field.ty, local(index, field), field.ty.span());
    if Kind::of(field)? != Kind::Serde {
        return Ok(Body {
            shape: code_at!(span=> <#ty as __g::Data>::SHAPE),
            write: code_at!(span=> <#ty as __g::Data>::write(#local, to)),
            read: code_at!(span=> <#ty as __g::Read>::read(from)),
        });
    }
    let (writer, reader) = (field.attrs.serialize_with(), field.attrs.deserialize_with());
    let writer = writer.map_or(code_at!(span=> __g::serde::Serialize::serialize), |it| code!(#it));
    let reader = reader.map_or(code_at!(span=> __g::serde::Deserialize::deserialize), |it| code!(#it));
    let with = code_at! {span=>
        &__g::serde::With::<#ty> { serialize: |it, to| #writer(it, to), deserialize: |from| #reader(from) }
    };
    Ok(Body {
        shape: code!(__s::Shape::OPAQUE),
        write: code_at!(span=> __g::serde::With::write(#with, #local, to)),
        read: code_at!(span=> __g::serde::With::read(#with, from)),
    })
}

/// What the program's code fills in for a field that is not there.
fn default(it: &Container, Field { attrs, member, ty, .. }: &Field) -> Option<TokenStream> {
    match (attrs.default(), it.attrs.default()) {
        (Default::Path(make), _) => Some(code!(#make())),
        (Default::Default, _) => Some(code_at!(ty.span()=> <#ty as ::core::default::Default>::default())),
        (_, Default::Path(make)) => Some(code!(#make().#member)),
        (_, Default::Default) => Some(code!(<Self as ::core::default::Default>::default().#member)),
        _ => None,
    }
}

/// The pieces of the code for named fields.
#[derive(std::default::Default)]
struct Named {
    parts: Vec<TokenStream>,
    inline: Vec<TokenStream>,
    writes: Vec<TokenStream>,
    slots: Vec<TokenStream>,
    arms: Vec<TokenStream>,
    rest: Option<TokenStream>,
    /// The `T` of each `Unsaved<T>`.
    unsaved: Vec<syn::Type>,
}

/// Named fields. `write` returns their count and writes no head, and `read` needs a `whole`.
pub fn named(
    it: &Container,
    path: &TokenStream,
    fields: &[Field],
    tag: Option<(&str, &str)>,
) -> Result<Body> {
    let mut named = Named::default();
    if let Some((key, name)) = tag {
        named.parts.push(code!(__s::Part::of::<str>(#key)));
        named.writes.push(code!(to.name(#key)?; to.name(#name)?; count += 1;));
    }
    let values = fields.iter().enumerate().map(|(index, field)| named.add(it, field, index));
    let (values, members) = (values.collect::<Result<Vec<_>>>()?, fields.iter().map(|field| &field.member));
    let Named { parts, inline, writes, slots, arms, rest, unsaved } = named;
    let shape = struct_shape(&parts, &inline, rest.is_some(), &unsaved, &references::in_unwritten(fields)?);
    let own = rest.is_some().then(|| code!(let own = const { #shape };));
    let (rest, denies) = (rest.unwrap_or(code!(None)), it.attrs.deny_unknown_fields());
    let read = code!({
        let start = from.input;
        #(#slots)*
        from.fields(whole, #rest, #denies, |from, name, is_parked| match name { #(#arms)* _ => Ok(false) })?;
        Ok(#path { #(#members: #values),* })
    });
    Ok(Body { write: code!({ #own let mut count = 0; #(#writes)* Ok(count) }), shape, read })
}

impl Named {
    /// Returns the field's value, once the map has been read.
    fn add(&mut self, it: &Container, field: &Field, index: usize) -> Result<TokenStream> {
        let (Field { attrs, ty, .. }, local, span) = (field, local(index, field), field.ty.span());
        let names = Names::new(attrs.name(), attrs.aliases(), field.member.span())?;
        let opaque = code!(__s::Shape::OPAQUE);
        let blank = code_at!(span=> <#ty as ::core::default::Default>::default());
        let kind = Kind::of(field)?;
        if let Kind::Unsaved | Kind::Removed | Kind::Rest = kind {
            self.slots.push(code_at!(span=> __g::require_marker::<#ty>();));
        }
        Ok(match kind {
            Kind::Unsaved => {
                self.unsaved.extend(types::inside(ty, "Unsaved").cloned());
                code_at!(span=> <::grano::Unsaved<_> as ::core::default::Default>::default())
            }
            Kind::Removed => {
                let any = &names.pattern;
                self.parts.push(names.part(&code!(__s::Role::Removed), &opaque));
                self.arms.push(code!(#any => <#ty>::pass(from),));
                blank
            }
            Kind::Rest if self.rest.is_some() => {
                return Err(Error::new(span, "a struct has one `Rest`: remove this"));
            }
            Kind::Rest => {
                self.rest = Some(code!(Some(&mut #local)));
                self.slots.push(code!(let mut #local = __g::Rest::default();));
                let write = code_at!(span=> __g::Rest::write);
                self.writes.push(code!(count += #write(#local, to, own)?;));
                code_at!(span=> #local)
            }
            Kind::Skipped => {
                // It holds nothing that could be lost.
                if types::inside(ty, "PhantomData").is_none() {
                    self.parts.push(names.part(&code!(__s::Role::Skipped), &opaque));
                }
                default(it, field).unwrap_or(blank)
            }
            Kind::Flattened
                if attrs.skip_serializing()
                    || attrs.skip_deserializing()
                    || attrs.skip_serializing_if().is_some() =>
            {
                return unseen(span, "a flattened field that is skipped");
            }
            Kind::Flattened => {
                let why = "a flattened struct cannot tell which newer fields are its own: move the `Rest` to the outer struct";
                let shape = code_at!(span=> <#ty as __g::Data>::SHAPE);
                self.inline.push(code_at!(span=> { assert!(!#shape.has_rest, #why); #shape }));
                self.writes.push(code_at!(span=> count += <#ty as __g::Fields>::write_fields(#local, to)?;));
                let read = code_at!(span=> <#ty as __g::ReadFields>::read_fields(from, None));
                code!(from.at(start, |from| #read)?)
            }
            Kind::Data | Kind::Serde => self.add_value(it, field, index, &names, kind)?,
        })
    }

    fn add_value(
        &mut self,
        it: &Container,
        field: &Field,
        index: usize,
        names: &Names,
        kind: Kind,
    ) -> Result<TokenStream> {
        let (Field { attrs, ty, .. }, local, span) = (field, local(index, field), field.ty.span());
        let (Body { shape, write, read }, Names { own: name, pattern, .. }) = (value(field, index)?, names);
        let default = default(it, field);
        let (is_option, has_blank, is_blank, absent, is_same) = if kind == Kind::Data {
            let data = code_at!(span=> <#ty as __g::Data>);
            let absent = code_at!(span=> <#ty as __g::Read>::absent());
            (
                code_at!(span=> #data::IS_OPTION),
                code_at!(span=> #data::HAS_BLANK),
                code_at!(span=> #data::is_blank),
                absent,
                code!(__g::Writer::is_same),
            )
        } else {
            let is_same = code!(__g::serde::Comparable::is_same);
            match types::inside(ty, "Option") {
                Some(_) => (code!(true), code!(true), code!(Option::is_none), code!(Some(None)), is_same),
                None => (code!(false), code!(false), code!((|_: &#ty| false)), code!(None), is_same),
            }
        };
        let is_skipped = attrs.skip_deserializing() || attrs.skip_serializing();
        let (may_be_blank, otherwise) = match (attrs.default(), &default) {
            _ if is_skipped => (code!(false), code!(Skipped)),
            (Default::Default, _) => (has_blank, code!(Defaulted)),
            (_, Some(_)) => (code!(false), code!(Defaulted)),
            (_, None) => (is_option, code!(Required)),
        };
        let mut role = code!(if #may_be_blank { __s::Role::Blank } else { __s::Role::#otherwise });
        let is_left_blank = code_at!(span=> (#may_be_blank && #is_blank(#local)));

        // A save leaves out only what is blank. A call leaves out what serde would, if that comes back the same.
        let is_hidden = attrs.skip_serializing_if().map_or(code!(false), |test| {
            let comes_back = match &default {
                _ if attrs.skip_deserializing() => code!(true),
                Some(default) => code!(#is_left_blank || #is_same(#local, &#default)),
                None => is_left_blank.clone(),
            };
            let lost = format!("`{name}` is skipped, and would not come back the same");
            code!(#test(#local) && (#comes_back || return Err(__g::Fault::new(#lost))))
        });
        if attrs.skip_serializing_if().is_some() && default.is_none() {
            let why = format!("`{name}` could not be read once it is skipped: add `#[serde(default)]`");
            role = code_at!(span=> { assert!(#may_be_blank, #why); #role });
        }
        if !attrs.skip_serializing() {
            self.writes.push(code! {
                if !(if to.is_save { #is_left_blank } else { #is_hidden }) {
                    to.name(#name)?;
                    (#write).map_err(|fault| fault.in_field(#name))?;
                    count += 1;
                }
            });
        }

        self.parts.push(names.part(&role, &shape));
        if attrs.skip_deserializing() {
            return Ok(default.expect("serde gives it one"));
        }
        self.slots.push(code!(let mut #local = None;));
        self.arms.push(
            code!(#pattern => from.field(#name, &mut #local, is_parked, |it| #is_blank(it), |from| #read),),
        );
        let absent = match default {
            Some(default) => {
                code!((#may_be_blank || #is_skipped || from.mode != __g::Mode::Load).then(|| #default))
            }
            None => absent,
        };
        Ok(code! {
            match #local {
                Some((value, _)) => value,
                None => #absent.ok_or_else(|| __g::Fault::missing(#name))?,
            }
        })
    }
}

pub fn struct_shape(
    parts: &[TokenStream],
    inline: &[TokenStream],
    has_rest: bool,
    unsaved: &[syn::Type],
    keeps_references: &TokenStream,
) -> TokenStream {
    let (has_unsaved, mut walk) = (!unsaved.is_empty(), crate::trace::Walk::default());
    unsaved.iter().for_each(|ty| _ = walk.visit(ty, code!()));
    let held = walk.innermost_types();
    code!({
        let it = &const {
            __s::Shape {
                form: "struct",
                heads: __s::MAP,
                parts: &const { [#(#parts),*] },
                inline: &[#(#inline),*],
                has_rest: #has_rest,
                has_unsaved: #has_unsaved,
                ends_at_restart: false,
                unsaved: &[#(|| {
                    #[allow(unused_imports)]
                    use __s::NotData as _;
                    __s::Held::<#held>(::core::marker::PhantomData).shape()
                }),*],
                keeps_references: || #keeps_references,
            }
        };
        assert!(!it.repeats_a_name_of(it), "two fields, or a field and a tag, have one name: rename one");
        it
    })
}

/// Makes a whole map of named fields.
pub fn closed(Body { shape, write, read }: Body) -> Body {
    Body {
        write: code!(to.fields(|to| #write)),
        read: code!({ let whole = Some(const { #shape }); #read }),
        shape,
    }
}

/// The one field that stands for the struct. The others hold nothing.
pub fn transparent(fields: &[Field]) -> Result<Body> {
    let index = fields.iter().position(|field| field.attrs.transparent()).expect("serde has found it");
    let (Body { shape, write, read }, member) = (value(&fields[index], index)?, &fields[index].member);
    let others = fields.iter().filter(|field| !field.attrs.transparent()).map(|field| {
        let member = &field.member;
        match types::inside(field.ty, "PhantomData") {
            Some(_) => Ok(code!(#member: ::core::marker::PhantomData)),
            None => unseen(field.ty.span(), "a second field of a transparent struct"),
        }
    });
    let others = others.collect::<Result<Vec<_>>>()?;
    Ok(Body { shape, write, read: code!(Ok(Self { #member: (#read)?, #(#others),* })) })
}

/// Fields of any style, as a whole value.
pub fn content(it: &Container, path: &TokenStream, style: Style, fields: &[Field]) -> Result<Body> {
    if let Style::Struct = style {
        return named(it, path, fields, None).map(closed);
    }
    let (mut shapes, mut writes, mut reads) = (Vec::new(), Vec::new(), Vec::new());
    for (index, field @ Field { member, attrs, .. }) in fields.iter().enumerate() {
        if attrs.skip_serializing() || attrs.skip_deserializing() || attrs.skip_serializing_if().is_some() {
            return unseen(field.ty.span(), "a skipped field with no name");
        }
        if !matches!(Kind::of(field)?, Kind::Data | Kind::Serde) {
            return Err(Error::new(field.ty.span(), "this must be a named field: give the fields names"));
        }
        let Body { shape, write, read } = value(field, index)?;
        shapes.push(shape);
        writes.push(write);
        reads.push(code!(#member: (#read)?));
    }
    let (count, read) = (fields.len(), code!(Ok(#path { #(#reads),* })));
    let places = (0..count).map(|index| index.to_string());
    Ok(match style {
        Style::Unit => Body {
            shape: code!(<() as __g::Data>::SHAPE),
            write: code!(to.put(__g::Head::Nil)),
            read: code!(<() as __g::Read>::read(from).and_then(|()| #read)),
        },
        Style::Newtype => Body { shape: shapes.remove(0), write: writes.remove(0), read },
        _ => {
            let parts = code!([#(__s::Part { shape: || #shapes, ..__s::Part::of::<()>(#places) }),*]);
            Body {
                shape: code!(&const { __s::Shape::new("tuple", __s::LIST, &const { #parts }) }),
                write: code!(to.within(__g::Head::List(#count), |to| { #((#writes)?;)* Ok(()) })),
                read: code!(from.tuple(#count, |from| #read)),
            }
        }
    })
}
