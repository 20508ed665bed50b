//! The lines of a list, as an editor or a spreadsheet has saved it.

use std::borrow::Cow;

/// What a line says, or `None` for a blank or a comment. It refuses one that could mean two things.
pub(crate) fn entry(line: &str, is_first: bool) -> Result<Option<Cow<'_, str>>, &'static str> {
    // A spreadsheet ends a row with its empty cells.
    let line = line.trim_start_matches('\u{feff}').trim().trim_end_matches([',', ';']).trim_end();
    if let Some(inside) = line.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'))
        && !inside.replace("\"\"", "").contains('"')
    {
        return Ok((!inside.is_empty()).then(|| inside.replace("\"\"", "\"").into()));
    }
    let is_comment =
        line.starts_with('#') && line.trim_start_matches('#').chars().next().is_none_or(char::is_whitespace);
    if line.is_empty() || is_comment {
        Ok(None)
    } else if line.contains([',', ';', '\t']) {
        Err("it has several columns. Write TENANT/KIND/NAME, or put a line with a comma in double quotes")
    } else if line.contains(['"', '“', '”']) || line.starts_with(['\'', '‘']) {
        Err("it has a stray quote. Put the whole line in double quotes, and double any inside")
    } else if line.starts_with('#') || line.contains(" #") {
        Err("a comment has a line of its own, which begins with `# `. Put a name with `#` in double quotes")
    } else if is_first && ["tenant", "tenants", "name", "names", "sep="].contains(&&*line.to_lowercase()) {
        Err("it looks like a heading. Delete it, or put it in double quotes")
    } else {
        Ok(Some(line.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_is_read_rightly_or_refused() {
        for (line, meant) in [
            ("\u{feff}carol/document/plan", Some("carol/document/plan")),
            ("  carol\u{a0}", Some("carol")),
            ("carol/document/plan;;", Some("carol/document/plan")),
            ("\"Acme, \"\"Inc\"\"/document/#1\",", Some("Acme, \"Inc\"/document/#1")),
            ("O'Hara/document/C#", Some("O'Hara/document/C#")),
            ("# joined in May, 2026", None),
            ("####", None),
            (",,", None),
            ("\"\"", None),
        ] {
            assert_eq!(entry(line, true).unwrap().as_deref(), meant, "{line}");
        }
        for line in [
            "a,document,b",
            "a;b",
            "a\tb",
            "\"a\",\"b\"",
            "\"a",
            "'a'",
            "“a”",
            "#a",
            "a # b",
            "Tenant",
            "sep=;",
        ] {
            assert!(entry(line, true).is_err(), "{line}");
        }
    }
}
