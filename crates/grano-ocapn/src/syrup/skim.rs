//! Reads a call whose arguments are beyond a limit without them, so that only that call fails.

use super::{DecodeError, Syrup, decode};

/// Labels the record that takes their place. It holds the sender's references, which must be counted to be released.
pub(crate) const SKIPPED: &str = "grano:skipped";

const REFERENCES: [&[u8]; 2] = [b"<18'desc:import-object", b"<19'desc:import-promise"];
const LONGEST_REFERENCE: usize = 64;

/// Takes a message in pieces, and keeps little of it.
#[derive(Default)]
pub(crate) struct Skimmer {
    kept: Vec<u8>,
    depth: usize,
    /// The digits so far, and how much is left of the text, bytes or float that is passing.
    number: usize,
    body: usize,
    /// Within the arguments, it has the last record that has begun, if that may be a reference.
    record: Option<Vec<u8>>,
}

/// Decodes a message that has come whole.
pub(crate) fn decode_message(input: &[u8]) -> Result<Syrup, DecodeError> {
    match decode(input) {
        Err(error) if error.is_limit() => {
            let mut skimmer = Skimmer::default();
            skimmer.feed(input);
            skimmer.finish().ok_or(error)
        }
        decoded => decoded,
    }
}

impl Skimmer {
    pub fn bytes_kept(&self) -> usize {
        self.kept.len()
    }

    pub fn feed(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let token;
            (token, bytes) = bytes.split_at(self.body.clamp(1, bytes.len()));
            if self.body > 0 {
                self.body -= token.len();
                self.keep(token);
            } else {
                self.step(token[0]);
            }
        }
    }

    /// The message, if it was a call.
    pub fn finish(self) -> Option<Syrup> {
        let is_call = |label: &Syrup| matches!(label.as_symbol(), Some("op:deliver" | "op:deliver-only"));
        decode(&self.kept).ok().filter(|it| matches!(it, Syrup::Record(label, _) if is_call(label)))
    }

    fn step(&mut self, mark: u8) {
        let number = std::mem::take(&mut self.number);
        match mark {
            b'0'..=b'9' => self.number = number.saturating_mul(10).saturating_add((mark - b'0').into()),
            b':' | b'"' | b'\'' => self.body = number,
            b'D' => self.body = 8,
            b'[' | b'<' | b'{' | b'#' => self.depth += 1,
            b']' | b'>' | b'}' | b'$' => self.depth = self.depth.saturating_sub(1),
            _ => {}
        }
        match (&mut self.record, mark, self.depth) {
            (None, b'[', 2) => {
                self.kept.extend(format!("[<{}'{SKIPPED}", SKIPPED.len()).bytes());
                self.record = Some(Vec::new());
            }
            (Some(_), _, 1) => {
                self.kept.extend(b">]");
                self.record = None;
            }
            (Some(record), b'<', _) => *record = vec![mark],
            (Some(record), b'>', _) if REFERENCES.iter().any(|it| record.starts_with(it)) => {
                self.kept.extend(record.drain(..).chain([mark]));
            }
            _ => self.keep(&[mark]),
        }
    }

    fn keep(&mut self, token: &[u8]) {
        match &mut self.record {
            None => self.kept.extend(token),
            Some(record) if record.is_empty() || record.len() + token.len() > LONGEST_REFERENCE => {
                record.clear()
            }
            Some(record) => record.extend(token),
        }
    }
}
