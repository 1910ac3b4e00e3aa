//! Turns the table of an attempt that has ended into a record, and folds in its children's records.

use kiln_types::{Home, Item, Object, ResultDigest, TaskId};

use super::{ObjectId, PassedObjects, Recorder, ranges::minimal_ranges};
use crate::record::{
    EncodedSubtrie, FoundItem, MAX_DEPTH, ObservationRecord, PartQuestion, Questions, Subtrie,
    TrieNode, pack_of,
};

/// A record that would be larger is made coarser, by counting its deepest folders as read whole.
const MAX_RECORD_BYTES: usize = 3 << 20;
const DEPTHS: [usize; 8] = [MAX_DEPTH, 8, 5, 4, 3, 2, 1, 0];
/// Once the table is this large, further children count as having observed their arguments whole.
const MAX_FOLDED_BYTES: usize = 64 << 20;

impl Recorder {
    /// Takes the objects that were passed to each child that succeeded, with that child's result.
    /// Each entry must then be given to [`fold`](Self::fold), with the record of that very result.
    pub fn take_passed(&mut self) -> Vec<(TaskId, ResultDigest, PassedObjects)> {
        let succeeded = self.passed.extract_if(|_, passed| passed.result.is_some());
        succeeded.filter_map(|(child, passed)| Some((child, passed.result?, passed))).collect()
    }

    /// Resolves the objects that were passed to a child, each with its position in the child's
    /// arguments.
    pub fn passed_objects(&self, passed: &PassedObjects) -> Vec<(usize, Object)> {
        let object = |&(position, id)| Some((position, self.granted(id)?.clone()));
        passed.objects.iter().filter_map(object).collect()
    }

    /// Adds what a child observed of the objects that were passed to it. If there is no record for
    /// exactly those objects, they count as observed whole.
    pub fn fold(&mut self, passed: PassedObjects, record: Option<&ObservationRecord>) {
        let args = record.and_then(|record| record.args.open()).unwrap_or_default().children;
        self.folded_count += 1 + usize::from(record.is_some_and(|record| record.is_folded));
        for (position, id) in passed.objects {
            let node = args.get(position).filter(|_| self.size_bytes < MAX_FOLDED_BYTES);
            if node.and_then(|node| self.merge_node(id, node, 0)).is_none() {
                self.observe_whole(id);
            }
        }
    }

    fn merge_node(&mut self, id: ObjectId, node: &TrieNode, depth: usize) -> Option<()> {
        let found = FoundItem::of(self.item(id));
        let handle = found.handle();
        // An argument has no executable bit, so compare only its handle. Below it, parent and child
        // can disagree only if a maliciously built folder showed them different things.
        let agrees = if depth == 0 { handle == node.found.handle() } else { found == node.found };
        if !agrees || depth > MAX_DEPTH {
            return None;
        }
        let needs_detail = self.ask(id, node.asked).needs_detail();
        let Some(body) = node.body.as_ref().filter(|_| needs_detail) else { return Some(()) };
        if handle.is_none() {
            // Most of a compile's lookups fail, below a few folders that do not exist. Its parent
            // keeps only those folders, and so runs again if one of them appears.
            self.ask(id, Questions::ENTRY);
            return Some(());
        }
        let Subtrie { pack, parts, children } = body.open()?;
        if let (Some(pack), Some(Item::File { object, .. })) = (pack, &mut self.row_mut(id).item) {
            object.home = Home::Pack { pack, holders: Vec::new() };
        }
        for (part, digest) in parts {
            match part {
                PartQuestion::Range { start, end } => self.add_range(id, start..end, digest),
                PartQuestion::Page { after } => self.add_page(id, after, digest),
            }
        }
        children.iter().try_for_each(|child| {
            let known = self.child(id, child.name);
            let row = known.unwrap_or_else(|| self.add_child(id, child.name, item(&child.found)));
            self.merge_node(row, child, depth + 1)
        })
    }

    /// Builds the record of all that the attempt observed. Passed objects that have not been folded
    /// count as observed whole.
    pub fn record(&mut self) -> ObservationRecord {
        self.close_runs(0);
        for passed in std::mem::take(&mut self.passed).into_values() {
            self.fold(passed, None);
        }
        let mut records = DEPTHS.iter().map(|&depth| self.export(depth));
        let fitting = records.find(|record| record.args.size_bytes() <= MAX_RECORD_BYTES);
        fitting.unwrap_or_else(|| self.export(0))
    }

