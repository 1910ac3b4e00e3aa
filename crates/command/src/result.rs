//! A command's result.

use std::{
    collections::HashSet,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use crate::HandleIndex;

/// What a command gives back, in which `B` stands for a blob and `T` for a tree.
#[derive(Serialize, Deserialize)]
pub struct CommandResult<B, T = B> {
    /// `None` if the command tried to read standard input, and that had been withheld.
    pub code: Option<u32>,
    /// Its standard output.
    pub stdout: B,
    /// Its standard error.
    pub stderr: B,
    /// What it made or changed.
    pub files: T,
    /// What it moved out of its mounts: each new path and then the old one, each followed by a NUL.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub moves: Option<B>,
    /// Whether it may have seen a file's time. A client of format 10 then runs it again with real ones.
    #[serde(default)]
    pub compares_times: bool,
    /// The paths that a native command removed, if there are any, each followed by a NUL.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub removed: Option<B>,
    /// What a native command looked at, if that was asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub observed: Option<B>,
    /// For a client of format 9, in place of tables among the files: the paths of each file that has
    /// several. A NUL follows each path, and another follows each file's last.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hard_links: Option<B>,
    /// Where a native command left the position in its input, if that was said to be a file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stdin_offset: Option<u64>,
    /// The [`LeftMode::row`] of each file and folder that a native command left with another mode than
    /// its umask gives, or than it found there.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub modes: Option<B>,
    /// Whether it is known to have left no data in its scratch folders, which no result keeps. A WASI
    /// program's result says so only if it lists removals, and that of a node of format 10 never does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_empty_scratch: bool,
    /// If it is known to have left data there: the mounted paths that it may have read or moved, each
    /// followed by a NUL.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scratch_sources: Option<B>,
    /// The path of a FIFO that it left outside those folders. No tree can hold one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fifo: Option<String>,
    /// With `lists_times`: a `LeftTime::row` and a NUL for each thing that it left, if any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub times: Option<B>,
    /// Likewise the paths of the inputs that it may have written into, as opposed to replacing them.
    /// A native command's list also has the new paths of those that it moved or linked.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub edited: Option<B>,
    /// Likewise the paths of the inputs whose extended attributes a native command asked for, as `cp -a` does,
    /// unless it changed them or something in them. It was told that they have none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub attributes_listed: Option<B>,
}

/// What a command left in its scratch folders, which ended with it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum LeftInScratch {
    /// At most empty files and folders.
    #[default]
    Nothing,
    /// Data that may derive from what was mounted at these paths, or below them.
    DataFrom(HashSet<PathBuf>),
    /// Its node did not say.
    Unknown,
}

impl LeftInScratch {
    /// Reads [`CommandResult::has_empty_scratch`] and [`CommandResult::scratch_sources`].
    pub fn new(is_empty: bool, sources: Option<&str>) -> Self {
        match sources {
            Some(paths) => Self::DataFrom(paths.split_terminator('\0').map(Into::into).collect()),
            None if is_empty => Self::Nothing,
            None => Self::Unknown,
        }
    }

    /// Whether the only copy may have been there of a file that the command replaced or removed. It
    /// may have been given a removed file's bytes in another way, such as on its standard input.
    pub fn may_hold(&self, path: &Path, is_removed: bool) -> bool {
        match self {
            Self::Nothing => false,
            Self::DataFrom(paths) => is_removed || path.ancestors().any(|it| paths.contains(it)),
            Self::Unknown => is_removed,
        }
    }
}

/// The permissions that a native command left on a file or a folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeftMode {
    /// As `chmod` takes them.
    pub bits: u32,
    /// Whether the command had a table of modes, and so saw the real ones of its inputs.
    pub is_exact: bool,
}

impl LeftMode {
    /// Says that `path` has this mode. Earlier clients send no table, and know only three digits.
    pub fn row(self, path: &str) -> String {
        match self.is_exact {
            true => format!("={:04o}{path}\0", self.bits),
            false => format!("{:03o}{path}\0", self.bits & 0o777),
        }
    }

    /// The path and the mode in each [`Self::row`].
    pub fn in_rows(rows: &str) -> impl Iterator<Item = (&str, Self)> {
        rows.split_terminator('\0').filter_map(|row| {
            let exact = row.strip_prefix('=').map(|it| it.split_at_checked(4));
            let (digits, path) = exact.unwrap_or(row.split_at_checked(3))?;
            let bits = u32::from_str_radix(digits, 8).ok()?;
            Some((path, Self { bits, is_exact: exact.is_some() }))
        })
    }
}

impl<O> CommandResult<O> {
    /// Gives a payload's value and its objects.
    pub fn encode(self) -> (Vec<u8>, Vec<O>) {
        let mut objects = vec![self.stdout, self.stderr, self.files];
        let lists = [
            self.moves,
            self.removed,
            self.observed,
            self.hard_links,
            self.modes,
            self.scratch_sources,
            self.times,
            self.edited,
            self.attributes_listed,
        ];
        let [
            moves,
            removed,
            observed,
            hard_links,
            modes,
            scratch_sources,
            times,
            edited,
            attributes_listed,
        ] = lists.map(|blob| {
            objects.push(blob?);
            Some(HandleIndex::Blob(objects.len() as u32 - 1))
        });
        let indexed = CommandResult {
            code: self.code,
            stdout: HandleIndex::Blob(0),
            stderr: HandleIndex::Blob(1),
            files: HandleIndex::Tree(2),
            moves,
            compares_times: self.compares_times,
            removed,
            observed,
            hard_links,
            stdin_offset: self.stdin_offset,
            modes,
            has_empty_scratch: self.has_empty_scratch,
            scratch_sources,
            fifo: self.fifo,
            times,
            edited,
            attributes_listed,
        };
        (rmp_serde::to_vec_named(&indexed).expect("plain data always encodes"), objects)
    }
}
