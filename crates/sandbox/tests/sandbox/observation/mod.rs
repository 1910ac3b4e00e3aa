//! A result is reused for other arguments only if running the task on them would give the same.

mod precision;
mod random;
mod rig;

use std::collections::HashMap;

use futures::{StreamExt, stream};
use kiln_observation::{
    EncodedSubtrie, FoundItem, ObservationRecord, PartQuestion, Questions, Subtrie,
};

use self::rig::{MemoryIndex, Run, interpret};
use crate::fake::Farm;

const SNAPSHOTS: usize = 12;

/// Each trial is one random program's runs on a series of edited snapshots.
async fn trials(farm: &Farm, count: u64) -> Vec<Vec<Run>> {
    let trial = async |seed| {
        let (steps, snapshots) = random::trial(seed, SNAPSHOTS);
        stream::iter(&snapshots).then(|it| interpret(farm, &steps, it)).collect().await
    };
    stream::iter(0..count).map(trial).buffered(4).collect().await
}

#[derive(Debug, Default)]
struct Tally {
    /// Hits for a spec that had not been run.
    hits: usize,
    /// The seeds whose trials had a hit with the wrong result.
    wrong: Vec<usize>,
}

/// Compares what would be reused with what each run really gave. Records pass through `damage`.
async fn tally(
    farm: &Farm,
    trials: &[Vec<Run>],
    damage: impl Fn(&ObservationRecord) -> ObservationRecord,
) -> Tally {
    let mut tally = Tally::default();
    for (seed, runs) in trials.iter().enumerate() {
        let (mut index, mut results) = (MemoryIndex::default(), HashMap::new());
        for Run { spec, outcome, observed } in runs {
            if let Some(key) = index.find(farm, spec).await {
                tally.hits += usize::from(key != spec.reuse_key());
                tally.wrong.extend((results[&key] != outcome).then_some(seed));
            } else if let Some((record, selector)) = observed {
                index.add(spec, &damage(record), &damage(selector));
                results.insert(spec.reuse_key(), outcome);
            }
        }
    }
    tally
}

type Omission = fn(&mut Subtrie);

/// Each leaves one kind of observation out of one level of a record.
const OMISSIONS: [(&str, Omission); 9] = [
    ("failed lookups", |it| {
        omit(it, Questions::ENTRY, |found| matches!(found, FoundItem::Missing))
    }),
    ("files' modes", |it| {
        omit(it, Questions::ENTRY, |found| matches!(found, FoundItem::File { .. }))
    }),
    ("folders' kinds", |it| {
        omit(it, Questions::ENTRY, |found| matches!(found, FoundItem::Folder(_)))
    }),
    ("links' targets", |it| {
        omit(it, Questions::ENTRY, |found| matches!(found, FoundItem::Symlink(_)))
    }),
    ("lengths", |it| omit(it, Questions::LENGTH, |_| true)),
    ("whole objects", |it| omit(it, Questions::WHOLE, |_| true)),
    ("listings", |it| it.parts.retain(|(part, _)| !matches!(part, PartQuestion::Page { .. }))),
    ("bytes", |it| {
        it.parts.retain(|it| !matches!(it.0, PartQuestion::Range { start, end } if start < end))
    }),
    ("least lengths", |it| {
        it.parts.retain(|it| !matches!(it.0, PartQuestion::Range { start, end } if start == end));
    }),
];

fn omit(contents: &mut Subtrie, question: Questions, applies: fn(&FoundItem) -> bool) {
    for place in contents.children.iter_mut().filter(|place| applies(&place.found)) {
        place.asked = place.asked.without(question);
    }
}

fn without(body: &EncodedSubtrie, omission: Omission) -> EncodedSubtrie<'static> {
    let mut contents = body.open().unwrap();
    omission(&mut contents);
    for place in &mut contents.children {
        place.body = place.body.as_ref().map(|body| without(body, omission));
    }
    contents.close()
}

/// Set `KILN_TRIALS` for a longer run.
#[tokio::test]
async fn reuse_never_changes_a_result_and_would_if_any_kind_of_observation_were_dropped() {
    let count = std::env::var("KILN_TRIALS").map_or(1000, |count| count.parse().unwrap());
    let farm = Farm::new();
    let trials = trials(&farm, count).await;
    let Tally { hits, wrong } = tally(&farm, &trials, ObservationRecord::clone).await;
    println!("{hits} hits");
    assert!(wrong.is_empty(), "the trials with these seeds had wrong hits: {wrong:?}");
    assert!(hits > trials.len() * SNAPSHOTS / 4, "only {hits} hits");
    for (kind, omission) in OMISSIONS {
        let damage =
            |it: &ObservationRecord| ObservationRecord { args: without(&it.args, omission), ..*it };
        let wrong = tally(&farm, &trials, damage).await.wrong;
        println!("{} wrong hits without {kind}", wrong.len());
        assert!(!wrong.is_empty(), "the test would not notice if {kind} were not recorded");
    }
}

#[tokio::test]
async fn a_record_that_is_missing_damaged_or_under_another_key_is_a_miss() {
    let (farm, mut damaged_count) = (Farm::new(), 0);
    for runs in trials(&farm, 30).await {
        let mut index = MemoryIndex::default();
        let (earlier, later) = runs.split_at(SNAPSHOTS / 2);
        for Run { spec, observed, .. } in earlier {
            observed.iter().for_each(|(record, selector)| index.add(spec, record, selector));
        }
        let other = index.0.values().next().cloned().unwrap_or_default();
        for (key, values) in &index.0 {
            let (id, value) = &values[0];
            let flipped = (0..value.len()).step_by(7).map(|at| {
                let mut bytes = value.to_vec();
                bytes[at] ^= 1;
                vec![(*id, bytes.into())]
            });
            let mut lacking = index.clone();
            lacking.0.remove(key);
            let misplaced = (other != *values).then(|| other.clone());
            for values in flipped.chain([vec![(*id, value.slice(1..))]]).chain(misplaced) {
                let mut damaged = index.clone();
                damaged.0.insert(*key, values);
                damaged_count += 1;
                for Run { spec, outcome, .. } in later {
                    let found = damaged.find(&farm, spec).await;
                    assert_eq!(found, lacking.find(&farm, spec).await);
                    let reused = earlier.iter().find(|it| Some(it.spec.reuse_key()) == found);
                    assert!(reused.is_none_or(|it| it.outcome == *outcome));
                }
            }
        }
    }
    assert!(damaged_count > 1000, "{damaged_count}");
}
