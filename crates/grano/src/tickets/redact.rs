//! Keeping tickets out of text that is shown or logged.

/// Blanks out tickets, which reach error messages when they are typed in the wrong place.
pub fn redact(text: &str) -> String {
    let prefix = "grano1";
    let (mut safe, mut in_ticket) = (String::new(), false);
    let mut previous = String::new();
    for piece in text.split_inclusive(|c: char| !c.is_ascii_alphanumeric()) {
        let word = piece.trim_end_matches(|c: char| !c.is_ascii_alphanumeric());
        let lower = word.to_ascii_lowercase();
        let is_cut_at = |at| previous.ends_with(&prefix[..at]) && lower.starts_with(&prefix[at..]);
        let start = lower.find(prefix).or_else(|| (1..prefix.len()).any(is_cut_at).then_some(0));
        match start.filter(|at| word.len() - at >= prefix.len() + 16) {
            Some(at) => safe += &format!("{}<ticket>", &word[..at]),
            // A ticket that was wrapped goes on in further long words, however early it was cut.
            None if in_ticket && word.len() >= 16 => {}
            None => safe += word,
        }
        // In a log, a line break has become `\r\n`.
        let is_gap = matches!(word, "" | "r" | "n" | "t");
        in_ticket = start.is_some() || (in_ticket && (is_gap || word.len() >= 16));
        safe += &piece[word.len()..];
        previous = if is_gap { previous } else { lower };
    }
    safe
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_is_blanked_in_capitals_and_when_wrapped() {
        let (line, key) = ("abcdefgh234567".repeat(5), "0f".repeat(32));
        assert_eq!(redact(&format!("no `grano1{line}` here").to_uppercase()), "NO `<ticket>` HERE");
        assert_eq!(
            redact(&format!("`grano1{line}\r\n {line}` at {key}")),
            format!("`<ticket>\r\n ` at {key}")
        );
        assert!(!redact(&format!("{:?}", format!("grano1{line}\r\n> {line}"))).contains(&line));
        for at in 0..16 {
            let (first, rest) = line.split_at(at);
            assert!(!redact(&format!("no `grano1{first}\n{rest}` here")).contains(rest));
        }
        for (first, rest) in (1..6).map(|at| "grano1".split_at(at)) {
            assert!(!redact(&format!("no `{first}\r\n{rest}{line}` here")).contains(&line));
        }
        assert_eq!(redact("tickets start with `grano1`"), "tickets start with `grano1`");
    }
}