    /// A small part of `record`, which must be this attempt's: the arguments that it observed whole,
    /// and its first read. Tasks of one identity nearly all start by asking these same questions,
    /// and the answers tell them apart.
    pub fn selector(&self, record: &ObservationRecord) -> ObservationRecord {
        let args = self.rows[..self.arg_count].iter().filter_map(|row| row.object().cloned());
        let mut selector = Self::new(&args.collect::<Vec<_>>(), true);
        for (id, node) in (0..).zip(record.args.open().unwrap_or_default().children) {
            if node.asked.has(Questions::WHOLE) {
                selector.observe_whole(id);
            }
        }
        if let Some(read) = &self.first_read {
            let blob = self.copy_path(read.blob, &mut selector);
            selector.add_range(blob, read.range.clone(), read.digest);
        }
        selector.export(MAX_DEPTH)
    }

    /// Gives `other`, which has the same arguments, a row for the same path as `id`.
    fn copy_path(&self, id: ObjectId, other: &mut Self) -> ObjectId {
        let mut path: Vec<_> = std::iter::successors(Some(id), |&id| self.row(id).parent).collect();
        path.reverse();
        path[1..].iter().fold(path[0], |copy, &step| {
            other.add_child(copy, self.row(step).name(), self.item(step).cloned())
        })
    }

    fn export(&self, depth: usize) -> ObservationRecord {
        let children = (0..self.arg_count as ObjectId).map(|id| self.node(id, depth));
        let args = Subtrie { children: children.collect(), ..Subtrie::default() }.close();
        ObservationRecord { is_folded: self.folded_count > 1, args }
    }

    fn node(&self, id: ObjectId, depth: usize) -> TrieNode<'_> {
        let row = self.row(id);
        let found = FoundItem::of(self.item(id));
        let name = row.name();
        match self.body(id, depth).filter(|_| row.needs_detail()) {
            Some(body) => TrieNode { name, asked: row.asked, found, body },
            None => {
                let asked = row.asked.with(Questions::WHOLE).without(Questions::LENGTH);
                TrieNode { name, asked, found, body: None }
            }
        }
    }

    /// What was observed inside a row, if anything. The outer `None` means that the row counts as
    /// observed whole.
    fn body(&self, id: ObjectId, depth: usize) -> Option<Option<EncodedSubtrie<'static>>> {
        let row = self.row(id);
        if !row.needs_detail() || row.parts.is_none() && row.first_child.is_none() {
            return Some(None);
        }
        let depth = depth.checked_sub(1)?;
        let mut contents = Subtrie::default();
        if let (Some(parts), Some(object)) = (&row.parts, row.object()) {
            let ranges = minimal_ranges(&parts.ranges, object.handle.len_bytes)?;
            contents.pack = pack_of(object).filter(|_| !ranges.is_empty());
            let ranges = ranges.into_iter();
            let ranges = ranges
                .map(|(it, hash)| (PartQuestion::Range { start: it.start, end: it.end }, hash));
            let pages =
                parts.pages.iter().map(|(after, &digest)| (PartQuestion::Page { after }, digest));
            contents.parts = ranges.chain(pages).collect();
        }
        let mut children = Vec::from_iter(self.children(id).map(|it| (self.row(it).name(), it)));
        children.sort_unstable();
        let children = children.into_iter().map(|(_, child)| self.node(child, depth));
        let is_observed =
            |node: &TrieNode| node.asked != Questions::default() || node.body.is_some();
        contents.children = children.filter(is_observed).collect();
        Some((contents != Subtrie::default()).then(|| contents.close()))
    }
}

fn item(found: &FoundItem) -> Option<Item> {
    match *found {
        FoundItem::Missing => None,
        FoundItem::File { handle, executable } => {
            Some(Item::File { object: handle.into(), executable })
        }
        FoundItem::Folder(handle) => Some(Item::Folder(handle.into())),
        FoundItem::Symlink(ref target) => Some(Item::Symlink(target.to_string())),
    }
}
