//! Keeps a job's outputs from destroying the user's work.
//!
//! A file or a symlink that an output displaces is saved first, unless the folder's mark says that an earlier run
//! wrote it. If it is one of the job's inputs, and has been edited since it was stored, the run fails.

use std::{
    collections::{BTreeSet, HashMap},
    io,
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use kiln_types::Object;

use super::{
    change::{Content, Refusal, leads_nowhere},
    edits::Edit,
    is_temporary,
    mark::{MARK, Receipt},
    moves::Glance,
    originals::real,
    staging::Site,
};
use crate::{LocalFiles, Result, folder::file_type, local::is_ignored};

/// A file that was changed more recently than this may be changed again without getting another time.
const COARSEST_TICK: Duration = Duration::from_secs(3);

/// Saves what is about to go from a path, durably.
pub type Save = Box<dyn FnMut(&Path, Edit) -> io::Result<()> + Send>;

/// Judges each file that a job's outputs displace.
pub struct Guard {
    pub(super) save: Save,
    /// What is both an input and an output. These paths and those below lead through no symlink.
    input_tops: Vec<PathBuf>,
    /// What was stored of those.
    inputs: HashMap<PathBuf, Content>,
    pub(super) real_folder: PathBuf,
    /// What earlier runs wrote.
    pub(super) receipts: BTreeSet<Receipt>,
    /// Those of them that are being displaced.
    pub(super) displaced: BTreeSet<Receipt>,
    passed: HashMap<PathBuf, (Content, Option<Glance>)>,
}

impl LocalFiles {
    /// A guard for a job that was given `inputs`, and whose outputs are to be at these paths.
    pub async fn guard(
        &self,
        inputs: &[(PathBuf, Object)],
        outputs: &[PathBuf],
        save: Save,
    ) -> Result<Guard> {
        let mut guard = Guard::new(save);
        // An output that is a symlink is replaced, not followed.
        let outputs =
            Vec::from_iter(outputs.iter().filter(|it| !it.is_symlink()).map(|it| real(it)));
        for (input, object) in inputs.iter().map(|it| (real(&it.0), &it.1)) {
            for output in &outputs {
                let shared = if input.starts_with(output) { &input } else { output };
                let Ok(rest) = shared.strip_prefix(&input) else { continue };
                guard.input_tops.push(shared.clone());
                if let Some(item) = self.item_in(object, &rest.to_string_lossy()).await? {
                    let stored = self.with_all_below(shared, item).await?.into_iter();
                    guard.inputs.extend(stored.map(|it| (it.0, (&it.1).into())));
                }
            }
        }
        Ok(guard)
    }
}

impl Guard {
    /// One for a job none of whose inputs is among its outputs.
    pub fn new(save: Save) -> Self {
        let (input_tops, inputs, real_folder, receipts, displaced, passed) = Default::default();
        Self { save, input_tops, inputs, real_folder, receipts, displaced, passed }
    }

    /// Succeeds once all that was at or below `path` may be deleted. It is at `now` by this time.
    /// Both are from the target.
    pub(super) fn release(&mut self, site: &Site, path: &Path, now: &Path) -> io::Result<()> {
        let mut unvisited = vec![(path.to_owned(), now.to_owned())];
        while let Some((path, now)) = unvisited.pop() {
            let inside = self.visit(site, &path, &now).map_err(|it| site.refusal_at(&path, it))?;
            unvisited.extend(inside);
        }
        Ok(())
    }

    fn visit(
        &mut self,
        site: &Site,
        path: &Path,
        now: &Path,
    ) -> Result<Vec<(PathBuf, PathBuf)>, Refusal> {
        let (folder, name) = match site.target.locate(now) {
            Err(error) if leads_nowhere(&error) => return Ok(Vec::new()),
            located => located?,
        };
        let Some(stat) = folder.stat(name)? else { return Ok(Vec::new()) };
        if file_type(&stat).is_dir() {
            let names = folder.child(name)?.names()?;
            return Ok(names.iter().map(|it| (path.join(it), now.join(it))).collect());
        }
        let (passed, glance) = (self.passed.get(path), Some(Glance::from(&stat)));
        if passed.is_some_and(|it| it.1 == glance) {
            return Ok(Vec::new());
        }
        let long_ago = (SystemTime::now() - COARSEST_TICK).duration_since(UNIX_EPOCH);
        let is_at_rest = long_ago.is_ok_and(|it| stat.st_mtime < it.as_secs() as i64);
        let content = Content::of(&folder, name);
        if passed.is_none_or(|it| it.0 != content) {
            match (Receipt::of(path, &content).filter(|it| self.receipts.contains(it)), &content) {
                (Some(receipt), _) => _ = self.displaced.insert(receipt),
                _ if self.is_edited_input(path, &content) => {
                    return Err(Refusal::Changed(path.into()));
                }
                (_, &Content::File(handle)) => {
                    (self.save)(
                        &site.path.join(path),
                        Edit::File(handle, folder.open_file(name)?),
                    )?;
                }
                (_, Content::Symlink(target)) => {
                    (self.save)(&site.path.join(path), Edit::Symlink(target.clone()))?;
                }
                (_, Content::Other) if file_type(&stat).is_file() => {
                    let why = "an output is to replace it, but it cannot be read whole, and so not saved; \
                        move or remove it";
                    return Err(io::Error::other(why).into());
                }
                _ => {}
            }
        }
        self.passed.insert(path.into(), (content, glance.filter(|_| is_at_rest)));
        Ok(Vec::new())
    }

    fn is_edited_input(&self, path: &Path, now: &Content) -> bool {
        let whole = self.real_folder.join(path);
        let is_added = || {
            self.input_tops.iter().any(|it| whole.starts_with(it))
                && !path.iter().any(|it| is_temporary(it) || it == MARK)
                && !is_ignored(&whole).unwrap_or(false)
        };
        *now != Content::Nothing
            && self.inputs.get(&whole).map_or_else(is_added, |then| then != now)
    }
}
