//! Tells when a step looked for something that this machine has, and that was not sent.
//!
//! The sandbox reports only the first name of a path that is missing, which may be `/home`. So paths
//! below it that the step's command, a script that it read or its error message spells out take its
//! place. What tools read in passing counts only if it is spelled out.

use std::{collections::BTreeSet, fmt, fs, os::unix::fs::MetadataExt, path::Path};

use rustix::fs::{Access, access};

use super::{
    REPOSITORIES, Shown, Withheld,
    choose::{HOME, is_broad, is_system},
    in_users_home,
    private::{is_private, is_private_file},
    repository::parts_of,
};
use crate::{
    environment::{SEARCH_MARKER, find_program, local_libraries},
    listing::Entry,
    paths::{self, Resolver, is_within},
};

const SCRIPT_ENDINGS: [&str; 11] =
    ["awk", "bash", "cmake", "js", "lua", "mk", "pl", "pm", "py", "rb", "sh"];
/// Git reads these as part of every repository, and even where there is none.
const GIT_SETTINGS: [&str; 3] = ["/.gitconfig", "/.config/git", "/etc/gitconfig"];
/// A larger file is taken for a compiled program.
const MAX_SCRIPT_BYTES: u64 = 4 << 20;

/// Something that a step would have found on this machine.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Miss {
    pub place: String,
    pub why: Option<Withheld>,
    kind: Kind,
    /// For a compile, it is [`Kind::InPassing`].
    is_compilers: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Exact,
    /// A program or a folder of libraries that a search path leads to.
    Tool,
    /// The step wanted something in this folder, which holds much else.
    Broad,
    /// It counts only if the step names it, or something below it.
    InPassing,
}

pub type Misses = BTreeSet<Miss>;

impl Miss {
    fn new(place: String, why: Option<Withheld>, kind: Kind) -> Self {
        Self { place, why, kind, is_compilers: false }
    }

    /// Whether it is likely to be a tool's installation, and no data.
    pub fn is_installation(&self) -> bool {
        self.kind == Kind::Tool || self.why.is_none() && self.place.contains("/.local/lib/")
    }

    /// If it is of a repository, the places that a step which asks that for its version depends on.
    pub fn repository_parts(&self) -> Vec<String> {
        match self.why {
            Some(Withheld::Repository) if is_folder(&self.place) => parts_of(&self.place),
            // A worktree or a submodule has a file that says where its repository is.
            Some(Withheld::Repository) => {
                let own = folder_named_in(&self.place, "gitdir: ");
                let common =
                    own.as_ref().and_then(|it| folder_named_in(&paths::join(it, "commondir"), ""));
                own.into_iter()
                    .chain(common)
                    .flat_map(|it| parts_of(&it))
                    .chain([self.place.clone()])
                    .collect()
            }
            _ => Vec::new(),
        }
    }

    /// Whether what a step makes with it may be private. The step spells out the files in `named`,
    /// and may read those in `guessed`.
    pub fn may_be_secret(&self, named: &BTreeSet<String>, guessed: &[String]) -> bool {
        let is_inside = |it: &&String| is_within(it, &self.place);
        let is_secret = |place: &String| {
            let mut below = paths::ancestors(place).take_while(|it| is_within(it, &self.place));
            below.any(|it| is_private(it, is_folder(it)) && !it.ends_with("/.git"))
                || is_private_file(place)
        };
        let is_program = |it| fs::metadata(it).is_ok_and(|it| it.mode() & 0o100 != 0);
        let is_named = named.iter().any(|it| is_inside(&it));
        let is_tool = self.kind == Kind::Tool || named.iter().filter(is_inside).any(is_program);
        self.why.is_some_and(Withheld::is_secret)
            || guessed.iter().filter(is_inside).any(is_secret)
            || self.why.is_none() && !is_tool && is_personal(&self.place, is_named)
    }
}

impl Shown {
    /// What it means that a step found nothing at `path`.
    pub fn miss_at(&self, path: &str) -> Option<Miss> {
        match (paths::split(path), self.blank_at(path)) {
            ((SEARCH_MARKER, name), _) => self.missed_program(name),
            (_, Some(blank)) => fs::symlink_metadata(path).ok().and(self.lack_of(blank)),
            _ => self.lack_of(path),
        }
    }

    /// What it means that a step read or listed `place`, if that is a blank.
    pub fn blank_opened(&self, place: &str) -> Option<Miss> {
        let miss = self.lack_of(self.blank_at(place)?)?;
        // Git does not list its folder. A step that does may copy the tokens in it.
        let is_copied = miss.why == Some(Withheld::Repository) && is_folder(place);
        Some(Miss { why: if is_copied { Some(Withheld::Private) } else { miss.why }, ..miss })
    }

