//! Makes the store's ordinary code deterministic, without its knowing.
//!
//! This program defines a few of the C library's functions, which the linker then prefers. So every
//! hash map and random number follows from the seed, and `drive` sees each fsync. Blocking work runs
//! on a real thread, but only while its process has nothing else to do.
#![allow(unsafe_code, reason = "it stands in for functions of the C library")]

use std::{
    ffi::{c_char, c_int, c_uint, c_void},
    sync::Arc,
    time::Duration,
};

use kiln_machine::process::SimProcess;
use parking_lot::{Condvar, Mutex};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};

static ENTROPY: Mutex<Option<SmallRng>> = Mutex::new(None);

/// Decides all the randomness of the threads that have yet to ask for any.
pub fn seed(seed: u64) {
    *ENTROPY.lock() = Some(SmallRng::seed_from_u64(seed));
}

fn with_entropy<T>(draw: impl FnOnce(&mut SmallRng) -> T) -> T {
    draw(ENTROPY.lock().get_or_insert_with(|| SmallRng::seed_from_u64(0)))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut c_void, len_bytes: usize, _flags: c_uint) -> isize {
    let mut bytes = vec![0; len_bytes];
    with_entropy(|rng| rng.fill_bytes(&mut bytes));
    // SAFETY: the caller's buffer has room for that many.
    unsafe { buffer.cast::<u8>().copy_from(bytes.as_ptr(), len_bytes) };
    len_bytes as isize
}

#[unsafe(no_mangle)]
extern "C" fn fsync(file: c_int) -> c_int {
    let path = std::fs::read_link(format!("/proc/self/fd/{file}"));
    if path.and_then(|path| crate::drive::sync(&path)).is_ok() { 0 } else { fail(libc::EIO) }
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    fsync(file)
}

/// The seed decides what is in the page cache, and not this machine's kernel.
#[unsafe(no_mangle)]
unsafe extern "C" fn preadv2(
    file: c_int,
    buffers: *const libc::iovec,
    count: c_int,
    offset: libc::off_t,
    _flags: c_int,
) -> isize {
    match with_entropy(|rng| rng.random_ratio(1, 32)) {
        true => fail(libc::EAGAIN) as isize,
        // SAFETY: it asks no more of its caller than `preadv2` does.
        false => unsafe { libc::preadv(file, buffers, count, offset) },
    }
}

/// A direct read would wait for this machine's disk.
#[unsafe(no_mangle)]
unsafe extern "C" fn open64(path: *const c_char, flags: c_int, mode: libc::mode_t) -> c_int {
    // SAFETY: it asks no more of its caller than `open64` does.
    unsafe { libc::openat(libc::AT_FDCWD, path, flags & !libc::O_DIRECT, mode) }
}

fn fail(errno: c_int) -> c_int {
    // SAFETY: each thread has its own, for as long as it lives.
    unsafe { *libc::__errno_location() = errno };
    -1
}

/// A process whose blocking work takes turns with its tasks. Dropping it kills it.
pub struct Process {
    pub tasks: SimProcess,
    turns: Arc<Turns>,
}

#[derive(Default)]
struct Turns {
    thread: Mutex<BlockingThread>,
    changed: Condvar,
}

/// Tokio starts one when there is blocking work, and it ends when there is no more.
#[derive(Clone, Copy, Default, PartialEq)]
enum BlockingThread {
    #[default]
    None,
    Waiting,
    Running,
    /// The process is dead, so what the thread still does no longer matters.
    Free,
}

impl Turns {
    fn change(&self, from: BlockingThread, to: BlockingThread) {
        let mut thread = self.thread.lock();
        if *thread == from {
            *thread = to;
            self.changed.notify_all();
        }
    }

    fn wait_while(&self, state: BlockingThread) {
        self.changed.wait_while(&mut self.thread.lock(), |it| *it == state);
    }

    fn run_blocking_work(&self) {
        self.change(BlockingThread::Waiting, BlockingThread::Running);
        self.wait_while(BlockingThread::Running);
    }
}

impl Process {
    pub fn new(name: &str) -> Self {
        let turns = Arc::<Turns>::default();
        let [spawned, started, stopped, parked] = std::array::from_fn(|_| turns.clone());
        let tasks = SimProcess::with(name, rand::random(), |runtime| {
            runtime.max_blocking_threads(1).thread_keep_alive(Duration::ZERO);
            // Only this hook is called by the thread that wants the work done.
            runtime.thread_name_fn(move || {
                spawned.change(BlockingThread::None, BlockingThread::Waiting);
                "blocking".into()
            });
            runtime.on_thread_start(move || started.wait_while(BlockingThread::Waiting));
            runtime.on_thread_stop(move || {
                stopped.change(BlockingThread::Running, BlockingThread::None)
            });
            runtime.on_thread_park(move || parked.run_blocking_work());
        });
        Self { tasks, turns }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.turns.run_blocking_work();
        self.turns.change(BlockingThread::None, BlockingThread::Free);
    }
}
