//! Restores pinned jobs and pins, in batches, so that no one of them stops the rest.
//!
//! A batch's records are uploaded and held, and then its jobs or pins are committed. From then on those
//! keep the records, so later batches may link to them, and what is held does not grow with the backup.
//! A batch that fails is tried again in halves, until what fails is alone and can be named.

use kiln_client::Client;
use kiln_format::Hash;
use kiln_objects::RecordUpload;

use super::{
    contents::{Contents, JobContents},
    jobs, pins, read_back,
};
use crate::{
    Error, Missing, Result, listing, manifest::SavedPin, record::Record, records::Records,
    walk::ChildrenFirst,
};

/// How much is read before the cluster is asked which of it it has.
const STEP_BYTES: u64 = 8 << 20;
/// A batch ends at either of these. An interrupted restore loses no more.
const BATCH_BYTES: u64 = 1 << 30;
const BATCH_ITEMS: usize = 512;
/// A batch of jobs also ends once their records, which a node must unpack all at once, have this much.
const BATCH_SECTION_BYTES: usize = 2 << 20;
/// Small things go first, so that one which is too large for the cluster takes no room from them. Each
/// class of sizes is four times the last, from this one.
const SMALL_BYTES: u64 = 4 << 20;
/// One try may meet a node's death.
const TRIES_ALONE: usize = 2;
/// After so many have failed by themselves in a row, the cluster is at fault, and would refuse the rest
/// as slowly.
const FAILURES_IN_A_ROW: usize = 4;
pub(super) const CALLS_AT_ONCE: usize = 16;
/// No pin ends while the restore still relies on it, or before its user has had time to renew it.
const LEAST_LEFT_MS: u64 = 24 * 3_600_000;

#[derive(Clone, Copy)]
pub(super) enum Item<'a> {
    Pin(&'a SavedPin),
    Job(&'a JobContents<'a>),
}

impl Item<'_> {
    fn size_bytes(self) -> u64 {
        match self {
            Self::Pin(pin) => pin.handle.len_bytes,
            Self::Job(job) => job.objects().map(|it| it.len_bytes).fold(0, u64::saturating_add),
        }
    }

    /// What must be the same throughout a batch.
    fn class(self) -> (u32, bool) {
        ((1 + self.size_bytes() / SMALL_BYTES).ilog(4), matches!(self, Self::Pin(_)))
    }

    /// Its class, but the smallest if it only repeats a little data, since it then needs little room.
    fn rank(self, records: &mut Records) -> (u32, bool) {
        let roots = match self {
            Self::Pin(pin) => vec![pin.handle.hash],
            Self::Job(job) => job.objects().map(|it| it.hash).collect(),
        };
        let (size, is_pin) = self.class();
        (if size == 0 || records.is_smaller(roots, SMALL_BYTES) { 0 } else { size }, is_pin)
    }

    /// A shard lists its jobs in the order in which it took them in. Pins that last longer come first.
    fn turn(self) -> u64 {
        match self {
            Self::Pin(pin) => u64::MAX - pin.left_ms.unwrap_or(u64::MAX),
            Self::Job(job) => job.saved.record.as_ref().map_or(0, |it| it.ended_unix_us),
        }
    }

    pub fn missing(self, reason: &str) -> Missing {
        match self {
            Self::Pin(pin) => pin.missing(reason),
            Self::Job(job) => job.saved.missing(reason),
        }
    }
}

/// Sends a backup's records to the cluster.
pub(super) struct Sender<'a> {
    pub client: &'a Client,
    pub records: &'a mut Records,
    pub upload: RecordUpload,
    progress: &'a dyn Fn(&'static str, u64),
}

