//! Promise 2. One attempt of each task is accepted, and nothing of the others is ever visible.

use std::collections::{BTreeMap, BTreeSet};

use kiln_audit_plan::{Complaint, Signs, child_name, file_name, own_name};

use super::{Promise::OneAttempt, Verdict};
use crate::{
    history::History,
    record::{Ended, Event},
    traces::Attempt,
};

/// A node that has been cut off for this long has no lease left.
const LEASE_BOUND_S: f64 = 10.0;

pub fn check(history: &History, verdict: &mut Verdict) {
    let authors = authors(history);
    let zombies = zombies(history);
    zombies.iter().for_each(|_| verdict.saw("zombie attempts"));
    let mut accepted = BTreeMap::new();
    for (task, (_, ended)) in history.first_joins() {
        if !task.contains('/') {
            published_names_match_the_result(task, ended, verdict);
        }
        for complaint in ended.complaints() {
            if matches!(complaint, Complaint::WantedChildCancelled(_) | Complaint::WrongReuse(_)) {
                verdict.broken(OneAttempt, format!("in {task}, a guest saw {complaint:?}"));
            }
        }
        let (marked, failures) =
            (ended.outputs().iter().filter(|made| made.signs != Signs::Names), ended.failures());
        for nonce in marked.map(|made| made.nonce).chain(failures.iter().copied()) {
            let Some(all @ [author, ..]) = authors.get(&nonce).map(Vec::as_slice) else {
                verdict.broken(OneAttempt, format!("no traced attempt made {nonce} of {task}"));
                continue;
            };
            verdict.saw("accepted attempts");
            match (failures.contains(&nonce), task.starts_with(author.job())) {
                (false, true) => {}
                (false, false) => verdict.saw("results reused from another job"),
                (true, true) => verdict.saw("accepted failures"),
                (true, false) => verdict.broken(OneAttempt, format!("{task} reused {author}")),
            }
            if author.is_accepted {
                verdict.saw("accepted attempts whose numbers were traced");
            }
            let are_two = history
                .attempts_of(&author.task)
                .any(|it| it.is_accepted && it.number != author.number);
            if *accepted.entry(&author.task).or_insert(nonce) != nonce || are_two {
                verdict.broken(OneAttempt, format!("{author} was accepted, and so was another"));
            }
            if all.iter().filter(|it| it.task == author.task && it.offer_s.is_some()).count() > 1 {
                verdict.saw("results that the ledger could not trace to one attempt");
            }
            if all.iter().all(|it| zombies.contains(&(&it.task, it.number))) {
                verdict.broken(OneAttempt, format!("{author} was superseded, and then accepted"));
            }
        }
    }
    logs_are_the_accepted_attempts(history, verdict);
    let mut seen = BTreeSet::new();
    for attempt in &history.attempts {
        let overlaps = |other: &Attempt| {
            other.number < attempt.number
                && history.end_s(other) > attempt.start_s
                && !zombies.contains(&(&other.task, other.number))
        };
        if attempt.entrypoint == "straggler" && history.attempts_of(&attempt.task).any(overlaps) {
            verdict.saw("speculative attempts");
        }
        if !seen.insert((&attempt.task, attempt.number)) {
            verdict.broken(OneAttempt, format!("{attempt} has a number that was used before"));
        }
    }
}

/// The attempts that may have given a result with each nonce. A restart replays the nonce of its try, so they
/// are those that spawned a mark with it. If the ledger says that it accepted one, it is that one.
/// Otherwise it is any that offered a result, if there are such.
fn authors(history: &History) -> BTreeMap<u64, Vec<&Attempt>> {
    let authors = |mark: &Attempt| {
        let nonce = mark.marked_nonce()?;
        let mut all = Vec::from_iter(history.spawners_of(&mark.task).map(|it| it.0));
        if all.iter().any(|it| it.is_accepted) {
            all.retain(|it| it.is_accepted);
        } else if all.iter().any(|it| it.offer_s.is_some()) {
            all.retain(|it| it.offer_s.is_some());
        }
        Some((nonce, all))
    };
    history.attempts.iter().filter_map(authors).collect()
}

/// An attempt that logs writes its nonce, and nothing else.
fn logs_are_the_accepted_attempts(history: &History, verdict: &mut Verdict) {
    let joins = history.first_joins();
    for line in &history.lines {
        let Event::Log { task, answer: Ok(text) } = &line.event else { continue };
        verdict.saw("logs");
        let made = joins.get(task.as_str()).and_then(|(_, ended)| ended.outputs().first());
        if made.is_none_or(|made| made.nonce.to_string() != text.trim()) {
            verdict.broken(OneAttempt, format!("{task} came with another attempt's log: {text}"));
        }
    }
}

/// Attempts that were still running when they were certainly no longer live. That a later attempt
/// has started is not enough, since a straggler may have two.
fn zombies(history: &History) -> BTreeSet<(&String, u32)> {
    let mut suspicions = BTreeMap::<_, Vec<_>>::new();
    for line in &history.lines {
        if let Event::Suspected { shard, node } = &line.event {
            suspicions.entry((Some(*shard), node)).or_default().push(line);
        }
    }
    let is_zombie = |attempt: &&Attempt| {
        let (start_s, end_s) =
            (attempt.start_s + history.skew_s, history.end_s(attempt) - history.skew_s);
        let replaced = history
            .attempts_of(&attempt.task)
            .any(|other| other.number > attempt.number && other.start_s < end_s);
        let mut lost =
            suspicions.get(&(history.shard_of(attempt), &attempt.node)).into_iter().flatten();
        let suspected = lost.any(|line| start_s < line.from_s && line.until_s < end_s);
        let mut faults = history.faults_on(&attempt.node, start_s..end_s);
        let lapsed = faults.any(|(span, fault)| {
            let inside = start_s < span.start && span.start < end_s;
            // One that ended within its lease is still live if its shard could replace nothing.
            let is_over = end_s > span.start + LEASE_BOUND_S
                || history.attempts_of(&attempt.task).any(|it| it.number > attempt.number);
            inside && fault.kind.silences() && span.end - span.start > LEASE_BOUND_S && is_over
        });
        // The times of faults that came from outside are only bounds.
        (replaced && suspected) || (lapsed && history.skew_s == 0.0)
    };
    history.attempts.iter().filter(is_zombie).map(|it| (&it.task, it.number)).collect()
}

/// The result names every accepted attempt, so it says exactly what must have been published.
fn published_names_match_the_result(job: &str, ended: &Ended, verdict: &mut Verdict) {
    let mut expected = BTreeMap::new();
    for made in ended.outputs().iter().filter(|made| made.signs != Signs::Mark) {
        expected.insert(file_name(&made.path), Some(&made.handle));
        expected.insert(own_name(&made.path, made.nonce), Some(&made.handle));
        if made.signs == Signs::All {
            expected.insert(child_name(&made.path, made.nonce), None);
        }
    }
    for (name, handle) in &ended.published {
        verdict.saw("published names");
        if expected.remove(name).is_none_or(|wanted| wanted.is_some_and(|it| it != handle)) {
            verdict.broken(OneAttempt, format!("{job} shows {name} from no accepted attempt"));
        }
    }
    for name in expected.keys() {
        verdict
            .broken(OneAttempt, format!("{job} lacks {name}, which an accepted attempt published"));
    }
}
