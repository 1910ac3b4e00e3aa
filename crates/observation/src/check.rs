//! Replays a record's questions against other arguments. The result is the record that the task
//! would leave if it ran on those arguments.
//!
//! It descends only where a handle differs from the one that was found before. So its cost follows
//! the size of the edit and not that of the record, and it does not need the earlier arguments.

use std::{
    collections::HashMap,
    ops::Range,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use kiln_types::{Handle, Home, Item, Object, ObjectKind, PackId, TreeEntry};
use parking_lot::Mutex;

use crate::record::{
    Digest, EncodedSubtrie, FoundItem, MAX_DEPTH, ObservationRecord, PartQuestion, Subtrie,
    TrieNode, item_of, object_of, pack_of, page_digest,
};

/// The check of a record that includes children's observations is abandoned after this many
/// differences. It could otherwise read everything that changed in a whole build. It is cheaper to
/// run the parent, whose children are then reused.
const MAX_FOLDED_DIFFERENCES: usize = 16;
/// The memo of lookups is cleared when it has this many entries, which take about 20 MB.
const MAX_MEMO_LEN: usize = 1 << 16;
const READ_BYTES: u64 = 1 << 20;
const NAMES_AT_ONCE: usize = 32;
const PARTS_AT_ONCE: usize = 4;

/// The answer about a part that an object does not have.
const ABSENT: Digest = [0; 32];

/// The check could not be made, which counts as a miss.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Abandoned;

/// Reads objects for a [`Checker`].
#[async_trait]
pub trait ObjectReader: Send + Sync {
    /// Looks up one name in a folder.
    async fn lookup(&self, folder: &Object, name: &str) -> Result<Option<Item>, Abandoned>;

    /// A folder's next [`PAGE_LEN`](crate::PAGE_LEN) entries.
    async fn list(&self, folder: &Object, after: &str) -> Result<Vec<TreeEntry>, Abandoned>;

    /// The bytes in `range`, which is inside the blob and not empty.
    async fn read(&self, blob: &Object, range: Range<u64>) -> Result<Bytes, Abandoned>;

    /// Whether two blobs are known, without reading them, to have the same bytes in `range`, which
    /// is inside both and not empty. The `earlier` one may have been collected.
    async fn agree(&self, earlier: &Object, blob: &Object, range: Range<u64>) -> bool;
}

/// Replays records. Sibling tasks should share one checker, since they look up the same names.
pub struct Checker<O> {
    objects: O,
    memo: Mutex<Memo>,
}

type Names = HashMap<Box<str>, Option<Item>>;

#[derive(Default)]
struct Memo {
    /// Keyed by pack as well as handle, since the items in another stored copy of a folder are in
    /// other packs.
    folders: HashMap<(Handle, Option<PackId>), Names>,
    len: usize,
}

/// The check of one record.
struct Check<'a, O> {
    checker: &'a Checker<O>,
    differences: AtomicUsize,
    max_differences: usize,
}

impl<O: ObjectReader> Checker<O> {
    /// A checker that remembers nothing yet.
    pub fn new(objects: O) -> Self {
        Self { objects, memo: Mutex::default() }
    }

    /// What it reads with.
    pub fn objects(&self) -> &O {
        &self.objects
    }

    /// Returns a record with the questions of `record`, and the answers that `args` give. Each
    /// argument comes with its position. An argument that is left out is assumed to be unchanged.
    pub async fn replay(
        &self,
        record: &ObservationRecord,
        args: Vec<(usize, Object)>,
    ) -> Result<ObservationRecord, Abandoned> {
        let max_differences = if record.is_folded { MAX_FOLDED_DIFFERENCES } else { usize::MAX };
        let check = Check { checker: self, differences: AtomicUsize::new(0), max_differences };
        let args: Vec<_> = args.into_iter().map(|(at, it)| (at, item_of(it))).collect();
        let mut contents = record.args.open().ok_or(Abandoned)?;
        let items = args.iter().map(|(position, item)| (*position, Some(item)));
        check.update(&mut contents.children, items.collect(), 0).await?;
        Ok(ObservationRecord { is_folded: record.is_folded, args: contents.close() })
    }

