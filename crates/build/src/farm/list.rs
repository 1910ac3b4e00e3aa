//! The allow-list: which of this machine's files are sent. It only grows, as steps become ready.
//!
//! - The declared inputs and the programs of the steps that are sent.
//! - What depfiles have named.
//! - The libraries, linker scripts and response files that a compile's flags name.
//! - Sources and headers, by their endings, below the folders of those steps' sources and `-I` flags.
//! - The scripts that a replay's command names, and the modules of Python, Perl and CMake that it asks for.
//! - What `--dir` names, and the project's files that `--upload` names and a step asks for.
//! - Without `--image`, the tools, headers and libraries of this machine that steps need: see `system`.
//! - Under `--image`, where no depfile can come from a local run: the project's files that a compile asks for.
//!
//! Of those, only what `private` allows is sent. Folders and symlinks on the way to those files are, and the names of
//! the other folders that were searched. A list that lacks a file is never wrong: the step that missed
//! the file is not accepted.

use std::{fs, sync::Arc};

use ahash::{AHashMap, AHashSet};
use kiln_ninja::{EdgeId, PathId};
use kiln_types::Object;
use rustix::fs::{Access, FileType};

use super::{
    accept::Difference,
    command::{Command, Kind, begins_with, is_library, read_if_file},
    image::{TIME_ZONE, Territory},
    mirror::{Mirror, Node, Stamp, now_ns},
    paths::{self, HOME, Resolver, has, is_within, names_in},
    private::{Privacy, Uploads, Why},
    remembered::{Remembered, SentFile},
    toolchain::Toolchain,
    variables::{self, HEADER_PATHS, OTHER_PATHS, SEARCH_MARKER, Variables},
};
use crate::{
    Options,
    logs::DepsLog,
    project::{Project, Step, timed_inputs},
};

const SOURCE_ENDINGS: &str = "C F F90 H S asm c c++ cc ccm cpp cppm cu cuh cxx def f f03 f08 f77 f90 \
    f95 h h++ hh hpp hxx i ii inc incl inl ipp ixx m mm rs s sx tcc td tpp txx";
/// These hold more than one project, so the folders in them are not searched.
const BROAD: &str = "/ /dev/shm /home /media /mnt /opt /root /srv /tmp /usr/local/src /usr/src /var \
    /var/tmp";
const SCRIPT_ENDINGS: &str = "awk bash cmake js lua pl py rb sh tcl";
const MODULE_ENDINGS: &str = "cmake pm py";
const THIN_ARCHIVE: &[u8] = b"!<thin>\n";
/// Python does without its caches, and they are rewritten all the time.
pub const PYTHON_CACHE: &str = "__pycache__";

/// Why a path is not sent.
pub enum Withheld {
    Private(Why),
    /// Git does not track it, the farm has not made it, and the user has not named it.
    Unvouched,
    /// It is not on the list, or is something that no tree can hold.
    Unlisted,
}

/// Which files a search of a folder takes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Search {
    Sources,
    Everything,
}

pub struct List {
    pub mirror: Mirror,
    pub privacy: Privacy,
    pub(super) territory: Territory,
    pub(super) resolver: Resolver,
    pub(super) build_folder: String,
    /// The folders that have been searched.
    searched: AHashMap<String, Search>,
    /// The paths that have been added once and for all, as they were spelt.
    added: AHashSet<String>,
    /// The places that depfiles have named.
    learnt: AHashSet<String>,
    /// The places that steps have asked for, in this build or an earlier one, and that `--upload` names.
    pub(super) granted: AHashSet<String>,
    /// The places of the made files that would be on the list.
    wanted: AHashSet<String>,
    /// The paths that depfiles have named, and that are outputs.
    wanted_deps: AHashSet<String>,
    /// Whether it is only to be printed.
    pub is_forecast: bool,
    /// What the depfiles of this build's steps here have named.
    fresh_deps: AHashMap<EdgeId, Vec<String>>,
    /// What depfiles named in earlier builds. It is read for the first replay that has one.
    logged: Option<DepsLog>,
    /// The phony edges whose inputs, and the links whose libraries, have been added.
    expanded: AHashSet<EdgeId>,
    /// The places that the build has written since the last batch.
    written: Vec<String>,
    /// The files that came from the farm, or that an earlier build sent. They need not be read.
    pub(super) stored: AHashMap<String, SentFile>,
    /// The top of the checkout and the copy's place, for each file that `sharing` keeps a copy of.
    pub(super) copied: AHashMap<String, (String, String)>,
    /// `None` under `--image`.
    pub(super) toolchain: Option<Toolchain>,
    /// The new files that the toolchain has yet to see, and the paths that it has predicted.
    pub(super) unread: Vec<String>,
    pub(super) predicted: AHashSet<String>,
}

