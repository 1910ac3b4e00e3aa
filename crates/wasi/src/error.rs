//! How a call fails: with a number that the guest sees, or by ending the guest.

use kiln_types::{Failure, Stopped};

/// The result of a call.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call did not succeed.
#[derive(Debug)]
pub enum Error {
    /// The guest is told, and carries on.
    Errno(Errno),
    /// The guest never runs again.
    Halt(Halt),
}

/// Why a guest never runs again.
///
/// An exceeded limit or lost data is always a `Halt`, and never an [`Errno`]. A compiler that
/// cannot read a header may silently take the next one on its search path, and so give a wrong
/// answer.
#[derive(Debug)]
pub enum Halt {
    /// It called `proc_exit` with this code.
    Exited(u32),
    /// It read its standard input, which was [withheld](crate::Stdin::Withheld).
    WantsInput,
    /// Its task has failed.
    Failed(Box<Failure>),
    /// Its attempt was stopped.
    Stopped,
}

/// The error numbers that Kiln gives, by preview 1's names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "these are POSIX's")]
pub enum Errno {
    Badf = 8,
    Busy = 10,
    Exist = 20,
    Fault = 21,
    Fbig = 22,
    Ilseq = 25,
    Inval = 28,
    Isdir = 31,
    Loop = 32,
    Mfile = 33,
    Nametoolong = 37,
    Noent = 44,
    Nosys = 52,
    Notdir = 54,
    Notempty = 55,
    Notsock = 57,
    Notsup = 58,
    Perm = 63,
    Spipe = 70,
    Notcapable = 76,
}

impl Errno {
    /// What went wrong, as a phrase for a person.
    pub fn describe(self) -> String {
        match self {
            Self::Exist => "something is there already".into(),
            Self::Isdir => "it is a folder".into(),
            Self::Loop => "it passes through too many symlinks".into(),
            Self::Nametoolong => "it is too long".into(),
            Self::Noent => "there is no such file or folder".into(),
            Self::Notdir => "a file is where a folder should be".into(),
            Self::Perm => "it leads out of the root folder".into(),
            other => format!("E{other:?}").to_uppercase(),
        }
    }
}

impl From<Errno> for Error {
    fn from(errno: Errno) -> Self {
        Self::Errno(errno)
    }
}

impl From<Halt> for Error {
    fn from(halt: Halt) -> Self {
        Self::Halt(halt)
    }
}

impl From<Failure> for Halt {
    fn from(failure: Failure) -> Self {
        Self::Failed(Box::new(failure))
    }
}

impl From<Stopped> for Halt {
    fn from(Stopped: Stopped) -> Self {
        Self::Stopped
    }
}
