//! The functions of `wasi_snapshot_preview1`, and which method answers each.

use super::{Process, memory::LinearMemory};
use crate::{Errno, Error, Halt, Result, WasiHost};

/// The module that a guest imports these functions from.
pub const MODULE: &str = "wasi_snapshot_preview1";
/// How many parameters the longest function has.
pub const MAX_PARAMS: usize = 9;

/// One function of preview 1.
#[derive(Clone, Copy, Debug)]
pub struct Function {
    /// What it is imported as.
    pub name: &'static str,
    /// Its parameters.
    pub params: &'static [ParamType],
}

/// The WebAssembly type of a parameter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "these are WebAssembly's")]
pub enum ParamType {
    I32,
    I64,
}

impl Function {
    /// Whether it gives an error number, as all do but `proc_exit`.
    pub fn returns(&self) -> bool {
        self.name != "proc_exit"
    }
}

/// Passes the table of functions to the macro `$then!`, as `NUMBER NAME(PARAM: TYPE, ..);` for
/// each. An engine uses this to link each function with its own parameter types. Built modules
/// contain the numbers, so those must never change.
#[macro_export]
macro_rules! with_functions {
    ($then:ident) => { $then! {
        0 args_get(pointers: u32, buffer: u32);
        1 args_sizes_get(count: u32, size: u32);
        2 environ_get(pointers: u32, buffer: u32);
        3 environ_sizes_get(count: u32, size: u32);
        4 clock_res_get(clock: u32, resolution: u32);
        5 clock_time_get(clock: u32, precision: u64, time: u32);
        6 fd_advise(fd: u32, offset: u64, len: u64, advice: u32);
        7 fd_allocate(fd: u32, offset: u64, len: u64);
        8 fd_close(fd: u32);
        9 fd_datasync(fd: u32);
        10 fd_fdstat_get(fd: u32, stat: u32);
        11 fd_fdstat_set_flags(fd: u32, flags: u32);
        12 fd_fdstat_set_rights(fd: u32, rights: u64, inherited: u64);
        13 fd_filestat_get(fd: u32, stat: u32);
        14 fd_filestat_set_size(fd: u32, size: u64);
        15 fd_filestat_set_times(fd: u32, accessed: u64, modified: u64, flags: u32);
        16 fd_pread(fd: u32, vectors: u32, count: u32, offset: u64, done: u32);
        17 fd_prestat_get(fd: u32, stat: u32);
        18 fd_prestat_dir_name(fd: u32, buffer: u32, len: u32);
        19 fd_pwrite(fd: u32, vectors: u32, count: u32, offset: u64, done: u32);
        20 fd_read(fd: u32, vectors: u32, count: u32, done: u32);
        21 fd_readdir(fd: u32, buffer: u32, len: u32, cookie: u64, done: u32);
        22 fd_renumber(fd: u32, to: u32);
        23 fd_seek(fd: u32, offset: u64, whence: u32, position: u32);
        24 fd_sync(fd: u32);
        25 fd_tell(fd: u32, position: u32);
        26 fd_write(fd: u32, vectors: u32, count: u32, done: u32);
        27 path_create_directory(fd: u32, path: u32, len: u32);
        28 path_filestat_get(fd: u32, lookup: u32, path: u32, len: u32, stat: u32);
        29 path_filestat_set_times(
            fd: u32, lookup: u32, path: u32, len: u32, accessed: u64, modified: u64, flags: u32
        );
        30 path_link(fd: u32, lookup: u32, path: u32, len: u32, to_fd: u32, to: u32, to_len: u32);
        31 path_open(
            fd: u32, lookup: u32, path: u32, len: u32, how: u32, rights: u64, inherited: u64,
            flags: u32, opened: u32
        );
        32 path_readlink(fd: u32, path: u32, len: u32, buffer: u32, buffer_len: u32, done: u32);
        33 path_remove_directory(fd: u32, path: u32, len: u32);
        34 path_rename(fd: u32, path: u32, len: u32, to_fd: u32, to: u32, to_len: u32);
        35 path_symlink(target: u32, target_len: u32, fd: u32, path: u32, len: u32);
        36 path_unlink_file(fd: u32, path: u32, len: u32);
        37 poll_oneoff(subscriptions: u32, events: u32, count: u32, done: u32);
        38 proc_exit(code: u32);
        39 proc_raise(signal: u32);
        40 sched_yield();
        41 random_get(buffer: u32, len: u32);
        42 sock_accept(fd: u32, flags: u32, accepted: u32);
        43 sock_recv(fd: u32, vectors: u32, count: u32, flags: u32, done: u32, out_flags: u32);
        44 sock_send(fd: u32, vectors: u32, count: u32, flags: u32, done: u32);
        45 sock_shutdown(fd: u32, how: u32);
    }};
}

/// One call in progress. Each function of preview 1 is a method of this.
pub(super) struct WasiCall<'a, H> {
    pub(super) process: &'a mut Process,
    pub(super) host: &'a mut H,
    pub(super) memory: LinearMemory<'a>,
}

macro_rules! define {
    ($($number:literal $name:ident($($param:ident: $type:ty),*);)*) => {
        /// Every function, in order of number.
        pub const FUNCTIONS: &[Function] = &[$(Function {
            name: stringify!($name),
            params: &[$(if <$type>::BITS == 64 { ParamType::I64 } else { ParamType::I32 }),*],
        }),*];

        impl<H: WasiHost> WasiCall<'_, H> {
            async fn dispatch(&mut self, function: u32, args: [u64; MAX_PARAMS]) -> Result<()> {
                match function {
                    $($number => {
                        let [$($param,)* ..] = args;
                        self.$name($($param as $type),*).await
                    })*
                    _ => Err(Errno::Nosys.into()),
                }
            }
        }
    };
}
with_functions!(define);

impl Process {
    /// Answers the function with this number in [`FUNCTIONS`], and gives its error number or zero.
    /// `memory` is the guest's whole linear memory. After a [`Halt`], make no more calls.
    pub async fn call(
        &mut self,
        host: &mut impl WasiHost,
        memory: &mut [u8],
        function: u32,
        args: [u64; MAX_PARAMS],
    ) -> Result<u32, Halt> {
        let mut call = WasiCall { process: self, host, memory: LinearMemory(memory) };
        let answer = call.dispatch(function, args).await;
        self.fs.account.settle(host);
        match answer {
            Ok(()) => Ok(0),
            Err(Error::Errno(errno)) => Ok(errno as u32),
            Err(Error::Halt(halt)) => Err(halt),
        }
    }
}
