//! How a segment is laid out.
//!
//! It is a series of *sections*, each one [`Stored`] value, compressed with Zstandard: first the jobs, then
//! blocks of [`JobReferences`] for the collector, and last an index of the jobs. The ledger knows where the
//! blocks and the index are, so any question reads only the sections that it needs.
//!
//! Before all those come the [`JobContent`] of each large job. They are in small sections that end
//! where an item's hash says, so like jobs have long runs of equal bytes, which the store keeps once.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use bytes::Bytes;
use kiln_ledger::{Job, JobContent, SegmentBlob, SegmentBlock};
use kiln_types::{JobId, Object, PackId, RootTags};
use kiln_upgrade::{ReadError, Stored};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    references::{LISTS_VERSION, Need, objects_of, pack_of, reusable_roots, without_holders},
    summaries::{JobSummary, SegmentSummary},
};

/// A job that weighs more is stored a second time without its inner tasks, so that a join or a listing
/// need not decode them all.
pub(super) const SMALL_JOB_BYTES: u64 = 256 << 10;
const BLOCK_ITEMS: usize = 2_048;
/// How many items of contents a section has, on average.
const CONTENTS_PER_SECTION: u8 = 64;
const COMPRESSION_LEVEL: i32 = 3;
/// Formats 7 to 9 used LZ4 behind a length, which was never as large as this would make it.
const ZSTANDARD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

pub(crate) const JOB: Stored<Job> = Stored::new("archived job");
pub(crate) const CONTENTS: Stored<Vec<JobContent>> = Stored::new("archived contents");
pub(crate) const BLOCK: Stored<Vec<JobReferences>> = Stored::new("archive block");
pub(crate) const INDEX: Stored<Vec<IndexEntry>> = Stored::new("archive index");

/// One job in a segment's index.
#[derive(Serialize, Deserialize)]
pub(crate) struct IndexEntry {
    pub(crate) job: JobId,
    pub(crate) user: Arc<str>,
    /// The job with at least its root task.
    pub(super) root: Range<u64>,
    /// The job with all its tasks, or its outline.
    pub(super) whole: Range<u64>,
    /// If that is an outline, its contents: a series of sections, each behind its length.
    #[serde(default)]
    pub(super) contents: Option<Range<u64>>,
    #[serde(default)]
    pub(crate) summary: JobSummary,
}

/// Some of what one job refers to.
#[derive(Serialize, Deserialize)]
pub(crate) struct JobReferences {
    pub(crate) job: JobId,
    pub(crate) user: Arc<str>,
    /// What the job itself takes of the segment. Only the first of a job's lists says.
    pub(crate) stored_bytes: u64,
    pub(crate) objects: Vec<Object>,
    /// The packs that have the roots of its reusable results.
    pub(crate) reusable: Vec<PackId>,
}

/// Where the parts of a segment are, before it has been stored.
pub(crate) struct SegmentLayout {
    index: Range<u64>,
    blocks: Vec<SegmentBlock>,
    needed: RootTags,
    spare: RootTags,
}

impl SegmentLayout {
    pub(crate) fn in_blob(self, object: Object) -> SegmentBlob {
        let Self { index, blocks, needed, spare } = self;
        SegmentBlob {
            object,
            index,
            blocks: blocks.into(),
            needed,
            spare,
            lists_version: LISTS_VERSION,
        }
    }
}

pub(crate) fn encode(jobs: &[(JobId, Arc<Job>)]) -> (Bytes, SegmentLayout, SegmentSummary) {
    let mut out = Vec::new();
    let mut index = Vec::new();
    let mut needed = Vec::new();
    let mut spare = Vec::new();
    let outlines = Vec::from_iter(jobs.iter().map(|(_, job)| append_contents(&mut out, job)));
    for ((id, job), outline) in jobs.iter().zip(outlines) {
        let entry = append_job(&mut out, *id, job, outline);
        let contents_bytes = entry.contents.as_ref().map_or(0, |it| it.end - it.start);
        let stored_bytes = entry.whole.end - entry.root.start + contents_bytes;
        needed.extend(references(*id, job, Need::Needed, stored_bytes));
        spare.extend(references(*id, job, Need::Spare, 0));
        index.push(entry);
    }
    let tags = [&needed, &spare].map(|lists| RootTags::of(lists.iter().flat_map(|it| &it.objects)));
    let mut blocks = append_blocks(&mut out, needed, Need::Needed);
    blocks.extend(append_blocks(&mut out, spare, Need::Spare));
    let (summary, index) = (SegmentSummary::of(&index), append(&mut out, &INDEX, &index));
    let [needed, spare] = tags;
    (out.into(), SegmentLayout { index, blocks, needed, spare }, summary)
}

/// Fails only if a later release wrote the section, since the store checks its bytes.
pub(super) fn decode<T>(kind: &Stored<T>, section: &[u8]) -> Result<T, ReadError>
where
    T: Serialize + DeserializeOwned,
{
    let plain = match section.starts_with(&ZSTANDARD_MAGIC) {
        true => zstd::decode_all(section).ok(),
        false => lz4_flex::decompress_size_prepended(section).ok(),
    };
    kind.read(&plain.ok_or(postcard::Error::DeserializeBadEncoding)?)
}

