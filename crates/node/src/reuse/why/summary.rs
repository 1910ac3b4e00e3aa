//! Summarizes a cached call in a few bytes, and finds the earlier call that it most resembles.

use std::collections::HashMap;

use kiln_shard::CachedCall;
use kiln_types::{Spec, SpecHash};
use rmpv::{ValueRef, decode::read_value_ref_with_max_depth};
use serde::{Deserialize, Serialize};

use crate::kv_values::encode;

/// Any further arguments count as part of the last of these.
const MAX_ARGUMENTS: usize = 8;
const MAX_NESTING: usize = 64;

/// Short hashes will do, since a collision can only make an explanation wrong.
type ShortHash = u64;

fn digest(value: &impl Serialize) -> ShortHash {
    let hash = blake3::hash(&encode(value));
    u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct CallSummary {
    /// The reuse key under which the record of what it observed is stored, if it has one.
    pub record_key: SpecHash,
    pub is_reusable: bool,
    entrypoint: ShortHash,
    pub module: u32,
    pub capabilities: u32,
    pub arguments: Vec<Argument>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Argument {
    value: u32,
    /// The objects that it mentions.
    objects: u32,
}

impl CallSummary {
    pub fn of(call: &CachedCall) -> Self {
        let spec = &*call.spec;
        let mut arguments = Vec::<Argument>::new();
        for (position, (encoded, mentioned)) in split_arguments(spec).into_iter().enumerate() {
            let handles =
                mentioned.iter().filter_map(|&at| Some(spec.args.objects.get(at)?.handle));
            let before = arguments.pop_if(|_| position >= MAX_ARGUMENTS).unwrap_or_default();
            arguments.push(Argument {
                value: digest(&(before.value, encoded)) as u32,
                objects: digest(&(before.objects, Vec::from_iter(handles))) as u32,
            });
        }
        let taken = call.equivalent.filter(|_| call.computed.is_none());
        Self {
            record_key: taken.unwrap_or_else(|| spec.reuse_key()),
            is_reusable: call.is_reusable,
            entrypoint: digest(&spec.entrypoint),
            module: if spec.is_native() { 0 } else { digest(&spec.module.handle) as u32 },
            capabilities: digest(&(spec.caps, spec.grants)) as u32,
            arguments,
        }
    }

    /// The ways in which another call may resemble this one, closest first, each with a key that
    /// is equal for the calls that do.
    fn similarities(&self) -> impl Iterator<Item = (Similarity, ShortHash)> {
        let positions = 0..self.arguments.len();
        let all =
            [Similarity::Same].into_iter().chain(positions.clone().map(Similarity::ButObjectsOf));
        let all = all.chain([Similarity::ButObjects]).chain(positions.map(Similarity::ButValueOf));
        all.map(|similarity| {
            let kept = self.arguments.iter().enumerate().map(|(at, it)| match similarity {
                Similarity::ButObjectsOf(left_out) if at == left_out => (it.value, 0),
                Similarity::Same | Similarity::ButObjectsOf(_) => (it.value, it.objects),
                Similarity::ButValueOf(left_out) if at == left_out => (0, 0),
                Similarity::ButObjects | Similarity::ButValueOf(_) => (it.value, 0),
            });
            (similarity, digest(&(self.entrypoint, similarity, Vec::from_iter(kept))))
        })
    }
}

/// Each argument's encoding, and the objects that it mentions. Malformed arguments count as one.
pub(super) fn split_arguments(spec: &Spec) -> Vec<(&[u8], Vec<usize>)> {
    let split = || {
        let mut rest = &spec.args.value[..];
        let count = rmp::decode::read_array_len(&mut rest).ok()?;
        let next = |_| {
            let (start, mut mentioned) = (rest, Vec::new());
            note_mentions(
                &read_value_ref_with_max_depth(&mut rest, MAX_NESTING).ok()?,
                &mut mentioned,
            );
            Some((&start[..start.len() - rest.len()], mentioned))
        };
        (0..count).map(next).collect::<Option<Vec<_>>>()
    };
    split().unwrap_or_else(|| vec![(&spec.args.value, Vec::from_iter(0..spec.args.objects.len()))])
}

fn note_mentions(value: &ValueRef, mentioned: &mut Vec<usize>) {
    match value {
        ValueRef::Array(items) => items.iter().for_each(|item| note_mentions(item, mentioned)),
        ValueRef::Map(pairs) => match &pairs[..] {
            [(ValueRef::String(key), index)] if matches!(key.as_str(), Some("$blob" | "$tree")) => {
                mentioned.extend(index.as_u64().map(|index| index as usize));
            }
            _ => pairs.iter().for_each(|(_, item)| note_mentions(item, mentioned)),
        },
        _ => {}
    }
}

/// What two calls of one function have in common. The closest comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(super) enum Similarity {
    /// All their arguments.
    Same,
    /// All but the objects that this argument mentions.
    ButObjectsOf(usize),
    /// All but their objects.
    ButObjects,
    /// All but their objects, and this argument.
    ButValueOf(usize),
}

/// The earlier call that a call is compared with.
#[derive(Clone, Debug)]
pub(super) struct Baseline {
    pub earlier: CallSummary,
    pub similarity: Similarity,
    /// Whether it is surely the same task in an earlier build, and not one of that task's siblings.
    pub is_same_task: bool,
    /// Whether it would be, but it left no result and so no record to compare with.
    pub has_failed: bool,
}

/// Gives each of `calls` a closer baseline from `earlier_job`, unless it has the same task already.
/// Jobs must be offered newest first.
pub(super) fn improve_baselines(
    calls: &mut [(CallSummary, Option<Baseline>)],
    earlier_job: &[CallSummary],
) {
    // Each key's first call, and whether that is its only one.
    let mut by_key = HashMap::<_, (&CallSummary, bool)>::new();
    for earlier in earlier_job {
        for (_, key) in earlier.similarities() {
            let (first, is_only) = by_key.entry(key).or_insert((earlier, true));
            *is_only &= first.arguments == earlier.arguments;
        }
    }
    let open =
        calls.iter_mut().filter(|(_, best)| !best.as_ref().is_some_and(|it| it.is_same_task));
    for (call, best) in open {
        let candidates = call.similarities().filter_map(|(similarity, key)| {
            let &(earlier, is_only) = by_key.get(&key)?;
            // A task that failed on other objects left nothing to compare with.
            let is_comparable = similarity == Similarity::Same || earlier.is_reusable;
            let is_alike = is_only && similarity <= Similarity::ButObjects;
            let (is_same_task, has_failed) =
                (is_alike && is_comparable, is_alike && !is_comparable);
            Some(Baseline { earlier: earlier.clone(), similarity, is_same_task, has_failed })
        });
        *best = best
            .take()
            .into_iter()
            .chain(candidates)
            .min_by_key(|it| (!it.is_same_task, it.similarity));
    }
}
