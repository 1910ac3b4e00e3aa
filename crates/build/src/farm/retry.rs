//! Decides what becomes of a step after each try. None of this bears on whether a result is right: it
//! only saves steps from running here when another try on the farm is likely to be accepted.

use std::{cell::LazyCell, collections::hash_map::Entry, time::Duration};

use kiln_ninja::EdgeId;
use rustix::fs::FileType;
use tokio::time::Instant;

use super::{
    Accepted, Answer, Farm, News,
    accept::{Difference, Objection, is_unread_counts},
    command::Kind,
    list::Withheld,
    mirror::Stamp,
    session::{Download, Outcome},
    trip::Phase,
};
use crate::project::{Project, Step};

/// Each try may show only one of the folders or files that a step lacks.
const MAX_FAILED_TRIES: u32 = 5;
/// Under `--image` a compile has nowhere else to run. Without, what a try shows of this machine's tools
/// serves all later steps and builds.
const MAX_IMAGE_TRIES: u32 = 50;
/// A script finds its interpreter's modules a few at a time.
const MAX_REPLAY_TRIES: u32 = 20;
/// How long a step waits for another's depfile.
const MAX_HOLD: Duration = Duration::from_secs(60);

/// What is to become of a step whose result was not used.
enum Next {
    Retry,
    Hold {
        place: String,
        scout: EdgeId,
        reason: String,
    },
    /// It has missed these made files.
    Await(Vec<String>),
    Discard(String),
}

