//! What is kept of the output of a command that fails as a task, and so has no result.

use kiln_types::Failure;

/// The end of each stream is kept, up to this much.
pub const KEPT_STREAM_BYTES: usize = 4 << 20;
/// How much of standard error a failure quotes.
const QUOTED_BYTES: usize = 2048;
const QUOTE_HEADING: &str = "\nIts standard error ended with:\n";
/// A log ends with this and a number.
const TRAILER: &str = "\nkiln: standard error follows standard output, whose length was ";

/// A failed command's output streams, which become its attempt's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeptStreams<'a> {
    /// Its standard output.
    pub stdout: &'a [u8],
    /// Its standard error.
    pub stderr: &'a [u8],
}

impl<'a> KeptStreams<'a> {
    /// The log, without its last line break, unless the command printed nothing.
    pub fn to_log(self) -> Option<Vec<u8>> {
        let [stdout, stderr] = [self.stdout, self.stderr].map(|it| end_of(it, KEPT_STREAM_BYTES));
        let trailer = format!("{TRAILER}{}", stdout.len());
        (stdout.len() + stderr.len() > 0).then(|| [stdout, stderr, trailer.as_bytes()].concat())
    }

    /// Undoes [`Self::to_log`].
    pub fn from_log(log: &'a [u8]) -> Option<Self> {
        let log = log.trim_ascii_end();
        let (both, trailer) = log.split_at(log.iter().rposition(|&byte| byte == b'\n')?);
        let len_bytes = str::from_utf8(trailer).ok()?.strip_prefix(TRAILER)?.parse().ok()?;
        both.split_at_checked(len_bytes).map(|(stdout, stderr)| Self { stdout, stderr })
    }

    /// Adds the end of standard error to a failure, which is all that a parent sees.
    pub fn quoted_in(self, mut failure: Failure) -> Failure {
        let tail = String::from_utf8_lossy(end_of(self.stderr, QUOTED_BYTES));
        if !tail.is_empty() {
            failure.message += &format!("{QUOTE_HEADING}{}", tail.trim_end());
        }
        failure
    }
}

/// Undoes [`KeptStreams::quoted_in`], for a client that has shown all of standard error.
pub fn without_quote(mut failure: Failure) -> Failure {
    failure.message.truncate(failure.message.find(QUOTE_HEADING).unwrap_or(usize::MAX));
    failure
}

fn end_of(stream: &[u8], max_bytes: usize) -> &[u8] {
    &stream[stream.len().saturating_sub(max_bytes)..]
}

#[test]
fn any_bytes_come_back_from_a_log() {
    let stderr = format!("{TRAILER}1\n");
    let streams = KeptStreams { stdout: b"\xff\n\n", stderr: stderr.as_bytes() };
    let log = [streams.to_log().unwrap(), b"\n".into()].concat();
    assert_eq!(KeptStreams::from_log(&log), Some(streams));
}
