//! What is kept while rechecks run on this machine, and how it is put back.
//!
//! It is listed beside the copies, so that the next build can do that if this one is killed.

use std::{
    fs::{self, File},
    io::{self, Write},
    ops::RangeInclusive,
    path::{Path, PathBuf},
    time::SystemTime,
};

use serde::{Deserialize, Serialize};
use tempfile::{NamedTempFile, TempDir};

use super::{
    copies::Kind,
    repositories::{Repository, move_folder},
};
use crate::{
    Event,
    build::Build,
    disk::{State, begins_as, changed_ns, just_now_ns, modified_ns, now_ns},
    error::{At, Result},
    logs::{Entry, Logs},
    paths,
    write::set_time,
};

/// The names of the folders of copies begin so.
pub(super) const PREFIX: &str = "before-";
/// How many failed rechecks of a step are remembered.
const MAX_UNDONE: usize = 64;

#[derive(Serialize, Deserialize)]
pub(super) struct Kept {
    pub began_ns: i64,
    /// When the steps will have ended, if they take about as long as before.
    pub expected_end_ns: i64,
    pub edits: Vec<Edit>,
    pub repositories: Vec<Repository>,
    /// Those of each step. The first is its name.
    pub outputs: Vec<Vec<Output>>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Edit {
    pub place: String,
    pub state: State,
    pub copy: PathBuf,
    pub folder_born: Option<SystemTime>,
    pub watch: Option<i32>,
    pub kind: Kind,
    /// A step names it, and seems to have made it.
    pub may_be_output: bool,
    /// Only the steps are expected to replace what is at this place.
    pub is_claimed: bool,
}

/// An output or a depfile as it was before its step ran.
#[derive(Serialize, Deserialize)]
pub(super) struct Output {
    pub path: String,
    pub state: State,
    pub entry: Option<Entry>,
    /// With its time. There is none if Ninja could run the step in full without harm.
    pub copy: Option<(PathBuf, i64)>,
}

pub(super) fn folder_born(place: &str) -> Option<SystemTime> {
    fs::metadata(paths::parent(place)).and_then(|it| it.created()).ok()
}

fn put_back(copy: &Path, place: &str, time_ns: Option<i64>) -> io::Result<()> {
    let folder = paths::parent(place);
    fs::create_dir_all(folder)?;
    let partial = NamedTempFile::new_in(folder)?;
    fs::copy(copy, &partial)?;
    time_ns.map_or(Ok(()), |it| set_time(partial.path(), it))?;
    Ok(partial.persist(place).map(drop)?)
}

impl Edit {
    pub fn is_lost(&self, build: &Build) -> bool {
        build.disk.state(&self.place) != self.state && !begins_as(&self.place, &self.state)
    }

    /// Whether the file is gone or has an old date. No editor's save does that.
    pub fn is_gone_or_old(&self, began_ns: i64) -> bool {
        modified_ns(&self.place).is_none_or(|it| it < began_ns)
    }

    pub fn is_in_new_folder(&self) -> bool {
        folder_born(&self.place) != self.folder_born
    }

    pub fn put_back(&self) -> io::Result<()> {
        put_back(&self.copy, &self.place, None)
    }
}

impl Build<'_> {
    fn list_in(&self, folder: &Path) -> PathBuf {
        folder.join(format!("{}.json", blake3::hash(self.project.folder.as_bytes()).to_hex()))
    }

    /// Gives the list, whose lock tells a nested build that this one is alive.
    pub(super) fn write_list(&self, kept: &Kept, folder: &Path) -> io::Result<File> {
        let mut list = NamedTempFile::new_in(folder)?;
        list.write_all(&serde_json::to_vec(kept)?)?;
        _ = list.as_file().try_lock();
        Ok(list.persist(self.list_in(folder))?)
    }

    /// Gives a step that has not succeeded its old outputs. Returns whether it has them all.
    pub(super) fn restore_outputs(&self, outputs: &[Output]) -> Result<bool> {
        let mut has_all = true;
        for output in outputs {
            let place = self.project.absolute(&output.path);
            let now = self.disk.state(&place);
            match &output.copy {
                Some((_, time_ns)) if now == output.state => _ = set_time(place.as_ref(), *time_ns),
                Some((copy, time_ns)) if matches!(now, State::File { .. } | State::Missing) => {
                    let saved = self.save_file(&place)?;
                    has_all &= put_back(copy, &place, Some(*time_ns)).is_ok();
                    saved.inspect(|it| self.tell_of_replacement(&place, it));
                }
                _ => has_all &= now == output.state,
            }
        }
        Ok(has_all)
    }

    pub(super) fn tell_of_replacement(&self, place: &str, saved: &Path) {
        (self.tell)(Event::Warning(format!(
            "{place} is put back as it was before a step ran that Ninja would not have run; \
             what had replaced it is now {}",
            saved.display()
        )));
    }

    pub(super) fn tell_of_loss(&self, place: &str, copy: &Path) {
        (self.tell)(Event::Warning(format!(
            "{place} was replaced while a step ran that Ninja would not have run; \
             the old file is now {}",
            copy.display()
        )));
    }

