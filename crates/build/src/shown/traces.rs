//! Finds copies of the project's secrets, in files and in commands.
//!
//! Texts are compared by their letters and digits alone. So quotes, escapes, line breaks, UTF-16 and
//! the commas of an array make no difference.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::Read,
    path::{Path, PathBuf},
};

use aho_corasick::AhoCorasick;
use base64::{Engine, prelude::BASE64_STANDARD};
use kiln_image::capture::is_code;

use super::{
    Withheld,
    former::Former,
    values::{is_distinct, is_significant, secret_values, tokens},
};

const MAX_SECRET_BYTES: u64 = 64 << 10;
/// Most larger files and folders are ignored for their bulk.
const MAX_IGNORED_BYTES: u64 = 4 << 10;
const MAX_FOLDER_ENTRIES: usize = 256;
/// A longer secret is known by this much of its middle.
const TRACE_BYTES: usize = 48;
/// An encoding with fewer letters and digits turns up by chance.
const MIN_TRACE_BYTES: usize = 8;
const PIECE_BYTES: u64 = 1 << 20;
/// Any spelling of a trace is shorter.
const OVERLAP_BYTES: usize = 4 << 10;

/// What gives away a copy of a secret.
#[derive(Default)]
pub struct Traces {
    /// The values that no source has by chance.
    distinct: Option<AhoCorasick>,
    /// Those again, with parts of keys, and the usual encodings of all secrets.
    spellings: Option<AhoCorasick>,
    /// The other values, such as `swordfish`. They count only where they stand alone.
    words: Option<AhoCorasick>,
    /// The hashes of the commands that had a secret, which may have been changed since.
    pub(super) commands: BTreeSet<[u8; 32]>,
}

