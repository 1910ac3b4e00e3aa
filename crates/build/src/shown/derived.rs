//! Keeps on this machine what a step has made here from something private, since it may hold that.

use std::{collections::BTreeSet, fs, os::unix::fs::MetadataExt, time::SystemTime};

use ahash::AHashMap;
use kiln_ninja::EdgeId;

use super::{REPOSITORIES, named_files, private::is_private};
use crate::{
    build::Build,
    paths::{self, Resolver},
    project::{Step, timed_inputs},
};

/// The files in some folders at one moment. Nothing else says what a step here has written.
pub struct Census {
    folders: BTreeSet<String>,
    /// The inode, length and time of each.
    files: AHashMap<String, (u64, u64, Option<SystemTime>)>,
}

impl Census {
    pub fn of(folders: BTreeSet<String>) -> Self {
        let (mut files, mut unvisited) = (AHashMap::new(), Vec::from_iter(folders.clone()));
        while let Some(folder) = unvisited.pop() {
            for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
                let place = entry.path().into_os_string().into_string();
                let (Ok(place), Ok(it)) = (place, entry.metadata()) else { continue };
                if !it.is_dir() {
                    files.insert(place, (it.ino(), it.len(), it.modified().ok()));
                } else if !folders.contains(&place)
                    && !REPOSITORIES.contains(&paths::split(&place).1)
                {
                    unvisited.push(place);
                }
            }
        }
        Self { folders, files }
    }

    fn written_since(self) -> impl Iterator<Item = String> {
        let Self { folders, files } = self;
        let now = Self::of(folders).files.into_iter();
        now.filter(move |(place, now)| files.get(place) != Some(now)).map(|it| it.0)
    }
}

impl Build<'_> {
    /// What it names counts too, since on the cluster it may have given up before it got that far.
    pub(crate) fn reads_secrets(&self, id: EdgeId) -> bool {
        let (project, returned) = (&self.project, self.returned.get(&id));
        let Some(step) = project.step(id) else { return false };
        let inputs = timed_inputs(step.edge).map(|it| project.manifest.path(it));
        let guessed = returned.into_iter().flat_map(|it| &it.guessed).map(String::as_str);
        let words = paths::words(&step.command.line).chain(inputs).chain(guessed);
        // A generator's files have been sent since its first run, which was not Kiln's.
        let is_secret = |place: &String| {
            self.memory.habits.derived.contains(place)
                || !step.command.generator && self.has_private_name(place)
        };
        returned.is_some_and(|it| it.reads_secrets)
            || named_files(words, &project.folder).iter().any(is_secret)
    }

    /// A folder that the whole build is in does not count, nor one in which tools find their own files.
    fn has_private_name(&self, file: &str) -> bool {
        let is_for_tools = |name| name == ".config" || REPOSITORIES.contains(&name);
        paths::ancestors(file)
            .take_while(|it| !paths::is_within(&self.project.folder, it))
            .any(|it| is_private(it, it != file) && !is_for_tools(paths::split(it).1))
    }

    /// Notes what these steps, and no others, have left since `before`.
    pub(crate) fn keep_private(&mut self, ids: &[EdgeId], before: Census) {
        let mut resolver = Resolver::new(&self.project.folder);
        // A step may find its output as it should be, and not write it again.
        let declared = ids.iter().filter_map(|&it| self.project.step(it)).flat_map(Step::files);
        let derived = &mut self.memory.habits.derived;
        derived.extend(declared.map(|it| resolver.place(it)).chain(before.written_since()));
        derived.retain(|place| fs::symlink_metadata(place).is_ok_and(|it| !it.is_dir()));
    }
}
