//! Chooses the times of a step's files, so that a later step compares them as it would under Ninja.
//!
//! What the step wrote is dated up to now, with the order and the whole seconds between its writes.
//! A time that it set is kept, and one
//! that it copied is that of the same file here. `journal/ninja-times.md` has the other designs.

use std::{fs, time::Duration};

use ahash::{AHashMap, AHashSet};
use kiln_driver::Finished;
use kiln_format::times::{LeftTime, PathKey};
use kiln_ninja::EdgeId;

use super::Job;
use crate::{
    build::Build,
    disk::{State, just_now_ns, modified_ns},
    fetch::{Change, Fetched, is_plain},
    memory::FactId,
    write::MOMENT_NS,
};

const SECOND_NS: i64 = 1_000_000_000;
/// The longest that a result waits for the seconds between its files to have passed here.
const MAX_WAIT_S: i64 = 2;
/// More than the clock of files lags by.
const TICK_NS: i64 = 20_000_000;

/// The times that a step's files and folders are to have.
#[derive(Default)]
pub struct Dates {
    pub times_ns: AHashMap<String, i64>,
    /// The places whose times the step chose, however old those are.
    pub chosen: AHashSet<String>,
}

/// The file that each derived time stands for, among those that steps have seen. One step may pack
/// such a time into an archive, and another set it.
#[derive(Default)]
pub struct DerivedTimes {
    facts: AHashMap<i64, FactId>,
    known_count: FactId,
}

impl DerivedTimes {
    fn source<'a>(&mut self, time_ns: i64, build: &'a Build) -> Option<&'a str> {
        let count = build.memory.facts.len() as FactId;
        for id in std::mem::replace(&mut self.known_count, count)..count {
            if let (place, State::File { handle, .. }) = build.memory.fact(id) {
                let path = build.mapping.outward(place);
                let key = path[1..].split('/').fold(PathKey::root(), PathKey::child);
                self.facts.insert(key.time_of(*handle) as i64, id);
            }
        }
        self.facts.get(&time_ns).map(|&it| build.memory.fact(it).0)
    }
}

impl Job<'_, '_> {
    /// By how many seconds, up to `span_s`, a step's files can be backdated and still follow what it followed.
    async fn room_for(&self, finished: &Finished, span_s: i64) -> i64 {
        if span_s == 0 {
            return 0;
        }
        let began_ns = self.order.began_ns(finished.step).unwrap_or(self.sent_ns) + TICK_NS;
        let wanted_s = if finished.reused { span_s.min(MAX_WAIT_S) } else { span_s };
        let wait_ns = began_ns + wanted_s * SECOND_NS - just_now_ns();
        if wait_ns > 0 {
            let wait_ns = wait_ns.min(MAX_WAIT_S * SECOND_NS + TICK_NS) + TICK_NS;
            tokio::time::sleep(Duration::from_nanos(wait_ns as u64)).await;
        }
        ((just_now_ns() - began_ns) / SECOND_NS).clamp(0, span_s)
    }

    /// To be called before the step's changes are made, and while Ninja's log has its last run.
    pub(super) async fn dates(
        &mut self,
        id: EdgeId,
        finished: &Finished,
        fetched: &Fetched,
    ) -> Dates {
        let rows =
            Vec::from_iter(fetched.observed.split(|&it| it == 0).filter_map(LeftTime::in_row));
        let moment = |rank: u32| i64::from(rank).min(rows.len() as i64);
        let moments = rows.iter().filter_map(|it| match it.1 {
            LeftTime::Written { rank, age_s } => Some((moment(rank), i64::from(age_s))),
            LeftTime::Set { .. } => None,
        });
        let (last, span_s) = moments.fold((0, 0), |most, it| (it.0.max(most.0), it.1.max(most.1)));
        let room_s = self.room_for(finished, span_s).await;
        let first_ns = self.writer.take_moments(last + 1).await;
        self.order.end(finished.step, self.writer.latest_ns);
        let mut dates = Dates::default();
        if rows.is_empty() {
            return dates;
        }
        let is_new = |it: &Change| matches!(it, Change::File { staged: Some(_), .. });
        let new = fetched.changes.iter().filter(|it| is_new(&it.1)).map(|it| it.0.as_str());
        let new = AHashSet::from_iter(new);
        let is_due = self.build.is_due(self.survey, id);
        // What follows a step's first run must not be made stale by its second.
        let depfile = self.build.project.step(id).and_then(|it| it.command.depfile.as_deref());
        let depfile = depfile.map(|it| self.resolver.place(it));
        let has_news = new.iter().any(|&it| Some(it) != depfile.as_deref())
            && !self.build.fates.contains_key(&id);
        let outputs = self.build.project.step(id).filter(|_| has_news).into_iter();
        let outputs = outputs.flat_map(|it| it.outputs()).map(|it| self.resolver.place(it));
        let outputs = AHashSet::from_iter(outputs);
        let (build, choice) = (&*self.build, &self.fetcher.shown.choice);
        let sent = |path: &str| {
            let place = build.mapping.inward(&format!("/{path}"));
            (is_plain(path) && choice.has(&place)).then_some(place)
        };
        for (path, time) in &rows {
            let Some(place) = sent(path).filter(|it| *it != build.project.folder) else { continue };
            let is_same = || !new.contains(&*place) && fs::exists(&place).unwrap_or(false);
            let is_copied = matches!(time, LeftTime::Set { source, .. } if sent(source).is_some());
            let time_ns = match *time {
                _ if !is_due && !is_copied && !outputs.contains(&place) && is_same() => continue,
                LeftTime::Written { rank, age_s: 0 } => first_ns + moment(rank) * MOMENT_NS,
                LeftTime::Written { rank, age_s } => {
                    let time_ns =
                        first_ns + moment(rank) * MOMENT_NS - room_s.min(age_s.into()) * SECOND_NS;
                    // Another step may have added to a folder since.
                    modified_ns(&place)
                        .filter(|&it| it < first_ns)
                        .map_or(time_ns, |it| it.max(time_ns))
                }
                LeftTime::Set { time_ns, source } => {
                    dates.chosen.insert(place.clone());
                    let packed = || self.derived_times.source(time_ns, build).map(String::from);
                    sent(source).or_else(packed).and_then(modified_ns).unwrap_or(time_ns)
                }
            };
            dates.times_ns.insert(place, time_ns);
        }
        dates
    }
}
