//! Keeps each parent's *transcript*: what its guest had observed before each of its spawns and cancels.
//!
//! The next attempt is shown the same, and so does the same. That includes the cancels, which therefore
//! stand. The ledger does not read a transcript's bytes, which `worker/transcript/` writes.

use std::{mem, sync::Arc, time::Duration};

use crate::protocol::{MAX_TRANSCRIPT_BYTES, TranscriptPart};
use crate::types::{AttemptId, TaskId};
use serde::{Deserialize, Serialize};

use crate::ledger::{Job, Ledger};

/// What a transcript takes of the room, besides its steps.
const OVERHEAD_BYTES: u64 = 48;
/// Up to this size, a transcript is kept even if room is running out. Only clocks make one larger.
const PLAIN_BYTES: usize = 1 << 10;
const PLAIN_BYTES_PER_CHILD: usize = 64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Transcript {
    steps: Vec<u8>,
    /// The number of the attempt that last added to it.
    author: u32,
    /// Whether a part from that attempt had no room, so that no later one can follow on.
    has_gap: bool,
    /// Whether the next attempt is to repeat its times and its cancels too.
    is_binding: bool,
    /// How many of the task's first `cancelled` children that would cancel again.
    cancel_count: usize,
    /// When the task's monotonic clock read zero at the latest, by the stamps of the log.
    began_unix: Duration,
}

impl Transcript {
    fn room_bytes(&self) -> u64 {
        OVERHEAD_BYTES + self.steps.len() as u64
    }
}

impl Job {
    /// How many of the task's first cancels its next attempt will repeat.
    pub(crate) fn standing_cancel_count(&self, id: TaskId) -> usize {
        self.transcripts.get(&id).map_or(0, |it| it.cancel_count)
    }

    fn is_plain_transcript(&self, id: TaskId, len_bytes: usize) -> bool {
        len_bytes <= PLAIN_BYTES + PLAIN_BYTES_PER_CHILD * self.tasks[&id].children.len()
    }
}

impl Ledger {
    /// An attempt's first part replaces whatever it has not repeated. Its others must follow on.
    pub(crate) fn transcribe(&mut self, attempt: AttemptId, part: TranscriptPart) -> Option<()> {
        self.fence_twin_of(attempt);
        let began_unix = self.latest_stamp().saturating_sub(part.clock);
        let (id, from) = (attempt.task, part.offset as usize);
        let job = self.jobs.get_mut(&id.job).map(Arc::make_mut)?;
        let end = from + part.steps.len();
        let has_room = end <= MAX_TRANSCRIPT_BYTES
            && self.room.has_room(&job.user, id.job, OVERHEAD_BYTES + part.steps.len() as u64)
            && (job.is_plain_transcript(id, end) || !self.room.is_half_taken_by(&job.user, id.job));
        let old_bytes = job.transcripts.get(&id).map_or(0, |it| it.room_bytes());
        let transcript = Arc::make_mut(job.transcripts.entry(id).or_default());
        if transcript.author != attempt.number {
            transcript.steps.truncate(from);
            (transcript.author, transcript.has_gap) = (attempt.number, false);
        }
        if from == transcript.steps.len() && !transcript.has_gap {
            transcript.has_gap = !has_room;
            if has_room {
                transcript.steps.extend_from_slice(&part.steps);
                if !mem::replace(&mut transcript.is_binding, true)
                    || began_unix < transcript.began_unix
                {
                    transcript.began_unix = began_unix;
                }
                if part.is_complete {
                    transcript.cancel_count = job.tasks[&id].cancelled.len();
                }
            }
        }
        match transcript.room_bytes().checked_sub(old_bytes) {
            Some(more_bytes) => self.room.take(&job.user, id.job, more_bytes),
            None => self.room.shrink(&job.user, id.job, old_bytes - transcript.room_bytes()),
        }
        Some(())
    }

    /// Lets the task's next attempt read the real clocks, and decide afresh what to cancel. Returns how
    /// many cancels had been left standing.
    pub(crate) fn release_from_transcript(&mut self, id: TaskId) -> usize {
        let found = self.job_mut(id.job).and_then(|job| job.transcripts.get_mut(&id));
        let Some(transcript) = found.map(Arc::make_mut) else { return 0 };
        transcript.is_binding = false;
        mem::take(&mut transcript.cancel_count)
    }

    /// Call this as a task ends. If it has a result, a recomputation may yet need its transcript.
    pub(crate) fn close_transcript(&mut self, id: TaskId) -> Option<()> {
        let job = self.job(id.job)?;
        if id.is_root() {
            let all = Vec::from_iter(job.transcripts.keys().copied());
            return self.discard_transcripts(&all);
        }
        let len_bytes = job.transcripts.get(&id)?.steps.len();
        let is_needed =
            job.tasks[&id].has_accepted_attempt() && job.is_plain_transcript(id, len_bytes);
        if is_needed { None } else { self.discard_transcripts(&[id]) }
    }

    /// The tasks must be of one job.
    pub(crate) fn discard_transcripts(&mut self, tasks: &[TaskId]) -> Option<()> {
        let id = tasks.first()?.job;
        let job = self.jobs.get_mut(&id).map(Arc::make_mut)?;
        let removed = tasks.iter().filter_map(|it| job.transcripts.remove(it));
        let freed_bytes = removed.map(|it| it.room_bytes()).reduce(u64::saturating_add)?;
        self.room.shrink(&job.user, id, freed_bytes);
        Some(())
    }
}