impl List {
    pub fn new(
        project: &Project,
        options: &Options,
        territory: &Territory,
        variables: &Variables,
        uploads: Arc<Uploads>,
    ) -> Self {
        let privacy = Privacy::new(project, options, uploads, territory.clone());
        let requested = privacy.rules.requested.clone();
        let (remembered, stored) = match territory.is_given {
            true => Default::default(),
            false => Remembered::load(&project.folder),
        };
        let mut list = Self {
            mirror: Mirror::default(),
            privacy,
            territory: territory.clone(),
            resolver: Resolver::new(&project.folder),
            build_folder: project.folder.clone(),
            searched: AHashMap::new(),
            added: AHashSet::new(),
            learnt: AHashSet::new(),
            granted: AHashSet::new(),
            wanted: AHashSet::new(),
            wanted_deps: AHashSet::new(),
            is_forecast: false,
            fresh_deps: AHashMap::new(),
            logged: None,
            expanded: AHashSet::new(),
            written: Vec::new(),
            stored,
            copied: AHashMap::new(),
            toolchain: (!territory.is_given).then(|| Toolchain::new(remembered.answers)),
            unread: Vec::new(),
            predicted: AHashSet::new(),
        };
        for place in [SEARCH_MARKER, "/dev/shm", "/tmp", &project.folder] {
            list.mirror.set(place, Some(Node::folder()));
        }
        for place in remembered.tools.iter().filter(|it| territory.is_images(it)) {
            _ = list.update(place);
        }
        for place in remembered.granted {
            if list.grants(&place) {
                _ = list.update(&place);
            }
        }
        for (path, place) in options.dirs.iter().zip(requested) {
            _ = list.add(path);
            list.search(place, Search::Everything);
        }
        variables.folders(HEADER_PATHS).for_each(|it| list.add_sources(project, it));
        // A step looks in these, and must find that they exist. Clang looks in `/opt`.
        let path = variables::search_path();
        let others = variables.folders(OTHER_PATHS).chain(variables.folders("HOME PWD TMPDIR"));
        others.chain(path.split(':')).chain(["/opt"]).for_each(|it| list.add_folder(project, it));
        list
    }

    /// Adds all that a step is expected to read. It fails if the step is sure to need something private.
    pub fn add_step(
        &mut self,
        project: &Project,
        step: Step,
        (command, kind, is_replay): (&Command, Kind, bool),
        deps: &[&str],
    ) -> Result<(), Why> {
        let inputs = match kind {
            Kind::Compile => Vec::from_iter(timed_inputs(step.edge)),
            Kind::Named => step.edge.inputs().into(),
        };
        self.add_inputs(project, step, inputs)?;
        self.learn(deps);
        let named = command.named();
        named.folders.iter().for_each(|it| self.add_folder(project, it));
        for path in step.files() {
            self.add_folder(project, paths::parent(&project.absolute(path)));
            // Only a compile is sure to replace its old outputs without a look at them.
            if Some(path) == step.response_file() {
                self.add_response(path, step.response(), is_replay);
            } else if kind == Kind::Named || command.updates_archive() {
                let added = self.add(path);
                if kind == Kind::Named && !is_replay && matches!(added, Err(Withheld::Unvouched)) {
                    let place = self.resolver.route(path).end;
                    self.add_blank(&place);
                }
            }
        }
        if kind == Kind::Named {
            _ = self.add(TIME_ZONE);
        }
        if kind == Kind::Named && is_replay {
            self.add_scripts(command);
        }
        for program in command.program_paths() {
            self.add_program(project, &program);
        }
        named.searched.iter().for_each(|it| self.add_sources(project, it));
        if kind == Kind::Compile {
            self.add_libraries(project, step, command);
        }
        self.toolchain.iter_mut().for_each(|it| it.add_command(command, kind == Kind::Compile));
        Ok(())
    }

