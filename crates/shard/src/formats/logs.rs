//! Replays logs that were recorded in each format, and compares the states that they lead to.
//!
//! The logs are made up from the schema, so a new command is in them without anyone's having to add it.

use std::{
    collections::BTreeSet,
    fs,
    panic::{self, AssertUnwindSafe},
    path::PathBuf,
};

use kiln_fuzz::{CommandKind, Inventor, command_kinds};
use kiln_upgrade::{FORMAT_VERSION, OLDEST_FORMAT, Schema};
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde::{Deserialize, Serialize};

use super::{WHAT_TO_DO, in_repository, is_blessing, schema};
use crate::{
    ShardEntry,
    entry::{EntryBody, Logged},
    replicated::Replicated,
};

/// There are many short logs, since a later command can erase what an earlier one did.
const LOG_COUNT: u64 = 24;
const STEPS_PER_LOG: u64 = 400;
const TRIES_PER_STEP: usize = 40;
/// The enums of which every variant is in the logs.
const COMMANDS: [&str; 6] =
    ["StateChange", "LedgerCommand", "Action", "Command", "AccountCommand", "RegistryCommand"];

/// Most others need a live attempt, and many end one.
const FREQUENT: [&str; 3] = ["Submit", "Assign", "Spawn"];

#[derive(Serialize, Deserialize)]
struct RecordedLog {
    entries: Vec<Vec<u8>>,
    /// The state that they led to. Unlike a hash, this can be converted by a later release.
    snapshot: Vec<u8>,
}

#[test]
fn the_logs_of_each_earlier_format_lead_where_they_always_did() {
    (OLDEST_FORMAT..FORMAT_VERSION).for_each(replay);
}

#[test]
fn no_rule_changes_within_a_format() {
    if is_blessing() {
        let logs = postcard::to_stdvec(&record_logs()).unwrap();
        fs::write(path_of(FORMAT_VERSION), lz4_flex::compress_prepend_size(&logs)).unwrap();
    }
    replay(FORMAT_VERSION);
}

fn replay(format: u32) {
    let logs = lz4_flex::decompress_size_prepended(&fs::read(path_of(format)).unwrap());
    for log in postcard::from_bytes::<Vec<RecordedLog>>(&logs.unwrap()).unwrap() {
        let mut replayed = Replicated::default();
        for entry in &log.entries {
            apply(&mut replayed, postcard::from_bytes(entry).expect(WHAT_TO_DO));
        }
        let restored = Replicated::restore(&log.snapshot).expect(WHAT_TO_DO);
        let is_same = bytes_of(&replayed) == bytes_of(&restored);
        assert!(is_same, "the rules of format {format} have changed; {WHAT_TO_DO}");
        // One replica may have replayed a log where another has restored a snapshot.
        let [one, other] = [replayed, restored].map(|it| it.into_format(FORMAT_VERSION).unwrap());
        assert!(bytes_of(&one) == bytes_of(&other), "replicas convert format {format} differently");
    }
}

fn path_of(format: u32) -> PathBuf {
    in_repository(&format!("crates/upgrade/recorded/{format}-logs.lz4"))
}

fn bytes_of(state: &Replicated) -> Vec<u8> {
    state.snapshot().to_vec().unwrap()
}

fn apply(to: &mut Replicated, entry: ShardEntry) {
    match entry.0 {
        Logged::Earlier(entry) => {
            *to = std::mem::take(to).into_format(entry.format()).unwrap();
            to.apply_earlier(*entry);
        }
        Logged::Current(body) => {
            *to = std::mem::take(to).into_format(FORMAT_VERSION).unwrap();
            to.state.ledger.stamp(body.stamp_unix_us);
            to.state.ledger.advance_clock(body.clock, &mut Vec::new());
            to.state.apply(body.change, &mut Vec::new());
            to.state.ledger.take_released_jobs();
        }
    }
}

fn record_logs() -> Vec<RecordedLog> {
    let schema = schema();
    let kinds = command_kinds(&schema, &COMMANDS, &schema["entry"]);
    let mut idle = BTreeSet::from_iter(&kinds);
    let hook = panic::take_hook();
    panic::set_hook(Box::new(|_| ()));
    let logs =
        Vec::from_iter((0..LOG_COUNT).map(|seed| record_log(&schema, &kinds, seed, &mut idle)));
    panic::set_hook(hook);
    // A few need a state that chance never makes, such as a job so large that it ends in steps.
    assert!(idle.len() * 10 < kinds.len(), "these commands never change the state: {idle:?}");
    logs
}

/// For each entry it draws a kind, and makes up commands of that kind until one changes the state.
fn record_log<'a>(
    schema: &Schema,
    kinds: &'a [CommandKind<'a>],
    seed: u64,
    idle: &mut BTreeSet<&'a CommandKind<'a>>,
) -> RecordedLog {
    let rng = &mut StdRng::seed_from_u64(seed);
    let weight =
        |kind: &CommandKind| if kind.iter().any(|it| FREQUENT.contains(&it.1)) { 12 } else { 1 };
    let (mut entries, mut state) =
        (Vec::new(), Replicated::default().into_format(FORMAT_VERSION).unwrap());
    for step in 0..STEPS_PER_LOG {
        let kind = kinds.choose_weighted(rng, weight).unwrap();
        let inventor = Inventor::new(schema, "state", &postcard::to_stdvec(&state.state).unwrap());
        let tries = (0..TRIES_PER_STEP).filter_map(|_| {
            let EntryBody { change, .. } =
                postcard::from_bytes(&inventor.invent("entry", kind, rng)).ok()?;
            let entry =
                ShardEntry::new(1, 1_000 * step, std::time::Duration::from_millis(step), change);
            Some((try_out(&state, &entry)?, entry))
        });
        // One that changes nothing is recorded too, if there is no other. It must go on changing nothing.
        let mut chosen = None;
        for ((next, has_changed), entry) in tries {
            chosen = Some((next, entry));
            if has_changed {
                idle.remove(kind);
                break;
            }
        }
        let Some((next, entry)) = chosen else { continue };
        entries.push(postcard::to_stdvec(&entry).unwrap());
        state = next;
    }
    RecordedLog { entries, snapshot: bytes_of(&state) }
}

/// The state after `entry`, and whether it differs by more than its time stamp. No leader would propose some of
/// what is made up, so an entry may break an assertion, and is then left out.
fn try_out(state: &Replicated, entry: &ShardEntry) -> Option<(Replicated, bool)> {
    let mut next = state.clone();
    panic::catch_unwind(AssertUnwindSafe(|| apply(&mut next, entry.clone()))).ok()?;
    let [before, after] = [state, &next].map(|it| {
        let mut state = it.state.clone();
        state.ledger.stamp(0);
        postcard::to_stdvec(&state).unwrap()
    });
    Some((next, before != after))
}
