//! Which of this machine's files the build file makes part of the project.

use std::{collections::BTreeSet, fs, path::Path, sync::LazyLock};

use ahash::AHashSet;
use kiln_command::commands_in;

use super::private::{is_private, is_private_file};
use crate::{
    error::{At, Error, Result},
    paths::{self, Resolver, is_within, parent},
    project::Project,
};

/// These come from the image, or from the sandbox.
const SYSTEM: [&str; 12] = [
    "/bin", "/dev", "/etc", "/lib", "/lib32", "/lib64", "/libx32", "/proc", "/run", "/sbin",
    "/sys", "/usr",
];
/// People keep projects in these, although they are among the system's folders.
const NOT_SYSTEM: [&str; 4] = ["/dev/shm", "/run/media", "/usr/local/src", "/usr/src"];
/// These hold more than one project.
const BROAD: [&str; 10] =
    ["/", "/home", "/media", "/mnt", "/opt", "/root", "/srv", "/tmp", "/var", "/var/tmp"];
/// So do these, in a home folder.
const PERSONAL: [&str; 7] =
    ["Desktop", "Documents", "Downloads", "Music", "Pictures", "Videos", "bin"];
/// A compiler or a linker searches the folder that follows one of these.
const SEARCH_FLAGS: [&str; 6] = ["-I", "-L", "-isystem", "-iquote", "-idirafter", "--sysroot"];

pub static HOME: LazyLock<Option<String>> =
    LazyLock::new(|| Some(std::env::home_dir()?.canonicalize().ok()?.to_str()?.into()));

pub fn is_system(place: &str) -> bool {
    let is_in = |folders: &[&str]| folders.iter().any(|it| is_within(place, it));
    is_in(&SYSTEM) && !is_in(&NOT_SYSTEM)
}

/// Whether a folder is likely to hold much that has nothing to do with the build.
pub fn is_broad(folder: &str) -> bool {
    let (above, name) = paths::split(folder);
    let is_home = |it| HOME.as_deref() == Some(it) || parent(it) == "/home";
    [&BROAD[..], &SYSTEM, &NOT_SYSTEM].iter().any(|it| it.contains(&folder))
        || is_home(folder)
        || HOME.as_ref().is_some_and(|home| is_within(home, folder))
        || is_home(above) && (name.starts_with('.') || PERSONAL.contains(&name))
}

#[derive(Clone, Default)]
pub struct Choice {
    /// Folders that are sent whole. Only the build folder may be inside another.
    pub folders: BTreeSet<String>,
    /// Files and symlinks outside those, which are sent without their neighbours.
    pub loose: BTreeSet<String>,
    /// Other folders that a path leaves again by `..`. Steps find them empty.
    pub passed: BTreeSet<String>,
    /// What `--dir` names.
    pub requested: BTreeSet<String>,
    /// All that the build file names in the project.
    pub named: BTreeSet<String>,
    pub outputs: BTreeSet<String>,
    /// How commands name each generator that is not the system's, and its place.
    generators: Vec<(String, String)>,
}

struct Chooser<'a> {
    build: &'a str,
    resolver: Resolver,
    choice: Choice,
    /// The ways through symlinks to all that is named.
    detours: Vec<paths::Route>,
    /// Each folder that a path leaves by `..`, with where that path ends.
    turns: BTreeSet<(String, String)>,
}

