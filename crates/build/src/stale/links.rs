//! Which of a step's files are hard links. That can change while all their bytes stay the same.

use std::{collections::BTreeMap, fs, os::unix::fs::MetadataExt};

use rayon::prelude::*;

use crate::{
    build::Build,
    disk::State,
    memory::{FactId, Memory, PastStep},
    shown::is_system,
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkedFile {
    device: u64,
    inode: u64,
    name_count: u64,
}

impl LinkedFile {
    /// `None` unless this is a file of the user's that has several names.
    pub fn at(place: &str) -> Option<Self> {
        let metadata = (!is_system(place)).then(|| fs::symlink_metadata(place))?.ok()?;
        let (device, inode, name_count) = (metadata.dev(), metadata.ino(), metadata.nlink());
        (metadata.is_file() && name_count > 1).then_some(Self { device, inode, name_count })
    }
}

/// The file of each fact, unless none has several names.
pub struct Links(Option<Vec<Option<LinkedFile>>>);

impl Links {
    pub fn read(memory: &Memory) -> Self {
        let file_of = |fact| match memory.fact(fact) {
            (place, State::File { .. }) => LinkedFile::at(place),
            _ => None,
        };
        let files: Vec<_> =
            (0..memory.facts.len() as FactId).into_par_iter().map(file_of).collect();
        Self(files.iter().any(Option::is_some).then_some(files))
    }

    /// Stands for which of a step's places are one file, and for how many names those that it read have.
    pub fn digest(&self, memory: &Memory, past: &PastStep) -> Option<[u8; 32]> {
        let (files, mut names) = (self.0.as_ref()?, BTreeMap::<_, Vec<_>>::new());
        let facts =
            past.saw.iter().map(|it| (it, true)).chain(past.left.iter().map(|it| (it, false)));
        for (fact, was_read) in facts {
            if let Some(file) = files[fact as usize] {
                let name = (memory.fact(fact).0, was_read.then_some(file.name_count));
                names.entry(file).or_default().push(name);
            }
        }
        let mut files =
            Vec::from_iter(names.into_values().filter(|it| !matches!(it[..], [(_, None)])));
        files.iter_mut().for_each(|names| names.sort_unstable());
        files.sort_unstable();
        (!files.is_empty()).then(|| blake3::hash(format!("{files:?}").as_bytes()).into())
    }
}

impl Build<'_> {
    /// Takes the links as they are now for those of the steps that have ended, since later steps may add some.
    pub(crate) fn note_links(&mut self) {
        let links = Links::read(&self.memory);
        for step in self.fates.keys().filter_map(|&it| self.project.step(it)) {
            let digest =
                self.memory.steps.get(step.name).and_then(|it| links.digest(&self.memory, it));
            self.memory.steps.get_mut(step.name).into_iter().for_each(|it| it.links = digest);
        }
    }
}
