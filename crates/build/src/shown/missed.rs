//! Tells when a step looked for something that this machine has, and that was not sent.
//!
//! The sandbox reports only the first name of a path that is missing. Tools look in passing for the
//! system's settings, and in folders such as `/home`. So a miss there counts only if the step's
//! command, a script that it read or its error message spells out a path below it that exists.

use std::{collections::BTreeSet, fmt, fs, os::unix::fs::MetadataExt, path::Path};

use rustix::fs::{Access, access};

use super::{
    REPOSITORIES, Shown, Withheld,
    choose::{HOME, is_broad, is_system},
};
use crate::{
    disk::PYTHON_CACHE,
    environment::{SEARCH_MARKER, find_program, local_libraries},
    paths::{self, Resolver, has_any_within, is_within},
};

const SCRIPT_ENDINGS: [&str; 11] =
    ["awk", "bash", "cmake", "js", "lua", "mk", "pl", "pm", "py", "rb", "sh"];
/// A larger file is taken for a compiled program.
const MAX_SCRIPT_BYTES: u64 = 4 << 20;

/// Something that a step would have found on this machine.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Miss {
    pub place: String,
    pub why: Option<Withheld>,
    /// Whether it counts only if the step names something below it.
    pub is_vague: bool,
}

pub type Misses = BTreeSet<Miss>;

impl Shown {
    /// What it means that a step found nothing at `place`.
    pub fn miss_at(&self, place: &str) -> Option<Miss> {
        let (folder, name) = paths::split(place);
        if folder == SEARCH_MARKER {
            return self.missed_program(name);
        }
        let why = self.withheld.read().get(place).copied();
        if why.is_none() && (self.is_shown(place) || fs::symlink_metadata(place).is_err()) {
            return None;
        }
        let is_vague = why.is_none()
            && !is_private_installation(place)
            && (is_system(place) || is_broad(place) && is_folder(place));
        let why = why.or(REPOSITORIES.contains(&name).then_some(Withheld::Repository));
        Some(Miss { place: place.into(), why, is_vague })
    }

    /// The first thing that a step did not see when it listed `folder`.
    pub fn miss_in(&self, folder: &str, names: &[String]) -> Option<Miss> {
        if !self.choice.has(folder) && (is_broad(folder) || is_system(folder)) {
            return None;
        }
        // Patterns pass over hidden names.
        let names = names.iter().filter(|it| !it.starts_with('.'));
        let mut misses = names.filter_map(|name| self.miss_at(&paths::join(folder, name)));
        misses.find(|it| matches!(it.why, None | Some(Withheld::Ignored)))
    }

    /// Replaces each vague miss with the paths below it that are among `words`.
    pub fn sharpen<'a>(&self, misses: Misses, words: impl Iterator<Item = &'a str>) -> Misses {
        let (vague, mut sharp): (Misses, Misses) = misses.into_iter().partition(|it| it.is_vague);
        let mut resolver = Resolver::new(&self.build_folder);
        for word in words {
            // A step's home folder is not the user's.
            let in_home = ["~/", "$HOME/", "${HOME}/"].iter().find_map(|it| word.strip_prefix(it));
            let is_missed = |place: &str| {
                self.is_scratch(place) || vague.iter().any(|it| is_within(place, &it.place))
            };
            let place = match HOME.as_ref().zip(in_home) {
                Some((home, rest)) => paths::join(home, rest),
                None if word.starts_with("../") && !vague.is_empty() => resolver.place(word),
                None if is_missed(word) => word.into(),
                None => continue,
            };
            if (is_missed(&place) || in_home.is_some() && !self.choice.has(&place))
                && Path::new(&place).exists()
            {
                sharp.insert(Miss { place, why: None, is_vague: false });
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
        let leads_to_sent =
            || [&self.choice.folders, &self.choice.loose].map(|it| has_any_within(it, place));
        // Another image is meant to differ from this machine.
        self.choice.has(place)
            || !self.has_own_image && is_system(place)
            || leads_to_sent().contains(&true)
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
        Some(Miss { place: paths::parent(&place).into(), why: None, is_vague: false })
    }

    fn missed_program(&self, name: &str) -> Option<Miss> {
        let place = find_program(name).filter(|it| !is_system(it) && !self.choice.has(it))?;
        self.has_own_image.then_some(Miss { place, why: None, is_vague: false })
    }
}

/// The words of a script that could lead out of the project. Other files have none.
pub fn paths_in_script(place: &str, is_executable: bool) -> Vec<String> {
    let ending = paths::split(place).1.rsplit_once('.').map(|it| it.1);
    let is_script = (is_executable || ending.is_none_or(|it| SCRIPT_ENDINGS.contains(&it)))
        && fs::metadata(place).is_ok_and(|it| it.is_file() && it.len() <= MAX_SCRIPT_BYTES);
    let text = is_script.then(|| fs::read_to_string(place).ok()).flatten().unwrap_or_default();
    let code = text.lines().filter(|it| !it.trim_start().starts_with('#'));
    let words = code.flat_map(paths::words).map(|it| it.trim_end_matches('/'));
    words
        .filter(|it| it.starts_with(['/', '~', '$', '.']) && it.contains('/'))
        .map(String::from)
        .collect()
}

/// Whether a capture leaves this out of `/usr` because not everyone may read it.
fn is_private_installation(place: &str) -> bool {
    is_within(place, "/usr")
        && !place.contains(PYTHON_CACHE)
        && fs::symlink_metadata(place).is_ok_and(|it| it.mode() & 0o004 == 0)
        && access(place, Access::READ_OK).is_ok()
}

fn is_folder(place: &str) -> bool {
    Path::new(place).is_dir()
}

/// Completes "it looked for ...".
impl fmt::Display for Miss {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let place = &*self.place;
        let why = match self.why {
            None | Some(Withheld::Unexpected) => "",
            Some(Withheld::Ignored) => ", because a .kilnignore names it",
            Some(Withheld::Private | Withheld::Repository) => ", because it may be private",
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
