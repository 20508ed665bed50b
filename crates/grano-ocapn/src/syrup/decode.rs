//! The bounded, strict Syrup decoder.

use num_bigint::BigInt;

use super::{CANONICAL_NAN, Syrup, javascript_order};

/// How deep containers may nest.
pub const MAX_DEPTH: usize = 64;
/// How many digits an integer may have. Reading one takes quadratic time.
pub const MAX_DIGITS: usize = 1024;
/// How many values one message may hold. One byte on the wire can become dozens in memory.
pub const MAX_VALUES: usize = 1 << 20;

const TOO_MANY_VALUES: &str = "too many values";
const TOO_DEEP: &str = "nested too deeply";
const TOO_MANY_DIGITS: &str = "too many digits";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the Syrup value is cut short")]
    Incomplete,
    #[error("bad Syrup at byte {offset}: {problem}")]
    Invalid { offset: usize, problem: &'static str },
}

impl DecodeError {
    /// Whether the input may be good Syrup.
    pub(super) fn is_limit(&self) -> bool {
        matches!(self, Self::Invalid { problem: TOO_MANY_VALUES | TOO_DEEP | TOO_MANY_DIGITS, .. })
    }
}

/// Decodes input that is exactly one value.
pub fn decode(input: &[u8]) -> Result<Syrup, DecodeError> {
    match decode_prefix(input)? {
        (value, length) if length == input.len() => Ok(value),
        (_, offset) => Err(DecodeError::Invalid { offset, problem: "bytes follow the value" }),
    }
}

/// Decodes the first value of the input, and says how long it was.
pub fn decode_prefix(input: &[u8]) -> Result<(Syrup, usize), DecodeError> {
    let mut reader = Reader { input, offset: 0, values: 0 };
    let value = reader.value(0)?;
    Ok((value, reader.offset))
}

struct Reader<'a> {
    input: &'a [u8],
    offset: usize,
    values: usize,
}

impl<'a> Reader<'a> {
    fn invalid<T>(&self, problem: &'static str) -> Result<T, DecodeError> {
        Err(DecodeError::Invalid { offset: self.offset, problem })
    }

    fn peek(&self) -> Result<u8, DecodeError> {
        self.input.get(self.offset).copied().ok_or(DecodeError::Incomplete)
    }

