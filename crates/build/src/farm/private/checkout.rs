//! What Git says about the files of one checkout.

use std::{
    cell::OnceCell,
    collections::BTreeSet,
    fs,
    io::{Seek, Write},
    process::{Command, Stdio},
};

use ahash::AHashSet;
use aho_corasick::AhoCorasick;
use rayon::prelude::*;

use crate::farm::{
    list::{is_script_by_name, is_source},
    mirror::{Stamp, TICK_NS, now_ns},
    paths,
};

/// A hook has these set, and they would lead Git to another checkout.
const REDIRECTIONS: [&str; 4] = ["GIT_COMMON_DIR", "GIT_DIR", "GIT_INDEX_FILE", "GIT_WORK_TREE"];
/// With sources and scripts, these are the files that can include another, or have it made.
const BUILD_ENDINGS: &str = "build gn gni in ninja";

/// All paths are places.
pub struct Checkout {
    top: String,
    tracked: BTreeSet<String>,
    /// The tracked files whose changes Git has been told to overlook.
    overlooked: AHashSet<String>,
    /// These take longer, and are needed only for a file that is in doubt.
    status: OnceCell<Status>,
    expected: OnceCell<AHashSet<String>>,
}

/// How the checkout differs from its last commit.
#[derive(Default)]
struct Status {
    /// A file that has not changed since this time is as the status says. It is 0 if Git failed.
    asked_ns: i64,
    added: AHashSet<String>,
    edited: AHashSet<String>,
    /// The files that Git neither tracks nor ignores.
    untracked: BTreeSet<String>,
}

impl Checkout {
    /// `None` unless `top` is the top of a checkout that Git can read.
    pub fn open(top: &str) -> Option<Self> {
        Stamp::at(&paths::join(top, ".git"))?;
        let (mut tracked, mut overlooked) = (Vec::new(), AHashSet::new());
        for (tag, place) in rows(top, &git(top, "ls-files -z -v", Stdio::null())?, 2) {
            if tag == "S " || tag.starts_with(char::is_lowercase) {
                overlooked.insert(place.clone());
            }
            tracked.push(place);
        }
        let (status, expected) = Default::default();
        Some(Self {
            top: top.into(),
            tracked: tracked.into_iter().collect(),
            overlooked,
            status,
            expected,
        })
    }

    pub fn tracks(&self, place: &str) -> bool {
        self.tracked.contains(place) && !self.overlooked.contains(place)
    }

    pub fn tracks_below(&self, folder: &str) -> bool {
        has_below(&self.tracked, folder)
    }

    /// Whether a tracked file has the bytes of the last commit.
    pub fn is_committed(&self, place: &str, stamp: Stamp) -> bool {
        let Status { asked_ns, added, edited, .. } = self.status();
        stamp.changed_ns < *asked_ns && !added.contains(place) && !edited.contains(place)
    }

    /// Whether Git neither tracks nor ignores this file.
    pub fn is_untracked(&self, place: &str) -> bool {
        self.status().untracked.contains(place)
    }

    pub fn has_untracked_below(&self, folder: &str) -> bool {
        has_below(&self.status().untracked, folder)
    }

    /// Whether the last commit has the name of this untracked file. It then expects something to make the file.
    pub fn expects(&self, place: &str) -> bool {
        self.expected.get_or_init(|| self.find_expected()).contains(paths::split(place).1)
    }

    fn status(&self) -> &Status {
        self.status.get_or_init(|| {
            let asked_ns = now_ns() - TICK_NS;
            let ask =
                "status --porcelain -z --untracked-files=all --no-renames --ignore-submodules=all";
            let Some(answer) = git(&self.top, ask, Stdio::null()) else { return Status::default() };
            let mut status = Status { asked_ns, ..Status::default() };
            for (tag, place) in rows(&self.top, &answer, 3) {
                match &*tag {
                    "?? " => status.untracked.insert(place),
                    _ if tag.contains('A') => status.added.insert(place),
                    _ => status.edited.insert(place),
                };
            }
            status
        })
    }

    fn find_expected(&self) -> AHashSet<String> {
        let Status { added, edited, untracked, .. } = self.status();
        let names = BTreeSet::from_iter(untracked.iter().map(|it| paths::split(it).1.to_owned()));
        let names = Vec::from_iter(names.into_iter().filter(|it| !it.is_empty()));
        let edited_texts = self.committed_texts(edited.iter().filter(|it| can_name_files(it)));
        let (Ok(finder), Some(edited_texts)) = (AhoCorasick::new(&names), edited_texts) else {
            return names.into_iter().collect();
        };
        let find = |text: &[u8]| {
            let is_in_name = |it: &u8| it.is_ascii_alphanumeric() || b"_-".contains(it);
            let whole = finder.find_overlapping_iter(text).filter(|it| {
                !text[..it.start()].last().is_some_and(is_in_name)
                    && !text.get(it.end()).is_some_and(is_in_name)
            });
            BTreeSet::from_iter(whole.map(|it| it.pattern()))
        };
        // To read the other files from the disk is many times quicker than to have Git unpack them.
        let unchanged = self.tracked.par_iter().filter(|it| {
            can_name_files(it)
                && !added.contains(*it)
                && !edited.contains(*it)
                && fs::symlink_metadata(it).is_ok_and(|it| it.is_file())
        });
        let found: BTreeSet<_> =
            unchanged.flat_map_iter(|it| find(&fs::read(it).unwrap_or_default())).collect();
        found.union(&find(&edited_texts)).map(|&it| names[it].clone()).collect()
    }

    /// What these files have in the last commit, one after another.
    fn committed_texts<'a>(&self, places: impl Iterator<Item = &'a String>) -> Option<Vec<u8>> {
        let line = |it: &String| format!("HEAD:{}\n", it[self.top.len()..].trim_start_matches('/'));
        let mut list = tempfile::tempfile().ok()?;
        list.write_all(String::from_iter(places.map(line)).as_bytes()).ok()?;
        list.rewind().ok()?;
        git(&self.top, "cat-file --batch", list.into())
    }
}

fn can_name_files(place: &str) -> bool {
    is_source(place)
        || is_script_by_name(place)
        || paths::has(BUILD_ENDINGS, paths::ending(place))
        || place.ends_with("/CMakeLists.txt")
}

fn has_below(places: &BTreeSet<String>, folder: &str) -> bool {
    let start = format!("{folder}/");
    places.range(start.clone()..).next().is_some_and(|it| it.starts_with(&start))
}

/// Splits Git's answer into the tag of each row, and the place that follows it.
fn rows(top: &str, answer: &[u8], tag_bytes: usize) -> impl Iterator<Item = (String, String)> {
    let rows = answer.split(|&it| it == 0).filter_map(|it| str::from_utf8(it).ok());
    let rows = rows.filter_map(move |it| it.split_at_checked(tag_bytes));
    rows.map(move |(tag, path)| (tag.into(), paths::join(top, path)))
}

/// It writes nothing, and looks at no checkout above `top`.
fn git(top: &str, args: &str, stdin: Stdio) -> Option<Vec<u8>> {
    let mut command = Command::new("git");
    command.arg("--no-optional-locks").args(args.split(' ')).current_dir(top).stdin(stdin);
    command.env("GIT_CEILING_DIRECTORIES", paths::parent(top));
    REDIRECTIONS.into_iter().for_each(|it| _ = command.env_remove(it));
    command.output().ok().filter(|it| it.status.success()).map(|it| it.stdout)
}