    /// Looks up the name of each of `nodes` in `folder`.
    async fn lookup_all(
        &self,
        folder: &Object,
        nodes: &[TrieNode<'_>],
    ) -> Result<Vec<Option<Item>>, Abandoned> {
        let mut items: Vec<_> = {
            let memo = self.memo.lock();
            let known = memo.folders.get(&(folder.handle, pack_of(folder)));
            nodes.iter().map(|node| known?.get(node.name).cloned()).collect()
        };
        let unknown = items.iter_mut().zip(nodes).filter(|(item, _)| item.is_none());
        let lookups = unknown.map(async |(item, node)| {
            *item = Some(self.lookup(folder, node.name).await?);
            Ok(())
        });
        let lookups = stream::iter(lookups.collect::<Vec<_>>()).buffer_unordered(NAMES_AT_ONCE);
        lookups.try_collect::<()>().await?;
        Ok(items.into_iter().flatten().collect())
    }

    async fn lookup(&self, folder: &Object, name: &str) -> Result<Option<Item>, Abandoned> {
        let item = self.objects.lookup(folder, name).await?;
        let mut memo = self.memo.lock();
        if memo.len >= MAX_MEMO_LEN {
            *memo = Memo::default();
        }
        memo.len += 1;
        memo.folders
            .entry((folder.handle, pack_of(folder)))
            .or_default()
            .insert(name.into(), item.clone());
        Ok(item)
    }

    async fn hash(&self, blob: &Object, range: Range<u64>) -> Result<Digest, Abandoned> {
        let mut hasher = blake3::Hasher::new();
        for start in range.clone().step_by(READ_BYTES as usize) {
            let end = range.end.min(start.saturating_add(READ_BYTES));
            hasher.update(&self.objects.read(blob, start..end).await?);
        }
        Ok(hasher.finalize().into())
    }
}

impl<O: ObjectReader> Check<'_, O> {
    /// Updates the answers in `nodes`. Each of `items` is an index into `nodes`, and what is now at
    /// that path.
    async fn update<'a>(
        &self,
        nodes: &mut [TrieNode<'a>],
        items: Vec<(usize, Option<&'a Item>)>,
        depth: usize,
    ) -> Result<(), Abandoned> {
        let mut descents = Vec::new();
        for (position, item) in items {
            let node = nodes.get_mut(position).ok_or(Abandoned)?;
            let earlier = TrieNode { body: None, found: node.found.clone(), ..*node };
            node.found = FoundItem::of(item);
            if node.answers() != earlier.answers() {
                self.note_difference()?;
            }
            let earlier = earlier.found.handle();
            if let Some(body) = node.body.take_if(|_| earlier != node.found.handle()) {
                descents.push(async move {
                    let object = item.and_then(object_of);
                    Ok((position, self.body(&body, earlier, object, depth + 1).await?))
                });
            }
        }
        let bodies = stream::iter(descents).buffer_unordered(NAMES_AT_ONCE);
        for (position, body) in bodies.try_collect::<Vec<_>>().await? {
            nodes[position].body = Some(body);
        }
        Ok(())
    }

    /// Replays `body`, which was observed of the `earlier` handle, against the `object` that is now
    /// at its path.
    fn body<'a>(
        &'a self,
        body: &'a EncodedSubtrie,
        earlier: Option<Handle>,
        object: Option<&'a Object>,
        depth: usize,
    ) -> BoxFuture<'a, Result<EncodedSubtrie<'static>, Abandoned>> {
        async move {
            let mut items;
            let mut contents = body.open().filter(|_| depth <= MAX_DEPTH).ok_or(Abandoned)?;
            self.update_parts(&mut contents, earlier, object).await?;
            items = vec![None; contents.children.len()];
            if let Some(folder) = object.filter(|it| it.handle.kind == ObjectKind::Tree) {
                items = self.checker.lookup_all(folder, &contents.children).await?;
            }
            let items = items.iter().map(Option::as_ref).enumerate().collect();
            self.update(&mut contents.children, items, depth).await?;
            Ok(contents.close())
        }
        .boxed()
    }

    async fn update_parts(
        &self,
        contents: &mut Subtrie<'_>,
        earlier: Option<Handle>,
        object: Option<&Object>,
    ) -> Result<(), Abandoned> {
        let earlier = earlier.zip(contents.pack).map(|(handle, pack)| Object {
            handle,
            home: Home::Pack { pack, holders: Vec::new() },
        });
        let earlier = earlier.as_ref();
        let updates = contents.parts.iter_mut().map(|part| self.update_part(part, earlier, object));
        let updates = stream::iter(updates.collect::<Vec<_>>()).buffer_unordered(PARTS_AT_ONCE);
        updates.try_collect::<()>().await?;
        contents.pack = object.and_then(pack_of).filter(|_| !contents.parts.is_empty());
        Ok(())
    }

    async fn update_part(
        &self,
        (part, answer): &mut (PartQuestion<'_>, Digest),
        earlier: Option<&Object>,
        object: Option<&Object>,
    ) -> Result<(), Abandoned> {
        let objects = &self.checker.objects;
        *answer = match (*part, object) {
            (PartQuestion::Page { after }, Some(folder))
                if folder.handle.kind == ObjectKind::Tree =>
            {
                page_digest(&objects.list(folder, after).await?)
            }
            (PartQuestion::Range { start, end }, Some(blob)) if reaches(blob, end) => {
                if start < end {
                    if let Some(earlier) = earlier.filter(|it| reaches(it, end))
                        && objects.agree(earlier, blob, start..end).await
                    {
                        return Ok(());
                    }
                    self.note_difference()?;
                }
                self.checker.hash(blob, start..end).await?
            }
            _ => ABSENT,
        };
        Ok(())
    }

    fn note_difference(&self) -> Result<(), Abandoned> {
        let count = self.differences.fetch_add(1, Relaxed);
        if count < self.max_differences { Ok(()) } else { Err(Abandoned) }
    }
}

fn reaches(object: &Object, end: u64) -> bool {
    object.handle.kind == ObjectKind::Blob && end <= object.handle.len_bytes
}
