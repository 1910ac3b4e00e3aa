//! The folders that were sent, and how they look with some [`Changes`] laid over them.
//!
//! The first name of a path in a tree of changes is the whole path of a sent folder. So a change to
//! a build folder costs nothing in a source folder that is around it.

use std::{
    cell::RefCell,
    collections::{BTreeMap, HashMap},
    iter,
    rc::Rc,
};

use crate::{
    Item, Result, Store, TreeId,
    changes::{Changes, Stamp},
    hard_links::{HARD_LINKS, LinkRows},
};

/// Bounds the recursion over trees of changes, since a guest's stack is small.
const MAX_DEPTH: usize = 256;
/// As many as Linux follows in one path.
const MAX_SYMLINKS: usize = 40;

type Listing = Rc<[(String, Item)]>;

pub(crate) struct Folders<'a> {
    pub(crate) store: &'a dyn Store,
    /// Each by its path from the root.
    sent: BTreeMap<String, TreeId>,
    listings: RefCell<HashMap<TreeId, Listing>>,
    link_rows: RefCell<LinkRows>,
}

/// What a view has at a path.
pub(crate) enum Found<'c> {
    Nothing,
    /// A file or a symlink.
    Item(Item),
    Folder(Folder<'c>),
    /// The path is in none of the folders.
    Elsewhere,
}

pub(crate) struct Folder<'c> {
    sent: Option<TreeId>,
    changes: Option<&'c Changes>,
    /// When it, or a folder above it, was last cleared. Earlier changes do not count.
    cleared: Stamp,
}

impl<'c> Found<'c> {
    fn new(sent: Option<Item>, changes: Option<&'c Changes>, cleared_above: Stamp) -> Self {
        let changes = changes.filter(|it| it.cleared.max(it.entered) >= cleared_above);
        let cleared = changes.map_or(0, |it| it.cleared).max(cleared_above);
        let sent = match (sent.filter(|_| cleared == 0), changes) {
            (_, Some(it)) if it.entered < it.cleared => {
                return it.item.clone().map_or(Self::Nothing, Self::Item);
            }
            (None, None) => return Self::Nothing,
            (Some(Item::Folder(tree)), _) => Some(tree),
            (Some(item), None) => return Self::Item(item),
            (_, Some(_)) => None,
        };
        Self::Folder(Folder { sent, changes, cleared })
    }
}

impl<'a> Folders<'a> {
    pub(crate) fn new(store: &'a dyn Store, sent: BTreeMap<String, TreeId>) -> Self {
        Self { store, sent, listings: RefCell::default(), link_rows: RefCell::default() }
    }