impl Traces {
    /// A word for which `is_public` holds is sent anyway, as when a password is the project's name.
    pub fn of(
        secrets: &BTreeMap<String, Withheld>,
        former: &mut Former,
        is_public: impl Fn(&str) -> bool,
    ) -> Self {
        let [mut values, mut distinct, mut spellings, mut words] = [const { BTreeSet::new() }; 4];
        for (place, &why) in secrets {
            let (is_private, mut own) = (why == Withheld::Private, Vec::new());
            for path in files_at(place) {
                let max_bytes = if is_private { MAX_SECRET_BYTES } else { MAX_IGNORED_BYTES };
                let text = read_if_small(&path, max_bytes);
                let text = text.trim_ascii();
                if path == Path::new(place) || !is_code(&path) {
                    spellings.extend(tokens(text).map(|it| middle(it).into()));
                }
                if is_code(&path) {
                    continue;
                }
                own.extend(secret_values(text).into_iter().map(Vec::from));
                let is_bare = !text.iter().any(|it| b"\n=:".contains(it));
                if is_bare && text.len() >= MIN_TRACE_BYTES && (is_private || !text.contains(&b' '))
                {
                    own.push(text.into());
                } else if is_private && is_distinct(text) && text.len() >= TRACE_BYTES {
                    spellings.extend(spellings_of(middle(text)));
                }
            }
            if is_private && !own.is_empty() {
                former.add(place, &own);
            }
            values.extend(own);
        }
        // A file that is now sent has no secrets.
        let counts = |place: &String| secrets.contains_key(place) || !Path::new(place).exists();
        values.extend(former.0.iter().filter(|it| counts(it.0)).flat_map(|it| it.1.clone()));
        let is_path = |it: &str| it.starts_with('/') && Path::new(it).exists();
        values.retain(|it| !is_alphabet(it) && !str::from_utf8(it).is_ok_and(is_path));
        spellings.retain(|it| !is_alphabet(it));
        for value in values.into_iter().filter(|it| !str::from_utf8(it).is_ok_and(&is_public)) {
            let part = middle(&value);
            spellings.extend(spellings_of(part));
            if is_distinct(part) {
                distinct.insert(significant(part))
            } else {
                words.insert(value)
            };
        }
        let [distinct, spellings, words] = [distinct, spellings, words].map(|all| {
            (!all.is_empty()).then(|| AhoCorasick::new(all).expect("it has room for gigabytes"))
        });
        Self { distinct, spellings, words, commands: BTreeSet::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.spellings.is_none()
    }

    /// Whether something that a program wrote has a secret.
    pub fn are_in(&self, text: &[u8]) -> bool {
        self.are_spelled_in(text) || self.has_word_in(text)
    }

    fn has_word_in(&self, text: &[u8]) -> bool {
        let is_joined = |at: Option<usize>| {
            at.and_then(|it| text.get(it))
                .is_some_and(|it| is_significant(*it) || b"-./_".contains(it))
        };
        let mut words = self.words.iter().flat_map(|it| it.find_overlapping_iter(text));
        words.any(|it| !is_joined(it.start().checked_sub(1)) && !is_joined(Some(it.end())))
    }

    fn are_spelled_in(&self, text: &[u8]) -> bool {
        self.spellings.as_ref().is_some_and(|it| it.is_match(&significant(text)))
    }

    /// A program has all kinds of words, so those do not count here.
    pub fn are_in_output(&self, place: &str) -> bool {
        !self.is_empty() && has_piece(place, |it| self.are_spelled_in(it))
    }

    pub fn are_in_made_file(&self, place: &str) -> bool {
        !self.is_empty()
            && has_piece(place, |text| {
                let mut lines = text.split(|&it| it == b'\n').filter(|it| !is_comment(it));
                self.are_spelled_in(text)
                    || self.words.is_some() && lines.any(|it| self.has_word_in(it))
            })
    }

    /// Sources have common words, and the keys of their tests, so those do not count here.
    pub fn are_in_source(&self, place: &str) -> bool {
        self.distinct
            .as_ref()
            .is_some_and(|all| has_piece(place, |it| all.is_match(&significant(it))))
    }
}

/// A secret as it is, in Base64, in hexadecimal, as an array of numbers, and in a URL.
fn spellings_of(secret: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let by_byte: [fn(&u8) -> String; 7] = [
        |it| format!("{it:02x}"),
        |it| format!("{it:02X}"),
        |it| format!("x{it:02x}"),
        |it| format!("x{it:02X}"),
        |it| format!("0x{it:02x}"),
        |it| format!("0x{it:02X}"),
        |it| format!("{it}"),
    ];
    let by_byte = by_byte.map(|spell| String::from_iter(secret.iter().map(spell)));
    // Base64 takes three bytes at a time, and the secret may begin anywhere among them.
    let in_base64 = (0..3).map(|skipped| {
        let rest = &secret[skipped..];
        BASE64_STANDARD.encode(&rest[..rest.len() / 3 * 3])
    });
    let in_url =
        secret.iter().map(|&it| match it.is_ascii_alphanumeric() || b"-._~".contains(&it) {
            true => char::from(it).to_string(),
            false => format!("{it:02X}"),
        });
    let plain =
        is_distinct(secret).then(|| [secret.into(), String::from_iter(in_url).into_bytes()]);
    let encoded = by_byte.into_iter().chain(in_base64).map(String::into_bytes);
    let all = encoded.chain(plain.into_iter().flatten());
    all.map(|it| significant(&it)).filter(|it| it.len() >= MIN_TRACE_BYTES)
}

fn is_comment(line: &[u8]) -> bool {
    ["/*", "//", "* ", "# "].iter().any(|it| line.trim_ascii_start().starts_with(it.as_bytes()))
}

/// Whether it is a placeholder such as `0123456789abcdef`, which many sources have as a table.
fn is_alphabet(value: &[u8]) -> bool {
    let mut runs = b"0123456789abcdefghijklmnopqrstuvwxyz".windows(value.len());
    runs.any(|it| it.eq_ignore_ascii_case(value))
}

fn significant(text: &[u8]) -> Vec<u8> {
    text.iter().copied().filter(|it| is_significant(*it)).collect()
}

/// Keys of one kind begin alike.
fn middle(text: &[u8]) -> &[u8] {
    &text[text.len().saturating_sub(TRACE_BYTES) / 2..][..text.len().min(TRACE_BYTES)]
}

/// What cannot be read cannot be sent either.
fn has_piece(place: &str, is_wanted: impl Fn(&[u8]) -> bool) -> bool {
    let Ok(file) = File::open(place) else { return false };
    let mut piece = Vec::new();
    while (&file).take(PIECE_BYTES).read_to_end(&mut piece).is_ok_and(|it| it > 0) {
        if is_wanted(&piece) {
            return true;
        }
        piece.drain(..piece.len().saturating_sub(OVERLAP_BYTES));
    }
    false
}

/// A file, or the files of a small folder.
fn files_at(place: &str) -> Vec<PathBuf> {
    let (mut paths, mut next) = (vec![PathBuf::from(place)], 0);
    while let Some(path) = paths.get(next) {
        paths.extend(fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.path()));
        if paths.len() > MAX_FOLDER_ENTRIES {
            return Vec::new();
        }
        next += 1;
    }
    paths
}

fn read_if_small(path: &Path, max_bytes: u64) -> Vec<u8> {
    let is_small = fs::metadata(path).is_ok_and(|it| it.is_file() && it.len() <= max_bytes);
    match &*is_small.then(|| fs::read(path).ok()).flatten().unwrap_or_default() {
        // These are the marks of UTF-16 and of UTF-8.
        [0xff, 0xfe, text @ ..] | [0xfe, 0xff, text @ ..] => {
            text.iter().copied().filter(|&it| it != 0).collect()
        }
        [0xef, 0xbb, 0xbf, text @ ..] | text => text.into(),
    }
}

#[test]
fn a_password_is_found_however_it_is_spelled_but_not_inside_other_words() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, "DEBUG=true\nA_PASS=Zq7$k-29\"fLm\nB_PASS=postgres\nC_PASS=project\n")
        .unwrap();
    let secrets = [(file.path().to_str().unwrap().into(), Withheld::Private)];
    let traces = Traces::of(&secrets.into(), &mut Former::default(), |it| it == "project");
    let copies = [
        r#"-DP="Zq7\$$k-29\"fLm""#,
        "Zq7%24k-29%22fLm",
        "#define P \"postgres\"",
        "{0x70, 0x6f, 0x73, 0x74,\n 0x67, 0x72, 0x65, 0x73}",
        "112,111,115,116,103,114,101,115",
        &BASE64_STANDARD.encode("you:postgres"),
    ];
    for text in copies {
        assert!(traces.are_in(text.as_bytes()), "{text}");
    }
    assert!(!traces.are_in(b"cc -DDEBUG=true -I/usr/include/postgresql postgres.c -o project"));
}
