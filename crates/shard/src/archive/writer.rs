//! The task that archives a shard's finished jobs, and expires them, for as long as one leadership lasts.
//!
//! It works in rounds, and each round archives the jobs that had finished when the last one began. So a job
//! stays in the ledger for at least one round, in which its waiting joins are answered from memory.
//! Heavy jobs go sooner if their user submits another, or a row of them would pile up on the replicas' disks.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kiln_ledger::{Archival, ArchiveBatch, Ledger, LedgerCommand};
use kiln_protocol::NotLeader;
use tokio::time::{Instant, sleep, timeout_at};

use super::{
    BlobError, HOLDERS_BACK_WITHIN, HistorySettings, StoredBlob, ThirdCopy, format, off_thread,
    references::printed_by, summaries::SegmentSummary,
};
use crate::{
    ShardServices,
    leader::{Inbox, LeaderCall},
};

/// Busy users' jobs are archived in every round, and the others' in one of this many.
const ROUNDS_PER_PERIOD: u32 = 12;
/// A segment keeps this much of its jobs' small inner blobs, however full the disks are.
const FEW_BLOB_BYTES: usize = 1 << 20;
/// A new leader has more urgent work at first, and one that does not last should read nothing.
const WARM_AFTER: Duration = Duration::from_secs(10);

pub(super) struct ArchiveWriter {
    pub(super) inbox: Inbox,
    pub(super) services: Arc<dyn ShardServices>,
    pub(super) settings: HistorySettings,
    term: u64,
    /// When this leadership began, and the ledger's retention clock then.
    began: (Instant, Duration),
}

/// Starts the task, for the leadership that has just begun in `term`.
pub(crate) fn spawn(inbox: Inbox, services: Arc<dyn ShardServices>, term: u64, ledger: &Ledger) {
    let (settings, began) = (services.history(), (Instant::now(), ledger.retention_clock()));
    let summaries = inbox.summaries.clone();
    tokio::spawn(async move {
        let writer = ArchiveWriter { inbox, services, settings, term, began };
        _ = tokio::try_join!(writer.run(), writer.warm_summaries(), writer.relist());
        summaries.clear();
    });
}

impl ArchiveWriter {
    /// Reads the segments' indexes one at a time, newest first, so that a search need not.
    async fn warm_summaries(&self) -> Result<(), NotLeader> {
        sleep(WARM_AFTER).await;
        let (reader, summaries) = (&self.inbox.archive, &self.inbox.summaries);
        let archive = self.ask(|ledger| ledger.archive().clone()).await?;
        for (number, segment) in archive.segments(0..u32::MAX).rev() {
            if summaries.get(number).is_some() {
                continue;
            }
            let read = reader.unless_stranded(
                segment,
                Instant::now() + HOLDERS_BACK_WITHIN,
                reader.index(segment),
            );
            let Ok(index) = read.await else { continue };
            let summary = off_thread(&self.services, move || SegmentSummary::of(&index)).await;
            summaries.insert(number, summary.map_err(|_| NotLeader)?);
            // The cache is full, and keeps the newest.
            if summaries.get(number).is_none() {
                break;
            }
        }
        Ok(())
    }

    async fn run(&self) -> Result<(), NotLeader> {
        // These users' jobs could not be stored, and are not encoded again until the next period.
        let mut passed_over = Vec::new();
        for round in (0..ROUNDS_PER_PERIOD).cycle() {
            let due_before = self.ask(Ledger::finish_sequence).await?;
            let round_end = Instant::now() + self.settings.archive_every() / ROUNDS_PER_PERIOD;
            while Instant::now() < round_end
                && timeout_at(round_end, self.inbox.make_way.notified()).await.is_ok()
            {
                passed_over.extend(self.make_way(&passed_over).await?);
            }
            let mut owners =
                Vec::from_iter(self.ask(Ledger::busy_users).await?.into_iter().map(Some));
            // This comes first in a leadership, so that it is reached even if leaders change often.
            if round == 0 {
                let own = self.settings.retention();
                let keep = self.inbox.ask(move |_, state| state.retention(own).jobs).await?;
                self.commit(LedgerCommand::Expire { now: self.now(), keep }).await?;
                let summaries = self.inbox.summaries.clone();
                let archive = self.ask(|ledger| ledger.archive().clone()).await?;
                self.services.run_in_background(Box::new(move || summaries.keep_only(&archive)));
                owners.push(None);
                passed_over.clear();
            }
            owners.retain(|owner| !passed_over.contains(owner));
            passed_over.extend(self.archive_in_turn(owners.into(), due_before).await?);
        }
        Ok(())
    }