    /// The names that a path from the root has in a tree of changes, unless it is in no sent folder.
    pub(crate) fn names<'p>(&self, path: &'p str) -> Result<Option<Vec<&'p str>>> {
        let mut ends = iter::once(path.len()).chain(path.rmatch_indices('/').map(|(at, _)| at));
        let Some(end) = ends.find(|&end| self.sent.contains_key(&path[..end])) else {
            return Ok(None);
        };
        let names = Vec::from_iter(iter::once(&path[..end]).chain(path[end..].split('/').skip(1)));
        if names.len() > MAX_DEPTH {
            return Err(format!("/{path} is more than {MAX_DEPTH} folders deep"));
        }
        Ok(Some(names))
    }

    fn listing(&self, tree: Option<TreeId>) -> Result<Listing> {
        let Some(tree) = tree else { return Ok(Listing::default()) };
        if let Some(known) = self.listings.borrow().get(&tree) {
            return Ok(known.clone());
        }
        let listing = Listing::from(self.store.list(tree)?);
        self.listings.borrow_mut().insert(tree, listing.clone());
        Ok(listing)
    }

    fn top<'c>(&self, view: &'c Changes, path: &str) -> Found<'c> {
        Found::new(Some(Item::Folder(self.sent[path])), view.at(&[path]), 0)
    }

    /// What is at a path from the root. It follows no symlink.
    pub(crate) fn find<'c>(&self, view: &'c Changes, path: &str) -> Result<Found<'c>> {
        let Some(names) = self.names(path)? else { return Ok(Found::Elsewhere) };
        let mut found = self.top(view, names[0]);
        for &name in &names[1..] {
            let Found::Folder(folder) = found else { return Ok(Found::Nothing) };
            let listing = self.listing(folder.sent)?;
            let changes = folder.changes.and_then(|it| it.at(&[name]));
            found = Found::new(entry(&listing, name), changes, folder.cleared);
        }
        Ok(found)
    }

    /// Follows `names` from the root as the kernel would, through symlinks. Returns the path that they
    /// lead to, and what is there. It stops at a file that is in the way.
    pub(crate) fn resolve<'c, 'n>(
        &self,
        view: &'c Changes,
        names: impl DoubleEndedIterator<Item = &'n str>,
    ) -> Result<(String, Found<'c>)> {
        let mut rest = Vec::from_iter(names.rev().map(String::from));
        let (mut path, mut found, mut symlinks) = (String::new(), Found::Elsewhere, 0);
        let parent_bytes = |path: &str| path.rfind('/').unwrap_or(0);
        while let Some(name) = rest.pop() {
            match &*name {
                "" | "." => {}
                ".." => path.truncate(parent_bytes(&path)),
                name => path.extend([if path.is_empty() { "" } else { "/" }, name]),
            }
            found = self.find(view, &path)?;
            match &found {
                Found::Item(Item::Symlink(target)) if symlinks < MAX_SYMLINKS => {
                    symlinks += 1;
                    path.truncate(if target.starts_with('/') { 0 } else { parent_bytes(&path) });
                    rest.extend(target.rsplit('/').map(String::from));
                }
                Found::Item(_) => break,
                _ => {}
            }
        }
        Ok((path, found))
    }

    /// Stores each folder as `view` has it. Returns their absolute paths and their trees.
    pub(crate) fn trees(&self, view: &Changes) -> Result<Vec<(String, TreeId)>> {
        let tree_of = |path: &String| match self.top(view, path) {
            Found::Folder(folder) => Ok((format!("/{path}"), self.tree(&folder)?)),
            _ => Err(format!("a step has removed /{path}, which the others need")),
        };
        self.sent.keys().map(tree_of).collect()
    }

    fn tree(&self, folder: &Folder) -> Result<TreeId> {
        let Some(changes) = folder.changes.filter(|it| !it.entries.is_empty()) else {
            return folder.sent.map_or_else(|| self.store.make_tree(Vec::new()), Ok);
        };
        if let Some((_, tree)) = changes.tree.get().filter(|it| it.0 == folder.cleared) {
            return Ok(tree);
        }
        let listing = self.listing(folder.sent)?;
        let kept = listing.iter().filter(|(name, _)| !changes.entries.contains_key(&**name));
        let mut entries = Vec::from_iter(kept.map(|(name, item)| (&**name, item.clone())));
        for (name, inner) in &changes.entries {
            match Found::new(entry(&listing, name), Some(inner), folder.cleared) {
                Found::Item(item) => entries.push((name, item)),
                Found::Folder(inner) => entries.push((name, Item::Folder(self.tree(&inner)?))),
                Found::Nothing | Found::Elsewhere => {}
            }
        }
        let tree = self.store.make_tree(entries)?;
        changes.tree.set(Some((folder.cleared, tree)));
        Ok(tree)
    }

    /// Adds to `changes` all that a command's tree of changed `files` has in the sent folders, except
    /// for the paths in `left_out`.
    pub(crate) fn take_in(
        &self,
        changes: &mut Changes,
        stamp: Stamp,
        files: TreeId,
        left_out: &[String],
    ) -> Result<()> {
        let mut to_list = vec![(String::new(), files)];
        while let Some((prefix, tree)) = to_list.pop() {
            let entries = self.store.list(tree)?;
            self.note_link_rows(&prefix, &entries)?;
            for (name, item) in entries {
                let path = prefix.clone() + &name;
                match (self.names(&path)?, item) {
                    (names, Item::Folder(inner)) => {
                        let prefix = format!("{path}/");
                        // A folder on the way to a mount is no change to the folder around it.
                        if self.sent.keys().any(|sent| sent.starts_with(&prefix)) {
                            to_list.push((prefix, inner));
                        } else if let Some(names) = names {
                            changes.enter(&names, stamp);
                            to_list.push((prefix, inner));
                        }
                    }
                    (Some(names), item) if !left_out.contains(&path) => {
                        changes.replace(&names, stamp, Some(item));
                        self.remove_link_rows(changes, stamp, &path)?;
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// Notes the rows of a table that a command left, or of the one that was sent in a folder that it changed.
    fn note_link_rows(&self, prefix: &str, entries: &[(String, Item)]) -> Result<()> {
        let mut rows = self.link_rows.borrow_mut();
        if let Some(folder) = prefix.strip_suffix('/').and_then(|it| it.strip_suffix(HARD_LINKS)) {
            rows.add(folder, entries);
        } else if rows.known_folders.insert(prefix.into())
            && let Found::Folder(table) =
                self.find(&Changes::default(), &[prefix, HARD_LINKS].concat())?
        {
            rows.add(prefix, &self.listing(table.sent)?);
        }
        Ok(())
    }

    fn remove_link_rows(&self, changes: &mut Changes, stamp: Stamp, file: &str) -> Result<()> {
        for row in self.link_rows.borrow().of(file) {
            if let Some(names) = self.names(row)?.filter(|names| changes.at(names).is_none()) {
                changes.replace(&names, stamp, None);
            }
        }
        Ok(())
    }
}

fn entry(listing: &Listing, name: &str) -> Option<Item> {
    let index = listing.binary_search_by(|(listed, _)| listed.as_str().cmp(name)).ok()?;
    Some(listing[index].1.clone())
}
