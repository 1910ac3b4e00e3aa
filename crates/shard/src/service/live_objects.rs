//! Lists what a shard's jobs refer to, a page at a time, for collection.
//!
//! The jobs in the ledger come first, and then the segments from the oldest on. So a job that is archived
//! between two pages is on a later one.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use kiln_ledger::{ArchiveSegment, Job, JobArchive, Ledger, ScannedTask};
use kiln_protocol::{
    LiveObjects, LiveObjectsCursor, LiveObjectsPage, LostJobs, NotLeader, ObjectOwner,
};
use kiln_types::{Handle, JobId, Object, PackId, ShardId};
use tokio::time::Instant;

use crate::{
    archive::{
        ArchiveReader, BlobError, JobReferences, off_thread,
        references::{LISTS_VERSION, Need, objects_of, reusable_roots},
    },
    leader::Inbox,
};

/// Keeps the leader's pause to about a millisecond.
const PAGE_STEPS: usize = 1_000;
/// These keep a page of archived jobs well inside a frame, and bound the reads that are under way for it.
const PAGE_ITEMS: u32 = 16_384;
const PAGE_SEGMENTS: usize = 64;
/// The collector can do without a segment, so it hardly waits for holders that are down.
const HOLDERS_WAIT: Duration = Duration::from_millis(250);
const LOGGED_JOBS_PER_LINE: usize = 256;
/// Once a user has archived this many later tasks, a job's arguments and inner results are let go early. Each
/// result has an entry in the catalog, which a flood would otherwise fill.
const SPARE_TASKS_PER_USER: u64 = 250_000;

/// A set of objects, keyed by handle and encoded location.
type ObjectSet = BTreeMap<(Handle, Option<Vec<u8>>), Object>;

fn insert(set: &mut ObjectSet, object: Object) {
    set.entry((object.handle, postcard::to_stdvec(&object.home).ok())).or_insert(object);
}

#[derive(Default)]
struct PageBuilder {
    needed: BTreeMap<ObjectOwner, ObjectSet>,
    /// `None` if the caller does not tell leftovers from other needed objects.
    leftovers: Option<BTreeMap<Arc<str>, ObjectSet>>,
    spare: ObjectSet,
    reusable: BTreeMap<Arc<str>, Vec<PackId>>,
    shared: Vec<Object>,
    shares_bytes: BTreeMap<Arc<str>, u64>,
    lost: Option<LostJobs>,
    next: Option<LiveObjectsCursor>,
}

/// One block of a segment, identified by its index.
struct BlockToRead {
    number: u32,
    segment: Arc<ArchiveSegment>,
    block: usize,
}

pub(crate) async fn page(
    inbox: Inbox,
    LiveObjects { shard, from, takes_leftovers }: LiveObjects,
) -> Result<LiveObjectsPage, NotLeader> {
    let draft =
        PageBuilder { leftovers: takes_leftovers.then(BTreeMap::new), ..Default::default() };
    let (number, block) = match from {
        None => return page_of_ledger(&inbox, draft, JobId([0; 16]), 0).await,
        Some(LiveObjectsCursor::Job { job, tasks_done }) => {
            return page_of_ledger(&inbox, draft, job, tasks_done as usize).await;
        }
        Some(LiveObjectsCursor::Segment { number, blocks_done }) => (number, blocks_done as usize),
    };
    let own = inbox.archive.services().history().retention();
    let copy = inbox.ask_confirmed(move |_, state| {
        let (now, kept_for) = (state.ledger.retention_clock(), state.retention(own).inner_objects);
        (state.ledger.archive().clone(), now.saturating_sub(kept_for))
    });
    let (archive, spare_since) = copy.await?;
    let blocks = next_blocks(&archive, spare_since, number, block);
    page_of_archive(&inbox.archive, shard, archive, blocks).await.map_err(|error| {
        tracing::warn!(%error, "cannot list the objects of archived jobs");
        // The caller asks again.
        NotLeader
    })
}

