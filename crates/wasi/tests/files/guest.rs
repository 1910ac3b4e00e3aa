//! A guest's side of preview 1: it lays arguments out in its memory, as a C library would.

use futures::FutureExt;
use kiln_wasi::{FUNCTIONS, Halt, Process, ProcessSetup};

use crate::host::{Content, TestHost};

const ROOT: u64 = 3;
/// The descriptor of the first mount that is not the root.
pub const MOUNT: u64 = 4;
pub const CREATE: u64 = 1;
pub const EXCLUSIVE: u64 = 4;
pub const TRUNCATE: u64 = 8;
pub const READ: u64 = 1 << 1;
pub const WRITE: u64 = 1 << 6;

/// Where things go in memory.
pub const RESULT: u64 = 0;
const VECTOR: u64 = 64;
const PATHS: [u64; 2] = [128, 8192];
pub const BUFFER: u64 = 16384;

/// An error is WASI's number for it.
pub type Answer<T> = Result<T, u32>;

pub struct Guest {
    pub host: TestHost,
    pub process: Process,
    pub memory: Vec<u8>,
    /// Paths start at the first mount, or at the root if there is none.
    base: u64,
}

/// The host never waits.
pub fn now<T>(future: impl Future<Output = T>) -> T {
    future.now_or_never().unwrap()
}

impl Guest {
    /// With `sources` at `/src`.
    pub fn new(sources: &Content) -> Self {
        Self::with(&[("/src", sources)], ProcessSetup::default())
    }

    pub fn with(mounts: &[(&str, &Content)], setup: ProcessSetup) -> Self {
        let base = if mounts.first().is_some_and(|it| it.0 != "/") { MOUNT } else { ROOT };
        let mut host = TestHost::default();
        host.limit_bytes = 32 << 20;
        let mounts = mounts.iter().map(|&(path, it)| (path.into(), host.put(path, it))).collect();
        let process = now(Process::new(&mut host, ProcessSetup { mounts, ..setup })).unwrap();
        Self { host, process, memory: vec![0; 1 << 16], base }
    }

    pub fn try_call(&mut self, name: &str, args: &[u64]) -> Result<u32, Halt> {
        let number = FUNCTIONS.iter().position(|function| function.name == name).unwrap();
        assert_eq!(args.len(), FUNCTIONS[number].params.len(), "{name}");
        let args = std::array::from_fn(|index| args.get(index).copied().unwrap_or(0));
        now(self.process.call(&mut self.host, &mut self.memory, number as u32, args))
    }

    pub fn call(&mut self, name: &str, args: &[u64]) -> Answer<()> {
        match self.try_call(name, args).unwrap() {
            0 => Ok(()),
            errno => Err(errno),
        }
    }

    fn put(&mut self, address: u64, bytes: &[u8]) {
        let end = address as usize + bytes.len();
        self.memory.resize(self.memory.len().max(end), 0);
        self.memory[address as usize..end].copy_from_slice(bytes);
    }

    fn word(&self, address: u64) -> u64 {
        u64::from_le_bytes(self.memory[address as usize..][..8].try_into().unwrap())
    }

    fn result(&self) -> u64 {
        self.word(RESULT) & 0xffff_ffff
    }

    fn returned_bytes(&self) -> Vec<u8> {
        self.memory[BUFFER as usize..][..self.result() as usize].into()
    }

    /// Gives the arguments for the first or the second path of a call.
    pub fn path(&mut self, which: usize, path: &str) -> [u64; 2] {
        self.put(PATHS[which], path.as_bytes());
        [PATHS[which], path.len() as u64]
    }

    /// Calls a function that takes nothing but a path.
    pub fn on_path(&mut self, name: &str, path: &str) -> Answer<()> {
        let [path, len] = self.path(0, path);
        self.call(name, &[self.base, path, len])
    }

