//! The list of what is currently wrong in a process, for its log and for `kiln status`.
//!
//! Any code that retries without end, or makes others wait, keeps a [`Problem`]. It reports each
//! failure there, and clears it on success. Dropping a problem clears it too, so none outlives its
//! cause.

use std::{collections::BTreeMap, fmt::Display, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// The most problems that a node lists. Every shard's roster carries each node's list.
pub const MAX_PROBLEMS: usize = 8;
/// A longer text is cut.
pub const MAX_PROBLEM_BYTES: usize = 300;
/// A problem whose text keeps changing is logged again no more often than this.
const LOG_EVERY: Duration = Duration::from_secs(60);

/// One process's current problems, with how many [`Problem`]s report each text. Clones share the
/// list.
#[derive(Clone, Default)]
pub struct Problems(Arc<Mutex<BTreeMap<String, usize>>>);

/// One thing that may be wrong. Several that report the same text are logged and shown as one.
pub struct Problem {
    all: Problems,
    grace: Duration,
    failing_since: Option<Instant>,
    /// What is on the list, and when this was last logged.
    listed: Option<(String, Instant)>,
}

impl Problems {
    /// Lists `text` at once, and until the returned problem is dropped.
    #[must_use = "dropping a problem clears it"]
    pub fn raise(&self, text: impl Display) -> Problem {
        let mut problem = self.after(Duration::ZERO);
        problem.report(text);
        problem
    }

    /// A problem that is listed only once it has been reported for `grace` without being cleared.
    /// So a retry that succeeds after an election alarms nobody.
    pub fn after(&self, grace: Duration) -> Problem {
        Problem { all: self.clone(), grace, failing_since: None, listed: None }
    }

    /// What is wrong now: at most [`MAX_PROBLEMS`] sentences.
    pub fn list(&self) -> Vec<String> {
        let describe = |(text, &count): (&String, _)| match count {
            1 => text.clone(),
            _ => format!("{text} ({count} of these)"),
        };
        self.0.lock().iter().take(MAX_PROBLEMS).map(describe).collect()
    }

    /// Returns whether `text` is new to the list.
    fn add(&self, text: &str) -> bool {
        let mut counts = self.0.lock();
        let count = counts.entry(text.into()).or_default();
        *count += 1;
        *count == 1
    }

    /// Returns whether `text` has left the list.
    fn remove(&self, text: &str) -> bool {
        let mut counts = self.0.lock();
        let Some(count) = counts.get_mut(text) else { return false };
        *count -= 1;
        *count == 0 && counts.remove(text).is_some()
    }
}

impl Problem {
    /// Says what is wrong, in place of what was said before. Every user can read it, so it must not
    /// have a user's paths or data in it.
    pub fn report(&mut self, text: impl Display) {
        let now = Instant::now();
        if now - *self.failing_since.get_or_insert(now) < self.grace {
            return;
        }
        let mut text = text.to_string();
        let end = (0..=MAX_PROBLEM_BYTES).rfind(|&end| text.is_char_boundary(end));
        text.truncate(end.unwrap_or(0));
        let is_new = self.all.add(&text);
        let logged = self.listed.take().map(|(old, logged)| {
            self.all.remove(&old);
            logged
        });
        let logged = logged.filter(|&logged| now - logged < LOG_EVERY).unwrap_or_else(|| {
            if is_new {
                tracing::warn!(problem = text, "a problem has arisen");
            }
            now
        });
        self.listed = Some((text, logged));
    }

    /// Says that all is well again.
    pub fn clear(&mut self) {
        self.failing_since = None;
        if let Some((text, _)) = self.listed.take().filter(|(text, _)| self.all.remove(text)) {
            tracing::info!(problem = text, "a problem has cleared");
        }
    }

    /// Reports that `doing` something failed, or clears the problem if it did not.
    pub fn track<T, E: Display>(&mut self, doing: &str, result: &Result<T, E>) {
        match result {
            Ok(_) => self.clear(),
            Err(error) => self.report(format_args!("{doing} keeps failing: {error}")),
        }
    }
}

impl Drop for Problem {
    fn drop(&mut self) {
        self.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_retry_is_listed_once_it_has_failed_for_its_grace_and_until_it_succeeds() {
        let problems = Problems::default();
        let mut problem = problems.after(Duration::from_secs(10));
        problem.track("repair", &Err::<(), _>("no room"));
        assert!(problems.list().is_empty());
        tokio::time::advance(Duration::from_secs(10)).await;
        problem.track("repair", &Err::<(), _>("no room"));
        problem.track("repair", &Err::<(), _>("no peer"));
        assert_eq!(problems.list(), ["repair keeps failing: no peer"]);
        problem.track("repair", &Ok::<_, &str>(()));
        problem.track("repair", &Err::<(), _>("no room"));
        assert!(problems.list().is_empty(), "the grace begins again");
    }

    #[test]
    fn equal_problems_are_one_line_and_the_list_is_bounded() {
        let problems = Problems::default();
        let equal = [problems.raise("a task waits"), problems.raise("a task waits")];
        assert_eq!(problems.list(), ["a task waits (2 of these)"]);
        drop(equal);
        assert!(problems.list().is_empty());

        let _many = Vec::from_iter((0..50).map(|n| problems.raise(format!("{n}{:é<999}", ""))));
        assert_eq!(problems.list().len(), MAX_PROBLEMS);
        assert!(problems.list().iter().all(|text| text.len() <= MAX_PROBLEM_BYTES));
    }
}
