//! What a command is given and what it gives back, whether it is WASI or native.
//!
//! Both are ordinary payloads, so nothing but a command's runner needs to know what it is.
//!
#![doc = include_str!("../FORMAT.md")]

mod exit;
mod identity;
mod invocation;
mod known;
mod result;
mod shell;
mod streams;

pub use exit::{LOGGED_BYTES, failing_code, is_invocation, lacked_input, streams_in};
pub use identity::Identity;
pub use invocation::{Invocation, MAX_CORES, MAX_LIST_BYTES, Settings, cores_of, strings_in};
pub use known::Known;
pub use result::{CommandResult, LeftInScratch, LeftMode};
use serde::{Deserialize, Serialize};
pub use shell::commands_in;
pub use streams::{KEPT_STREAM_BYTES, KeptStreams, without_quote};

/// A native command that is refused a socket is taken to have looked for this, which no image has.
pub const NETWORK_MARKER: &str = "/.kiln-network";

/// A native command that looks at the made-up machine in `/proc` is taken to have looked for this too.
pub const MACHINE_MARKER: &str = "/.kiln-machine";

/// A native command whose `TMPDIR` is this has a scratch folder there. What it looks up in that folder is
/// not recorded, and hides nothing that any machine has.
pub const OWN_SCRATCH: &str = "/.kiln-scratch";

/// A native command that has this variable is ended once it has been refused that many sockets.
pub const MAX_SOCKETS: &str = "KILN_MAX_SOCKETS";

/// In what a native command with this variable observed, a file that it found by name and did not read has
/// the letter `n`, if its reads are noted.
pub const LIST_UNREAD: &str = "KILN_LIST_UNREAD";

/// An index into a payload's objects.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum HandleIndex {
    #[serde(rename = "$blob")]
    Blob(u32),
    #[serde(rename = "$tree")]
    Tree(u32),
}