    /// Saves what is in the edit's place first. Returns whether it is back.
    pub(super) fn restore_edit(&self, edit: &Edit) -> Result<bool> {
        let saved = self.save_file(&edit.place)?;
        let is_back = edit.put_back().is_ok();
        saved.filter(|_| is_back).inspect(|it| self.tell_of_replacement(&edit.place, it));
        Ok(is_back)
    }

    /// What a failed recheck has created, or what is put back after it, is still the step's.
    pub(super) fn note_undone(&mut self, name: &str, span_ns: RangeInclusive<i64>) {
        let spans_ns = self.memory.undone_ns.entry(name.into()).or_default();
        spans_ns.push(span_ns);
        spans_ns.drain(..spans_ns.len().saturating_sub(MAX_UNDONE));
    }

    /// Moves a folder to where it stays.
    pub(super) fn save_folder(&self, folder: &Path) -> Result<PathBuf> {
        let top = self.edits_folder("")?;
        let saved = TempDir::with_prefix_in("repository-", &top).at(&top)?.keep();
        let saved = saved.join(folder.file_name().unwrap_or_default());
        move_folder(folder, &saved).at(folder).map(|()| saved)
    }

    /// Undoes the rechecks that a killed build had begun here. The build folder must be locked.
    pub(crate) fn recover_rechecks(&mut self, logs: &mut Logs) -> Result<()> {
        let top = self.options.edits_folder.as_ref().filter(|_| !self.options.is_dry_run);
        let folders = top.into_iter().flat_map(fs::read_dir).flatten().flatten();
        for folder in folders.filter(|it| it.file_name().to_string_lossy().starts_with(PREFIX)) {
            let path = self.list_in(&folder.path());
            let Some(list) = File::open(&path).ok().filter(|it| it.try_lock().is_ok()) else {
                continue;
            };
            if let Ok(kept) = serde_json::from_reader(io::BufReader::new(&list)) {
                self.recover(&kept, logs)?;
            }
            // The copies stay, since the step may have outlived its build.
            fs::remove_file(&path).at(&path)?;
        }
        Ok(())
    }

    /// The user may have worked on since, so this replaces no file that could be a later save.
    fn recover(&mut self, kept: &Kept, logs: &mut Logs) -> Result<()> {
        let is_as_left = |it: &Output| {
            let entry = logs.commands.get(&it.path).copied();
            let is_removed = it.copy.is_some() && self.project.modified_ns(&it.path).is_none();
            !is_removed && (entry == it.entry || entry == Some(Entry::default()))
        };
        // Otherwise one of the steps has been run in full or is to be, or the build folder is new.
        let resumed_ns = just_now_ns();
        let is_current = kept.outputs.iter().flatten().all(is_as_left);
        if kept.edits.is_empty() && kept.repositories.is_empty() {
            return Ok(());
        }
        // What is gone has left a time only on a folder above it.
        let is_prompt = |place: &str| {
            let nearest = paths::ancestors(place).find_map(|it| fs::symlink_metadata(it).ok());
            is_current && nearest.is_some_and(|it| changed_ns(&it) <= kept.expected_end_ns)
        };
        let is_steps = |it: &&Edit| {
            (it.is_claimed || it.may_be_output)
                && it.kind != Kind::Doubtful
                && (it.may_be_output || it.is_gone_or_old(kept.began_ns) || it.is_in_new_folder())
                && is_prompt(&it.place)
        };
        let (undone, mut lost): (Vec<_>, Vec<_>) =
            kept.edits.iter().filter(|it| it.is_lost(self)).partition(is_steps);
        for repository in kept.repositories.iter().filter(|it| it.lacks_a_file()) {
            let is_gone = self.disk.state(&repository.place) == State::Missing;
            if !(is_gone && is_prompt(&repository.place) && repository.put_back().is_ok()) {
                self.tell_of_loss(&repository.place, &repository.copy);
            }
        }
        for edit in undone {
            lost.extend((!self.restore_edit(edit)?).then_some(edit));
        }
        let lost = lost.iter().map(|it| (&*it.place, &it.state, &*it.copy));
        self.save_all(
            "files have changed since a build was killed in a step that Ninja would not have run",
            lost,
        )?;
        for outputs in kept.outputs.iter().filter(|_| is_current) {
            self.distrust(&outputs[0].path);
            self.note_undone(
                &outputs[0].path,
                kept.began_ns..=kept.expected_end_ns.min(resumed_ns),
            );
            self.note_undone(&outputs[0].path, resumed_ns..=now_ns());
            if self.restore_outputs(outputs)? {
                restore_entries(outputs, logs)?;
            }
        }
        Ok(())
    }
}

/// Has Ninja's log vouch for a step's last run again.
pub(super) fn restore_entries(outputs: &[Output], logs: &mut Logs) -> Result<()> {
    let mut entries = outputs.iter().filter_map(|it| Some((&it.path, it.entry?)));
    entries.try_for_each(|(path, entry)| logs.commands.add(path, entry))
}