    fn take(&mut self, length: usize) -> Result<&'a [u8], DecodeError> {
        let bytes = self.input[self.offset..].get(..length).ok_or(DecodeError::Incomplete)?;
        self.offset += length;
        Ok(bytes)
    }

    /// Steps over `bracket` if it comes next.
    fn closes(&mut self, bracket: u8) -> Result<bool, DecodeError> {
        let closes = self.peek()? == bracket;
        self.offset += usize::from(closes);
        Ok(closes)
    }

    fn value(&mut self, depth: usize) -> Result<Syrup, DecodeError> {
        self.values += 1;
        if self.values > MAX_VALUES {
            return self.invalid(TOO_MANY_VALUES);
        }
        if depth > MAX_DEPTH {
            return self.invalid(TOO_DEEP);
        }
        let mark = self.peek()?;
        if mark.is_ascii_digit() {
            return self.numbered();
        }
        self.offset += 1;
        let depth = depth + 1;
        match mark {
            b't' => Ok(Syrup::Bool(true)),
            b'f' => Ok(Syrup::Bool(false)),
            b'D' => self.float(),
            b'[' => Ok(Syrup::List(self.values_until(b']', depth)?)),
            b'<' => Ok(Syrup::Record(Box::new(self.value(depth)?), self.values_until(b'>', depth)?)),
            b'{' => self.dict(depth),
            b'#' => self.set(depth),
            _ => self.invalid("no value starts like this"),
        }
    }

    /// A value together with its encoding.
    fn spelled_value(&mut self, depth: usize) -> Result<(Syrup, &'a [u8]), DecodeError> {
        let start = self.offset;
        Ok((self.value(depth)?, &self.input[start..self.offset]))
    }

    fn values_until(&mut self, bracket: u8, depth: usize) -> Result<Vec<Syrup>, DecodeError> {
        let mut values = Vec::new();
        while !self.closes(bracket)? {
            values.push(self.value(depth)?);
        }
        Ok(values)
    }

    fn float(&mut self) -> Result<Syrup, DecodeError> {
        let bits = u64::from_be_bytes(self.take(8)?.try_into().expect("eight bytes were taken"));
        match f64::from_bits(bits) {
            number if number.is_nan() && bits != CANONICAL_NAN => self.invalid("non-canonical NaN"),
            number => Ok(Syrup::Float(number)),
        }
    }

    /// Integers, and the three types that start with a length.
    fn numbered(&mut self) -> Result<Syrup, DecodeError> {
        let rest = &self.input[self.offset..];
        let digits =
            self.take(rest.iter().take(MAX_DIGITS + 1).take_while(|b| b.is_ascii_digit()).count())?;
        match digits {
            [b'0', _, ..] => return self.invalid("leading zero"),
            _ if digits.len() > MAX_DIGITS => return self.invalid(TOO_MANY_DIGITS),
            _ => {}
        }
        let small = digits
            .iter()
            .try_fold(0usize, |sum, digit| sum.checked_mul(10)?.checked_add((digit - b'0').into()));
        let magnitude = || match small {
            Some(small) => BigInt::from(small),
            None => BigInt::parse_bytes(digits, 10).expect("only digits were taken"),
        };
        match (self.take(1)?[0], small) {
            (b'+', _) => Ok(Syrup::Int(magnitude())),
            (b'-', Some(0)) => self.invalid("negative zero"),
            (b'-', _) => Ok(Syrup::Int(-magnitude())),
            (b':', Some(length)) => Ok(Syrup::Bytes(self.take(length)?.to_vec())),
            (b'"', Some(length)) => Ok(Syrup::String(self.text(length)?)),
            (b'\'', Some(length)) => Ok(Syrup::symbol(self.text(length)?)),
            _ => self.invalid("neither an integer nor a length"),
        }
    }

    fn text(&mut self, length: usize) -> Result<String, DecodeError> {
        match str::from_utf8(self.take(length)?) {
            Ok(text) => Ok(text.to_owned()),
            Err(_) => self.invalid("text is not UTF-8"),
        }
    }

    /// Syrup sorts keys by their encoding, length first. Endo sorts them as JavaScript strings.
    /// Either order is accepted, and either rules out a repeated key.
    fn dict(&mut self, depth: usize) -> Result<Syrup, DecodeError> {
        let mut entries: Vec<(Syrup, Syrup)> = Vec::new();
        let (mut by_encoding, mut by_text) = (true, true);
        let mut last_spelling: &[u8] = &[];
        while !self.closes(b'}')? {
            let (key, spelling) = self.spelled_value(depth)?;
            if let Some((last, _)) = entries.last() {
                by_encoding &= last_spelling < spelling;
                by_text &=
                    last.as_str().zip(key.as_str()).is_some_and(|(a, b)| javascript_order(a, b).is_lt());
            }
            if !by_encoding && !by_text {
                return self.invalid("keys are repeated or out of order");
            }
            last_spelling = spelling;
            entries.push((key, self.value(depth)?));
        }
        Ok(Syrup::Dict(entries))
    }

    fn set(&mut self, depth: usize) -> Result<Syrup, DecodeError> {
        let mut members = Vec::new();
        let mut last_spelling: &[u8] = &[];
        while !self.closes(b'$')? {
            let (member, spelling) = self.spelled_value(depth)?;
            if spelling <= last_spelling {
                return self.invalid("members are repeated or out of order");
            }
            last_spelling = spelling;
            members.push(member);
        }
        Ok(Syrup::Set(members))
    }
}
