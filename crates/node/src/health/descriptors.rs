//! Finds out whether this node has run out of file descriptors. Its sessions and its old connections
//! go on working then, so nothing else shows it, but it cannot dial a peer or open a pack.

use std::{
    fs::File,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::io::Errno;

/// One or two may be free by chance on a node that is short of them.
const SPARE_DESCRIPTORS: usize = 8;
/// How long a result is cached. A failure is cached for longer, since moving work away frees
/// descriptors.
const PASS_LASTS: Duration = Duration::from_secs(1);
const FAILURE_LASTS: Duration = Duration::from_secs(5);

/// Whether the last check failed, and until when that result is cached.
#[derive(Default)]
pub(crate) struct DescriptorCheck(Mutex<Option<(bool, Instant)>>);

impl DescriptorCheck {
    /// Whether the node is short of file descriptors. This never blocks.
    pub(crate) fn has_failed(&self) -> bool {
        let (mut verdict, now) = (self.0.lock(), Instant::now());
        verdict.take_if(|(_, until)| *until <= now);
        let check = || {
            let has_failed = is_short_of_descriptors();
            (has_failed, now + if has_failed { FAILURE_LASTS } else { PASS_LASTS })
        };
        verdict.get_or_insert_with(check).0
    }
}

fn is_short_of_descriptors() -> bool {
    let opened: Result<Vec<_>, _> =
        (0..SPARE_DESCRIPTORS).map(|_| File::open("/dev/null")).collect();
    let errno = opened.err().and_then(|error| Errno::from_io_error(&error));
    matches!(errno, Some(Errno::MFILE | Errno::NFILE))
}