    /// The blanks that a change to `place` was made to, instead of the real things.
    pub fn blanks_changed(&self, place: &str, is_removed: bool) -> Misses {
        let blanks = self.blanks.read();
        let below = blanks.range(paths::join(place, "")..);
        let below = below.take_while(|it| is_removed && is_within(it, place));
        blanks.get(place).into_iter().chain(below).filter_map(|it| self.lack_of(it)).collect()
    }

    /// What this machine has at `path`, if that was not sent.
    fn lack_of(&self, path: &str) -> Option<Miss> {
        let name = paths::split(path).1;
        let why = self.withheld.read().get(path).copied();
        if why.is_some() {
            return Some(Miss::new(path.into(), why, Kind::Exact));
        }
        let place = in_users_home(path).or_else(|| (!self.is_shown(path)).then(|| path.into()))?;
        fs::symlink_metadata(&place).ok()?;
        let is_folder = is_folder(&place);
        let may_use = access(&place, if is_folder { Access::EXEC_OK } else { Access::READ_OK });
        let kind = match may_use.is_ok() && !self.is_read_in_passing(path) {
            false => Kind::InPassing,
            true if is_folder && is_broad(&place) => Kind::Broad,
            true => Kind::Exact,
        };
        let is_gits = GIT_SETTINGS.iter().any(|it| place.ends_with(it));
        let why = (is_gits || REPOSITORIES.contains(&name)).then_some(Withheld::Repository);
        let why = why
            .or((is_private(&place, is_folder) || is_private_file(&place))
                .then_some(Withheld::Private));
        Some(Miss { place, why, kind, is_compilers: self.is_read_by_compilers(path) })
    }

    /// What a step did not see when it listed `folder`, which has these names here.
    pub fn misses_in(&self, folder: &str, names: &[Entry]) -> Vec<Miss> {
        let is_sent = self.choice.has(folder);
        // Programs list these to find their own parts, and compilers list `/opt` too.
        let has_tools = is_within(folder, "/usr") && self.stand_ins().all(|it| it != folder)
            || folder == "/opt" && !self.has_own_image;
        let counts = |it: &String| {
            (is_sent || !is_captured(it) && (!has_tools || self.is_beside_project(it)))
                && self.blank_at(it).is_none()
        };
        let paths = names.iter().map(|name| paths::join(folder, name)).filter(counts);
        let misses = paths.filter_map(|it| self.lack_of(&it));
        let misses = misses.filter(|it| it.kind != Kind::InPassing);
        misses
            .map(|it| Miss {
                kind: Kind::Exact,
                is_compilers: it.is_compilers || folder == "/opt",
                ..it
            })
            .collect()
    }

    /// Replaces each vague miss with the paths below it that are among `words`.
    pub fn sharpen<'a>(
        &self,
        misses: Misses,
        words: impl Iterator<Item = &'a str>,
        is_compile: bool,
    ) -> Misses {
        let misses = misses.into_iter().map(|it| match is_compile && it.is_compilers {
            true => Miss { kind: Kind::InPassing, ..it },
            false => it,
        });
        let (mut sharp, vague): (Misses, Misses) =
            misses.partition(|it| matches!(it.kind, Kind::Exact | Kind::Tool));
        let mut resolver = Resolver::new(&self.build_folder);
        let is_missed = |place: &str| {
            self.is_scratch(place) || vague.iter().any(|it| is_within(place, &it.place))
        };
        for word in words {
            let place = match expand_home(word) {
                Some(place) => place,
                None if word.starts_with("../") && !vague.is_empty() => resolver.place(word),
                None if is_missed(word) => word.into(),
                None => continue,
            };
            if is_missed(&place) && Path::new(&place).exists() {
                sharp.insert(Miss::new(place, None, Kind::Exact));
            }
        }
        for miss in vague.into_iter().filter(|it| it.kind == Kind::Broad) {
            if !sharp.iter().any(|it| is_within(&it.place, &miss.place)) {
                sharp.insert(miss);
            }
        }
        sharp
    }

    /// The folders of a search path that steps can see.
    pub fn visible_path<'a>(&self, path: &'a [String]) -> Vec<&'a str> {
        let mut resolver = Resolver::new(&self.build_folder);
        let mut is_visible = |it: &str| {
            let place = resolver.route(it).end;
            self.choice.has(&place) || is_system(&place) && (!self.has_own_image || is_folder(it))
        };
        path.iter().map(String::as_str).filter(|it| is_visible(it)).collect()
    }

    pub(super) fn is_shown(&self, place: &str) -> bool {
        self.choice.has(place) || self.is_other_images(place) || self.leads_to_sent(place)
    }

    /// The library that a program here would have loaded in place of the system's at `place`.
    pub fn missed_library(&self, place: &str) -> Option<Miss> {
        let name = paths::split(place).1;
        if !(self.has_own_image && name.contains(".so.") && is_system(place)) {
            return None;
        }
        let mut resolver = Resolver::new(&self.build_folder);
        let mut places =
            local_libraries().into_iter().map(|it| resolver.place(&paths::join(&it, name)));
        let place = places.find(|it| Path::new(it).exists());
        let place = place.filter(|it| !is_system(it) && !self.choice.has(it))?;
        Some(Miss::new(paths::parent(&place).into(), None, Kind::Tool))
    }

    fn missed_program(&self, name: &str) -> Option<Miss> {
        let place = find_program(name).filter(|it| !is_system(it) && !self.choice.has(it))?;
        self.has_own_image.then_some(Miss::new(place, None, Kind::Tool))
    }
}

