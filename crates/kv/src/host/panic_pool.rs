//! Runs the database on threads of its own, where a panic does not stop the node.
//!
//! A library that reads a damaged file may panic, and a release build aborts on any panic. So on
//! these threads, and on the library's own, the panic hook never returns. The thread is lost, with
//! whatever it held, and the host starts afresh with an empty database and new threads.

use std::{
    io, panic,
    sync::{LazyLock, Once},
    thread,
};

use tokio::{
    runtime::{Builder, Runtime},
    sync::watch,
};

const THREAD_NAME: &str = "kv";
const LIBRARY_THREAD_PREFIX: &str = "fjall:";
const THREADS: usize = 4;

/// A process has one database, so there is no need to say whose thread it was.
static LAST_PANIC: LazyLock<watch::Sender<String>> = LazyLock::new(Default::default);

/// A thread pool on which a panic is reported as an error.
pub(super) struct PanicPool {
    /// `None` only while this is dropped.
    runtime: Option<Runtime>,
    panics: watch::Receiver<String>,
}

impl PanicPool {
    pub fn new() -> io::Result<Self> {
        static INSTALL_HOOK: Once = Once::new();
        INSTALL_HOOK.call_once(install_hook);
        let mut builder = Builder::new_current_thread();
        let runtime = builder.thread_name(THREAD_NAME).max_blocking_threads(THREADS).build()?;
        Ok(Self { runtime: Some(runtime), panics: LAST_PANIC.subscribe() })
    }

    /// Starts `work` at once. The result is an error, with the panic's message, if any thread has
    /// panicked since this pool was made.
    pub fn run<T: Send + 'static, W: FnOnce() -> T + Send + 'static>(
        &self,
        work: W,
    ) -> impl Future<Output = Result<T, String>> + use<T, W> {
        let task = self.runtime.as_ref().map(|runtime| runtime.spawn_blocking(work));
        let panicked = self.panicked();
        async move {
            tokio::select! {
                outcome = task.expect("it has not been dropped") => outcome.map_err(|it| it.to_string()),
                message = panicked => Err(message),
            }
        }
    }

    /// Runs `work` on a new thread, which outlives any pool.
    pub fn spawn_detached(work: impl FnOnce() + Send + 'static) -> io::Result<()> {
        thread::Builder::new().name(THREAD_NAME.into()).spawn(work).map(drop)
    }

    /// Ends with the message of the first panic since this pool was made.
    pub fn panicked(&self) -> impl Future<Output = String> + use<> {
        let mut panics = self.panics.clone();
        async move {
            _ = panics.changed().await;
            panics.borrow().clone()
        }
    }
}

impl Drop for PanicPool {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

fn install_hook() {
    let ordinary = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        let is_ours = |name: &str| name == THREAD_NAME || name.starts_with(LIBRARY_THREAD_PREFIX);
        if !thread::current().name().is_some_and(is_ours) {
            return ordinary(panic);
        }
        LAST_PANIC.send_replace(panic.to_string());
        loop {
            thread::park();
        }
    }));
}

/// The test harness cannot exit while a thread is in the panic hook, so this runs in a child.
#[tokio::test]
async fn a_panic_is_reported_without_unwinding_and_a_new_pool_works() {
    use std::{env, process};
    const SURVIVED: i32 = 42;

    struct AbortOnUnwind;
    impl Drop for AbortOnUnwind {
        fn drop(&mut self) {
            process::abort();
        }
    }

    if env::var_os("KILN_TEST_CHILD").is_none() {
        let mut child = process::Command::new(env::current_exe().unwrap());
        child.arg("a_panic_is_reported").env("KILN_TEST_CHILD", "1");
        return assert_eq!(child.output().unwrap().status.code(), Some(SURVIVED));
    }
    let pool = PanicPool::new().unwrap();
    let panicking = pool.run(|| {
        let _guard = AbortOnUnwind;
        panic!("a bad block");
    });
    let is_reported = panicking.await.is_err_and(|message| message.contains("a bad block"));
    let pool = PanicPool::new().unwrap();
    process::exit(if is_reported && pool.run(|| 7).await == Ok(7) { SURVIVED } else { 1 });
}
