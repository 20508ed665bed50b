//! The paths of a share, and their stand-ins in a listing.
//!
//! Earlier releases stored paths that no listing can carry. Their owner must still see them, to remove them.

use grano::{Error, Result};

const MAX_PATH: usize = 4096;
/// A stand-in is so much of its path at most, then the mark, then so many hex digits of the path's hash.
const STEM_BYTES: usize = 16;
const MARK: char = '…';
const HASH_DIGITS: usize = 16;

/// OCapN cannot carry text that starts with it.
const BYTE_ORDER_MARK: char = '\u{feff}';

/// The one spelling of a path: no slash at either end, and no part that seems to lead elsewhere.
pub(super) fn checked(path: &str) -> Result<&str> {
    let path = path.trim_matches('/');
    if path.split('/').any(|part| matches!(part, "" | "." | "..")) {
        return Err(Error::failed("a path is names joined by `/`, none of them empty, `.` or `..`"));
    }
    Ok(path)
}

pub(super) fn check_length(path: &str) -> Result<()> {
    if path.len() > MAX_PATH {
        return Err(Error::failed(format!("a path can be {MAX_PATH} bytes, with its folders")));
    }
    Ok(())
}

/// What a new file's path must also be.
pub(super) fn check_new(path: &str) -> Result<()> {
    check_length(path)?;
    if path.split('/').any(|part| part.starts_with(BYTE_ORDER_MARK)) {
        return Err(Error::failed("a name cannot start with a byte-order mark"));
    }
    Ok(())
}

fn hash(path: &str) -> String {
    blake3::hash(path.as_bytes()).to_hex()[..HASH_DIGITS].to_owned()
}

/// How `path` is listed without its first `folder` bytes, if names of over `longest` bytes do not fit.
pub(super) fn listed(path: &str, folder: usize, longest: usize) -> String {
    match &path[folder..] {
        name if name.starts_with(BYTE_ORDER_MARK) => format!("{MARK}{}", hash(path)),
        name if name.len() > longest => {
            format!("{}{MARK}{}", &name[..name.floor_char_boundary(STEM_BYTES)], hash(path))
        }
        name => name.to_owned(),
    }
}

/// The longest names that a listing may keep whole, from the most faithful listing to the shortest.
pub(super) const LENGTHS: [usize; 3] = [usize::MAX, MAX_PATH, STEM_BYTES + MARK.len_utf8() + HASH_DIGITS];

/// If `path` may be a stand-in: how the true path starts, and what tells it from the others that do.
pub(super) fn stood_for(path: &str) -> Option<(&str, impl Fn(&str) -> bool)> {
    let (stem, digits) = path.rsplit_once(MARK).filter(|(_, digits)| digits.len() == HASH_DIGITS)?;
    Some((stem, move |path: &str| hash(path) == digits))
}
