//! Coverage-guided fuzzing, for the tests of each crate that decodes untrusted bytes.
//!
//! A target is an ordinary test that calls [`fuzz`]. Under `cargo test` it replays its seeds and
//! the corpus in `corpus/`. `cargo xtask fuzz` builds the same test with libFuzzer, which then
//! searches for new inputs, and adds those that reach new code to the corpus.
//!
//! `wire` is the target for any list of calls and streams, and `messages` makes its seeds.

mod inventor;
#[cfg(fuzzing)]
mod libfuzzer;
mod messages;
mod wire;

use std::{collections::BTreeMap, fs, path::Path};

pub use inventor::{CommandKind, Inventor, command_kinds};
pub use messages::{damaged, wild};
pub use wire::{Method, call, stream, wire};

/// Checks that no input makes `target` panic.
///
/// Seeds are made by today's code, so they stay valid when a change of format has spoiled the corpus.
/// `target` says in a word how its input ended. Each word in `ends` must come up, so that a target
/// which has stopped reaching anything fails.
pub fn fuzz(
    name: &str,
    seeds: impl IntoIterator<Item = Vec<u8>>,
    ends: &[&str],
    mut target: impl FnMut(&[u8]) -> &'static str,
) {
    #[cfg(fuzzing)]
    let seeds = libfuzzer::take_over(seeds.into_iter().collect(), &mut |input| _ = target(input));
    let mut tally = BTreeMap::<_, u64>::new();
    for input in seeds.into_iter().chain(corpus(name)) {
        let _blame = Blame(&input);
        *tally.entry(target(&input)).or_default() += 1;
    }
    eprintln!("{name}: {tally:?}");
    assert!(ends.iter().all(|end| tally.contains_key(end)), "{name} must reach {ends:?}");
}

/// The pieces of `input` between each `separator`. Unlike lengths, separators survive mutation.
pub fn split<'a>(mut input: &'a [u8], separator: &[u8]) -> Vec<&'a [u8]> {
    let mut pieces = Vec::new();
    while let Some(at) = input.windows(separator.len()).position(|window| window == separator) {
        pieces.push(&input[..at]);
        input = &input[at + separator.len()..];
    }
    pieces.push(input);
    pieces
}

/// One input a line, in hexadecimal. A new target has no file yet.
fn corpus(name: &str) -> Vec<Vec<u8>> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("corpus/{name}.hex"));
    let lines = fs::read_to_string(path).unwrap_or_default();
    lines.lines().map(|line| hex::decode(line).expect("a corpus is hexadecimal")).collect()
}

/// Shows the input if its case panics.
struct Blame<'a>(&'a [u8]);

impl Drop for Blame<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("the input was {:.20000}", hex::encode(self.0));
        }
    }
}
