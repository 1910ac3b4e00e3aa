//! How an owner steers a running command.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Usage;

type OnPrint = dyn Fn(usize, u64, &[u8]) + Send + Sync;

/// Steers one command, from before it starts until it ends. Its clones steer the same command.
#[derive(Clone)]
pub struct Control {
    wishes: watch::Sender<Wishes>,
    usage: Arc<Mutex<Usage>>,
    on_print: Arc<OnPrint>,
}

#[derive(Clone, Copy)]
pub(crate) struct Wishes {
    pub(crate) lease_end: Duration,
    pub(crate) is_frozen: bool,
    pub(crate) is_cancelled: bool,
}

impl Control {
    /// The command will be killed at `lease_end`, even if its owner is paused or hangs. That is a
    /// time since the machine booted, by `CLOCK_BOOTTIME`.
    pub fn new(lease_end: Duration) -> Self {
        let wishes = Wishes { lease_end, is_frozen: false, is_cancelled: false };
        Self {
            wishes: watch::Sender::new(wishes),
            usage: Arc::default(),
            on_print: Arc::new(|_, _, _| ()),
        }
    }

    /// Has `on_print` called as the command writes to standard output (0) or error (1), with the offset
    /// in that stream. If the command is started again, so are the offsets.
    pub fn watched_by(self, on_print: impl Fn(usize, u64, &[u8]) + Send + Sync + 'static) -> Self {
        Self { on_print: Arc::new(on_print), ..self }
    }

    /// Extends the lease, unless it has ended already. It is never shortened.
    pub fn renew(&self, lease_end: Duration) {
        self.wishes.send_modify(|it| it.lease_end = it.lease_end.max(lease_end));
    }

    /// Stops all of the command's processes where they are, or lets them go on. A frozen command
    /// keeps its memory, and still needs its lease.
    pub fn set_frozen(&self, is_frozen: bool) {
        self.wishes.send_modify(|it| it.is_frozen = is_frozen);
    }

    /// Kills the command. Its run returns once all of its processes are gone.
    pub fn cancel(&self) {
        self.wishes.send_modify(|it| it.is_cancelled = true);
    }

    /// What the command had used when that was last measured.
    pub fn usage(&self) -> Usage {
        *self.usage.lock()
    }

    pub(crate) fn subscribe(&self) -> watch::Receiver<Wishes> {
        self.wishes.subscribe()
    }

    pub(crate) fn printed(&self, stream: usize, offset: u64, bytes: &[u8]) {
        (self.on_print)(stream, offset, bytes);
    }

    pub(crate) fn report(&self, usage: Usage) {
        *self.usage.lock() = usage;
    }
}
