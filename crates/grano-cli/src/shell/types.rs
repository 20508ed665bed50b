//! Writes an object's methods as a type for the JavaScript or the Python package.
//!
//! The description comes from the object's host, and the result is run as code. So a name is used only if it is a
//! plain identifier, and other text is escaped.

use grano::{Description, MethodDescription};

use crate::args::Language;

/// A type that nests deeper counts as unknown.
const MAX_DEPTH: usize = 16;

/// The words that either language keeps from a parameter, and Python from a method. Most are no Rust names either.
const PYTHON_WORDS: &str = "False None True and as assert async await break class continue def del elif else except \
    finally for from global if import in is lambda nonlocal not or pass raise return self try while with yield";
const TYPESCRIPT_WORDS: &str = "arguments case catch const debugger default delete do enum eval export extends false \
    function implements instanceof interface let new null package private protected public static super switch this \
    throw true typeof var void";

/// How a Rust type travels.
enum Type {
    Nothing,
    Bool,
    /// One that a JavaScript number may not hold is wide.
    Integer {
        is_wide: bool,
    },
    Float,
    Text,
    Bytes,
    /// A reference to another object of the described type.
    Itself,
    Reference,
    Stream(Box<Type>),
    Optional(Box<Type>),
    List(Box<Type>),
    Tuple(Vec<Type>),
    Map(Box<[Type; 2]>),
    /// A description gives only the name of a struct or an enum.
    Unknown,
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Parameter,
    Result,
}

impl Type {
    fn parse(source: &str, own_name: &str, depth: usize) -> Self {
        if depth > MAX_DEPTH {
            return Self::Unknown;
        }
        let source = source.trim().trim_start_matches('&');
        let source =
            source.strip_prefix('\'').and_then(|it| it.split_once(' ')).map_or(source, |(_, rest)| rest);
        let (path, inner) = source.split_at(source.find(['<', '(', '[']).unwrap_or(source.len()));
        let name = if path.is_empty() { inner.get(..1) } else { path.rsplit([':', ' ']).next() };
        let parse = |source: &&str| Self::parse(source, own_name, depth + 1);
        match (name.unwrap_or_default(), &arguments(inner)[..]) {
            ("(", []) => Self::Nothing,
            ("(", items) => Self::Tuple(items.iter().map(parse).collect()),
            ("bool", []) => Self::Bool,
            ("u8" | "u16" | "u32" | "i8" | "i16" | "i32", []) => Self::Integer { is_wide: false },
            ("u64" | "u128" | "usize" | "i64" | "i128" | "isize", []) => Self::Integer { is_wide: true },
            ("f32" | "f64", []) => Self::Float,
            ("String" | "str" | "char" | "CallKey", []) => Self::Text,
            // Many programs have a `Ticket` of their own.
            ("Ticket", []) if path.ends_with("grano::Ticket") => Self::Text,
            ("Bytes", []) => Self::Bytes,
            ("Vec" | "[", ["u8"]) if depth == 0 => Self::Bytes,
            ("Ref" | "Promise", [to]) if ["Self", own_name].contains(&to.trim_start_matches("dyn ")) => {
                Self::Itself
            }
            ("Ref" | "Promise", _) => Self::Reference,
            ("Stream", [item]) => Self::Stream(parse(item).into()),
            ("Option", [item]) => match parse(item) {
                // `Some(None)` and `Some(())` travel as an extension.
                Self::Optional(_) | Self::Nothing => Self::Unknown,
                item => Self::Optional(item.into()),
            },
            ("Box" | "Arc" | "Cow", [.., item]) => parse(item),
            ("Vec" | "VecDeque" | "BTreeSet" | "HashSet" | "[", [item, ..]) => Self::List(parse(item).into()),
            ("BTreeMap" | "HashMap" | "IndexMap", [key, value, ..]) => {
                Self::Map([key, value].map(parse).into())
            }
            _ => Self::Unknown,
        }
    }