    /// A response file has only what the build file says. That of a step which has run has been removed.
    fn add_response(&mut self, path: &str, text: &str, is_replay: bool) {
        let place = self.resolver.place(path);
        if is_replay {
            return self.mirror.set(&place, Some(Node::Text(text.into())));
        }
        if let Some(stamp) = Stamp::at(&place).filter(|_| read_if_file(&place) == text.as_bytes()) {
            self.privacy.proven.add(&place, stamp);
        }
        _ = self.add(path);
    }

    /// Shows steps that the made file at `place` exists. Returns whether that is news.
    pub fn add_blank(&mut self, place: &str) -> bool {
        let is_news = !matches!(self.mirror.get(place), Some(Node::Blank { .. }));
        if is_news {
            let blank =
                Stamp::at(place).map(|stamp| Node::Blank { stamp, stored: Default::default() });
            self.mirror.set(place, blank);
        }
        is_news
    }

    /// Adds the scripts that the command of a replay names.
    fn add_scripts(&mut self, command: &Command) {
        for path in command.possible_paths().iter().filter(|it| is_script_by_name(it)) {
            _ = self.add(path);
        }
    }

    /// What a step's depfile named when it last ran.
    pub fn logged_deps(&mut self, project: &Project, step: Step) -> Vec<String> {
        let Some(depfile) = &step.command.depfile else { return Vec::new() };
        if let Ok(Some(depfile)) = project.read_depfile(depfile) {
            return depfile.inputs;
        } else if let Some(deps) = self.fresh_deps.get(&step.id) {
            return deps.clone();
        }
        if self.logged.is_none() {
            self.logged = DepsLog::load(project.log_folder().join(".ninja_deps")).ok();
        }
        self.logged.as_ref().map(|it| it.inputs(step.name)).unwrap_or_default()
    }

    /// Notes that a step has succeeded here, and what its depfile named.
    pub fn ran_here(&mut self, step: Step, deps: &[&str]) {
        self.privacy.note_outputs(step);
        self.fresh_deps.insert(step.id, deps.iter().map(|&it| it.into()).collect());
    }

    /// The place of the made file that `path` leads to, unless the farm may have it. An output that has yet
    /// to be made counts too, for the sake of `--list-files`.
    pub fn withheld(&mut self, path: &str) -> Option<String> {
        let place = self.resolver.route(path).end;
        let is_withheld = match Stamp::at(&place) {
            Some(stamp) => matches!(self.privacy.check(&place, stamp), Err(Withheld::Unvouched)),
            None => self.is_forecast && !self.privacy.is_released(&place),
        };
        is_withheld.then_some(place)
    }

    /// The same for a path that a depfile has named. Nearly all of those are sources, and cost no look.
    pub fn withheld_dep(&mut self, path: &str) -> Option<String> {
        self.wanted_deps.contains(path).then(|| self.withheld(path))?
    }

