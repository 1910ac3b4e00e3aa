//! Why a command has no result, and why a machine can run none.

use std::{fmt, io};

use serde::{Deserialize, Serialize};

use crate::SourceError;

/// Why a command has no result. Only [`Error::Invalid`] is the command's own doing.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum Error {
    #[error("{0}")]
    Invalid(String),
    #[error("the command was cancelled")]
    Cancelled,
    #[error("the command's lease ended")]
    LeaseEnded,
    #[error("the command's input could not be read: {0}")]
    Source(SourceError),
    #[error("this machine could not run the command: {0}")]
    Machine(#[from] io::Error),
    #[error(transparent)]
    Shortage(Shortage),
}

/// What a command was refused, though it was within its own limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum Shortage {
    #[error("its machine or its cgroup ran out of memory; raise MemoryMax, or lower memory_bytes")]
    Memory,
    #[error("its cgroup allows too few processes; raise TasksMax")]
    Processes,
}

/// One thing that a machine needs, to enforce all that a command's sandbox promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "`Missing::advice` documents each")]
pub enum Missing {
    Helper,
    UserNamespaces,
    Fuse,
    TmpfsAttributes,
    Cgroup,
    MemoryController,
    PidsController,
    CpuController,
    /// Anything else that went wrong with a trial command.
    Sandbox,
}

impl Missing {
    fn advice(self) -> &'static str {
        match self {
            Self::Helper => "a helper process that starts",
            Self::UserNamespaces => {
                "user namespaces: raise user.max_user_namespaces, and allow them in any AppArmor \
                 profile, seccomp filter or RestrictNamespaces= that applies"
            }
            Self::Fuse => "FUSE: /dev/fuse must exist, and this user must be able to write to it",
            Self::TmpfsAttributes => {
                "extended attributes on tmpfs: use Linux 6.6 or later, with CONFIG_TMPFS_XATTR"
            }
            Self::Cgroup => {
                "a cgroup v2 in which this user can make others: with systemd, set Delegate=yes"
            }
            Self::MemoryController => "the memory controller, delegated to this user",
            Self::PidsController => "the pids controller, delegated to this user",
            Self::CpuController => "the cpu controller, delegated to this user",
            Self::Sandbox => {
                "a sandbox that works: overlayfs, seccomp, and nothing that hides /proc"
            }
        }
    }
}

/// All that a machine lacks, each with the error that showed it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct Unsupported(pub Vec<(Missing, String)>);

impl Unsupported {
    pub(crate) fn of(missing: Missing, error: impl fmt::Display) -> Self {
        Self(vec![(missing, error.to_string())])
    }
}

impl fmt::Display for Unsupported {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("this machine cannot run native commands. It needs:")?;
        self.0.iter().try_for_each(|(missing, why)| write!(f, "\n- {} ({why})", missing.advice()))
    }
}

/// Says what was being done when a system call failed, which its error number does not.
pub(crate) trait Doing<T> {
    fn doing(self, what: impl fmt::Display) -> io::Result<T>;
}

impl<T, E: Into<io::Error>> Doing<T> for Result<T, E> {
    fn doing(self, what: impl fmt::Display) -> io::Result<T> {
        self.map_err(Into::into).map_err(|it| io::Error::new(it.kind(), format!("{what}: {it}")))
    }
}