    pub fn rename(&mut self, from: &str, to: &str) -> Answer<()> {
        let ([from, from_len], [to, to_len]) = (self.path(0, from), self.path(1, to));
        self.call("path_rename", &[self.base, from, from_len, self.base, to, to_len])
    }

    pub fn link(&mut self, from: &str, to: &str) -> Answer<()> {
        let ([from, from_len], [to, to_len]) = (self.path(0, from), self.path(1, to));
        self.call("path_link", &[self.base, 0, from, from_len, self.base, to, to_len])
    }

    pub fn symlink(&mut self, target: &str, path: &str) -> Answer<()> {
        let ([target, target_len], [path, len]) = (self.path(0, target), self.path(1, path));
        self.call("path_symlink", &[target, target_len, self.base, path, len])
    }

    pub fn read_link(&mut self, path: &str) -> Answer<Vec<u8>> {
        let [path, len] = self.path(0, path);
        self.call("path_readlink", &[self.base, path, len, BUFFER, 4096, RESULT])?;
        Ok(self.returned_bytes())
    }

    pub fn open(&mut self, path: &str, how: u64, rights: u64) -> Answer<u64> {
        let [path, len] = self.path(0, path);
        self.call("path_open", &[self.base, 1, path, len, how, rights, 0, 0, RESULT])?;
        Ok(self.result())
    }

    /// The device, inode, type, links, size and times.
    pub fn stat(&mut self, path: &str, follows: bool) -> Answer<[u64; 8]> {
        let [path, len] = self.path(0, path);
        self.call("path_filestat_get", &[self.base, follows.into(), path, len, RESULT])?;
        Ok(std::array::from_fn(|index| self.word(RESULT + 8 * index as u64)))
    }

    pub fn read_at(&mut self, fd: u64, offset: u64, len: usize) -> Answer<Vec<u8>> {
        self.set_buffer(&vec![0; len]);
        self.call("fd_pread", &[fd, VECTOR, 1, offset, RESULT])?;
        Ok(self.returned_bytes())
    }

    pub fn write_at(&mut self, fd: u64, offset: u64, bytes: &[u8]) -> Answer<()> {
        self.set_buffer(bytes);
        self.call("fd_pwrite", &[fd, VECTOR, 1, offset, RESULT])
    }

    pub fn write(&mut self, fd: u64, bytes: &[u8]) -> Answer<()> {
        self.set_buffer(bytes);
        self.call("fd_write", &[fd, VECTOR, 1, RESULT])
    }

    fn set_buffer(&mut self, bytes: &[u8]) {
        self.put(BUFFER, bytes);
        self.put(VECTOR, &(BUFFER | (bytes.len() as u64) << 32).to_le_bytes());
    }

    pub fn write_file(&mut self, path: &str, bytes: &[u8]) {
        let fd = self.open(path, CREATE | TRUNCATE, WRITE).unwrap();
        self.write(fd, bytes).and_then(|()| self.call("fd_close", &[fd])).unwrap();
    }

    /// The names but for `.` and `..`, read with room for little more than one at a time.
    pub fn list(&mut self, fd: u64) -> Answer<Vec<String>> {
        let (mut names, mut cookie) = (Vec::new(), 0);
        loop {
            self.call("fd_readdir", &[fd, BUFFER, 40, cookie, RESULT])?;
            if self.result() == 0 {
                return Ok(names.split_off(2));
            }
            let name =
                &self.memory[BUFFER as usize + 24..][..self.word(BUFFER + 16) as u32 as usize];
            names.push(String::from_utf8(name.into()).unwrap());
            cookie = self.word(BUFFER);
        }
    }

    pub fn whole(&mut self, path: &str) -> Content {
        let tree = now(self.process.store_folder(&mut self.host, path)).unwrap();
        self.host.get(tree)
    }

    /// The tree of its result.
    pub fn finish(self) -> (Content, TestHost) {
        let Self { mut host, process, .. } = self;
        let output = now(process.finish(&mut host)).unwrap();
        (host.get(output.files), host)
    }
}