/// Returns how many bytes were sent, and all that is not whole in the cluster afterwards.
pub(super) async fn restore(
    client: &Client,
    records: &mut Records,
    contents: Contents<'_>,
    progress: &dyn Fn(&'static str, u64),
) -> Result<(u64, Vec<Missing>)> {
    let Contents { pins, jobs, mut missing } = contents;
    let mut items =
        Vec::from_iter(jobs.iter().map(Item::Job).chain(pins.into_iter().map(Item::Pin)));
    items.sort_by_cached_key(|it| (it.rank(records), it.turn()));
    let present = (jobs::pinned(client).await?, pins::present(client).await?);
    let upload = client.store().upload_records().await?;
    let mut sender = Sender { client, records, upload, progress };
    let mut waiting = Vec::from_iter(batches(&items).into_iter().rev().map(|it| (it, 1)));
    let (mut committed, mut failure_count) = (Vec::new(), 0);
    while let Some((batch, tries)) = waiting.pop() {
        let outcome = sender.commit(batch, &present).await;
        if outcome.is_err() {
            // A cluster that cannot be reached is no item's fault.
            listing::histories(client).await?;
        }
        sender.end_batch(outcome.as_ref().is_ok_and(|it| it.iter().all(Option::is_none))).await?;
        match (outcome, batch) {
            (Ok(refusals), _) => {
                failure_count = 0;
                for (&item, refusal) in batch.iter().zip(refusals) {
                    match refusal {
                        Some(reason) => missing.push(item.missing(&reason)),
                        None => committed.push(item),
                    }
                }
            }
            (Err(_), [_]) if tries < TRIES_ALONE => waiting.push((batch, tries + 1)),
            (Err(error), [item]) => {
                missing.push(item.missing(&error.to_string()));
                failure_count += 1;
                if failure_count == FAILURES_IN_A_ROW {
                    let reason = format!("it was left out, since those before it failed: {error}");
                    missing.extend(
                        waiting.drain(..).flat_map(|it| it.0).map(|it| it.missing(&reason)),
                    );
                }
            }
            (Err(_), _) => {
                let (first, second) = batch.split_at(batch.len() / 2);
                waiting.extend([(second, 1), (first, 1)]);
            }
        }
    }
    missing.extend(read_back::check(client, &committed, &|it| progress("reading back", it)).await?);
    Ok((sender.upload.sent_bytes, missing))
}

fn batches<'s, 'a>(mut items: &'s [Item<'a>]) -> Vec<&'s [Item<'a>]> {
    let mut batches = Vec::new();
    while let Some(class) = items.first().map(|it| it.class()) {
        let (mut size_bytes, mut section_bytes) = (0u64, 0);
        let fits = |item: &&Item<'_>| {
            let had_room = size_bytes < BATCH_BYTES && section_bytes < BATCH_SECTION_BYTES;
            size_bytes = size_bytes.saturating_add(item.size_bytes());
            section_bytes += if let Item::Job(job) = item { job.section_bytes } else { 0 };
            had_room && item.class() == class
        };
        let (batch, rest) = items.split_at(items.iter().take(BATCH_ITEMS).take_while(fits).count());
        batches.push(batch);
        items = rest;
    }
    batches
}

pub(super) fn left_ms(saved_ms: Option<u64>) -> Option<u64> {
    saved_ms.map(|it| it.max(LEAST_LEFT_MS))
}

impl Sender<'_> {
    /// Returns for each item why it was refused, if it was.
    async fn commit(
        &mut self,
        batch: &[Item<'_>],
        (pinned_jobs, present_pins): &(jobs::Pinned, pins::Present),
    ) -> Result<Vec<Option<String>>> {
        let (mut jobs, mut pins) = (Vec::new(), Vec::new());
        batch.iter().for_each(|&item| match item {
            Item::Job(job) => jobs.push(job),
            Item::Pin(pin) => pins.push(pin),
        });
        match pins.is_empty() {
            true => jobs::restore(self, &jobs, pinned_jobs).await,
            false => pins::restore(self, &pins, present_pins).await,
        }
    }

    /// Uploads all that is under `roots` and has not been uploaded, and waits until it is on its holders.
    pub async fn send(&mut self, roots: Vec<Hash>) -> Result<()> {
        let mut walk = ChildrenFirst::of(roots.into_iter());
        loop {
            let step = walk.next(self.records, STEP_BYTES);
            let (step, size_bytes) = step.ok_or_else(|| self.changed())?;
            if step.is_empty() {
                return Ok(self.upload.flush().await?);
            }
            let parts = step.into_iter().filter_map(|record| match record {
                Record::Chunk(chunk) => Some(kiln_objects::Record::Chunk(chunk)),
                Record::Node(node) => Some(kiln_objects::Record::Node(node)),
                Record::Page(_) => None,
            });
            self.upload.add(parts.collect()).await?;
            (self.progress)("copying", size_bytes);
        }
    }

    pub fn changed(&self) -> Error {
        Error::Changed(self.records.folder().data())
    }

    /// Nothing may link to a batch of which some part is not kept, so then all is looked for afresh.
    async fn end_batch(&mut self, is_all_kept: bool) -> Result<()> {
        self.upload = self.upload.successor(is_all_kept).await?;
        if !is_all_kept {
            self.records.clear_marks();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use kiln_types::{Handle, ObjectKind};

    use super::*;

    #[test]
    fn no_sizes_overflow_a_batch_and_large_pins_are_apart_from_small_ones() {
        let pin = |len_bytes| SavedPin {
            handle: Handle { kind: ObjectKind::Tree, len_bytes, hash: [0; 32] },
            user: None,
            left_ms: None,
            label: String::new(),
            is_label_automatic: true,
            by: String::new(),
            pinned_unix_ms: 0,
            is_lost: false,
        };
        let pins = [1, 2, 100 << 20, 101 << 20, 1 << 63, 1 << 63, u64::MAX].map(pin);
        let items = Vec::from_iter(pins.iter().map(Item::Pin));
        assert_eq!(Vec::from_iter(batches(&items).iter().map(|it| it.len())), [2, 2, 1, 1, 1]);
    }
}
