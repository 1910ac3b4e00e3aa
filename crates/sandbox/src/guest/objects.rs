//! The only host calls through which a guest learns anything about an object. Each records what it
//! reveals, so that the task's result can be reused for other arguments that would look the same.
//!
//! Any code that needs an object's handle must call
//! [`Handles::observe_whole`](super::handles::Handles::observe_whole).

use std::ops::Range;

use bytes::Bytes;
use kiln_observation::{ObjectId, PAGE_LEN};
use kiln_types::{Failure, Item, Object, ObjectKind};
use wasmtime::Result;

use super::{
    CallResult, Guest,
    failure::misuse,
    reply,
    trees::{check_path, components},
    wit,
};
use crate::MAX_TRANSFER_BYTES;

/// Only this many names that turned out not to exist are remembered. A task that makes and deletes
/// scratch files in a mount looks for a new one each time. Past this, it depends on the whole tree.
const MAX_MISSES: u32 = 32_768;

impl Guest {
    /// Looks up `path` in a tree. Repeating a lookup needs no call to the host, and gives the same
    /// id.
    pub(super) async fn lookup(
        &mut self,
        tree: ObjectId,
        path: impl AsRef<str>,
    ) -> CallResult<Option<wit::Content>> {
        self.handles.granted_of(ObjectKind::Tree, tree)?;
        if let Err(message) = check_path(path.as_ref()) {
            return Ok(Err(message));
        }
        let mut id = tree;
        for name in components(path.as_ref()) {
            id = match self.handles.objects.child(id, name) {
                Some(known) => known,
                None => match self.fetch_item(id, name).await? {
                    Ok(None) if self.missed_count == MAX_MISSES => {
                        self.handles.objects.observe_whole(tree);
                        return Ok(Ok(None));
                    }
                    Ok(item) => {
                        self.missed_count += u32::from(item.is_none());
                        self.handles.objects.add_child(id, name, item)
                    }
                    Err(message) => return self.handles.charged(Err(message)),
                },
            };
        }
        self.handles.objects.observe_entry(id);
        self.handles.charged(Ok(self.content(id)))
    }

    async fn fetch_item(&mut self, folder: ObjectId, name: &str) -> CallResult<Option<Item>> {
        let Some(Item::Folder(folder)) = self.handles.objects.item(folder) else {
            return Ok(Ok(None));
        };
        Ok(reply(self.host.lookup(folder, name).await)?.map(|found| found.map(|it| it.item)))
    }

    /// The next page of a folder's entries, in order of name. It is short only at the end.
    pub(super) async fn entries(
        &mut self,
        tree: ObjectId,
        after: Option<String>,
    ) -> CallResult<Vec<wit::Entry>> {
        let folder = self.handles.granted_of(ObjectKind::Tree, tree)?;
        let page = match reply(self.host.list(folder, after.as_deref(), PAGE_LEN).await)? {
            Ok(page) => page,
            Err(message) => return Ok(Err(message)),
        };
        self.host.listed(folder, &page, &mut self.handles.objects.ancestors(tree));
        let page = self.handles.objects.observe_page(tree, &after.unwrap_or_default(), page);
        let entry = |(name, id)| Some(wit::Entry { name, content: self.content(id)? });
        let page = page.into_iter().filter_map(entry).collect();
        self.handles.charged(Ok(page))
    }

    fn content(&self, id: ObjectId) -> Option<wit::Content> {
        Some(match self.handles.objects.item(id)? {
            Item::File { executable: false, .. } => wit::Content::File(id),
            Item::File { executable: true, .. } => wit::Content::Executable(id),
            Item::Folder(_) => wit::Content::Folder(id),
            Item::Symlink(target) => wit::Content::Symlink(target.clone()),
        })
    }

    /// The lesser of `at_most` and the object's length.
    pub(super) async fn length(&mut self, object: ObjectId, at_most: u64) -> Result<u64> {
        self.observe_length(object, at_most)
    }

    pub(super) fn observe_length(&mut self, object: ObjectId, at_most: u64) -> Result<u64> {
        self.handles.granted(object)?;
        let len_bytes = self.handles.objects.observe_length(object, at_most);
        self.handles.charged(len_bytes)
    }

    /// The bytes from `start` to `end`, or to the blob's end if that comes first.
    pub(super) async fn read(
        &mut self,
        id: ObjectId,
        start: u64,
        end: u64,
    ) -> CallResult<Vec<Bytes>> {
        if start == 0 {
            let blob = self.handles.granted_of(ObjectKind::Blob, id)?;
            self.host.opening(blob, &mut self.handles.objects.ancestors(id));
        }
        let (blob, range) = self.clamped(id, start..end)?;
        check_transfer(range.end.saturating_sub(start))?;
        let mut pieces = Vec::new();
        if !range.is_empty() {
            pieces = match reply(self.host.read(blob, range.clone()).await)? {
                Ok(pieces) => pieces,
                Err(message) => return Ok(Err(message)),
            };
            pieces.retain(|piece| !piece.is_empty());
            self.handles.objects.observe_range(id, range.clone(), &pieces);
        }
        if start < end && range.end < end {
            self.handles.objects.observe_length(id, end);
        }
        self.handles.charged(Ok(pieces))
    }

    /// Passes on a hint that a range will be read. It reveals nothing to the guest.
    pub(super) async fn prefetch(&mut self, blob: ObjectId, start: u64, end: u64) -> Result<()> {
        let (blob, range) = self.clamped(blob, start..end)?;
        if !range.is_empty() {
            self.host.prefetch(blob, range);
        }
        Ok(())
    }

    /// Passes on a hint that a path will be looked up. A bad path is ignored here, and reported by
    /// the lookup.
    pub(super) async fn prefetch_path(&mut self, tree: ObjectId, path: String) -> Result<()> {
        let tree = self.handles.granted_of(ObjectKind::Tree, tree)?;
        if check_path(&path).is_ok() {
            self.host.prefetch_path(tree, path);
        }
        Ok(())
    }

    fn clamped(&self, blob: ObjectId, range: Range<u64>) -> Result<(&Object, Range<u64>), Failure> {
        let blob = self.handles.granted_of(ObjectKind::Blob, blob)?;
        Ok((blob, range.start..range.end.min(blob.handle.len_bytes)))
    }

    pub(super) async fn describe(&mut self, object: ObjectId) -> Result<String> {
        Ok(self.handles.observe_whole(object)?.handle.to_string())
    }
}

pub(super) fn check_transfer(len_bytes: u64) -> Result<(), Failure> {
    if len_bytes > MAX_TRANSFER_BYTES as u64 {
        Err(misuse(format!("one read or write may move {MAX_TRANSFER_BYTES} bytes")))
    } else {
        Ok(())
    }
}
