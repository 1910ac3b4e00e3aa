//! Takes control connections off the control thread once a node has very many.
//!
//! A leader has two streams from every node, and their system calls and encryption cost more than
//! all that it does with their messages. A hop between threads costs time, though, so the first
//! connections stay where they are, and a node that never has more starts no more threads.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    time::Duration,
};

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

/// It lasts as long as the process, since a runtime cannot be dropped from within a task.
static RUNTIME: OnceLock<Runtime> = OnceLock::new();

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
        match permit.is_none().then(|| self.runtime()).flatten() {
            Some(runtime) => drop(runtime.spawn(connection)),
            None => connection.await,
        }
    }

    /// If the threads cannot be started, as for lack of descriptors, the next connection tries again.
    fn runtime(&self) -> Option<&'static Runtime> {
        if RUNTIME.get().is_none() {
            let mut builder = Builder::new_multi_thread();
            let built = builder.worker_threads(THREADS).thread_name("control").enable_all().build();
            match built.map(|runtime| RUNTIME.set(runtime)) {
                Ok(Ok(())) => drop(tokio::spawn(measure(RUNTIME.get()?, self.reads.clone()))),
                Ok(Err(spare)) => spare.shutdown_background(),
                Err(error) => tracing::debug!(%error, "cannot start more control threads"),
            }
        }
        RUNTIME.get()
    }
}

/// Keeps a task of no work in `runtime`'s queue. It waits there as long as a connection's read or write does.
async fn measure(runtime: &Runtime, reads: Queue) {
    let mut recent = VecDeque::new();
    loop {
        recent.push_back(reads.enter());
        _ = runtime.spawn(async {}).await;
        if recent.len() == PASSES_TO_HEAR {
            recent.pop_front();
        }
        sleep(MEASURE_EVERY).await;
    }
}
