//! One checker for each promise. Each reads a [`History`], and nothing else.

mod bounded_cancel;
mod durable_join;
mod enough;
mod nothing_lost;
mod one_attempt;
#[cfg(test)]
mod tests;
mod true_bytes;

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
            Event::GaveUp { ref why } => verdict.broken(Promise::Enough, why.clone()),
            Event::Fault(Fault { kind: Kind::Drain, .. }) => {
                verdict.timed("drains", line.until_s - line.from_s)
            }
            Event::Lingered { .. } => verdict.timed("deaths", line.until_s - line.from_s),
            Event::Put { answer: Ok(_) } => verdict.saw("uploads"),
            Event::Led { .. } => verdict.saw("leaders"),
            _ => {}
        }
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
