//! Switches and a log, for an experiment only.
use std::io::Write;
use std::sync::LazyLock;

pub fn on(letter: char) -> bool {
    static ON: LazyLock<String> = LazyLock::new(|| std::env::var("GRANO_TRY").unwrap_or_default());
    ON.contains(letter)
}

pub fn note(line: std::fmt::Arguments<'_>) {
    static LOG: LazyLock<Option<std::fs::File>> =
        LazyLock::new(|| std::fs::File::options().append(true).create(true).open(std::env::var_os("GRANO_TRY_LOG")?).ok());
    if let Some(mut file) = LOG.as_ref() {
        let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
        let _ = file.write_all(format!("{now} {line}\n").as_bytes());
    }
}