    /// Archives the jobs of all users whose recent jobs are heavy. Returns those for whom that failed.
    async fn make_way(
        &self,
        passed_over: &[Option<Arc<str>>],
    ) -> Result<Vec<Option<Arc<str>>>, NotLeader> {
        let find = self.ask(|ledger| {
            let heavy =
                ledger.busy_users().into_iter().filter(|it| ledger.has_heavy_recent_jobs(it));
            (VecDeque::from_iter(heavy.map(Some)), ledger.finish_sequence())
        });
        let (mut owners, due_before) = find.await?;
        owners.retain(|owner| !passed_over.contains(owner));
        self.archive_in_turn(owners, due_before).await
    }

    /// Writes one segment for each owner in turn, until none has a job that is due. `None` stands for the
    /// users who share segments. Returns the owners whose segments could not be stored.
    async fn archive_in_turn(
        &self,
        mut owners: VecDeque<Option<Arc<str>>>,
        due_before: u64,
    ) -> Result<Vec<Option<Arc<str>>>, NotLeader> {
        let mut failed = Vec::new();
        while let Some(owner) = owners.pop_front() {
            let whose = owner.clone();
            let batch = self.ask(move |ledger| ledger.next_batch(whose, due_before)).await?;
            let Some(&(first, _)) = batch.jobs.first() else { continue };
            let held = self.services.hold_epoch().await;
            match self.store(batch).await {
                Ok((archival, summary, _hold)) => {
                    let (blob, archival) = (archival.file.object.handle, Box::new(archival));
                    self.inbox.call(|reply| LeaderCall::Archive { archival, held, reply }).await?;
                    let number = self.ask(move |ledger| {
                        let (number, segment) = ledger.archive().locate(first)?;
                        (segment.file.object.handle == blob).then_some(number)
                    });
                    if let Some(number) = number.await? {
                        self.inbox.summaries.insert(number, summary);
                    }
                }
                Err(error) => tracing::warn!(?owner, %error, "cannot archive finished jobs yet"),
            }
            // The ledger refuses a segment if one of its holders has just gone down.
            match self.ask(move |ledger| ledger.job(first).is_some()).await? {
                true => failed.push(owner),
                false => owners.push_back(owner),
            }
        }
        Ok(failed)
    }

    /// Also returns the hold on the segment, which must last until the ledger refers to it.
    async fn store(
        &self,
        ArchiveBatch { owner, jobs }: ArchiveBatch,
    ) -> Result<(Archival, SegmentSummary, impl Send), BlobError> {
        let ids = jobs.iter().map(|&(id, _)| id).collect();
        let weigh = move || (jobs.iter().map(|it| it.1.inner_blob_bytes()).sum::<usize>(), jobs);
        let (blob_bytes, mut jobs) = off_thread(&self.services, weigh).await?;
        let drops_blobs = blob_bytes > FEW_BLOB_BYTES && self.services.blobs().is_half_full().await;
        let encode = move || {
            if drops_blobs {
                for (_, job) in &mut jobs {
                    Arc::make_mut(job).drop_inner_blobs(|task| printed_by(task).next().is_some());
                }
            }
            format::encode(&jobs)
        };
        let (bytes, layout, summary) = off_thread(&self.services, encode).await?;
        // The ledger has three copies or more, and is about to let go of these jobs.
        let StoredBlob { object, receipts, hold } =
            self.services.blobs().write(owner.clone(), bytes, ThirdCopy::Needed).await?;
        let file = layout.in_blob(object);
        Ok((Archival { jobs: ids, owner, file, receipts, now: self.now() }, summary, hold))
    }

    /// The retention clock.
    fn now(&self) -> Duration {
        self.began.1 + self.began.0.elapsed()
    }

    pub(super) async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&Ledger) -> T + Send + 'static,
    ) -> Result<T, NotLeader> {
        let term = self.term;
        let answer = self
            .inbox
            .ask(move |leader, state| (leader.term() == term).then(|| question(&state.ledger)));
        answer.await?.ok_or(NotLeader)
    }

    async fn commit(&self, command: LedgerCommand) -> Result<(), NotLeader> {
        self.inbox.call(|reply| LeaderCall::Commit { command: Box::new(command), reply }).await
    }
}
