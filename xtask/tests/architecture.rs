//! Fails when the map of the code names a file or a function that is not there.
//!
//! In ARCHITECTURE.md and the READMEs beside the code, it checks every path and every name that is in
//! backticks. Wherever one of them, or a comment in the product, says "`name` in `path`", that file
//! must define the name.
#![allow(clippy::unwrap_used)]

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

const PRODUCT: [&str; 2] = ["crates", "sdk"];
const DEFINING_KEYWORDS: [&str; 6] = ["fn", "struct", "enum", "trait", "type", "const"];

#[test]
fn all_that_the_map_of_the_code_names_exists() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let sources = Vec::from_iter(PRODUCT.iter().flat_map(|it| rust_files(&root.join(it))));
    let sources = Vec::from_iter(sources.iter().map(|it| (it, fs::read_to_string(it).unwrap())));
    let known_words = BTreeSet::from_iter(sources.iter().flat_map(|(_, text)| words_of_code(text)));

    let mut wrong = Vec::new();
    for path in documents(&root) {
        let (text, document) = (fs::read_to_string(&path).unwrap(), path.display());
        let missing = quoted(&text).filter(|it| !exists(&root, &known_words, it));
        wrong.extend(missing.map(|it| format!("{document}: `{it}`")));
        wrong.extend(misplaced(&root, &text).iter().map(|it| format!("{document}: {it}")));
    }
    for (path, text) in &sources {
        let comments = text.lines().filter_map(|line| line.trim().strip_prefix("//"));
        let comments = Vec::from_iter(comments.map(|it| it.trim_start_matches(['/', '!'])));
        let found = misplaced(&root, &comments.join("\n"));
        wrong.extend(found.iter().map(|it| format!("{}: {it}", path.display())));
    }
    assert!(wrong.is_empty(), "\nThese have been moved or renamed:\n{}\n", wrong.join("\n"));
}

fn documents(root: &Path) -> Vec<PathBuf> {
    let crates = fs::read_dir(root.join("crates")).unwrap();
    let readmes = crates.map(|it| it.unwrap().path().join("README.md")).filter(|it| it.exists());
    readmes.chain(["ARCHITECTURE.md", "testing/README.md"].map(|it| root.join(it))).collect()
}

/// What is between backticks.
fn quoted(text: &str) -> impl Iterator<Item = &str> {
    text.split('`').skip(1).step_by(2)
}

/// Only paths and Rust's names are checked, and not such things as commands.
fn exists(root: &Path, known_words: &BTreeSet<&str>, quoted: &str) -> bool {
    if quoted.contains(char::is_whitespace) {
        true
    } else if quoted.contains('/') {
        resolve(root, quoted).is_some()
    } else {
        let is_folder = |parent| root.join(parent).join(quoted).is_dir();
        is_folder("crates")
            || is_folder("testing")
            || words(quoted).all(|it| known_words.contains(it))
    }
}

/// Each "`name` in `path`" whose file does not define that name.
fn misplaced(root: &Path, text: &str) -> Vec<String> {
    let pieces = Vec::from_iter(text.split('`'));
    let claims = pieces.windows(3).filter(|it| it[1].trim() == "in" && it[2].ends_with(".rs"));
    let is_true = |name, path| {
        resolve(root, path).is_some_and(|file| defines(&fs::read_to_string(file).unwrap(), name))
    };
    let wrong = claims.filter(|it| !is_true(it[0], it[2]));
    wrong.map(|it| format!("`{}` in `{}`", it[0], it[2])).collect()
}

/// Whether `source` defines the last part of a name like `Type::function`, and mentions the rest.
fn defines(source: &str, name: &str) -> bool {
    let code = Vec::from_iter(words_of_code(source));
    let last = words(name).last();
    words(name).all(|word| code.contains(&word))
        && code.windows(2).any(|it| DEFINING_KEYWORDS.contains(&it[0]) && Some(it[1]) == last)
}

/// Finds a path that is given in full, or is shortened as ARCHITECTURE.md explains.
fn resolve(root: &Path, path: &str) -> Option<PathBuf> {
    let (first, rest) = path.split_once('/')?;
    let in_crate = match first {
        "sdk" => format!("sdk/rust/kiln/src/{rest}"),
        _ => format!("crates/{first}/src/{rest}"),
    };
    [root.join(path), root.join(in_crate)].into_iter().find(|it| it.exists())
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|word| !word.is_empty())
}

fn words_of_code(source: &str) -> impl Iterator<Item = &str> {
    source.lines().filter(|line| !line.trim().starts_with("//")).flat_map(words)
}

fn rust_files(folder: &Path) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() && !path.ends_with("target") {
            files.extend(rust_files(&path));
        } else if path.extension().is_some_and(|it| it == "rs") {
            files.push(path);
        }
    }
    files
}