async fn page_of_ledger(
    inbox: &Inbox,
    draft: PageBuilder,
    first: JobId,
    tasks_done: usize,
) -> Result<LiveObjectsPage, NotLeader> {
    let draft = inbox.ask_confirmed(move |_, it| draft.with_ledger(&it.ledger, first, tasks_done));
    Ok(draft.await?.finish())
}

async fn page_of_archive(
    reader: &ArchiveReader,
    shard: ShardId,
    archive: JobArchive,
    (unread, next): (Vec<BlockToRead>, Option<LiveObjectsCursor>),
) -> Result<LiveObjectsPage, BlobError> {
    let deadline = Instant::now() + HOLDERS_WAIT;
    let reads = unread.iter().map(|BlockToRead { segment, block, .. }| {
        let read = reader.references(segment, &segment.file.blocks[*block]);
        reader.unless_stranded(segment, deadline, read)
    });
    let outcomes = join_all(Vec::from_iter(reads)).await;
    let its_reader = reader.clone();
    let assemble = move || {
        let mut draft = PageBuilder { next, ..PageBuilder::default() };
        let (mut lost, mut unlogged) = (BTreeSet::new(), BTreeSet::new());
        for (block, outcome) in unread.into_iter().zip(outcomes) {
            let BlockToRead { number, ref segment, .. } = block;
            if block.block == 0 {
                draft.add_segment(segment);
            }
            let is_spare = segment.file.blocks[block.block].is_spare;
            match outcome {
                Ok(lists) => draft.add_block(&archive, &block, lists),
                Err(BlobError::Lost) if lost.insert((number, is_spare)) => {
                    draft.add_lost(shard, segment, is_spare);
                    unlogged.extend(its_reader.is_due_in_log(segment).then_some(number));
                }
                Err(BlobError::Lost) => {}
                Err(error) => return Err(error),
            }
        }
        if !unlogged.is_empty() {
            log_lost(shard, &archive.jobs_in(&unlogged));
        }
        Ok(draft.finish())
    };
    off_thread(reader.services(), assemble).await?
}

fn log_lost(shard: ShardId, jobs: &[JobId]) {
    for jobs in jobs.chunks(LOGGED_JOBS_PER_LINE) {
        let jobs = Vec::from_iter(jobs.iter().map(JobId::to_string)).join(" ");
        tracing::warn!(%shard, jobs, "every copy of these finished jobs' records is lost");
    }
}

/// The blocks for one page, and where the next page begins.
fn next_blocks(
    archive: &JobArchive,
    spare_since: Duration,
    first_number: u32,
    blocks_done: usize,
) -> (Vec<BlockToRead>, Option<LiveObjectsCursor>) {
    let (mut unread, mut item_count) = (Vec::new(), 0);
    for (step, (number, segment)) in archive.segments(first_number..u32::MAX).enumerate() {
        // An earlier rule may have called spare what a job needs.
        let keeps_spare = segment.file.lists_version < LISTS_VERSION
            || segment.written_at >= spare_since
                && archive.later_task_count(segment) < SPARE_TASKS_PER_USER;
        let replaced = segment.replaced_blocks as usize;
        let first = if number == first_number { blocks_done.saturating_sub(replaced) } else { 0 };
        for (place, block) in segment.file.blocks.iter().enumerate().skip(first) {
            if item_count >= PAGE_ITEMS || step == PAGE_SEGMENTS {
                let next =
                    LiveObjectsCursor::Segment { number, blocks_done: (replaced + place) as u32 };
                return (unread, Some(next));
            }
            if keeps_spare || !block.is_spare {
                item_count += block.item_count;
                unread.push(BlockToRead { number, segment: segment.clone(), block: place });
            }
        }
    }
    (unread, None)
}