/// Puts together a job that was stored as an outline and these sections of contents.
pub(super) fn fill_outline(outline: Job, mut sections: &[u8]) -> Result<Job, ReadError> {
    let mut contents = Vec::new();
    while !sections.is_empty() {
        let section: &[u8];
        (section, sections) = postcard::take_from_bytes(sections)?;
        contents.extend(decode(&CONTENTS, section)?);
    }
    Ok(outline.with_contents(contents).ok_or(postcard::Error::DeserializeBadEncoding)?)
}

pub(super) fn append<T>(out: &mut Vec<u8>, kind: &Stored<T>, value: &T) -> Range<u64>
where
    T: Serialize + DeserializeOwned,
{
    let (start, mut plain) = (out.len(), Vec::new());
    kind.write(value, &mut plain).expect("plain data always encodes");
    out.extend(zstd::bulk::compress(&plain, COMPRESSION_LEVEL).expect("any bytes compress"));
    start as u64..out.len() as u64
}

/// A job's outline, and where its contents are.
type Outline = (Job, Range<u64>);

/// Does nothing with a small job, which is stored whole.
fn append_contents(out: &mut Vec<u8>, job: &Job) -> Option<Outline> {
    let is_large = job.weight_bytes() > SMALL_JOB_BYTES && job.tasks.len() > 1;
    let (outline, contents) = is_large.then(|| job.split_contents())?;
    let (start, mut group, mut contents) = (out.len(), Vec::new(), contents.into_iter().peekable());
    while let Some(item) = contents.next() {
        group.push(item);
        if contents.peek().is_none_or(|next| next.tag() % CONTENTS_PER_SECTION == 0) {
            let mut section = Vec::new();
            append(&mut section, &CONTENTS, &std::mem::take(&mut group));
            postcard::to_io(&Bytes::from(section), &mut *out).expect("plain data always encodes");
        }
    }
    Some((outline, start as u64..out.len() as u64))
}

fn append_job(out: &mut Vec<u8>, id: JobId, job: &Job, outline: Option<Outline>) -> IndexEntry {
    let (outline, contents) = outline.unzip();
    let root = outline.is_some().then(|| append(out, &JOB, &job.without_inner_tasks()));
    let whole = append(out, &JOB, outline.as_ref().unwrap_or(job));
    let root = root.unwrap_or(whole.clone());
    IndexEntry {
        job: id,
        user: job.user.clone(),
        root,
        whole,
        contents,
        summary: JobSummary::of(job),
    }
}

/// The job's objects of one kind, each once, in lists that each fit in a block. They are sorted, so
/// that another run of the same work gives the same bytes.
fn references(id: JobId, job: &Job, need: Need, stored_bytes: u64) -> Vec<JobReferences> {
    let user = &job.user;
    let list = |stored_bytes, objects, reusable| JobReferences {
        job: id,
        user: user.clone(),
        stored_bytes,
        objects,
        reusable,
    };
    let (mut seen, mut objects, mut packs) = (BTreeSet::new(), Vec::new(), Vec::new());
    for task in job.tasks.scan(0) {
        packs.extend(reusable_roots(job, &task));
        for (object, _) in objects_of(job, &task).filter(|&(_, its_need)| its_need == need) {
            let is_new = seen.insert((object.handle, pack_of(object)));
            objects.extend(is_new.then(|| without_holders(object)));
        }
    }
    objects.sort_by_key(|it| it.handle);
    let mut lists =
        Vec::from_iter(objects.chunks(BLOCK_ITEMS).map(|it| list(0, it.into(), vec![])));
    match (need, lists.first_mut()) {
        (Need::Needed, Some(first)) => first.stored_bytes = stored_bytes,
        (Need::Needed, None) => lists.push(list(stored_bytes, Vec::new(), Vec::new())),
        (Need::Spare, _) => {
            packs.sort_unstable();
            lists.extend(packs.chunks(BLOCK_ITEMS).map(|it| list(0, Vec::new(), it.into())));
        }
    }
    lists
}

fn append_blocks(out: &mut Vec<u8>, lists: Vec<JobReferences>, need: Need) -> Vec<SegmentBlock> {
    let (mut blocks, mut lists) = (Vec::new(), lists.into_iter().peekable());
    while lists.peek().is_some() {
        let (mut block, mut item_count) = (Vec::new(), 0);
        while let Some(list) = lists.next_if(|_| item_count < BLOCK_ITEMS) {
            item_count += 1 + list.objects.len() + list.reusable.len();
            block.push(list);
        }
        let (range, item_count) = (append(out, &BLOCK, &block), item_count as u32);
        blocks.push(SegmentBlock { range, item_count, is_spare: need == Need::Spare });
    }
    blocks
}
