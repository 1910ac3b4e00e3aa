//! Takes connections off the control thread: the urgent ones always, and the others once a node has very many.
//!
//! Urgent streams renew leases, so they have a thread that does nothing else. A leader has another stream from
//! every node, and their system calls and encryption cost more than all that it does with their messages. A hop
//! between threads costs time, though, so the first of those stay where they are. A node starts each of these
//! threads only when it first needs it.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::future::join_all;
use tokio::{
    runtime::{Builder, Runtime},
    sync::Semaphore,
    time::sleep,
};

use crate::backlog::Queue;

const CONTROL_THREAD_CONNECTIONS: usize = 256;
const THREADS: usize = 2;
const MEASURE_EVERY: Duration = Duration::from_millis(50);
/// A peer may be waiting for an answer before it speaks again. That answer takes one pass over the
/// queue, and reading what the peer then says takes another. The third is for a pass that had begun.
const PASSES_TO_HEAR: usize = 3;

/// They last as long as the process, since a runtime cannot be dropped from within a task.
static ORDINARY: OnceLock<Runtime> = OnceLock::new();
static URGENT: OnceLock<Runtime> = OnceLock::new();

#[derive(Clone)]
pub(super) struct Overflow {
    permits: Arc<Semaphore>,
    reads: Queue,
}

impl Overflow {
    pub(super) fn new(reads: Queue) -> Self {
        Self { permits: Semaphore::new(CONTROL_THREAD_CONNECTIONS).into(), reads }
    }

    /// Runs `connection` here if there is room, and otherwise on the other threads, as also if it
    /// `carries_many`. Call it on the control thread, so that those inherit its priority.
    pub(super) async fn run(
        self,
        carries_many: bool,
        connection: impl Future<Output = ()> + Send + 'static,
    ) {
        let permit = self.permits.try_acquire().ok().filter(|_| !carries_many);
        match permit.is_none().then(|| self.ordinary_runtime()).flatten() {
            Some(runtime) => drop(runtime.spawn(connection)),
            None => connection.await,
        }
    }

    /// Runs `connection` on the thread for urgent ones. Call this on the control thread too.
    pub(super) async fn run_urgent(connection: impl Future<Output = ()> + Send + 'static) {
        start(&URGENT, "leases", 1);
        match URGENT.get() {
            Some(runtime) => drop(runtime.spawn(connection)),
            None => connection.await,
        }
    }

    fn ordinary_runtime(&self) -> Option<&'static Runtime> {
        if start(&ORDINARY, "control", THREADS) {
            tokio::spawn(measure(self.reads.clone()));
        }
        ORDINARY.get()
    }
}

/// Returns whether this call has started the threads. If they cannot be started, as for lack of descriptors,
/// the next connection tries again.
fn start(runtime: &OnceLock<Runtime>, name: &str, thread_count: usize) -> bool {
    if runtime.get().is_some() {
        return false;
    }
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(thread_count).thread_name(name).enable_all();
    match builder.build().map(|it| runtime.set(it)) {
        Ok(Ok(())) => return true,
        Ok(Err(spare)) => spare.shutdown_background(),
        Err(error) => tracing::debug!(%error, "cannot start more control threads"),
    }
    false
}

/// Keeps a task of no work in each runtime's queue. It waits there as long as a connection's read or write does.
async fn measure(reads: Queue) {
    let mut recent = VecDeque::new();
    loop {
        recent.push_back(reads.enter());
        let runtimes = [&ORDINARY, &URGENT].into_iter().filter_map(OnceLock::get);
        join_all(runtimes.map(|runtime| runtime.spawn(async {}))).await;
        if recent.len() == PASSES_TO_HEAR {
            recent.pop_front();
        }
        sleep(MEASURE_EVERY).await;
    }
}