    fn typescript(&self, own_name: &str, place: Place) -> String {
        let spell = |inner: &Type| inner.typescript(own_name, place);
        let reference = if place == Place::Result { "grano.Ref" } else { "grano.Reference" };
        match self {
            Self::Nothing => "null".into(),
            Self::Bool => "boolean".into(),
            Self::Integer { is_wide: true } => "number | bigint".into(),
            Self::Integer { .. } | Self::Float => "number".into(),
            Self::Text => "string".into(),
            Self::Bytes => "Uint8Array".into(),
            Self::Itself => format!("{reference}<{own_name}>"),
            Self::Reference => reference.into(),
            Self::Stream(item) => format!("grano.Stream<{}>", item.typescript(own_name, Place::Result)),
            Self::Optional(item) => format!("{} | null", spell(item)),
            Self::List(item) => format!("Array<{}>", spell(item)),
            Self::Tuple(items) => format!("[{}]", items.iter().map(spell).collect::<Vec<_>>().join(", ")),
            Self::Map(pair) => match &**pair {
                [Self::Text, value] => format!("Record<string, {}>", spell(value)),
                [Self::Unknown | Self::Optional(_), _] => "unknown".into(),
                // An empty map has no key to show which it is.
                [key, value] => format!("Map<{}, {}> | Record<string, never>", spell(key), spell(value)),
            },
            Self::Unknown => "unknown".into(),
        }
    }

    /// Built-in types go by their module, since a method such as `list` hides them.
    fn python(&self, place: Place) -> String {
        let spell = |inner: &Type| inner.python(place);
        match self {
            Self::Nothing => "None".into(),
            Self::Bool => "_b.bool".into(),
            Self::Integer { .. } => "_b.int".into(),
            Self::Float => "_b.float".into(),
            Self::Text => "_b.str".into(),
            Self::Bytes => "_b.bytes".into(),
            Self::Itself => "_t.Self".into(),
            Self::Reference if place == Place::Result => "grano.AnyRef".into(),
            Self::Reference => "grano.Ref".into(),
            Self::Stream(item) => format!("grano.Stream[{}]", item.python(Place::Result)),
            Self::Optional(item) => format!("{} | None", spell(item)),
            Self::List(item) => format!("_b.list[{}]", spell(item)),
            Self::Tuple(_) if place == Place::Result => "_b.list[_t.Any]".into(),
            Self::Tuple(items) => {
                format!("_b.tuple[{}]", items.iter().map(spell).collect::<Vec<_>>().join(", "))
            }
            Self::Map(pair) => format!("_b.dict[{}, {}]", pair[0].python(Place::Parameter), spell(&pair[1])),
            Self::Unknown => "_t.Any".into(),
        }
    }
}

/// `<A, B<C, D>>` is `A` and `B<C, D>`. Any kind of bracket will do.
fn arguments(bracketed: &str) -> Vec<&str> {
    let mut depth = 0;
    let is_boundary = |c| {
        depth += isize::from("<([".contains(c));
        let is_boundary = depth == 1 && "<([,;])>".contains(c);
        depth -= isize::from(">)]".contains(c));
        is_boundary
    };
    bracketed.split(is_boundary).map(str::trim).filter(|it| !it.is_empty()).collect()
}

fn is_identifier(name: &str) -> bool {
    name.starts_with(|c: char| c.is_ascii_alphabetic())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || c == '_')
}

fn is_among(name: &str, words: &str) -> bool {
    words.split(' ').any(|word| word == name)
}

fn is_free(name: &str) -> bool {
    is_identifier(name) && !is_among(name, PYTHON_WORDS) && !is_among(name, TYPESCRIPT_WORDS)
}

/// Each parameter's name and type, and whether it can be left out.
fn parameters(method: &MethodDescription, own_name: &str) -> impl Iterator<Item = (String, Type, bool)> {
    let types: Vec<_> = method.params.iter().map(|it| Type::parse(&it.ty, own_name, 0)).collect();
    let required = types.iter().rposition(|it| !matches!(it, Type::Optional(_))).map_or(0, |last| last + 1);
    method.params.iter().zip(types).enumerate().map(move |(index, (parameter, ty))| {
        let name = if is_free(&parameter.name) { parameter.name.clone() } else { format!("_{index}") };
        (name, ty, index >= required)
    })
}

pub(super) fn render(description: &Description, language: Language) -> String {
    let name = if is_free(&description.name) { &description.name } else { "Remote" };
    match language {
        // It would hide the type that its own methods use.
        Language::Typescript if is_among(name, "Array Map Record Uint8Array") => {
            typescript(description, &format!("Remote{name}"))
        }
        Language::Typescript => typescript(description, name),
        Language::Python => python(description, name),
    }
}