impl Choice {
    /// The choice does not depend on the targets, since results are reused only under an equal one.
    pub fn make(project: &Project, requested: &[String]) -> Result<Self> {
        let (build, manifest) = (&*project.folder, &project.manifest);
        let (resolver, choice) = (Resolver::new(build), Self::default());
        let mut chooser =
            Chooser { build, resolver, choice, detours: Vec::new(), turns: BTreeSet::new() };
        requested.iter().try_for_each(|it| chooser.add_requested(it))?;
        if is_broad(build) && !chooser.choice.has(build) {
            return Err(Error::Refused(format!(
                "all of {build} would be sent; build in a folder of its own, or add `--dir {build}`"
            )));
        }
        chooser.choice.folders.insert(build.into());
        let (generators, steps): (Vec<_>, Vec<_>) =
            project.steps().partition(|it| it.command.generator);
        let steps = Vec::from_iter(steps.into_iter().filter(|it| !it.edge.is_console()));
        let phony = manifest.edges().iter().filter(|it| it.is_phony());
        let inputs = steps.iter().map(|it| it.edge).chain(phony).flat_map(|it| it.inputs());
        AHashSet::from_iter(inputs).iter().for_each(|&&it| chooser.add_input(manifest.path(it)));
        steps.iter().flat_map(|it| it.files()).for_each(|it| chooser.add_output(it));
        let inputs = generators.iter().flat_map(|it| it.edge.inputs());
        inputs.for_each(|&it| chooser.add_generator_input(manifest.path(it)));
        generators.iter().for_each(|it| chooser.add_generator(&it.command.line));
        let texts = || steps.iter().flat_map(|it| [&*it.command.line, it.response()]);
        // A shell's word may be one path with odd characters, or hold several.
        let whole = texts().filter_map(commands_in).flatten().flat_map(|words| {
            let searched = path_words(words.iter().map(String::as_str)).filter(|it| it.1);
            Vec::from_iter(searched.map(|it| it.0.to_owned()))
        });
        AHashSet::from_iter(whole).iter().for_each(|it| chooser.add_word((it, true)));
        let words = texts().flat_map(|it| path_words(paths::words(it)));
        AHashSet::from_iter(words).into_iter().for_each(|it| chooser.add_word(it));
        Ok(chooser.finish())
    }

    /// Whether a command calls a generator that is not sent.
    pub fn lacks_program_of(&self, command: &str) -> bool {
        self.generators
            .iter()
            .any(|(word, place)| !self.has(place) && paths::words(command).any(|it| it == word))
    }

    /// Whether it is among what is sent, unless it is withheld.
    pub fn has(&self, place: &str) -> bool {
        self.loose.contains(place) || paths::ancestors(place).any(|it| self.folders.contains(it))
    }
}

/// The words of a command that could lead out of the build folder, each with whether it is searched.
fn path_words<'a>(words: impl Iterator<Item = &'a str>) -> impl Iterator<Item = (&'a str, bool)> {
    let mut last = "";
    let words = words.map(move |word| {
        let follows_flag = SEARCH_FLAGS.contains(&std::mem::replace(&mut last, word));
        let after_flag = SEARCH_FLAGS.iter().find_map(|flag| word.strip_prefix(flag));
        (
            after_flag.map_or(word, |it| it.trim_start_matches('=')),
            follows_flag || after_flag.is_some(),
        )
    });
    words.filter(|(word, _)| word.starts_with('/') || is_within(word, ".."))
}

