//! The call that makes a tree, and the rules for names.

use kiln_types::{Failure, Item, ObjectKind, TreeEntry};

use super::{CallResult, Guest, arguments::HeapSize, wit};
use crate::text::shorten;

const ENTRIES_BETWEEN_CHECKPOINTS: usize = 1 << 16;
/// What the node keeps for each entry besides its text: the guest's copy, its own, and the holders.
const ENTRY_BYTES: usize = 384;
const MAX_NAME_BYTES: usize = 255;
const MAX_PATH_BYTES: usize = 4095;

impl Guest {
    pub(super) async fn make_tree(&mut self, offered: Vec<wit::Entry>) -> CallResult<u32> {
        let size_bytes = offered.heap_bytes() + offered.len() * ENTRY_BYTES;
        self.handles.memory.charge_arguments(size_bytes)?;
        let mut entries = Vec::with_capacity(offered.len());
        for entry in offered {
            entries.push(self.resolve_entry(entry)?);
            // A folder of a guest's file system can have millions of entries, so let a cancel
            // interrupt this.
            if entries.len().is_multiple_of(ENTRIES_BETWEEN_CHECKPOINTS) {
                self.checkpoint.pass().await?;
            }
        }
        entries.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        if let Err(message) = check_entries(&entries) {
            return Ok(Err(shorten(message)));
        }
        self.charge_write(entries.iter().map(stored_bytes).sum())?;
        let tree = self.host.make_tree(entries).await;
        self.made(tree).await
    }

    fn resolve_entry(&mut self, entry: wit::Entry) -> Result<TreeEntry, Failure> {
        let mut file = |blob, executable| {
            let blob = self.handles.observe_whole_of(ObjectKind::Blob, blob);
            blob.map(|blob| Item::File { object: blob, executable })
        };
        let item = match entry.content {
            wit::Content::File(blob) => file(blob, false)?,
            wit::Content::Executable(blob) => file(blob, true)?,
            wit::Content::Folder(tree) => {
                Item::Folder(self.handles.observe_whole_of(ObjectKind::Tree, tree)?)
            }
            wit::Content::Symlink(target) => Item::Symlink(target),
        };
        Ok(TreeEntry { name: entry.name, item })
    }
}

/// Roughly how many bytes an entry adds to a tree. A small blob is stored with the first tree that
/// holds it.
fn stored_bytes(entry: &TreeEntry) -> usize {
    entry.name.len()
        + match &entry.item {
            Item::File { object, .. } | Item::Folder(object) => object.size_bytes(),
            Item::Symlink(target) => target.len(),
        }
}

fn check_entries(sorted: &[TreeEntry]) -> Result<(), String> {
    if let Some(pair) = sorted.windows(2).find(|pair| pair[0].name == pair[1].name) {
        return Err(format!("the tree has two entries called `{}`", pair[0].name));
    }
    let mut total_bytes = 0u64;
    for TreeEntry { name, item } in sorted {
        if !is_valid_name(name) {
            return Err(format!("{name:?} cannot be the name of a file"));
        }
        match item {
            Item::File { object, .. } | Item::Folder(object) => {
                let total = total_bytes.checked_add(object.handle.len_bytes);
                total_bytes = total.ok_or("the tree is too large to measure")?;
            }
            Item::Symlink(target) => {
                if !(1..=MAX_PATH_BYTES).contains(&target.len()) || target.contains('\0') {
                    return Err(format!("the symlink `{name}` does not lead to a path"));
                }
            }
        }
    }
    Ok(())
}

fn is_valid_name(name: &str) -> bool {
    is_valid_component(name) && !name.contains(['/', '\0'])
}

fn is_valid_component(name: &str) -> bool {
    !matches!(name, "" | "." | "..") && name.len() <= MAX_NAME_BYTES
}

/// Splits a path into its names. They are so short that this is faster than `str::split`.
pub(super) fn components(path: &str) -> impl Iterator<Item = &str> {
    let mut rest = Some(path);
    std::iter::from_fn(move || {
        let path = rest?;
        let slash = path.bytes().position(|byte| byte == b'/');
        rest = slash.map(|at| &path[at + 1..]);
        Some(&path[..slash.unwrap_or(path.len())])
    })
}

pub(super) fn check_path(path: &str) -> Result<(), String> {
    let fits = path.len() <= MAX_PATH_BYTES && !path.contains('\0');
    if fits && components(path).all(is_valid_component) {
        Ok(())
    } else {
        Err(shorten(format!("`{path}` is not a relative path without `.` or `..`")))
    }
}
