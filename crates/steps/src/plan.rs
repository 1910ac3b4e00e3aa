//! What a client asks to have built. Paths are absolute, or relative to [`Plan::cwd`].

use serde::{Deserialize, Serialize};

/// The longest name that a command's task may have.
const MAX_NAME_BYTES: usize = 128;

/// A graph of steps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Plan {
    /// Every command's working folder: an absolute path, through no symlink.
    pub cwd: String,
    /// Every command's environment, on top of the image's.
    pub env: Vec<(String, String)>,
    /// The steps, in any order.
    pub steps: Vec<Step>,
    /// How many steps of each pool may run at once. Zero is no limit.
    pub pools: Vec<u32>,
    /// No step starts once this many have failed. Zero is no limit.
    pub max_failures: u32,
}

/// One node of the graph.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Step {
    /// The steps that must succeed first, by their indexes.
    pub after: Vec<u32>,
    /// The paths that it is meant to make. Their folders are made for it.
    pub outputs: Vec<String>,
    /// What it runs. A step with none only stands for those that it comes after.
    pub action: Option<Action>,
}

/// A step's command.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Action {
    /// What people know it by.
    pub name: String,
    /// The program, and its arguments.
    pub args: Vec<String>,
    /// Its variables, on top of [`Plan::env`].
    pub env: Vec<(String, String)>,
    /// More paths whose folders are made for it. It need not leave them.
    pub side_outputs: Vec<String>,
    /// The files that it made last time, besides its outputs. Steps that look at one come after it.
    pub past_outputs: Vec<String>,
    /// The paths and contents of files that only this step sees.
    pub given_files: Vec<(String, String)>,
    /// An index in [`Plan::pools`].
    pub pool: Option<u32>,
    /// Whether it must run even if an earlier result would do.
    pub never_reuse: bool,
    /// Which times it sees on files.
    pub times: Times,
    /// The memory that an earlier build's [`Report`](crate::Report) said that it needs.
    pub memory_bytes: Option<u64>,
    /// About how many milliseconds it takes. The longest path through the graph starts first.
    pub cost: u64,
}

/// Which times a command sees on the files in its folders.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Times {
    /// Those that derive from their bytes.
    #[default]
    Derived,
    /// Likewise, and its result says which of the files that it listed it left unread.
    Checked,
    /// Those that they have on the client. It is checked too.
    Real,
}

impl Action {
    /// The name of its task: the end of [`Self::name`], which says most.
    pub fn task_name(&self) -> &str {
        &self.name[self.name.ceil_char_boundary(self.name.len().saturating_sub(MAX_NAME_BYTES))..]
    }
}

impl Plan {
    /// `path` as a command's observations name it: from the root, with no leading slash.
    pub fn rooted(&self, path: &str) -> String {
        let mut names = Vec::new();
        for name in self.names(path) {
            if name == ".." { _ = names.pop() } else { names.push(name) }
        }
        names.join("/")
    }

    /// The names that lead from the root to `path`. They may include `..`.
    pub(crate) fn names<'a>(&'a self, path: &'a str) -> impl DoubleEndedIterator<Item = &'a str> {
        let start = if path.starts_with('/') { "" } else { &self.cwd };
        start.split('/').chain(path.split('/')).filter(|name| !matches!(*name, "" | "."))
    }
}
