//! Keeps on this machine what Ninja or a generator may have made from something private.
//!
//! Nothing watched them. So the outputs that Ninja left are withheld until Kiln has made them
//! again, and the other files of the build folder are searched for parts of the secrets.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
};

use ahash::AHashSet;

use super::Withheld;
use crate::{build::Build, logs::Logs, paths::Resolver, project::Step, stale::Survey};

const MAX_SECRET_BYTES: u64 = 64 << 10;
/// Most larger files are ignored for their bulk.
const MAX_IGNORED_BYTES: u64 = 4 << 10;
const MAX_SEARCHED_BYTES: u64 = 1 << 20;
/// Shorter texts turn up by chance.
const MIN_TRACE_BYTES: usize = 16;

/// What gives away a copy of a secret.
#[derive(Default)]
pub struct Traces {
    tokens: AHashSet<Vec<u8>>,
    /// The texts of the secrets that have no token.
    texts: BTreeSet<Vec<u8>>,
}

impl Traces {
    pub fn of(secrets: &BTreeMap<String, Withheld>) -> Self {
        let mut traces = Self::default();
        for (place, &why) in secrets {
            let is_private = why == Withheld::Private;
            let max_bytes = if is_private { MAX_SECRET_BYTES } else { MAX_IGNORED_BYTES };
            let text = read_if_small(place, max_bytes);
            traces.tokens.extend(tokens(&text).map(Vec::from));
            let text = text.trim_ascii();
            if is_private && text.len() >= MIN_TRACE_BYTES && tokens(text).next().is_none() {
                traces.texts.insert(text.into());
            }
        }
        traces
    }

    pub fn are_in(&self, place: &str) -> bool {
        if self.tokens.is_empty() && self.texts.is_empty() || place.ends_with(".o") {
            return false;
        }
        let text = read_if_small(place, MAX_SEARCHED_BYTES);
        tokens(&text).any(|it| self.tokens.contains(it))
            || self.texts.iter().any(|it| memchr::memmem::find(&text, it).is_some())
    }
}

/// The long words that look random, as a key's or a token's do.
fn tokens(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|it| it.is_ascii() && !it.is_ascii_alphanumeric()).filter(|word| {
        word.len() >= MIN_TRACE_BYTES
            && word.iter().any(u8::is_ascii_digit)
            && word.iter().any(u8::is_ascii_alphabetic)
    })
}

fn read_if_small(place: &str, max_bytes: u64) -> Vec<u8> {
    let is_small = fs::metadata(place).is_ok_and(|it| it.is_file() && it.len() <= max_bytes);
    is_small.then(|| fs::read(place).ok()).flatten().unwrap_or_default()
}

impl Build<'_> {
    /// The outputs that Ninja has made and Kiln has not, if there is a secret that they could hold.
    pub(crate) fn unwatched_outputs(&self, survey: &Survey, logs: &Logs) -> AHashSet<String> {
        let is_suspect = |step: &Step| {
            !step.command.generator
                && !survey.status(step.id).is_made()
                && logs.commands.get(step.name).is_some()
                && (!self.memory.habits.secrets.is_empty()
                    || self.names_secrets(*step, std::iter::empty()))
        };
        let (mut resolver, mut outputs) = (Resolver::new(&self.project.folder), AHashSet::new());
        for step in self.project.steps().filter(is_suspect) {
            outputs.extend(step.outputs().map(|it| resolver.place(it)));
            let left = self.memory.steps.get(step.name).into_iter().flat_map(|it| it.left.iter());
            for (place, state) in left.map(|it| self.memory.fact(it)) {
                if outputs.contains(place) && self.disk.state(place) == *state {
                    outputs.remove(place);
                }
            }
        }
        outputs
    }
}