    fn add_inputs(
        &mut self,
        project: &Project,
        step: Step,
        mut inputs: Vec<PathId>,
    ) -> Result<(), Why> {
        let declared = AHashSet::<_>::from_iter(step.edge.explicit_inputs());
        while let Some(input) = inputs.pop() {
            let path = project.manifest.path(input);
            if let Some(id) = project.manifest.producer(input)
                && project.step(id).is_none()
                && self.expanded.insert(id)
            {
                inputs.extend(timed_inputs(project.manifest.edge(id)));
            }
            match self.add(path) {
                Err(Withheld::Private(why)) if declared.contains(&input) => return Err(why),
                Ok(()) | Err(Withheld::Unvouched) if is_source(path) => {
                    self.add_sources(project, paths::parent(&project.absolute(path)));
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn add_program(&mut self, project: &Project, program: &str) {
        if !self.added.insert(program.into()) {
            return;
        }
        // An image has its own `PATH`.
        let is_searched = !program.contains('/');
        let found = match is_searched {
            true if self.territory.is_given => None,
            true => variables::find_program(program, &variables::search_path()),
            false => Some(program.into()),
        };
        let Some(path) = found else { return };
        _ = self.add(&path);
        // CMake looks for its modules and its manual as it starts, even to remove a file.
        let place = self.resolver.route(&path).end;
        if paths::split(&place).1 == "cmake" {
            let prefix = paths::parent(paths::parent(&place));
            let shared = paths::join(prefix, "share");
            for name in names_in(&shared).filter(|it| it.starts_with("cmake")) {
                _ = self.add(&format!("{shared}/{name}/Modules/CMake.cmake"));
                for above in [prefix, &shared] {
                    self.add_folder(project, &format!("{above}/doc/{name}"));
                }
            }
        }
    }

    /// Adds the files that a compile's flags name, and what a linker reads because of those.
    fn add_libraries(&mut self, project: &Project, step: Step, command: &Command) {
        let mut unread = self.libraries_of(project, step, command);
        unread
            .extend(timed_inputs(step.edge).map(|it| project.absolute(project.manifest.path(it))));
        while let Some(path) = unread.pop() {
            let place = self.resolver.route(&path).end;
            let is_wanted = matches!(self.add(&path), Ok(()) | Err(Withheld::Unvouched));
            if !is_wanted || !is_library(&place) || place.ends_with(".o") {
                continue;
            }
            // A library is found by its shorter names too.
            let mut name = &*place;
            while let Some((shorter, _)) = name.rsplit_once('.').filter(|it| is_library(it.0)) {
                _ = self.add(shorter);
                name = shorter;
            }
            // A thin archive only names its objects, and a shared library names those that it needs.
            let maker = self.privacy.producer(&place).and_then(|it| project.step(it));
            let Some(maker) = maker.filter(|it| self.expanded.insert(it.id)) else { continue };
            if !place.ends_with(".a") {
                let needed =
                    self.libraries_of(project, maker, &Command::of(maker, &project.folder));
                unread.extend(needed.into_iter().filter(|it| it.contains(".so")));
            } else if begins_with(&place, THIN_ARCHIVE) == Some(true) {
                let members = maker.edge.explicit_inputs().iter();
                unread.extend(members.map(|&it| project.absolute(project.manifest.path(it))));
            }
        }
    }

    fn libraries_of(&mut self, project: &Project, step: Step, command: &Command) -> Vec<String> {
        let mut named = command.named();
        named.library_folders.iter().for_each(|it| self.add_folder(project, it));
        named.files.extend(named.library_paths());
        let own = AHashSet::<_>::from_iter(step.outputs().map(|it| self.resolver.place(it)));
        named.files.retain(|it| !own.contains(&self.resolver.place(it)));
        named.files
    }

    /// Adds what a depfile names.
    pub fn learn(&mut self, deps: &[&str]) {
        for &path in deps {
            if !self.added.contains(path) {
                self.added.insert(path.into());
                let place = self.resolver.route(path).end;
                self.wanted_deps.extend(self.privacy.producer(&place).map(|_| path.into()));
                if self.add(path).is_ok() {
                    self.learnt.insert(place);
                }
            }
        }
    }

    /// Notes that the build has written `path`. If the farm has made its bytes, it comes with its stamp, and
    /// with the blob that has just those bytes if there is one.
    pub fn written(&mut self, path: &str, from_farm: Option<(Stamp, Option<Object>)>) {
        let place = self.resolver.place(path);
        if let Some((stamp, object)) = from_farm {
            self.privacy.proven.add(&place, stamp);
            let sent =
                object.map(|object| SentFile { stamp, proof: None, object, sent_ns: now_ns() });
            self.stored.extend(sent.map(|it| (place.clone(), it)));
        }
        self.written.push(place);
    }

    /// Brings the mirror up to date with what the build has written, as far as that is on the list, and
    /// with the tools that its new files call for.
    pub fn absorb(&mut self) {
        for place in std::mem::take(&mut self.written) {
            if self.is_listed(&place) && !self.territory.is_images(&place) {
                _ = self.update(&place);
            }
        }
        self.add_predicted();
    }

    /// Whether a step gets the project's file at `place` just by asking, since the user has named it. What
    /// is in the build folder and is no output may be a compiler's cache of a private header.
    pub fn grants(&mut self, place: &str) -> bool {
        let is_granted = self.privacy.is_released(place)
            && self.home_of(place).is_some()
            && !is_within(place, &self.build_folder)
            && Stamp::at(place).is_some();
        self.granted.extend(is_granted.then(|| place.into()));
        is_granted
    }

    /// Brings `place` up to date, which a step has missed or found changed. `is_followed` says whether
    /// the step follows another, whose outputs then count as its inputs. If `is_wanted`, any file of the
    /// project will do.
    pub fn mend(
        &mut self,
        place: &str,
        is_wanted: bool,
        is_followed: impl Fn(EdgeId) -> bool,
    ) -> Result<(), Withheld> {
        let Some(stamp) = Stamp::at(place) else { return self.update(place) };
        let is_folder = FileType::from_raw_mode(stamp.mode).is_dir();
        if self.privacy.check(place, stamp).is_err() {
            return self.update(place);
        }
        // The step has the folder's name already.
        let is_near =
            || self.home_of(place).is_some() || self.search_of(paths::parent(place)).is_some();
        let is_allowed = is_folder
            || is_wanted && is_near()
            || self.is_listed(place)
            || self.privacy.producer(place).is_some_and(&is_followed);
        if !is_allowed || self.territory.is_images(place) {
            return Err(Withheld::Unlisted);
        }
        let is_new = self.mirror.get(place).is_none();
        self.update(place)?;
        self.add(place)?;
        // A compile stops at the first header that it lacks, and generated ones come in dozens.
        if is_new && !is_folder {
            let folder = paths::parent(place);
            for name in names_in(folder).filter(|it| paths::ending(it) == paths::ending(place)) {
                let other = paths::join(folder, &name);
                if self.privacy.producer(&other).is_some_and(&is_followed) {
                    _ = self.add(&other);
                }
            }
        }
        // A step that makes one file that it does not declare usually makes several.
        let folder = if is_folder { place } else { paths::parent(place) };
        if is_new && let Some(search) = self.search_of(folder) {
            self.searched.remove(folder);
            self.search(folder.into(), search);
        }
        Ok(())
    }

    /// Adds what a script's replay has missed, as far as it may be sent. Returns whether the list now has any
    /// of these places as they are, and the made files among the others.
    pub fn mend_replay(&mut self, all: Vec<Difference>, is_wanted: bool) -> (bool, Vec<String>) {
        let places = Vec::from_iter(all.iter().map(|it| it.place.clone()));
        let (tools, own): (Vec<_>, Vec<_>) =
            all.into_iter().partition(|it| self.territory.is_images(&it.place));
        let (listed, sought): (Vec<_>, Vec<_>) =
            tools.into_iter().partition(|it| it.is_only_listed);
        _ = self.mend_tools(&sought);
        for folder in listed.chunk_by(|a, b| paths::parent(&a.place) == paths::parent(&b.place)) {
            _ = self.mend_tools(folder);
        }
        let mut made = Vec::new();
        for Difference { place, is_only_listed } in own {
            match self.mend(&place, is_wanted && !is_only_listed, |_| !is_only_listed) {
                Err(Withheld::Unvouched) if !is_only_listed => made.push(place),
                Err(Withheld::Unlisted)
                    if has(MODULE_ENDINGS, paths::ending(&place))
                        && !(is_only_listed && is_broad(paths::parent(&place))) =>
                {
                    self.add_module(place);
                }
                _ => {}
            }
        }
        let is_mended = |place: &String| match (self.mirror.get(place), Stamp::at(place)) {
            (Some(Node::File { stamp, .. } | Node::Symlink { stamp, .. }), now) => {
                Some(*stamp) == now
            }
            (Some(Node::Folder(_)), now) => now.is_some(),
            _ => false,
        };
        (places.iter().any(is_mended), made)
    }

    /// A module of a package of Python's brings the rest of that package.
    fn add_module(&mut self, place: String) {
        let is_package = |it: &str| Stamp::at(&paths::join(it, "__init__.py")).is_some();
        let top = paths::ancestors(paths::parent(&place)).take_while(|it| is_package(it)).last();
        let mut unlisted = Vec::from_iter(top.map(String::from));
        _ = self.add(&place);
        while let Some(folder) = unlisted.pop().filter(|it| self.added.insert(format!("{it}/*.py")))
        {
            for entry in fs::read_dir(&folder).into_iter().flatten().flatten() {
                let place = entry.path().to_string_lossy().into_owned();
                if entry.file_type().is_ok_and(|it| it.is_dir()) {
                    unlisted.extend(self.is_entered(&place, Search::Sources).then_some(place));
                } else if paths::ending(&place) == "py" {
                    _ = self.add(&place);
                }
            }
        }
    }

    /// The outermost of the project's folders that has `place`.
    fn home_of(&self, place: &str) -> Option<&str> {
        let mut homes = self.territory.homes.iter().map(String::as_str);
        homes.find(|it| is_within(place, it) && !is_broad(it))
    }

    /// How `folder` is searched, by itself or as part of one above it.
    fn search_of(&self, folder: &str) -> Option<Search> {
        let mut above = paths::ancestors(folder);
        let top = above.find(|it| self.searched.contains_key(*it))?;
        let search = self.searched[top];
        let mut between = paths::ancestors(folder).take_while(|it| *it != top);
        between.all(|it| self.is_entered(it, search)).then_some(search)
    }

    fn is_listed(&self, place: &str) -> bool {
        self.mirror.get(place).is_some()
            || self.learnt.contains(place)
            || self.wanted.contains(place)
            || match self.search_of(paths::parent(place)) {
                Some(search) => search == Search::Everything || is_source(place),
                None => false,
            }
    }

    /// Adds what `path` leads to, and the symlinks on the way.
    pub(super) fn add(&mut self, path: &str) -> Result<(), Withheld> {
        let route = self.resolver.route(path);
        for place in route.left.iter().chain(&route.links).chain([&route.end]) {
            match self.territory.is_images(place) {
                // Another image's symlinks lead elsewhere than this machine's.
                true if self.territory.is_given => break,
                true => _ = self.update(place),
                false => self.update(place)?,
            }
        }
        Ok(())
    }

    /// Adds a folder, but nothing that is in it.
    fn add_folder(&mut self, project: &Project, path: &str) {
        if !self.added.contains(path)
            && fs::metadata(project.absolute(path)).is_ok_and(|it| it.is_dir())
        {
            self.added.insert(path.into());
            _ = self.add(path);
        }
    }

    fn add_sources(&mut self, project: &Project, folder: &str) {
        let place = self.resolver.route(folder).end;
        // A private symlink keeps back the folder that it leads to.
        if !self.searched.contains_key(&place) && self.add(folder).is_err() {
            return;
        }
        self.add_folder(project, folder);
        self.search(place, Search::Sources);
    }

    /// Makes the mirror have what is at `place` now, unless that is private.
    pub(super) fn update(&mut self, place: &str) -> Result<(), Withheld> {
        let Some(stamp) = Stamp::at(place) else {
            self.mirror.set(place, None);
            self.update_copy(place);
            return Ok(());
        };
        let kind = FileType::from_raw_mode(stamp.mode);
        match self.mirror.get(place) {
            Some(Node::Folder(_)) if kind.is_dir() => return Ok(()),
            Some(Node::File { stamp: sent, .. } | Node::Symlink { stamp: sent, .. })
                if *sent == stamp =>
            {
                return Ok(());
            }
            _ => {}
        }
        let allowed = match self.territory.is_images(place) && !self.may_be_in_image(place, stamp) {
            true => Err(Withheld::Unlisted),
            false => self.privacy.check(place, stamp),
        };
        if let Err(Withheld::Unvouched) = allowed {
            self.wanted.insert(place.into());
            if matches!(self.mirror.get(place), Some(Node::Blank { stamp: shown, .. }) if *shown == stamp)
            {
                return allowed;
            }
        }
        let node = allowed.and_then(|()| match kind {
            FileType::Directory => Ok(Node::folder()),
            FileType::RegularFile if rustix::fs::access(place, Access::READ_OK).is_ok() => {
                let stored = self.stored.remove(place).filter(|it| {
                    it.stamp == stamp && it.proof.is_none_or(|it| it.holds(place.as_ref()))
                });
                if stored.is_none() && self.toolchain.is_some() && !place.ends_with(".o") {
                    self.unread.push(place.into());
                }
                Ok(Node::file(stamp, stored))
            }
            FileType::Symlink => {
                let target = fs::read_link(place).ok().and_then(|it| it.to_str().map(String::from));
                Ok(Node::Symlink { stamp, target: target.ok_or(Withheld::Unlisted)? })
            }
            _ => Err(Withheld::Unlisted),
        });
        self.mirror.set(place, node.as_ref().ok().cloned());
        self.update_copy(place);
        node.map(drop)
    }

    /// Whether a search of its parent goes on into `folder`.
    fn is_entered(&self, folder: &str, search: Search) -> bool {
        let (above, name) = paths::split(folder);
        let is_another_build = || {
            folder != self.build_folder
                && fs::exists(paths::join(folder, "build.ninja")).unwrap_or(true)
        };
        name != PYTHON_CACHE
            && (search == Search::Everything
                || !is_broad(above) && !name.starts_with('.') && !is_another_build())
    }

    fn search(&mut self, top: String, search: Search) {
        let mut unlisted = vec![top];
        while let Some(folder) = unlisted.pop() {
            if self.searched.get(&folder) >= Some(&search)
                || self.territory.is_images(&folder)
                || self.update(&folder).is_err()
            {
                continue;
            }
            // A folder that a step has yet to make is searched once that is missed.
            let Ok(entries) = fs::read_dir(&folder) else { continue };
            self.searched.insert(folder.clone(), search);
            for entry in entries.flatten() {
                let (Ok(name), Ok(kind)) = (entry.file_name().into_string(), entry.file_type())
                else {
                    continue;
                };
                let place = paths::join(&folder, &name);
                if kind.is_dir() {
                    unlisted.extend(self.is_entered(&place, search).then_some(place));
                } else if search == Search::Everything || is_source(&name) {
                    _ = if kind.is_symlink() { self.add(&place) } else { self.update(&place) };
                } else if kind.is_symlink() && self.is_entered(&place, search) {
                    // Projects link their folders of headers into one. A link may also lead far away.
                    let target = self.resolver.route(&place).end;
                    if let Some(project_folder) = self.home_of(&target)
                        && fs::metadata(&target).is_ok_and(|it| it.is_dir())
                        && paths::ancestors(&target)
                            .take_while(|it| *it != project_folder)
                            .all(|it| self.is_entered(it, search))
                        && self.add(&place).is_ok()
                    {
                        unlisted.push(target);
                    }
                }
            }
        }
    }
}

/// Whether a folder is likely to hold much that has nothing to do with the build.
fn is_broad(folder: &str) -> bool {
    has(BROAD, folder)
        || paths::parent(folder) == "/home"
        || HOME.as_ref().is_some_and(|home| is_within(home, folder))
}

fn is_script_by_name(path: &str) -> bool {
    has(SCRIPT_ENDINGS, paths::ending(path))
}

pub fn is_source(path: &str) -> bool {
    has(SOURCE_ENDINGS, paths::ending(path))
}
