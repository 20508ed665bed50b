//! Misusing the macros gives errors that say what to do.
//!
//! Each file here is compiled against the `grano` that was built for this test. A line that ends in
//! `//~ text` must get an error with that text, and no other line may get one.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;

/// The compiler's errors for a file, with their notes, by line.
fn errors(source: &Path) -> BTreeMap<usize, String> {
    let deps = std::env::current_exe().unwrap().with_file_name("");
    let library = (deps.read_dir().unwrap().map(Result::unwrap))
        .filter(|file| {
            file.file_name()
                .to_str()
                .is_some_and(|name| name.starts_with("libgrano-") && name.ends_with(".rlib"))
        })
        .max_by_key(|file| file.metadata().unwrap().modified().unwrap())
        .expect("the library is beside the test");
    let scratch = tempfile::tempdir().unwrap();
    let output = Command::new(std::env::var_os("RUSTC").unwrap_or("rustc".into()))
        .args(["--edition=2024", "--crate-type=lib", "--emit=metadata", "--error-format=json", "-Awarnings"])
        .arg(format!("--extern=grano={}", library.path().display()))
        .arg(format!("-Ldependency={}", deps.display()))
        .arg(format!("--out-dir={}", scratch.path().display()))
        .arg(source)
        .output()
        .unwrap();
    let mut errors = BTreeMap::<usize, String>::new();
    for report in serde_json::Deserializer::from_slice(&output.stderr).into_iter::<serde_json::Value>() {
        let report = report.unwrap();
        if report["level"] != "error" {
            continue;
        }
        if let Some(mut span) =
            report["spans"].as_array().unwrap().iter().find(|span| span["is_primary"] == true)
        {
            // A failed assertion is shown where it was written, and not inside `assert!`.
            while span["file_name"] != source.to_str().unwrap() {
                span = &span["expansion"]["span"];
                assert!(!span.is_null(), "an error is outside the file: {}", report["rendered"]);
            }
            let text = errors.entry(span["line_start"].as_u64().unwrap() as usize).or_default();
            let notes =
                report["children"].as_array().unwrap().iter().filter(|child| child["level"] == "note");
            text.extend([&report].into_iter().chain(notes).map(|it| it["message"].as_str().unwrap()));
        }
    }
    errors
}

#[test]
fn each_mistake_is_explained_where_it_was_made() {
    for name in [
        "calls.rs",
        "data.rs",
        "facets.rs",
        "hidden.rs",
        "internals.rs",
        "own_serde.rs",
        "saved.rs",
        "signatures.rs",
        "types.rs",
    ] {
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/api/misuse").join(name);
        let mut errors = errors(&source);
        for (line, code) in (1..).zip(std::fs::read_to_string(&source).unwrap().lines()) {
            if let Some((_, advice)) = code.split_once("//~ ") {
                let error = errors.remove(&line).unwrap_or_default();
                assert!(error.contains(advice), "{name}:{line}: expected {advice:?}, got {error:?}");
            }
        }
        assert!(errors.is_empty(), "{name} has other errors: {errors:#?}");
    }
}
