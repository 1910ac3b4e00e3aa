//! Keeps on this machine what has been made here from something private, since it may hold that.
//!
//! While steps run here, the kernel says whether any private file is read. If one is, all that they
//! wrote is withheld. `copies` deals with what was made while Kiln was not watching.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Write},
    mem::MaybeUninit,
    os::fd::OwnedFd,
    path::PathBuf,
};

use ahash::AHashSet;
use kiln_ninja::EdgeId;
use rustix::{
    fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags},
    io::Errno,
};

use super::{Choice, census::Census, named_files, private};
use crate::{
    Event,
    build::Build,
    paths::{self, Resolver},
    project::{Step, timed_inputs},
};

/// Lists the derived files of all of a user's builds. A build's memory is only a cache, and knows
/// nothing of another build folder of the same sources.
const LIST: &str = "private-files";

/// Steps that run together on this machine.
pub struct Watch {
    pub steps: Vec<EdgeId>,
    /// `None` if what they write is not followed.
    before: Option<Census>,
    /// Has an event if a secret has been read. Without it, one is taken to have been.
    reads: Option<OwnedFd>,
}

impl Build<'_> {
    /// Chooses which of these steps run now. Those that are known to read secrets run apart from the
    /// others, so that all which changes meanwhile is theirs.
    pub(crate) fn watch_secrets(&mut self, ids: &[EdgeId]) -> Watch {
        let (secretive, others): (Vec<_>, Vec<_>) =
            ids.iter().partition(|&&it| self.reads_secrets(it));
        // A generator's files have been sent since its first run, which was not Kiln's.
        let choice = (!self.is_all_here || !secretive.is_empty())
            .then(|| Choice::make(&self.project, &self.options.dirs).ok());
        let before = choice.flatten().map(|it| self.take_census(it));
        let mut steps = others.iter().filter_map(|&it| self.project.step(it));
        let watched = before.as_ref().filter(|census| {
            secretive.is_empty() && !steps.any(|it| census.has_secret_in_command(it))
        });
        let reads = watched.and_then(|it| watch_reads(it.secrets()).ok());
        Watch { steps: if secretive.is_empty() { others } else { secretive }, before, reads }
    }

    /// To be called once those steps have ended.
    pub(crate) fn keep_private(&mut self, Watch { steps, before, reads }: Watch) {
        let Some(before) = before.filter(|_| reads.is_none_or(has_read_a_file)) else { return };
        let mut resolver = Resolver::new(&self.project.folder);
        // A step may find its output as it should be, and not write it again.
        let declared = steps.iter().filter_map(|&it| self.project.step(it)).flat_map(Step::files);
        let made =
            Vec::from_iter(declared.map(|it| resolver.place(it)).chain(before.written_since()));
        if let Err(error) = add_to_list(&made) {
            (self.tell)(Event::Warning(format!(
                "cannot record which files were made from private ones, so other builds may send them: {error}"
            )));
        }
        self.memory.habits.derived.extend(made);
        self.memory.habits.derived.retain(|it| is_no_folder(it));
    }

    /// Adds the derived files that this build's memory knows nothing of.
    pub(super) fn recall_derived(&mut self) {
        let mut listed = read_list();
        if !listed.is_empty() {
            let left = self.memory.steps.values().flat_map(|it| it.left.iter());
            let left = AHashSet::from_iter(left.map(|it| self.memory.fact(it).0));
            listed.retain(|it| !left.contains(it.as_str()) && is_no_folder(it));
            self.memory.habits.derived.append(&mut listed);
        }
    }

    /// What it names counts too, since that may be where no census looks.
    pub(crate) fn reads_secrets(&self, id: EdgeId) -> bool {
        let returned = self.returned.get(&id);
        let guessed = returned.into_iter().flat_map(|it| &it.guessed).map(String::as_str);
        returned.is_some_and(|it| it.reads_secrets)
            || self.project.step(id).is_some_and(|it| self.names_secrets(it, guessed))
    }

    pub(super) fn names_secrets<'a>(
        &'a self,
        step: Step<'a>,
        more: impl Iterator<Item = &'a str>,
    ) -> bool {
        let inputs = timed_inputs(step.edge).map(|it| self.project.manifest.path(it));
        let words = paths::words(&step.command.line).chain(inputs).chain(more);
        let suspects = words.filter(|word| word.split('/').any(|it| private::is_secret(it, false)));
        // A folder that the whole build is in does not count.
        let is_secret = |file: &String| {
            let is_below = |it: &&str| !paths::is_within(&self.project.folder, it);
            paths::ancestors(file).take_while(is_below).any(|it| private::is_secret(it, it != file))
        };
        !step.command.generator && named_files(suspects, &self.project.folder).iter().any(is_secret)
    }
}

/// Watches files, and all that is in folders.
fn watch_reads(mut unwatched: Vec<PathBuf>) -> io::Result<OwnedFd> {
    let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
    while let Some(path) = unwatched.pop() {
        // A file that is only mapped is not "accessed".
        match inotify::add_watch(&events, &path, WatchFlags::ACCESS | WatchFlags::CLOSE_NOWRITE) {
            Ok(_) | Err(Errno::NOENT | Errno::ACCESS | Errno::LOOP | Errno::NOTDIR) => {}
            Err(error) => return Err(error.into()),
        }
        for entry in fs::read_dir(path).into_iter().flatten().flatten() {
            let kind = entry.file_type()?;
            let is_elsewhere = kind.is_symlink() && entry.path().is_file();
            unwatched.extend((kind.is_dir() || is_elsewhere).then(|| entry.path()));
        }
    }
    Ok(events)
}

/// A queue that has overflowed counts too.
fn has_read_a_file(events: OwnedFd) -> bool {
    let mut buffer = [MaybeUninit::uninit(); 4096];
    let mut reader = inotify::Reader::new(events, &mut buffer);
    loop {
        match reader.next() {
            Ok(event) if event.events().intersects(ReadFlags::ISDIR | ReadFlags::IGNORED) => {}
            other => return other.err() != Some(Errno::AGAIN),
        }
    }
}

fn is_no_folder(place: &str) -> bool {
    fs::symlink_metadata(place).is_ok_and(|it| !it.is_dir())
}

fn read_list() -> BTreeSet<String> {
    let text = kiln_client::state_dir().and_then(|it| fs::read_to_string(it.join(LIST)).ok());
    text.unwrap_or_default().split_terminator('\0').map(String::from).collect()
}

fn add_to_list(places: &[String]) -> io::Result<()> {
    let folder = kiln_client::state_dir().ok_or(io::Error::other("there is no home folder"))?;
    fs::create_dir_all(&folder)?;
    let turn = File::create(folder.join(LIST).with_extension("lock"))?;
    turn.lock()?;
    let mut all = read_list();
    all.extend(places.iter().cloned());
    let text =
        String::from_iter(all.iter().filter(|it| is_no_folder(it)).flat_map(|it| [it, "\0"]));
    let mut file = tempfile::NamedTempFile::new_in(&folder)?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    file.persist(folder.join(LIST))?;
    Ok(())
}
