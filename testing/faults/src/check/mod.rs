//! One checker for each promise. Each reads a [`History`], and nothing else.

mod bounded_cancel;
mod durable_join;
mod enough;
mod isolation;
mod known_answers;
mod nothing_lost;
mod one_attempt;
mod pins;
mod quarantine;
mod quotas;
#[cfg(test)]
mod tests;
mod true_bytes;
mod true_reuse;

use std::{collections::BTreeMap, fmt};

pub use enough::{Least, enough};

use crate::{
    history::History,
    record::{Event, Fault, Kind},
};

const SHOWN_PER_PROMISE: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    DurableJoin,
    OneAttempt,
    TrueBytes,
    BoundedCancel,
    NothingLost,
    /// A build gives the same with reuse as without.
    TrueReuse,
    /// A WASI command prints and writes what it would on any machine.
    TrueCommands,
    /// An object is pinned just if its user last asked for that.
    Pins,
    /// A user keeps no more than their quota allows, and is refused only for that reason.
    Quotas,
    /// A node's cache and its records of observations outlive a restart on a good disk.
    WarmRestart,
    /// Neither another user nor one sick node holds an ordinary user's job up for long.
    Isolation,
    /// A sick node is kept from work, and a healthy one is not.
    Quarantine,
    /// The run had enough work and faults to prove something.
    Enough,
}

/// What the checkers found, and how much they looked at.
#[derive(Default)]
pub struct Verdict {
    pub violations: BTreeMap<Promise, Vec<String>>,
    counts: BTreeMap<&'static str, usize>,
    worst_s: BTreeMap<&'static str, f64>,
}

pub fn all(history: &History) -> Verdict {
    let mut verdict = Verdict::default();
    durable_join::check(history, &mut verdict);
    one_attempt::check(history, &mut verdict);
    true_bytes::check(history, &mut verdict);
    bounded_cancel::check(history, &mut verdict);
    nothing_lost::check(history, &mut verdict);
    true_reuse::check(history, &mut verdict);
    known_answers::check(history, &mut verdict);
    pins::check(history, &mut verdict);
    quotas::check(history, &mut verdict);
    isolation::check(history, &mut verdict);
    quarantine::check(history, &mut verdict);
    for line in &history.lines {
        match line.event {
            Event::Stalled { on_disk } => {
                let what = if on_disk { "stalls of the disk" } else { "stalls of the processors" };
                verdict.timed(what, line.until_s - line.from_s);
            }
            Event::Tidied { collected, trimmed } => {
                (0..collected).for_each(|_| verdict.saw("packs seen collected"));
                (0..trimmed).for_each(|_| verdict.saw("packs seen trimmed"));
            }
            Event::Pruned { count } => (0..count).for_each(|_| verdict.saw("packs seen pruned")),
            Event::GaveUp { ref why } => verdict.broken(Promise::Enough, why.clone()),
            Event::Fault(Fault { kind: Kind::Drain, .. }) => {
                verdict.timed("drains", line.until_s - line.from_s)
            }
            Event::Lingered { .. } => verdict.timed("deaths", line.until_s - line.from_s),
            Event::Put { answer: Ok(_) } => verdict.saw("uploads"),
            Event::ReuseStoreHarmed { is_rolled_back: true, .. } => verdict.saw("old reuse stores"),
            Event::ReuseStoreHarmed { .. } => verdict.saw("damaged reuse stores"),
            Event::CacheHarmed { is_rolled_back: true, .. } => verdict.saw("old caches"),
            Event::CacheHarmed { .. } => verdict.saw("damaged caches"),
            Event::Led { .. } => verdict.saw("leaders"),
            _ => {}
        }
    }
    for attempt in history.attempts.iter().filter(|it| it.entrypoint == "large_step") {
        verdict.saw(match attempt.offer_s {
            Some(_) => "guests near 4 GiB that finished",
            None => "guests near 4 GiB that were stopped",
        });
    }
    verdict
}

impl Verdict {
    pub fn broken(&mut self, promise: Promise, how: String) {
        self.violations.entry(promise).or_default().push(how);
    }

    fn saw(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    /// Counts something that has a deadline, and keeps the longest.
    fn timed(&mut self, what: &'static str, took_s: f64) {
        self.saw(what);
        let worst_s = self.worst_s.entry(what).or_insert(took_s);
        *worst_s = worst_s.max(took_s);
    }

    /// Fails unless the checkers looked at `least` of `what`.
    pub fn require(&mut self, what: &str, least: usize) {
        let count = self.counts.get(what).copied().unwrap_or(0);
        if count < least {
            self.broken(Promise::Enough, format!("only {count} {what}; {least} are needed"));
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (what, count) in &self.counts {
            let worst = self.worst_s.get(what).map(|worst_s| format!(" (worst {worst_s:.3} s)"));
            writeln!(f, "{count:9} {what}{}", worst.unwrap_or_default())?;
        }
        for (promise, violations) in &self.violations {
            writeln!(f, "BROKEN: {promise:?}, {} times", violations.len())?;
            for how in violations.iter().take(SHOWN_PER_PROMISE) {
                writeln!(f, "  - {how}")?;
            }
        }
        Ok(())
    }
}