pub fn script_ending(place: &str) -> Option<&str> {
    place.rsplit_once('.').map(|it| it.1).filter(|it| SCRIPT_ENDINGS.contains(it))
}

/// Empty for a file that is no script.
pub fn script_text(place: &str, is_executable: bool) -> String {
    let has_no_ending = !paths::split(place).1.contains('.');
    let is_script = (is_executable || has_no_ending || script_ending(place).is_some())
        && fs::metadata(place).is_ok_and(|it| it.is_file() && it.len() <= MAX_SCRIPT_BYTES);
    is_script.then(|| fs::read_to_string(place).ok()).flatten().unwrap_or_default()
}

/// The words of a script that could lead out of the project. Other files have none.
pub fn paths_in_script(place: &str, is_executable: bool) -> Vec<String> {
    let text = script_text(place, is_executable);
    let code = text.lines().filter(|it| !it.trim_start().starts_with('#'));
    let words = code.flat_map(paths::words).map(|it| it.trim_end_matches('/'));
    words
        .filter(|it| it.starts_with(['/', '~', '$', '.']) && it.contains('/'))
        .map(String::from)
        .collect()
}

/// The files that these words name. A step that gave up early has not looked at them all.
pub fn named_files<'a>(words: impl Iterator<Item = &'a str>, folder: &str) -> BTreeSet<String> {
    let mut resolver = Resolver::new(folder);
    let places = words.map(|it| resolver.place(expand_home(it).as_deref().unwrap_or(it)));
    places.filter(|it| !is_system(it) && Path::new(it).is_file()).collect()
}

/// The path that a shell would make of a word, if that begins with the home folder.
fn expand_home(word: &str) -> Option<String> {
    let rest = ["~/", "$HOME/", "${HOME}/"].iter().find_map(|it| word.strip_prefix(it))?;
    Some(paths::join(HOME.as_ref()?, rest))
}

/// Whether it is in the home folder. Tools find their own files in the hidden folders there, so most
/// of those count only if the step names the place.
fn is_personal(place: &str, is_named: bool) -> bool {
    let top = paths::ancestors(place).find(|it| HOME.as_deref() == Some(paths::parent(it)));
    top.is_some_and(|top| {
        let name = paths::split(top).1;
        let is_for_tools = name == ".config" || name.starts_with('.') && !is_private(top, true);
        is_named || !is_for_tools || !is_folder(top)
    })
}

/// The folder whose path follows `label` in a file.
fn folder_named_in(file: &str, label: &str) -> Option<String> {
    let text = fs::read_to_string(file).ok()?;
    Some(Resolver::new(paths::parent(file)).route(text.strip_prefix(label)?.trim_end()).end)
}

fn is_captured(place: &str) -> bool {
    let includes = |it| kiln_image::capture::includes(place[1..].as_ref(), &it);
    fs::symlink_metadata(place).is_ok_and(includes)
}

fn is_folder(place: &str) -> bool {
    Path::new(place).is_dir()
}

/// Completes "it looked for ...".
impl fmt::Display for Miss {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let place = &*self.place;
        if self.kind == Kind::Broad && !place.contains("/.") {
            return write!(f, "something in {place}, which was not sent; add that with `--dir`");
        }
        let why = match self.why {
            None | Some(Withheld::Unexpected | Withheld::Unasked) => "",
            Some(Withheld::Ignored) => ", because a .kilnignore names it",
            Some(Withheld::Private | Withheld::Repository) => ", because it may be private",
            Some(Withheld::Derived) => ", because it was made from what may be private",
            Some(Withheld::Unwatched) => ", because Ninja may have made it from what is private",
            Some(Withheld::OtherBuild) => ", because it is another build folder",
            Some(Withheld::Unreadable) => {
                return write!(
                    f,
                    "{place}, which cannot be sent, as it is no file that you may read"
                );
            }
        };
        // A program usually needs the rest of its installation.
        let (prefix, folder_name) = paths::split(paths::parent(place));
        let added = if folder_name == "bin" && !is_broad(prefix) { prefix } else { place };
        let is_plain = added.chars().all(|it| it.is_alphanumeric() || "/._-+".contains(it));
        let added =
            if is_plain { added.into() } else { format!("'{}'", added.replace('\'', r"'\''")) };
        write!(f, "{place}, which exists here but was not sent{why}; add it with `--dir {added}`")
    }
}
