//! Tickets as people supply them: pasted, in a file, or on standard input.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use grano::Ticket;
use grano::internals::redact;
use grano_ocapn::SturdyRef;
use tokio::io::AsyncReadExt;

use super::TICKET_PREFIX;
use crate::failure::{Exit, Failure, Outcome};

const MOST_OF_A_TICKET: usize = 80;

/// Whether this text is meant to be a ticket, sound or not.
pub(crate) fn is_meant(text: &str) -> bool {
    let start = text.trim_start_matches(|c: char| !c.is_alphanumeric());
    let has_prefix =
        start.get(..TICKET_PREFIX.len()).is_some_and(|head| head.eq_ignore_ascii_case(TICKET_PREFIX));
    // Sentences and file names can start that way too, but not with so long a word.
    has_prefix && start.chars().take_while(char::is_ascii_alphanumeric).count() > 24
        || text.parse::<Ticket>().is_ok()
}

/// Whether a ticket, or a link that holds one, is anywhere in this text.
pub(super) fn is_within(text: &str) -> bool {
    let (safe, blanks) = (redact(text), |text: &str| text.matches("<ticket>").count());
    // Long words behind a bare prefix are hidden too. They may be a wrapped ticket, or a host's log files.
    blanks(&safe) > blanks(text) || text.len() >= safe.len() + MOST_OF_A_TICKET
}

/// Whether this text is an `ocapn://` link to a ticket.
pub(super) fn is_link(text: &str) -> bool {
    text.parse::<SturdyRef>().is_ok_and(|link| str::from_utf8(&link.swiss).is_ok_and(is_meant))
}

/// Takes a ticket, or an `ocapn://` link to one.
pub(super) fn parse(text: &str) -> Outcome<Ticket> {
    let link = text.parse::<SturdyRef>();
    let text = link.as_ref().ok().and_then(|link| str::from_utf8(&link.swiss).ok()).unwrap_or(text);
    text.parse().map_err(|error| Failure::new(Exit::BadInput, error))
}

/// Reads a ticket from the argument itself, or from the file that it names.
pub(crate) async fn read(argument: &str) -> Outcome<Ticket> {
    if is_meant(argument) || argument.parse::<SturdyRef>().is_ok() {
        return parse(argument);
    }
    let name = argument.strip_prefix('@').unwrap_or(argument);
    if name != "-" && !Path::new(name).exists() {
        // A long argument may be most of a ticket, so it is not repeated.
        let shown = if name.len() <= 40 { format!("`{name}`") } else { "that".to_owned() };
        let message = format!("{shown} is neither a file nor a ticket, which starts with `{TICKET_PREFIX}`");
        return Err(Failure::new(Exit::BadInput, message));
    }
    let source = if name == "-" { "standard input" } else { name };
    let text = String::from_utf8(read_input(name).await?);
    let text = text.map_err(|_| Failure::new(Exit::BadInput, "not UTF-8 text; save the ticket as UTF-8"));
    text.and_then(|text| parse(&text)).map_err(|failure| failure.context(source))
}

/// The content of a file, or of standard input for `-`.
pub(super) async fn read_input(name: &str) -> Outcome<Vec<u8>> {
    static STDIN_READ: AtomicBool = AtomicBool::new(false);
    if name != "-" {
        return tokio::fs::read(name).await.map_err(Failure::io("read", Path::new(name)));
    }
    if STDIN_READ.swap(true, Ordering::Relaxed) {
        return Err(Failure::new(Exit::Usage, "only one argument can come from standard input"));
    }
    let mut content = Vec::new();
    tokio::io::stdin().read_to_end(&mut content).await?;
    Ok(content)
}

#[cfg(test)]
mod tests {
    use super::is_within;

    #[test]
    fn a_long_word_behind_the_bare_prefix_is_no_ticket() {
        assert!(!is_within("grano1/20270107T120000Z.log") && !is_within("grano1: misconfiguration <ticket>"));
        let line = "abcd2345".repeat(8);
        assert!(is_within(&format!("see grano1{line}")) && is_within(&format!("grano1\n{line}\n{line}")));
    }
}
