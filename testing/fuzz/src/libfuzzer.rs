//! Hands a test's thread over to libFuzzer. Only `cargo xtask fuzz` builds this.
#![allow(unsafe_code, reason = "libFuzzer has a C interface")]

use std::{
    cell::Cell,
    env,
    ffi::{CString, c_char, c_int},
    fs,
    path::PathBuf,
    process, ptr, slice,
};

/// libFuzzer does better with a few small seeds than with many large ones.
const MAX_SEEDS: usize = 4000;
const MAX_SEED_BYTES: usize = 4096;

type Target<'a> = &'a mut dyn FnMut(&[u8]);
type Callback = extern "C" fn(*const u8, usize) -> c_int;

thread_local! {
    /// Points to the [`Target`], while libFuzzer runs.
    static TARGET: Cell<*mut ()> = const { Cell::new(ptr::null_mut()) };
}

unsafe extern "C" {
    fn LLVMFuzzerRunDriver(argc: *mut c_int, argv: *mut *mut *mut c_char, run: Callback) -> c_int;
}

// The library refers to the symbols that this defines. It also makes any panic abort.
libfuzzer_sys::fuzz_target!(|_unused: &[u8]| {});

/// Runs libFuzzer with the arguments in `KILN_LIBFUZZER_ARGS`, since the test harness has taken the
/// real ones, and ends the process. Without that variable, it gives the seeds back.
pub(crate) fn take_over(seeds: Vec<Vec<u8>>, mut target: Target) -> Vec<Vec<u8>> {
    let Ok(args) = env::var("KILN_LIBFUZZER_ARGS") else { return seeds };
    if let Some(folder) = env::var_os("KILN_LIBFUZZER_SEEDS").map(PathBuf::from) {
        let some = seeds.iter().step_by(seeds.len().div_ceil(MAX_SEEDS).max(1));
        for (index, seed) in some.filter(|seed| seed.len() <= MAX_SEED_BYTES).enumerate() {
            fs::write(folder.join(format!("seed-{index}")), seed).expect("a writable folder");
        }
    }
    let to_c = |arg| CString::new(arg).expect("the environment holds no NUL").into_raw();
    let mut args = Vec::from_iter(args.lines().map(to_c));
    let mut count = args.len() as c_int;
    args.push(ptr::null_mut());
    TARGET.set((&raw mut target).cast());
    // SAFETY: the arguments are laid out as for `main`, and outlive the call.
    process::exit(unsafe { LLVMFuzzerRunDriver(&mut count, &mut args.as_mut_ptr(), run) })
}

extern "C" fn run(bytes: *const u8, len: usize) -> c_int {
    // SAFETY: libFuzzer calls this on the thread of `take_over`, which never returns, and passes
    // `len` readable bytes.
    unsafe { (*TARGET.get().cast::<Target>())(slice::from_raw_parts(bytes, len)) };
    0
}
