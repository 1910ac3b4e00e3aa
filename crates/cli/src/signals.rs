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
use rustix::process::Signal;
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::mpsc,
    time::Instant,
};

/// Ctrl-C and what CI runners send, which are always heeded.
const INTERRUPTS: [libc::c_int; 2] = [libc::SIGINT, libc::SIGTERM];
/// The other signals that are sent to end a process, and that it can catch. One that was ignored at
/// the start, as a hangup is under `nohup`, stays ignored.
const OTHER_STOPS: [libc::c_int; 11] = [
    libc::SIGHUP,
    libc::SIGQUIT,
    libc::SIGUSR1,
    libc::SIGUSR2,
    libc::SIGALRM,
    libc::SIGXCPU,
    libc::SIGPWR,
    libc::SIGVTALRM,
    libc::SIGPROF,
    libc::SIGIO,
    libc::SIGSTKFLT,
];

/// `timeout` sends its one signal twice: to its child, and to the child's process group.
const ECHO_WITHIN: Duration = Duration::from_millis(100);

static CATCHER: Mutex<Option<mpsc::UnboundedSender<SignalKind>>> = Mutex::new(None);
static IS_LISTENING: AtomicBool = AtomicBool::new(false);

/// While this is alive, the signals come to it and do not end the process. There is one at a time.
pub struct Signals(mpsc::UnboundedReceiver<SignalKind>);

impl Signals {
    pub fn catch() -> io::Result<Self> {
        let (sender, receiver) = mpsc::unbounded_channel();
        *CATCHER.lock() = Some(sender);
        if !IS_LISTENING.swap(true, Relaxed) {
            listen()?;
        }
        Ok(Self(receiver))
    }

    /// Waits for a signal, and returns it as the reason to stop.
    pub async fn next(&mut self) -> Error {
        reason(self.0.recv().await)
    }

    /// Waits for a signal, and returns the one to pass on to a child process.
    pub async fn next_for_child(&mut self) -> Signal {
        match self.0.recv().await.map(|it| it.as_raw_value()) {
            Some(libc::SIGINT) => Signal::INT,
            Some(libc::SIGHUP) => Signal::HUP,
            _ => Signal::TERM,
        }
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
    let others = OTHER_STOPS.into_iter().chain(libc::SIGRTMIN()..=libc::SIGRTMAX());
    let ignored = ignored_signals();
    let others = others.filter(|it| ignored >> (it - 1) & 1 == 0).map(SignalKind::from_raw);
    for kind in INTERRUPTS.map(SignalKind::from_raw).into_iter().chain(others) {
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
    if catcher.as_ref().is_none_or(|to| to.send(kind).is_err()) {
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

/// A bit for each signal, from the lowest up.
fn ignored_signals() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    mask.and_then(|it| u64::from_str_radix(it.trim(), 16).ok()).unwrap_or(u64::MAX)
}
