//! What some steps have done to a folder, as a tree that shares its parts with others.
//!
//! Each change carries the *stamp* of its step, and a later stamp wins. So merging is a plain union,
//! which gives the same tree in any order, and need not look inside what two trees share.

use std::{cell::Cell, collections::BTreeMap, rc::Rc};

use imbl::OrdMap;

use crate::{Item, TreeId};

/// A step's place in the order in which results were accepted, from 1. The sent files have zero.
pub(crate) type Stamp = u32;

/// The changes at one path, and below it.
#[derive(Clone, Default)]
pub(crate) struct Changes {
    /// When all that was here was last removed, perhaps to make way for `item`.
    pub(crate) cleared: Stamp,
    /// A file or a symlink.
    pub(crate) item: Option<Item>,
    /// When a step last made a folder here, or changed something in it.
    pub(crate) entered: Stamp,
    pub(crate) entries: OrdMap<Rc<str>, Rc<Changes>>,
    /// The stored folder that this came to, with when it or a folder above it had been cleared.
    pub(crate) tree: Cell<Option<(Stamp, TreeId)>>,
}

impl Changes {
    /// Notes a folder, and those above it.
    pub(crate) fn enter(&mut self, names: &[&str], stamp: Stamp) {
        self.reach(names, stamp).entered = stamp;
    }

    /// Notes that a path was removed, or became a file or a symlink.
    pub(crate) fn replace(&mut self, names: &[&str], stamp: Stamp, item: Option<Item>) {
        *self.reach(names, stamp) = Self { cleared: stamp, item, ..Self::default() };
    }

    fn reach(&mut self, names: &[&str], stamp: Stamp) -> &mut Self {
        names.iter().fold(self, |changes, &name| {
            changes.entered = stamp;
            Rc::make_mut(changes.entries.entry(name.into()).or_default())
        })
    }

    pub(crate) fn at(&self, names: &[&str]) -> Option<&Self> {
        names.iter().try_fold(self, |changes, &name| Some(&**changes.entries.get(name)?))
    }

    /// When anything here or below was last changed.
    pub(crate) fn latest(&self) -> Stamp {
        self.cleared.max(self.entered)
    }

    /// Adds the stamps of all that was made here and below, and is not in `seen`.
    pub(crate) fn stamps_beyond(&self, seen: Option<&Self>, stamps: &mut Vec<Stamp>) {
        if seen.is_some_and(|it| std::ptr::eq(it, self)) {
            return;
        }
        let is_there = self.item.is_some() || self.entered >= self.cleared;
        if is_there && self.latest() > seen.map_or(0, Self::latest) {
            stamps.push(self.latest());
        }
        for (name, inner) in &self.entries {
            inner.stamps_beyond(seen.and_then(|it| it.at(&[name])), stamps);
        }
    }

    /// Gives `visit` each path that has no change below it. `path` is that of this tree.
    pub(crate) fn for_each_leaf(&self, path: &mut String, visit: &mut impl FnMut(&str)) {
        let len = path.len();
        for (name, inner) in &self.entries {
            path.extend([if len == 0 { "" } else { "/" }, name]);
            if inner.entries.is_empty() {
                visit(path)
            } else {
                inner.for_each_leaf(path, visit)
            }
            path.truncate(len);
        }
    }

    /// The union of `all`. In each folder, its cost is that of all but the widest of them.
    pub(crate) fn merge(mut all: Vec<&Rc<Self>>) -> Rc<Self> {
        all.retain(|it| it.cleared > 0 || it.entered > 0);
        all.sort_unstable_by_key(|it| (it.entries.len(), Rc::as_ptr(it)));
        all.dedup_by(|a, b| Rc::ptr_eq(a, b));
        let Some(widest) = all.pop() else { return Rc::default() };
        let (mut merged, mut differs) = (Self::clone(widest), false);
        let mut by_name = BTreeMap::<_, Vec<_>>::new();
        for other in all {
            differs |= other.cleared > merged.cleared || other.entered > merged.entered;
            merged.entered = merged.entered.max(other.entered);
            if other.cleared > merged.cleared {
                (merged.cleared, merged.item) = (other.cleared, other.item.clone());
            }
            other.entries.iter().for_each(|(name, it)| by_name.entry(name).or_default().push(it));
        }
        for (name, mut inner) in by_name {
            let known = widest.entries.get(name);
            inner.extend(known);
            let inner = Self::merge(inner);
            if known.is_none_or(|known| !Rc::ptr_eq(known, &inner)) {
                merged.entries.insert(name.clone(), inner);
                differs = true;
            }
        }
        if differs { Rc::new(Self { tree: Cell::new(None), ..merged }) } else { widest.clone() }
    }

    /// Finds the changes in `all` that `own` would overwrite, although they are not in `seen`. Each
    /// is added to `found` with its path. With no `own`, everything is overwritten.
    pub(crate) fn conflicts<'a>(
        own: Option<&'a Self>,
        all: &'a Self,
        seen: Option<&Self>,
        path: &mut Vec<&'a str>,
        found: &mut BTreeMap<Stamp, String>,
    ) {
        if all.cleared > seen.map_or(0, |seen| seen.cleared) {
            found.entry(all.cleared).or_insert_with(|| path.join("/"));
        }
        // To clear a folder is to overwrite everything in it.
        let own = own.filter(|own| own.cleared == 0);
        for name in own.unwrap_or(all).entries.keys() {
            if let Some(all) = all.entries.get(name) {
                path.push(name);
                let seen = seen.and_then(|seen| seen.at(&[name]));
                Self::conflicts(own.and_then(|own| own.at(&[name])), all, seen, path, found);
                path.pop();
            }
        }
    }
}