fn typescript(description: &Description, name: &str) -> String {
    let comment = |doc: &str, indent: &str| match doc.replace("*/", "* /").replace('\n', " ") {
        doc if doc.is_empty() => doc,
        doc => format!("{indent}/** {doc} */\n"),
    };
    let mut text = format!(
        "import type * as grano from 'grano';\n\n{}export interface {name} {{\n",
        comment(&description.doc, "")
    );
    for method in description.methods.iter().filter(|it| is_identifier(&it.name) && it.name != "then") {
        let spell = |(parameter, ty, is_optional): (_, Type, _)| {
            format!(
                "{parameter}{}: {}",
                if is_optional { "?" } else { "" },
                ty.typescript(name, Place::Parameter)
            )
        };
        let parameters: Vec<_> = parameters(method, &description.name).map(spell).collect();
        let result = Type::parse(&method.returns, &description.name, 0).typescript(name, Place::Result);
        // Without quotes it would declare a constructor.
        let method_name = if method.name == "new" { "'new'" } else { &method.name };
        text +=
            &format!("{}  {method_name}({}): {result};\n", comment(&method.doc, "  "), parameters.join(", "));
    }
    text + "}"
}

fn python(description: &Description, name: &str) -> String {
    let quote = |doc: &str| serde_json::Value::from(doc).to_string();
    let mut text = format!(
        "import builtins as _b\nimport typing as _t\n\nimport grano\n\n\nclass {name}(grano.Ref):\n    {}\n",
        quote(&description.doc)
    );
    let can_be_called =
        |it: &&MethodDescription| is_identifier(&it.name) && !is_among(&it.name, PYTHON_WORDS);
    for (index, method) in description.methods.iter().filter(can_be_called).enumerate() {
        let spell = |(parameter, ty, is_optional): (_, Type, _)| {
            format!(
                "{parameter}: {}{}, ",
                ty.python(Place::Parameter),
                if is_optional { " = None" } else { "" }
            )
        };
        let parameters: String = parameters(method, &description.name).map(spell).collect();
        let result = match Type::parse(&method.returns, &description.name, 0) {
            ty @ (Type::Itself | Type::Reference | Type::Stream(_)) => ty.python(Place::Result),
            ty => format!("grano.Reply[{}]", ty.python(Place::Result)),
        };
        text += if index == 0 { "\n    if _t.TYPE_CHECKING:\n" } else { "" };
        text += &format!(
            "\n        def {}(self, {parameters}/) -> {result}:\n            {}\n",
            method.name,
            quote(&method.doc)
        );
    }
    text
}

#[cfg(test)]
mod tests {
    use grano::ParamDescription;

    use super::*;

    #[test]
    fn a_type_is_spelled_as_it_travels() {
        for (rust, typescript, python) in [
            ("&'a [u8]", "Uint8Array", "bytes"),
            ("Option<Vec<u8>>", "Array<number> | null", "list[int] | None"),
            ("[u8; 4]", "Array<number>", "list[int]"),
            ("Vec<(u64, &str)>", "Array<[number | bigint, string]>", "list[tuple[int, str]]"),
            (
                "a::HashMap<String, Ref<dyn Doc>>",
                "Record<string, grano.Reference<Doc>>",
                "dict[str, _t.Self]",
            ),
            ("Option<Option<u8>>", "unknown", "_t.Any"),
            ("BTreeMap<Option<String>, u8>", "unknown", "dict[str | None, int]"),
            ("grano::Ticket", "string", "str"),
            ("Ticket", "unknown", "_t.Any"),
            ("Entry<bool>", "unknown", "_t.Any"),
        ] {
            let ty = Type::parse(rust, "Doc", 0);
            assert_eq!(ty.typescript("Doc", Place::Parameter), typescript);
            assert_eq!(ty.python(Place::Parameter).replace("_b.", ""), python);
        }
    }

    #[test]
    fn an_interface_hides_no_type_that_it_may_use() {
        let description = Description { name: "Record".into(), doc: String::new(), methods: Vec::new() };
        assert!(render(&description, Language::Typescript).contains("interface RemoteRecord {"));
    }

    #[test]
    fn a_hosts_text_does_not_become_code() {
        let bad = || "*/\"\"\"\nevil()".to_owned();
        let params = vec![ParamDescription { name: bad(), ty: "Vec<".repeat(100_000) + &bad() }];
        let method = |name| MethodDescription { name, doc: bad(), params: params.clone(), returns: bad() };
        let description =
            Description { name: bad(), doc: bad(), methods: vec![method(bad()), method("read".into())] };
        for (language, escaped) in
            [(Language::Typescript, r#"/** * /""" evil() */"#), (Language::Python, r#""*/\"\"\"\nevil()""#)]
        {
            let text = render(&description, language);
            assert!(text.contains("read(") && !text.replace(escaped, "").contains("evil"), "{text}");
        }
    }
}
