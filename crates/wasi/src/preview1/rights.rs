//! What a descriptor may be used for.
//!
//! Rights are not a security boundary: they only let a guest restrict itself. A guest can reach
//! only what was mounted, and no write changes a mounted object. The rights to read, to write and
//! to use paths are enforced. The rest are only reported, since programs that were tested on other
//! runtimes forget to ask for them.

pub(super) const READ: u64 = 1 << 1;
pub(super) const WRITE: u64 = 1 << 6;
pub(super) const CREATE_DIRECTORY: u64 = 1 << 9;
pub(super) const CREATE_FILE: u64 = 1 << 10;
pub(super) const LINK_SOURCE: u64 = 1 << 11;
pub(super) const LINK_TARGET: u64 = 1 << 12;
pub(super) const OPEN: u64 = 1 << 13;
pub(super) const READLINK: u64 = 1 << 15;
pub(super) const RENAME_SOURCE: u64 = 1 << 16;
pub(super) const RENAME_TARGET: u64 = 1 << 17;
pub(super) const STAT: u64 = 1 << 18;
pub(super) const TRUNCATE: u64 = 1 << 19;
pub(super) const SET_TIMES: u64 = 1 << 20;
pub(super) const SYMLINK: u64 = 1 << 24;
pub(super) const REMOVE_DIRECTORY: u64 = 1 << 25;
pub(super) const UNLINK: u64 = 1 << 26;

pub(super) const ALL: u64 = (1 << 28) - 1;
/// Those whose names begin with `path_`, and `fd_readdir`.
const OF_PATHS: u64 = 0xfff << 9 | 0b111 << 24;
/// To sync, set flags, advise, and get or set times.
const OF_ANY: u64 = 1 | 1 << 3 | 1 << 4 | 1 << 7 | 1 << 21 | 1 << 23;
const POLL: u64 = 1 << 27;

pub(super) const OF_FILE: u64 = ALL & !OF_PATHS;
pub(super) const OF_FOLDER: u64 = OF_PATHS | OF_ANY;
pub(super) const OF_INPUT: u64 = READ | POLL | OF_ANY;
pub(super) const OF_OUTPUT: u64 = WRITE | POLL | OF_ANY;
