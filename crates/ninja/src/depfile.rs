//! Depfiles: the part of Make's syntax in which compilers list the files that they read.

use indexmap::IndexSet;

use crate::{Error, Hasher, Result};

/// A depfile's paths, as they are spelt there, each once.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Depfile {
    /// What was made.
    pub outputs: Vec<String>,
    /// What was read.
    pub inputs: Vec<String>,
}

impl Depfile {
    /// Reads a depfile. An empty one has no paths.
    pub fn parse(mut text: &[u8]) -> Result<Self> {
        let (mut outputs, mut inputs) = <(IndexSet<_, Hasher>, IndexSet<_, Hasher>)>::default();
        let mut has_colon = false;
        while !text.is_empty() {
            let (mut is_past_colon, mut is_rule_for_input) = (false, false);
            for mut word in line(&mut text) {
                let is_input = is_past_colon;
                if word.ends_with(':') {
                    word.pop();
                    (is_past_colon, has_colon) = (true, true);
                }
                if word.is_empty() {
                    continue;
                }
                match (is_input, inputs.contains(&word)) {
                    (true, false) if is_rule_for_input => {
                        return Err(Error::new("an input in the depfile has inputs of its own"));
                    }
                    (true, _) => _ = inputs.insert(word),
                    // `-MP` adds an empty rule for each header.
                    (false, true) => is_rule_for_input = true,
                    (false, false) => _ = outputs.insert(word),
                }
            }
        }
        if !has_colon && !outputs.is_empty() {
            return Err(Error::new("expected ':' in depfile"));
        }
        Ok(Self { outputs: Vec::from_iter(outputs), inputs: Vec::from_iter(inputs) })
    }
}

/// Takes one line, with its continuations, and returns its words without their escapes.
fn line(text: &mut &[u8]) -> Vec<String> {
    let (mut words, mut word) = (Vec::new(), Vec::new());
    loop {
        let (len_bytes, ends_line) = match **text {
            [] => (0, true),
            [b'\n', ..] => (1, true),
            [byte, ..] if ends_a_path(byte) && !text.starts_with(b"$$") => (1, false),
            [b'\\', b'\n', ..] => (2, false),
            [b'\\', b'\r', b'\n', ..] => (3, false),
            [b'\\' | b'$', ..] => {
                *text = &text[unescape(text, &mut word)..];
                continue;
            }
            _ => {
                let end = text.iter().position(|&it| it == b'\\' || ends_a_path(it));
                word.extend_from_slice(
                    text.split_off(..end.unwrap_or(text.len())).unwrap_or_default(),
                );
                continue;
            }
        };
        *text = &text[len_bytes..];
        if !word.is_empty() {
            words.push(crate::path_from_bytes(&word).into());
            word.clear();
        }
        if ends_line {
            return words;
        }
    }
}

/// Ninja 1.13 takes each of these for white space, unless it is escaped.
fn ends_a_path(byte: u8) -> bool {
    byte.is_ascii_control()
        || matches!(byte, b' ' | b'#' | b'$' | b'*' | b';' | b'<' | b'>' | b'^' | b'`' | b'|')
}

/// Adds the start of `text` to `word`, and returns how many bytes that took.
fn unescape(text: &[u8], word: &mut Vec<u8>) -> usize {
    let slashes = text.iter().take_while(|&&byte| byte == b'\\').count();
    let (kept_slashes, escaped) = match (slashes, &text[slashes..]) {
        (0, [b'$', b'$', ..]) => {
            word.push(b'$');
            return 2;
        }
        (0, [byte, ..]) => (0, Some(byte)),
        (_, [space @ b' ', ..]) if slashes % 2 == 1 => (slashes / 2, Some(space)),
        (_, [hash @ b'#', ..]) => (slashes - 1, Some(hash)),
        (_, [colon @ b':', next, ..]) if !next.is_ascii_whitespace() => (slashes - 1, Some(colon)),
        (_, [] | [b' ' | b':' | b'\r' | b'\n' | 0, ..]) => (slashes, None),
        (_, [byte, ..]) => (slashes, Some(byte)),
    };
    word.extend(text[..kept_slashes].iter().chain(escaped));
    slashes + usize::from(escaped.is_some())
}