impl Farm<'_> {
    pub(super) fn end_try(&mut self, project: &Project, id: EdgeId, outcome: Outcome) {
        // It has been answered already if the farm has failed meanwhile.
        let (Some(trip), Some(step)) = (self.trips.get_mut(&id), project.step(id)) else { return };
        let (next, messages) = match outcome {
            Outcome::Accepted(download) if trip.is_replay => return self.adopt(id, download),
            Outcome::Replayed(proofs, failure) => {
                proofs
                    .into_iter()
                    .for_each(|it| self.written(&it.place, Some((it.stamp, it.object))));
                let Some((reason, differences)) = failure else { return self.end_replay(id, None) };
                (self.mend_replay(step, reason, differences), Vec::new())
            }
            Outcome::Accepted(download) => return self.accept(project, step, download),
            Outcome::Dropped => (Next::Retry, Vec::new()),
            Outcome::OutOfMemory if trip.memory.exceeded() => (Next::Retry, Vec::new()),
            Outcome::Refused if trip.memory.refused() => {
                if trip.memory.exceeded_bytes == 0 {
                    self.usual_memory_bytes = self.usual_memory_bytes.min(trip.memory.bytes);
                }
                (Next::Retry, Vec::new())
            }
            Outcome::OutOfMemory | Outcome::Refused => {
                (Next::Discard("it needs more memory than any node has".into()), Vec::new())
            }
            Outcome::Rejected { objection, messages, duration, clashes } => {
                let is_tools = |it: &Difference| self.territory.is_images(&it.place);
                match &objection {
                    Objection::Differs(all) if all.iter().any(is_tools) => trip.image_tries += 1,
                    _ => trip.failed_tries += 1,
                }
                trip.ran_for = duration.or(trip.ran_for);
                let is_alone = trip.local_count == self.local_count;
                let privacy = &self.list.as_ref().expect("a step has been sent").privacy;
                // What another step has done is no work of the user's.
                let mut clashes =
                    clashes.iter().filter(|it| !trip.is_replay && (is_alone || !it.is_edit));
                if let Some(clash) = clashes.find(|it| privacy.producer(&it.place).is_none()) {
                    self.trips.remove(&id);
                    let reason = format!(
                        "{} has changed since the step began on the cluster, and to run it here would undo that; build again if it should",
                        clash.place
                    );
                    return self.news.push_back(News::Answer(id, Answer::Overtaken(reason)));
                }
                let is_compile = trip.kind == Kind::Compile;
                let max_tries = if is_compile && self.territory.is_given {
                    MAX_IMAGE_TRIES
                } else {
                    MAX_FAILED_TRIES
                };
                let try_count = trip.failed_tries + trip.image_tries;
                let may_retry = trip.failed_tries < max_tries && trip.image_tries < MAX_IMAGE_TRIES;
                match self.answer(project, step, objection) {
                    Next::Retry if !may_retry => (
                        Next::Discard(format!(
                            "{try_count} tries each lacked a file, or saw an old one"
                        )),
                        messages,
                    ),
                    next => (next, messages),
                }
            }
        };
        self.go_on(project, step, next, messages);
    }

    fn go_on(&mut self, project: &Project, step: Step, next: Next, messages: Vec<u8>) {
        let id = step.id;
        match next {
            Next::Retry => self.queue(id),
            Next::Hold { place, scout, reason } => {
                let until = Instant::now() + MAX_HOLD;
                self.trip(id).phase = Phase::Held { place, scout, until, reason };
                self.held.push(id);
            }
            Next::Await(places) => {
                if let Err(reason) = self.await_missed(project, step, &places) {
                    self.discard(id, reason, messages);
                }
            }
            Next::Discard(reason) => self.discard(id, reason, messages),
        }
    }

    fn accept(&mut self, project: &Project, step: Step, mut download: Download) {
        let trip = self.trips.remove(&step.id).expect("the step is out");
        let duration = download.duration.or(trip.ran_for);
        let list = self.list.as_mut().expect("a step has been sent");
        list.privacy.note_outputs(step);
        self.replays.forget(step.id);
        let followed = LazyCell::new(|| project.with_ancestors(step.id));
        let own_inputs = ahash::AHashSet::<_>::from_iter(project.before(step.id));
        for place in &download.read {
            if let Some(maker) = list.privacy.producer(place)
                && !own_inputs.contains(&maker)
                && !followed.contains(&maker)
                && self.warned_of.insert(place.clone())
            {
                self.news.push_back(News::Warning(format!(
                    "{} reads {place}, but the build file does not make it wait for the step that writes that",
                    step.name
                )));
            }
        }
        let accepted = Accepted {
            messages: std::mem::take(&mut download.messages),
            is_reused: duration.is_none(),
            duration: duration.unwrap_or_default(),
            download,
        };
        self.news.push_back(News::Answer(step.id, Answer::Accepted(accepted)));
    }

    /// A replay's bytes decide, so it goes again if it can be given anything that it lacked.
    fn mend_replay(&mut self, step: Step, reason: String, all: Vec<Difference>) -> Next {
        let is_wanted = self.territory.is_given;
        let list = self.list_for(self.trips[&step.id].has_own_tools);
        list.absorb();
        let (is_mended, made) = list.mend_replay(all, is_wanted);
        let trip = self.trip(step.id);
        trip.failed_tries += 1;
        // The file here may be from a run at its real path.
        let was_mapped = std::mem::take(&mut trip.may_map) && trip.kind == Kind::Compile;
        match trip.failed_tries < MAX_REPLAY_TRIES {
            true if is_mended || was_mapped && self.options.mapping.is_some() => Next::Retry,
            true if !made.is_empty() => Next::Await(made),
            _ => Next::Discard(reason),
        }
    }

    /// Removes the cause of an objection, if that can be done.
    fn answer(&mut self, project: &Project, step: Step, objection: Objection) -> Next {
        match objection {
            Objection::Final(reason) => return Next::Discard(reason),
            Objection::Differs(differences) => return self.mend(project, step, differences),
            Objection::OtherProgram => self.needs_own_path = true,
            Objection::RealPath => self.trip(step.id).may_map = false,
            Objection::Times => self.trip(step.id).needs_times = true,
            Objection::Clock if self.trips[&step.id].has_tripwire() => {
                self.trip(step.id).may_map = false
            }
            // Only the image's compiler will do, and so the image's time zone must.
            Objection::Clock if self.territory.is_given => self.trip(step.id).reads_clock = true,
            Objection::Clock => return Next::Discard("it uses the date, or a file's".into()),
        }
        Next::Retry
    }

    fn mend(&mut self, project: &Project, step: Step, differences: Vec<Difference>) -> Next {
        let list = self.list.as_mut().expect("a step has been sent");
        list.absorb();
        let followed = LazyCell::new(|| project.with_ancestors(step.id));
        // Under `--image` a compile never runs here, so what it asks for stands for its depfile.
        let is_as_a_depfile = self.territory.is_given && self.trips[&step.id].kind == Kind::Compile;
        let is_named = self.trips[&step.id].kind == Kind::Named;
        let (mut private, mut unlisted, mut made) = (None, None, Vec::new());
        let is_tools = |it: &Difference| self.territory.is_images(&it.place);
        let (tools, differences): (Vec<_>, Vec<_>) = differences.into_iter().partition(is_tools);
        if let Err(place) = list.mend_tools(&tools) {
            return Next::Discard(format!("it looked for {place}, which is not sent"));
        }
        for Difference { place, is_only_listed } in differences {
            let is_followed = |maker| maker != step.id && followed.contains(&maker);
            let is_wanted = !is_only_listed && (is_as_a_depfile || list.grants(&place));
            match list.mend(&place, is_wanted, is_followed) {
                Ok(()) => {}
                Err(Withheld::Private(why)) => private = Some(why),
                // A step often looks at a file only to replace it.
                Err(Withheld::Unvouched)
                    if (is_named || is_unread_counts(&place, &step.command.line))
                        && !list.privacy.producer(&place).is_some_and(is_followed)
                        && list.add_blank(&place) => {}
                Err(Withheld::Unvouched) => made.push(place),
                Err(Withheld::Unlisted) => unlisted = Some(place),
            }
        }
        if let Some(why) = private {
            return Next::Discard(format!("it needs what stays on this machine: {why}"));
        }
        let Some(place) = unlisted else {
            return if made.is_empty() { Next::Retry } else { Next::Await(made) };
        };
        let reason = format!("it looked for {place}, which is not sent; `--dir {place}` sends it");
        let is_file =
            Stamp::at(&place).is_some_and(|it| FileType::from_raw_mode(it.mode).is_file());
        let may_be_learnt = is_file
            && !self.trips[&step.id].is_replay
            && step.command.depfile.is_some()
            && !self.territory.is_given
            && self.trips[&step.id].kind == Kind::Compile;
        match self.scouts.entry(place.clone()) {
            Entry::Vacant(entry) if may_be_learnt => _ = entry.insert(Some(step.id)),
            Entry::Occupied(entry) if may_be_learnt => {
                if let Some(scout) = *entry.get() {
                    return Next::Hold { place, scout, reason };
                }
            }
            _ => {}
        }
        Next::Discard(reason)
    }

    /// Lets go of the steps that wait for `ended`, and of those that have waited too long.
    pub(super) fn release(&mut self, ended: Option<EdgeId>) {
        self.scouts.values_mut().filter(|it| **it == ended).for_each(|it| *it = None);
        for id in std::mem::take(&mut self.held) {
            let Some(Phase::Held { place, scout, until, reason }) =
                self.trips.get(&id).map(|it| &it.phase)
            else {
                continue;
            };
            if self.list.as_ref().is_some_and(|it| it.mirror.get(place).is_some()) {
                self.queue(id);
            } else if Some(*scout) == ended || *until <= Instant::now() {
                self.discard(id, reason.clone(), Vec::new());
            } else {
                self.held.push(id);
            }
        }
    }
}
