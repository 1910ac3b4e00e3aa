//! Takes control connections off the control thread once a node has very many.
//!
//! A leader has two streams from every node, and their system calls and encryption cost more than
//! all that it does with their messages. A hop between threads costs time, though, so the first
//! connections stay where they are, and a node that never has more starts no more threads.

use std::sync::{Arc, OnceLock};

use tokio::{
    runtime::{Builder, Runtime},
    sync::Semaphore,
};

const CONTROL_THREAD_CONNECTIONS: usize = 256;
const THREADS: usize = 2;

/// It lasts as long as the process, since a runtime cannot be dropped from within a task.
static RUNTIME: OnceLock<Option<Runtime>> = OnceLock::new();

#[derive(Clone)]
pub(super) struct Overflow {
    permits: Arc<Semaphore>,
}

impl Overflow {
    pub(super) fn new() -> Self {
        Self { permits: Semaphore::new(CONTROL_THREAD_CONNECTIONS).into() }
    }

    /// Runs `connection` here if there is room, and otherwise on the other threads. Call it on the
    /// control thread, so that those inherit its priority.
    pub(super) async fn run(self, connection: impl Future<Output = ()> + Send + 'static) {
        let permit = self.permits.try_acquire();
        match permit.is_err().then(runtime).flatten() {
            Some(runtime) => drop(runtime.spawn(connection)),
            None => connection.await,
        }
    }
}

fn runtime() -> Option<&'static Runtime> {
    let build = || {
        let mut builder = Builder::new_multi_thread();
        let built = builder.worker_threads(THREADS).thread_name("control").enable_all().build();
        built.inspect_err(|error| tracing::warn!(%error, "cannot start more control threads")).ok()
    };
    RUNTIME.get_or_init(build).as_ref()
}