impl PageBuilder {
    fn with_ledger(mut self, ledger: &Ledger, first: JobId, tasks_done: usize) -> Self {
        let mut steps = 0;
        for (id, job) in ledger.jobs_from(first) {
            let start = if id == first { tasks_done } else { 0 };
            for task in job.tasks.scan(start) {
                if steps >= PAGE_STEPS {
                    let tasks_done = task.position as u64;
                    self.next = Some(LiveObjectsCursor::Job { job: id, tasks_done });
                    return self;
                }
                steps += self.add_task(job, &task);
            }
        }
        let oldest = ledger.archive().segments(0..u32::MAX).next();
        self.next = oldest.map(|(number, _)| LiveObjectsCursor::Segment { number, blocks_done: 0 });
        self
    }

    /// Adds what one of a job's tasks refers to, and says how many steps that was.
    fn add_task(&mut self, job: &Job, task: &ScannedTask) -> usize {
        for pack in reusable_roots(job, task) {
            self.reusable.entry(job.user.clone()).or_default().push(pack);
        }
        let owner = ObjectOwner { user: job.user.clone(), is_live: job.outcome().is_none() };
        if let Some(leftovers) = &mut self.leftovers
            && owner.is_live
            && !task.is_wanted()
        {
            let group = leftovers.entry(owner.user).or_default();
            return objects_of(job, task).map(|(it, _)| insert(group, it.clone())).count().max(1);
        }
        let added = objects_of(job, task).map(|(it, need)| self.add(&owner, it.clone(), need));
        added.count().max(1)
    }

    fn add_segment(&mut self, ArchiveSegment { owner, file, .. }: &ArchiveSegment) {
        match owner.clone().map(|user| ObjectOwner { user, is_live: false }) {
            Some(owner) => self.add(&owner, file.object.clone(), Need::Needed),
            None => self.shared.push(file.object.clone()),
        }
    }

    /// Adds all that a segment may refer to, since its holders may yet come back.
    fn add_lost(&mut self, shard: ShardId, segment: &ArchiveSegment, is_spare: bool) {
        let none = || LostJobs { shard, job_count: 0, needed: Vec::new(), spare: Vec::new() };
        let lost = self.lost.get_or_insert_with(none);
        if is_spare {
            lost.spare.push(segment.file.spare.clone());
        } else {
            lost.job_count += segment.job_count();
            lost.needed.push(segment.file.needed.clone());
        }
    }

    fn add_block(
        &mut self,
        archive: &JobArchive,
        unread: &BlockToRead,
        mut lists: Vec<JobReferences>,
    ) {
        let ArchiveSegment { owner, file, .. } = &*unread.segment;
        let need = if file.blocks[unread.block].is_spare { Need::Spare } else { Need::Needed };
        // A job that was deleted is still in its segment, but keeps nothing.
        lists.retain(|it| archive.locate(it.job).is_some_and(|(at, _)| at == unread.number));
        for JobReferences { user, stored_bytes, objects, reusable, .. } in lists {
            if owner.is_none() && stored_bytes > 0 {
                *self.shares_bytes.entry(user.clone()).or_default() += stored_bytes;
            }
            if !reusable.is_empty() {
                self.reusable.entry(user.clone()).or_default().extend(reusable);
            }
            let owner = ObjectOwner { user, is_live: false };
            objects.into_iter().for_each(|object| self.add(&owner, object, need));
        }
    }

    fn add(&mut self, owner: &ObjectOwner, object: Object, need: Need) {
        let group = match need {
            Need::Needed => self.needed.entry(owner.clone()).or_default(),
            Need::Spare => &mut self.spare,
        };
        insert(group, object);
    }

    fn finish(self) -> LiveObjectsPage {
        let list = |objects: ObjectSet| Vec::from_iter(objects.into_values());
        LiveObjectsPage {
            objects: self.needed.into_iter().map(|(owner, it)| (owner, list(it))).collect(),
            leftovers: self
                .leftovers
                .into_iter()
                .flatten()
                .map(|(user, it)| (user, list(it)))
                .collect(),
            spare: list(self.spare),
            reusable: self.reusable.into_iter().collect(),
            shared: self.shared,
            shares_bytes: self.shares_bytes.into_iter().collect(),
            lost: self.lost,
            next: self.next,
        }
    }
}
