//! Random programs, trees and edits. Names and contents come from a few letters, so that lookups
//! often succeed, files are often equal, and an edit often brings an earlier state back.

#[path = "../../../../../testing/guests/probes/src/program.rs"]
mod program;

use std::collections::BTreeMap;

use program::FileCall;
pub use program::Step;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IteratorRandom};

#[derive(Clone, Debug)]
pub enum Node {
    File { bytes: Vec<u8>, executable: bool },
    Symlink(String),
    Folder(Folder),
}

pub type Folder = BTreeMap<String, Node>;

/// The arguments of one run.
#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    pub blob: Vec<u8>,
    pub tree: Folder,
}

impl Snapshot {
    /// The same, with a file at `path`.
    pub fn with(mut self, path: &str, text: &str) -> Self {
        let mut names: Vec<_> = path.split('/').map(String::from).collect();
        let (file, mut folder) = (names.pop().unwrap(), &mut self.tree);
        for name in names {
            let node = folder.entry(name).or_insert(Node::Folder(Folder::new()));
            let Node::Folder(inner) = node else { panic!("{path} is below a file") };
            folder = inner;
        }
        folder.insert(file, Node::File { bytes: text.into(), executable: false });
        self
    }
}

/// A program, and the snapshots that it is run on in turn.
pub fn trial(seed: u64, snapshot_count: usize) -> (Vec<Step>, Vec<Snapshot>) {
    let mut random = Random(StdRng::seed_from_u64(seed));
    let mut snapshots = vec![Snapshot { blob: random.bytes(), tree: random.folder(2) }];
    while snapshots.len() < snapshot_count {
        // One commit in four starts from an older one, as a change of branch does.
        let base = if random.odds(4) { random.below(snapshots.len()) } else { snapshots.len() - 1 };
        let mut next = snapshots[base].clone();
        match random.odds(6) {
            true => random.edit_bytes(&mut next.blob),
            false => random.edit(&mut next.tree),
        }
        snapshots.push(next);
    }
    (random.steps(2), snapshots)
}

struct Random(StdRng);

impl Random {
    fn below(&mut self, limit: usize) -> usize {
        self.0.random_range(0..limit)
    }

    fn odds(&mut self, one_in: usize) -> bool {
        self.below(one_in) == 0
    }

    fn some<T>(&mut self, most: usize, make: impl Fn(&mut Self) -> T) -> Vec<T> {
        (0..=self.below(most)).map(|_| make(self)).collect()
    }

    fn letter(&mut self) -> u8 {
        b"abc"[self.below(3)]
    }

    fn name(&mut self) -> String {
        char::from(self.letter()).into()
    }

    fn bytes(&mut self) -> Vec<u8> {
        self.some(6, Self::letter).split_off(1)
    }

    fn folder(&mut self, depth: u32) -> Folder {
        self.some(6, |this| (this.name(), this.node(depth))).into_iter().collect()
    }

    fn node(&mut self, depth: u32) -> Node {
        match self.below(8) {
            0 => Node::Symlink(self.name()),
            1..4 if depth > 0 => Node::Folder(self.folder(depth - 1)),
            _ => Node::File { bytes: self.bytes(), executable: self.odds(4) },
        }
    }

    fn edit(&mut self, folder: &mut Folder) {
        let old = folder.keys().choose(&mut self.0).cloned().unwrap_or_else(|| self.name());
        match (self.below(9), folder.get_mut(&old)) {
            // Adds, shadows, or changes a kind.
            (0, _) | (_, None) => drop(folder.insert(self.name(), self.node(1))),
            (1, _) => drop(folder.remove(&old)),
            // Renames or copies.
            (2, Some(node)) => {
                let node = node.clone();
                folder.retain(|name, _| *name != old || self.odds(2));
                folder.insert(self.name(), node);
            }
            (_, Some(Node::Folder(inner))) => self.edit(inner),
            (_, Some(Node::Symlink(target))) => *target = self.name(),
            (3, Some(Node::File { executable, .. })) => *executable = !*executable,
            (_, Some(Node::File { bytes, .. })) => self.edit_bytes(bytes),
        }
    }

    fn edit_bytes(&mut self, bytes: &mut Vec<u8>) {
        match self.below(4) {
            0 if self.odds(3) => bytes.clear(),
            0 => drop(bytes.pop()),
            1.. if !bytes.is_empty() && !self.odds(3) => {
                let index = self.below(bytes.len());
                bytes[index] = self.letter();
            }
            _ => bytes.push(self.letter()),
        }
    }

    fn pick(&mut self) -> u8 {
        self.below(4).saturating_sub(self.below(2)) as u8
    }

    fn range(&mut self) -> (u64, u64) {
        let start = self.below(4);
        (start as u64, (start + self.below(4)) as u64)
    }

    fn steps(&mut self, depth: u32) -> Vec<Step> {
        self.some(7, |this| this.step(depth))
    }

    fn step(&mut self, depth: u32) -> Step {
        let (a, b) = (self.pick(), self.pick());
        match self.below(37) {
            0 => Step::Follow { blob: a, tree: b },
            1 | 2 => Step::List(a),
            3 => Step::Length(a),
            4 | 25 | 26 => Step::IsEmpty(a),
            5 | 6 => {
                let (start, end) = self.range();
                Step::Read(a, start, end)
            }
            7 | 8 => Step::RawReads(a, self.some(3, Self::range)),
            9 => Step::Text(a),
            10 => Step::Equal(a, b),
            11 => Step::Distinct(a, b),
            12 => Step::Make(self.bytes()),
            13 => Step::Wrap(a),
            14 => Step::Return(a),
            15 if self.odds(2) => Step::Guess(a),
            16 if depth < 2 => Step::Fail,
            17..22 if depth > 0 => {
                let (steps, args) = (self.steps(depth - 1), self.some(2, Self::pick));
                Step::Child { steps, args, is_cached: !self.odds(5) }
            }
            22..25 => Step::Files(a, self.some(4, |this| (this.file_call(), this.path()))),
            _ => Step::Lookup(a, self.path()),
        }
    }

    fn path(&mut self) -> String {
        self.some(3, Self::name).join("/")
    }

    fn file_call(&mut self) -> FileCall {
        use FileCall::*;
        let rename = RenameTo(self.path());
        let calls =
            [Read, ReadOneByte, Metadata, ReadDir, ReadLink, Append, RemoveDir, rename, Store];
        calls[self.below(calls.len())].clone()
    }
}
