//! Remembers how long the long steps of a user's builds took, by their names.
//!
//! A client estimates each step from Ninja's log. A new build folder has none, and a build whose one long
//! compile starts last ends with an idle farm.

use std::time::Duration;

use kiln_kv::{KvEntry, Lookup};
use kiln_ledger::Job;
use kiln_protocol::watch::Fate;
use kiln_types::{Phase, Span};

use super::{ProfileKey, Profiles};

/// It matters little when a shorter step starts.
const LEAST_TIME: Duration = Duration::from_secs(2);
/// Of each step that is asked about, at most this much is read.
const VALUE_BYTES: usize = 256;

/// What to keep of an open job that has ended.
pub(super) fn entries(job: &Job) -> Vec<KvEntry> {
    let commands = job.tasks.scan(0).filter(|it| it.spec.is_native());
    let entries = commands.filter_map(|task| {
        let attempt = task.history.attempts.iter().find(|it| it.fate == Fate::Accepted)?;
        let time = attempt.phases[Phase::Computing];
        let key = ProfileKey::LongStep { user: &job.user, name: &task.spec.entrypoint };
        (Duration::from(time) >= LEAST_TIME).then(|| key.entry(0, &time))
    });
    entries.collect()
}

impl Profiles {
    /// How long each of these steps took when it last took long, or zero.
    pub(super) async fn long_steps(&self, user: &str, names: &[&str]) -> Vec<Span> {
        let keys =
            Vec::from_iter(names.iter().map(|name| ProfileKey::LongStep { user, name }.hash()));
        let decode = |lookup| match lookup {
            Lookup::Found(values) => postcard::from_bytes(values.first()?).ok(),
            Lookup::Missing | Lookup::Deferred => None,
        };
        let found = self.kv.get(user, &keys, keys.len() * VALUE_BYTES).await;
        found.into_iter().map(|it| decode(it).unwrap_or_default()).collect()
    }
}
