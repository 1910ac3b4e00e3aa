//! Walks a backup's records. Each is visited once, however many objects share it and however deep they are.

use std::collections::HashSet;

use kiln_format::Hash;

use crate::{
    manifest::{PageHash, SavedJob},
    record::{Kind, Page, Record},
    records::Records,
};

/// The least that a record counts for.
const RECORD_BYTES: u64 = 256;

/// What the walks have found of a record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Mark {
    Unseen,
    /// It is there, with all that is under it.
    Whole,
    Broken,
    /// It is whole, and has been given out by [`ChildrenFirst`].
    Taken,
}

impl Records {
    /// Whether a record is there with all that is under it. This marks all of those that are there.
    /// It reads no chunk.
    pub fn is_whole(&mut self, root: Hash) -> bool {
        // Each record on the way down, with the children that are left, and whether the others are whole.
        let mut path = vec![(None, vec![root], true)];
        loop {
            let (parent, children, are_whole) = path.last_mut().expect("the first is never left");
            let Some(hash) = children.pop() else {
                let (Some(parent), is_whole) = (*parent, *are_whole) else { return *are_whole };
                self.mark(&parent, if is_whole { Mark::Whole } else { Mark::Broken });
                path.pop();
                path.last_mut().into_iter().for_each(|it| it.2 &= is_whole);
                continue;
            };
            match self.place(&hash).map(|it| (it.mark, it.kind)) {
                None | Some((Mark::Broken, _)) => *are_whole = false,
                Some((Mark::Whole | Mark::Taken, _)) => {}
                Some((Mark::Unseen, Kind::Chunk)) => self.mark(&hash, Mark::Whole),
                Some((Mark::Unseen, _)) => match self.get(&hash) {
                    Some(record) => path.push((Some(hash), record.children(), true)),
                    None => *are_whole = false,
                },
            }
        }
    }

    /// Whether the distinct records under `roots` come to less than `most_bytes`. It reads no chunk.
    pub fn is_smaller(&mut self, mut roots: Vec<Hash>, most_bytes: u64) -> bool {
        let (mut seen, mut size_bytes) = (HashSet::new(), 0);
        while size_bytes < most_bytes
            && let Some(hash) = roots.pop()
        {
            let Some(place) = self.place(&hash).filter(|_| seen.insert(hash)) else { continue };
            size_bytes += RECORD_BYTES.max(place.plain_bytes.into());
            if !matches!(place.kind, Kind::Chunk) {
                roots.extend(self.get(&hash).into_iter().flat_map(|it| it.children()));
            }
        }
        size_bytes < most_bytes
    }

    /// The same as [`Self::is_whole`] for a job's record, and all its objects.
    pub fn has_job(&mut self, job: &SavedJob) -> bool {
        job.record.as_ref().is_some_and(|record| {
            record.pages.iter().filter(|page| !self.is_whole(page.0.into())).count() == 0
        })
    }

    /// All the pages of a job's record, whatever has become of its objects.
    pub fn pages_of(&mut self, job: &SavedJob) -> Option<Vec<Page>> {
        let read = |hash: &PageHash| match self.get(&hash.0.into())? {
            Record::Page(page) => Some(page),
            Record::Chunk(_) | Record::Node(_) => None,
        };
        job.record.as_ref()?.pages.iter().map(read).collect()
    }

    fn mark(&mut self, hash: &Hash, mark: Mark) {
        self.place(hash).into_iter().for_each(|it| it.mark = mark);
    }
}

/// Gives out the records of whole objects that have not been given out before, each after its children.
pub(crate) struct ChildrenFirst {
    /// A record is here as a hash until its children are above it.
    stack: Vec<Result<(Hash, Record), Hash>>,
}

impl ChildrenFirst {
    pub fn of(roots: impl DoubleEndedIterator<Item = Hash>) -> Self {
        Self { stack: roots.rev().map(Err).collect() }
    }

    /// About `size_bytes` of records, or none at the end. Returns `None` if one is no longer sound.
    pub fn next(&mut self, records: &mut Records, size_bytes: u64) -> Option<(Vec<Record>, u64)> {
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        while batch_bytes < size_bytes
            && let Some(step) = self.stack.pop()
        {
            match step {
                Ok((hash, record)) => {
                    let place = records.place(&hash)?;
                    place.mark = Mark::Taken;
                    batch_bytes += RECORD_BYTES.max(place.plain_bytes.into());
                    batch.push(record);
                }
                Err(hash) if records.place(&hash)?.mark == Mark::Taken => {}
                Err(hash) => {
                    let record = records.get(&hash)?;
                    let children = record.children();
                    self.stack.push(Ok((hash, record)));
                    self.stack.extend(children.into_iter().rev().map(Err));
                }
            }
        }
        Some((batch, batch_bytes))
    }
}
