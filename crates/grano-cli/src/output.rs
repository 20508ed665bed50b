//! What commands print: results on standard output, for people or as JSON, and progress on standard error.

use std::fmt::Display;
use std::io::{self, Write};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use grano::internals::redact;
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;

use crate::failure::{Failure, Outcome};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Output {
    pub json: bool,
}

impl Output {
    /// Prints a result: `value` as one line of JSON, or else what `text` makes of it.
    pub(crate) fn show<T: Serialize>(self, value: &T, text: impl FnOnce(&T) -> String) -> Outcome {
        let shown =
            if self.json { serde_json::to_string(value).map_err(io::Error::from)? } else { text(value) };
        print(&shown)
    }

    /// Prints a listing as its pages come, until an empty one: as one JSON array, or else as a table.
    pub(crate) async fn show_pages<T: Serialize, const N: usize>(
        self,
        heading: [&str; N],
        row: impl Fn(&T) -> [String; N],
        mut next_page: impl AsyncFnMut() -> Outcome<Vec<T>>,
    ) -> Outcome {
        let mut is_first = true;
        while !reader_has_gone() {
            let page = next_page().await?;
            if self.json {
                let array = serde_json::to_string(&page).map_err(io::Error::from)?;
                let (start, end) = match (is_first, page.is_empty()) {
                    (true, true) => ("[", "]\n"),
                    (true, false) => ("[", ""),
                    (false, false) => (",", ""),
                    (false, true) => ("", "]\n"),
                };
                write([start, &harmless(&array[1..array.len() - 1]), end].concat().as_bytes())?;
            } else {
                let text = table(heading, page.iter().map(&row));
                print(if is_first { &text } else { text.split_once('\n').unwrap_or_default().1 })?;
            }
            if page.is_empty() {
                break;
            }
            is_first = false;
        }
        Ok(())
    }

    pub(crate) fn report(self, failure: &Failure) {
        let message = redact(&failure.message);
        let line = if self.json {
            serde_json::json!({ "error": { "kind": failure.exit.name(), "message": message } }).to_string()
        } else {
            format!("grano: {message}")
        };
        note(line);
    }
}

/// Prints whole lines.
pub(crate) fn print(text: &str) -> Outcome {
    if text.is_empty() {
        return Ok(());
    }
    write((harmless(text.trim_end_matches('\n')) + "\n").as_bytes())
}

/// Writes to standard output. A reader that has gone, such as `head`, is no error.
pub(crate) fn write(bytes: &[u8]) -> Outcome {
    let mut stdout = io::stdout().lock();
    match stdout.write_all(bytes).and_then(|()| stdout.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => READER_GONE.store(true, Ordering::Relaxed),
        outcome => outcome?,
    }
    Ok(())
}

static READER_GONE: AtomicBool = AtomicBool::new(false);

/// Whether there is no point in printing more.
pub(crate) fn reader_has_gone() -> bool {
    READER_GONE.load(Ordering::Relaxed)
}

/// Tells the user something that is not the command's result.
pub(crate) fn note(text: impl Display) {
    // With standard error closed there is nobody left to tell.
    let _ = writeln!(io::stderr(), "{}", harmless(&text.to_string()));
}

/// Shows a spinner on a terminal while `work` runs, unless it is over at once.
pub(crate) async fn progress<T>(message: impl Display, work: impl Future<Output = T>) -> T {
    let mut work = std::pin::pin!(work);
    if let Ok(done) = tokio::time::timeout(Duration::from_millis(300), &mut work).await {
        return done;
    }
    let style = ProgressStyle::with_template("{spinner} {msg} ({elapsed})").expect("a valid template");
    let spinner = ProgressBar::new_spinner().with_style(style).with_message(cell(&message.to_string()));
    let spinner = spinner.with_finish(indicatif::ProgressFinish::AndClear);
    spinner.enable_steady_tick(Duration::from_millis(100));
    work.await
}

/// Aligns rows under a heading.
pub(crate) fn table<const N: usize>(
    heading: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut text = heading.join("\t") + "\n";
    for row in rows {
        text += &(row.map(|text| cell(&text)).join("\t") + "\n");
    }
    let mut writer = tabwriter::TabWriter::new(Vec::new());
    writer.write_all(text.as_bytes()).expect("writing to memory cannot fail");
    String::from_utf8(writer.into_inner().expect("writing to memory cannot fail"))
        .expect("padding keeps UTF-8")
}

/// Keeps a name on its line and in its column.
pub(crate) fn cell(text: &str) -> String {
    harmless(text).replace('\n', "\\n").replace('\t', "\\t")
}

/// Escapes, as JSON does, the characters with which someone else's text could command a terminal.
fn harmless(text: &str) -> String {
    let mut safe = String::with_capacity(text.len());
    for c in text.chars() {
        let reorders = matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if reorders || (c.is_control() && !matches!(c, '\n' | '\t')) {
            safe += &format!("\\u{:04x}", u32::from(c));
        } else {
            safe.push(c);
        }
    }
    safe
}

/// A path as one word of a shell command.
pub(crate) fn shell_word(path: &Path) -> String {
    let text = path.to_string_lossy();
    shlex::try_quote(&text).map_or_else(|_| text.to_string(), String::from)
}

/// The start of a key: enough to tell nodes and peers apart on a screen.
pub(crate) fn short(key: &str) -> String {
    key.chars().take(12).collect()
}

/// Blanks out tickets, and the later arguments into which the shell has split a wrapped one.
pub(crate) fn redact_arguments(message: &str) -> String {
    let arguments: Vec<_> = std::env::args_os().map(|it| it.to_string_lossy().into_owned()).collect();
    let safe = redact(&arguments.join(" "));
    let parts = arguments.iter().filter(|argument| !safe.contains(*argument));
    parts.fold(redact(message), |message, part| message.replace(part, "<ticket>"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_cannot_command_the_terminal_or_leave_its_cell() {
        let shown = table(["NAME", "N"], [["a\x1b[2J\tb\nc".to_owned(), "1".to_owned()]]);
        assert_eq!(shown, "NAME              N\na\\u001b[2J\\tb\\nc  1\n");
    }

    #[test]
    fn escaped_json_is_the_same_json() {
        let json = serde_json::to_string("a\u{9b}b\u{202e}c").unwrap();
        assert!(harmless(&json).is_ascii());
        assert_eq!(serde_json::from_str::<String>(&harmless(&json)).unwrap(), "a\u{9b}b\u{202e}c");
    }
}
