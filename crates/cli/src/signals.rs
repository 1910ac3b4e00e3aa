//! The signals that stop a client's command.
//!
//! A handler cannot be removed, so from the first [`Signals::catch`] on, one task receives them
//! all. It passes each to the [`Signals`] that is alive, and if none is, it ends the process as the
//! signal would have. So no signal is lost, whatever the command is blocked in.

use std::{
    fs, io,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Error, Result, anyhow};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::mpsc,
    time::Instant,
};

/// Ctrl-C, and what CI runners send.
pub const STOP: &[SignalKind] = &[SignalKind::interrupt(), SignalKind::terminate()];
/// Those, and the loss of the terminal.
pub const STOP_OR_HANGUP: &[SignalKind] = &[STOP[0], STOP[1], SignalKind::hangup()];

/// `timeout` sends its one signal twice: to its child, and to the child's process group.
const ECHO_WITHIN: Duration = Duration::from_millis(100);

type Catcher = (&'static [SignalKind], mpsc::UnboundedSender<SignalKind>);

static CATCHER: Mutex<Option<Catcher>> = Mutex::new(None);
static IS_LISTENING: AtomicBool = AtomicBool::new(false);

/// While this is alive, some signals come to it and do not end the process. There is one at a time.
pub struct Signals(mpsc::UnboundedReceiver<SignalKind>);

impl Signals {
    pub fn catch(kinds: &'static [SignalKind]) -> io::Result<Self> {
        let (sender, receiver) = mpsc::unbounded_channel();
        *CATCHER.lock() = Some((kinds, sender));
        if !IS_LISTENING.swap(true, Relaxed) {
            listen()?;
        }
        Ok(Self(receiver))
    }

    /// Waits for a signal, and returns it as the reason to stop.
    pub async fn next(&mut self) -> Error {
        reason(self.0.recv().await)
    }

    /// Stops catching them. It fails if one has come that was not waited for.
    pub fn release(mut self) -> Result<()> {
        self.0.close();
        self.0.try_recv().map_or(Ok(()), |kind| Err(reason(Some(kind))))
    }
}

fn reason(kind: Option<SignalKind>) -> Error {
    anyhow!(if kind == Some(SignalKind::interrupt()) { "interrupted" } else { "terminated" })
}

fn listen() -> io::Result<()> {
    let mut streams = Vec::new();
    // Under `nohup`, a hangup must stay ignored.
    for &kind in if is_ignored(SignalKind::hangup()) { STOP } else { STOP_OR_HANGUP } {
        let mut signal = signal(kind)?;
        streams.push(stream::poll_fn(move |cx| signal.poll_recv(cx)).map(move |()| kind));
    }
    tokio::spawn(async move {
        let (mut signals, mut last) = (stream::select_all(streams), None::<Instant>);
        while let Some(kind) = signals.next().await {
            if last.is_none_or(|it| it.elapsed() > ECHO_WITHIN) {
                last = Some(Instant::now());
                deliver(kind);
            }
        }
    });
    Ok(())
}

fn deliver(kind: SignalKind) {
    let catcher = CATCHER.lock();
    if !catcher.as_ref().is_some_and(|(kinds, to)| kinds.contains(&kind) && to.send(kind).is_ok()) {
        // This is the code that a shell reports for a process that a signal has killed.
        exit(128 + kind.as_raw_value());
    }
}

/// Ends the process, and runs no library's destructor. The TLS library's would take locks that make
/// a thread abort if it is still connecting.
#[allow(unsafe_code, reason = "the standard library's `exit` runs destructors")]
pub fn exit(code: i32) -> ! {
    // SAFETY: it takes only an integer, and may be called at any time.
    unsafe { libc::_exit(code) }
}

fn is_ignored(kind: SignalKind) -> bool {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let mask = mask.and_then(|it| u64::from_str_radix(it.trim(), 16).ok());
    mask.is_none_or(|mask| mask >> (kind.as_raw_value() - 1) & 1 == 1)
}
