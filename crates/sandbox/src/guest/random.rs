//! Decides what a guest's random bytes derive from. `journal/randomness.md` has the alternatives.
//!
//! Every attempt at a task draws the same bytes, so that a restarted parent spawns the same
//! children. A retry draws others, and so do its children, so that a failure by chance need not repeat. Tasks with other arguments draw other bytes, so that the ids which they make differ.
//! The bytes derive from their job's secret, and a result that may hold them stays with its user.

use blake3::OutputReader;
use kiln_types::{Cap, JobSecret, Rules, Spec};
use serde::Serialize;
use wasmtime::Result;

use super::Guest;

#[derive(Default)]
pub(super) struct Randomness {
    hash_seeding: HashSeeding,
    /// Made at the first draw, other than the one for hash tables.
    stream: Option<OutputReader>,
    /// Whether it is a program, such as a compiler, whose result is known to owe nothing to chance.
    pub(super) is_harmless: bool,
    /// Whether it is a task's command whose draws nobody has asked to have repeated, even within its job.
    pub(super) is_unasked: bool,
}

impl Randomness {
    pub(super) fn has_drawn(&self) -> bool {
        self.stream.is_some()
    }
}

/// Runtimes draw bytes for their hash tables whether or not the program wants any. A guest that
/// points that draw out loses no reuse by it.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum HashSeeding {
    #[default]
    Unannounced,
    Next,
    Done,
}

impl Guest {
    pub(super) async fn seed_hash_tables(&mut self) -> Result<()> {
        // If a constructor has made a table already, the next draw is a real one.
        if !self.randomness.has_drawn() {
            self.randomness.hash_seeding = HashSeeding::Next;
        }
        Ok(())
    }

    pub(super) fn draw(&mut self, buffer: &mut [u8]) {
        if self.randomness.hash_seeding == HashSeeding::Next {
            self.randomness.hash_seeding = HashSeeding::Done;
            // The tasks that may share a result must agree on the order of their maps.
            return match self.may_share_result() {
                true => stream(&("tables", self.spec.identity())).fill(buffer),
                false => stream(&("tables", self.host.task())).fill(buffer),
            };
        }
        let mut stream = self.randomness.stream.take().unwrap_or_else(|| self.begin_stream());
        stream.fill(buffer);
        self.randomness.stream = Some(stream);
    }

    fn begin_stream(&mut self) -> OutputReader {
        // The bytes may be a key, and may leave in an error as well as in a result.
        if !self.randomness.is_harmless {
            self.host.keep_private();
            // Nobody has asked for these to be repeated, or else anybody could compute them.
            if !self.may_share_result() || self.host.job_secret() == JobSecret::default() {
                self.host.taint();
            }
        }
        let is_announced = self.randomness.hash_seeding == HashSeeding::Done;
        let is_repeat = self.host.repeats_format_7();
        if !is_announced
            && self.host.job_rules() == Rules::Format8
            && let Some(stream) = stream_of_format_7(&self.spec, is_repeat)
        {
            return stream;
        }
        match self.may_share_result() {
            true => self.secret_stream(&self.spec.reuse_key()),
            false => self.secret_stream(&self.host.task()),
        }
    }

    /// A job that began before format 11 has no secret, and must go on drawing what it drew then.
    fn secret_stream(&self, source: &impl Serialize) -> OutputReader {
        match (self.host.job_secret(), self.host.salt()) {
            (secret, _) if secret == JobSecret::default() => stream(source),
            (secret, 0) => stream(&(secret, source)),
            (secret, salt) => stream(&(secret, source, salt)),
        }
    }

    /// Limits a result's reuse by the bytes that were drawn for it.
    pub(super) fn settle_draws(&mut self) {
        if self.randomness.has_drawn() && !self.randomness.is_harmless {
            // They may be an id for any part of its arguments.
            let arguments = 0..self.spec.args.objects.len() as u32;
            arguments.for_each(|id| self.handles.objects.observe_whole(id));
        }
        // It or a descendant may have drawn by `stream_of_format_7`.
        if self.host.job_rules() == Rules::Format8 && self.spec.caps.allows(Cap::Spawn) {
            self.host.taint();
        }
    }

    fn may_share_result(&self) -> bool {
        self.spec.options.cache && self.host.job_reuses() && !self.randomness.is_unasked
    }
}

/// A cached parent that does not point out its draw for hash tables may be in a job that format 7
/// or 8 began. It must draw what it drew then, to find its children. So must any cached task that
/// repeats a run of format 7, to give the same result.
fn stream_of_format_7(spec: &Spec, is_repeat: bool) -> Option<OutputReader> {
    let must_agree = is_repeat || spec.caps.allows(Cap::Spawn);
    (spec.options.cache && must_agree).then(|| stream(&spec.identity()))
}

fn stream(source: &impl Serialize) -> OutputReader {
    let source = postcard::to_stdvec(source).expect("plain data always encodes");
    blake3::Hasher::new_keyed(&blake3::derive_key("kiln 2027-01 random", &source)).finalize_xof()
}

#[test]
fn a_cached_parent_or_recomputation_of_format_7_draws_the_bytes_that_it_drew_then() {
    use kiln_types::{Caps, Handle, Manifest, ObjectKind, Payload};

    let module = Handle { kind: ObjectKind::Blob, len_bytes: 0, hash: [0; 32] }.into();
    let leaf = Manifest::of_command().spec("a", module, Payload::default(), Caps::all()).unwrap();
    assert!(stream_of_format_7(&leaf, false).is_none());
    for (spec, is_repeat) in [(Spec { caps: Caps::all(), ..leaf.clone() }, false), (leaf, true)] {
        let mut drawn = [0; 32];
        stream_of_format_7(&spec, is_repeat).unwrap().fill(&mut drawn);
        let seed = blake3::derive_key("kiln 2027-01 random", &spec.identity().0);
        assert_eq!(blake3::keyed_hash(&seed, b""), drawn);
    }
}
