//! A command's result.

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
    /// Those of a native command's files and folders whose permissions are neither 644 nor 755: for
    /// each, three octal digits, its path and a NUL.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub modes: Option<B>,
}

impl<O> CommandResult<O> {
    /// Gives a payload's value and its objects.
    pub fn encode(self) -> (Vec<u8>, Vec<O>) {
        let mut objects = vec![self.stdout, self.stderr, self.files];
        let lists = [self.moves, self.removed, self.observed, self.hard_links, self.modes];
        let [moves, removed, observed, hard_links, modes] = lists.map(|blob| {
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
        };
        (rmp_serde::to_vec_named(&indexed).expect("plain data always encodes"), objects)
    }
}
