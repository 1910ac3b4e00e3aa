//! The calls that look into trees, and make them.

use kiln_types::{Entry, Failure, Item, Kind};

use super::{Guest, Reply, failure::shorten, reply, wit};

const PAGE_LEN: usize = 1024;
const MAX_NAME_BYTES: usize = 255;
const MAX_PATH_BYTES: usize = 4095;

impl Guest {
    pub(super) async fn lookup(&mut self, tree: u32, path: String) -> Reply<Option<wit::Entry>> {
        let tree = self.handles.object_of(Kind::Tree, tree)?;
        if let Err(message) = check_path(&path) {
            return Ok(Err(message));
        }
        Ok(match reply(self.host.lookup(&tree, &path).await)? {
            Ok(entry) => Ok(entry.map(|entry| self.found(entry)).transpose()?),
            Err(message) => Err(message),
        })
    }

    pub(super) async fn entries(
        &mut self,
        tree: u32,
        after: Option<String>,
    ) -> Reply<Vec<wit::Entry>> {
        let tree = self.handles.object_of(Kind::Tree, tree)?;
        Ok(match reply(self.host.list(&tree, after.as_deref(), PAGE_LEN).await)? {
            Ok(page) => {
                Ok(page.into_iter().map(|entry| self.found(entry)).collect::<Result<_, _>>()?)
            }
            Err(message) => Err(message),
        })
    }

    /// Holding a tree grants what is found in it.
    fn found(&mut self, entry: Entry) -> Result<wit::Entry, Failure> {
        let content = match entry.item {
            Item::File { object: blob, executable: false } => {
                wit::Content::File(self.handles.grant(blob)?)
            }
            Item::File { object: blob, .. } => wit::Content::Executable(self.handles.grant(blob)?),
            Item::Folder(tree) => wit::Content::Folder(self.handles.grant(tree)?),
            Item::Symlink(target) => wit::Content::Symlink(target),
        };
        Ok(wit::Entry { name: entry.name, content })
    }

    pub(super) async fn make_tree(&mut self, entries: Vec<wit::Entry>) -> Reply<wit::Object> {
        let entries = entries.into_iter().map(|entry| self.offered(entry));
        let mut entries = entries.collect::<Result<Vec<_>, _>>()?;
        entries.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        if let Err(message) = check_entries(&entries) {
            return Ok(Err(shorten(message)));
        }
        let tree = self.host.make_tree(entries).await;
        self.made(tree)
    }

    fn offered(&self, entry: wit::Entry) -> Result<Entry, Failure> {
        let file = |blob: wit::Object, executable| {
            let blob = self.handles.object_of(Kind::Blob, blob.id);
            blob.map(|blob| Item::File { object: blob, executable })
        };
        let item = match entry.content {
            wit::Content::File(blob) => file(blob, false)?,
            wit::Content::Executable(blob) => file(blob, true)?,
            wit::Content::Folder(tree) => {
                Item::Folder(self.handles.object_of(Kind::Tree, tree.id)?)
            }
            wit::Content::Symlink(target) => Item::Symlink(target),
        };
        Ok(Entry { name: entry.name, item })
    }
}

fn check_entries(sorted: &[Entry]) -> Result<(), String> {
    if let Some(pair) = sorted.windows(2).find(|pair| pair[0].name == pair[1].name) {
        return Err(format!("the tree has two entries called `{}`", pair[0].name));
    }
    let mut total_bytes = 0u64;
    for Entry { name, item } in sorted {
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
    !matches!(name, "" | "." | "..") && name.len() <= MAX_NAME_BYTES && !name.contains(['/', '\0'])
}

pub(super) fn check_path(path: &str) -> Result<(), String> {
    match path.len() <= MAX_PATH_BYTES && path.split('/').all(is_valid_name) {
        true => Ok(()),
        false => Err(shorten(format!("`{path}` is not a relative path without `.` or `..`"))),
    }
}