impl Chooser<'_> {
    fn follow(&mut self, path: &str) -> String {
        let route = self.resolver.route(path);
        self.detours.extend((!route.links.is_empty()).then(|| route.clone()));
        for (len, _) in path.match_indices("/..").filter(|it| !path[..it.0].ends_with("..")) {
            self.turns.insert((self.resolver.route(&path[..len]).end, route.end.clone()));
        }
        route.end
    }

    fn add(&mut self, place: String, is_folder: bool) {
        self.choice.named.insert(place.clone());
        if is_folder { &mut self.choice.folders } else { &mut self.choice.loose }.insert(place);
    }

    fn add_requested(&mut self, path: &str) -> Result<()> {
        let place = self.follow(path);
        self.choice.requested.insert(place.clone());
        self.add(place, fs::metadata(path).at(path)?.is_dir());
        Ok(())
    }

    /// Its neighbours go too, since it may include them.
    fn add_input(&mut self, path: &str) {
        for place in [self.resolver.place(path), self.follow(path)] {
            if is_system(&place) && path.starts_with('/') && !self.is_near(&place) {
                continue;
            }
            if !is_within(&place, self.build) && !self.choice.named.contains(&place) {
                self.add_with_neighbours(place);
            }
        }
    }

    fn add_with_neighbours(&mut self, place: String) {
        let metadata = fs::metadata(&place).ok();
        let is_folder = metadata.as_ref().is_some_and(|it| it.is_dir());
        let folder = if is_folder { self.follow(&place) } else { parent(&place).into() };
        self.choice.named.insert(place.clone());
        if !is_broad(&folder) {
            self.choice.folders.insert(folder);
        } else if metadata.is_some_and(|it| it.is_file()) {
            self.choice.loose.insert(place);
        }
    }

    /// An output with an absolute path outside the project is being installed.
    fn add_output(&mut self, path: &str) {
        let whole = paths::join(self.build, path);
        let (folder, place) = (self.follow(parent(&whole)), self.resolver.place(path));
        if !path.starts_with('/') && !is_broad(&folder) {
            self.choice.folders.insert(folder);
        }
        self.choice.outputs.insert(place);
    }

    /// A `CMakeLists.txt` above some sources marks the top of a project. The generator's own
    /// modules are above none.
    fn add_generator_input(&mut self, path: &str) {
        let place = self.follow(path);
        let folder = parent(&place);
        let is_above = paths::has_any_within(&self.choice.named, folder) || self.is_near(folder);
        if is_above && !is_broad(folder) && !is_system(folder) {
            self.choice.folders.insert(folder.into());
        }
    }

    /// Steps call their generator for chores such as copying. CMake needs only its own folders for that.
    fn add_generator(&mut self, command: &str) {
        let Some(word) = paths::words(command).next().filter(|it| it.starts_with('/')) else {
            return;
        };
        let program = self.follow(word);
        match program.strip_suffix("/bin/cmake") {
            _ if is_system(&program) => {}
            Some(prefix) => {
                let shared = ["share", "doc"].map(|it| fs::read_dir(paths::join(prefix, it)));
                let shared = shared.into_iter().flatten().flatten().flatten();
                for folder in
                    shared.filter(|it| it.file_name().as_encoded_bytes().starts_with(b"cmake"))
                {
                    self.add_input(&folder.path().to_string_lossy());
                }
                self.add(program, false);
            }
            None => self.choice.generators.push((word.into(), program)),
        }
    }

    /// A command may name any path, so only those in the project count, and those that are searched.
    fn add_word(&mut self, (word, is_searched): (&str, bool)) {
        let place = self.follow(word);
        let is_wanted = is_searched && !is_system(&place) || self.is_near(&place);
        let is_wanted = is_wanted || !word.starts_with('/') && !place.contains("/.");
        let metadata = fs::metadata(&place).ok();
        match metadata.filter(|it| it.is_file() || it.is_dir() && !is_broad(&place)) {
            Some(metadata) if is_wanted => self.add(place, metadata.is_dir()),
            _ => _ = self.choice.named.insert(place),
        }
    }

    /// Whether a folder that could be one project holds both `place` and the build folder.
    fn is_near(&self, place: &str) -> bool {
        let shared = paths::ancestors(self.build).find(|it| is_within(place, it));
        shared.is_some_and(|it| !is_broad(it))
    }

    fn finish(self) -> Choice {
        let Self { build, mut choice, detours, turns, .. } = self;
        // A scan leaves out what is private, but not if it begins there.
        let is_open = |place: &String| {
            let is_vouched = |it: &&str| choice.requested.contains(*it) || is_within(build, it);
            let mut unvouched = paths::ancestors(place).take_while(|it| !is_vouched(it));
            !unvouched.any(|it| is_private(it, it != place || Path::new(it).is_dir()))
        };
        choice.folders.retain(is_open);
        choice
            .loose
            .retain(|it| is_open(it) && (choice.requested.contains(it) || !is_private_file(it)));
        for route in detours {
            if choice.has(&route.end) || is_system(&route.end) {
                choice.loose.extend(route.links.into_iter().filter(|it| !is_system(it)));
            }
        }
        let all = choice.folders.clone();
        let is_outermost =
            |place: &str| !paths::ancestors(place).skip(1).any(|it| all.contains(it));
        choice.folders.retain(|it| it == build || is_outermost(it));
        choice.loose.retain(|it| is_outermost(it));
        let is_lacking = |it: &str| {
            let is_above =
                [&choice.folders, &choice.loose].iter().any(|all| paths::has_any_within(all, it));
            !is_above && !choice.has(it) && !is_system(it) && Path::new(it).is_dir()
        };
        let turns = turns.into_iter().filter(|(folder, end)| choice.has(end) && is_lacking(folder));
        choice.passed = turns.map(|it| it.0).collect();
        choice
    }
}
