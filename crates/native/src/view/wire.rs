//! The part of the kernel's FUSE protocol that a read-only file system needs: see `linux/fuse.h`.
//!
//! No library is used, because a view must give a file an inode number other than its node id, and
//! `fuser` makes them the same.

use std::{borrow::Borrow, io::IoSlice, os::fd::OwnedFd, sync::Arc};

use bytes::{Buf, BufMut};
use kiln_format::times::{PathKey, UNDATED_NS};
use rustix::{fs::FileType, io::Errno};

use crate::GUEST_ID;

pub(super) const ROOT_NODE: u64 = 1;
/// Enough for any request, since none carries data.
pub(super) const REQUEST_BYTES: usize = 32 << 10;
/// Nothing in a view ever changes.
pub(super) const FOREVER_S: u64 = u32::MAX as u64;

const VERSION: [u32; 2] = [7, 38];
const ASYNC_READ: u32 = 1;
const PARALLEL_DIROPS: u32 = 1 << 18;
const CACHE_SYMLINKS: u32 = 1 << 23;
const OPEN_DIRECT_IO: u32 = 1;
const PAGE_BYTES: u32 = 4096;
const NS_PER_S: i128 = 1_000_000_000;

pub(super) struct Request<'a> {
    pub(super) unique: u64,
    pub(super) node: u64,
    /// The thread that caused it.
    pub(super) thread: u32,
    pub(super) operation: Operation<'a>,
}

pub(super) enum Operation<'a> {
    Init {
        read_ahead_bytes: u32,
    },
    Lookup(&'a [u8]),
    /// Nodes, each with how many of its lookups the kernel gives up. This has no reply.
    Forget(Vec<(u64, u64)>),
    GetAttr,
    Open,
    ReadLink,
    Read {
        offset: u64,
        len: u32,
    },
    ReadDir {
        offset: u64,
        len: u32,
    },
    StatFs,
    /// Asks for the names of a node's extended attributes.
    ListAttributes,
    /// Once the kernel is told that one of these is not implemented, it never asks again. They
    /// include opening, which it then does by itself.
    Other,
}

impl<'a> Request<'a> {
    pub(super) fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (mut header, mut body) = bytes.split_at_checked(40)?;
        let (_len, opcode) = (header.get_u32_ne(), header.get_u32_ne());
        let (unique, node) = (header.get_u64_ne(), header.get_u64_ne());
        let (_user_and_group, thread) = (header.get_u64_ne(), header.get_u32_ne());
        let operation = match opcode {
            1 => Operation::Lookup(body.strip_suffix(&[0])?),
            2 => Operation::Forget(vec![(node, body.try_get_u64_ne().ok()?)]),
            3 => Operation::GetAttr,
            5 => Operation::ReadLink,
            14 => Operation::Open,
            15 | 28 => {
                let mut body = body.get(8..20)?;
                let (offset, len) = (body.get_u64_ne(), body.get_u32_ne());
                match opcode {
                    15 => Operation::Read { offset, len },
                    _ => Operation::ReadDir { offset, len },
                }
            }
            17 => Operation::StatFs,
            23 => Operation::ListAttributes,
            26 => Operation::Init { read_ahead_bytes: body.get(8..12)?.get_u32_ne() },
            42 => {
                let pairs = body.get(8..)?.chunks_exact(16);
                Operation::Forget(pairs.map(|mut it| (it.get_u64_ne(), it.get_u64_ne())).collect())
            }
            _ => Operation::Other,
        };
        Some(Self { unique, node, thread, operation })
    }
}

/// All that `stat` shows.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Attributes {
    pub(super) path: PathKey,
    pub(super) mode: u32,
    pub(super) size_bytes: u64,
    pub(super) time_ns: i128,
    pub(super) links: u32,
}

impl Attributes {
    pub(super) fn of_folder(path: PathKey) -> Self {
        Self {
            path,
            mode: libc::S_IFDIR | 0o755,
            size_bytes: 0,
            time_ns: UNDATED_NS.into(),
            links: 1,
        }
    }

    fn put(&self, out: &mut Vec<u8>) {
        // The kernel takes the seconds as signed.
        let (seconds, ns) =
            (self.time_ns.div_euclid(NS_PER_S) as u64, self.time_ns.rem_euclid(NS_PER_S) as u32);
        let blocks = self.size_bytes.div_ceil(512);
        put_u64s(out, &[inode(self.path), self.size_bytes, blocks, seconds, seconds, seconds]);
        // One link to a folder tells `find` that it cannot count the folders inside from that.
        put_u32s(out, &[ns, ns, ns, self.mode, self.links, GUEST_ID, GUEST_ID, 0, PAGE_BYTES, 0]);
    }
}

/// The right to answer one request.
pub(super) struct Reply {
    pub(super) connection: Arc<OwnedFd>,
    pub(super) unique: u64,
}

impl Reply {
    /// The kernel takes any answer that is well formed, unless the connection has ended.
    pub(super) fn send(self, answer: Result<&[u8], Errno>) {
        let (body, error) = answer.map_or_else(|it| (&[][..], -it.raw_os_error()), |it| (it, 0));
        let mut header = [0; 16];
        let mut out = &mut header[..];
        out.put_u32_ne(16 + body.len() as u32);
        out.put_i32_ne(error);
        out.put_u64_ne(self.unique);
        _ = rustix::io::writev(&self.connection, &[IoSlice::new(&header), IoSlice::new(body)]);
    }
}

pub(super) fn init(read_ahead_bytes: u32) -> Vec<u8> {
    let mut out = Vec::new();
    put_u32s(&mut out, &VERSION);
    put_u32s(&mut out, &[read_ahead_bytes, ASYNC_READ | PARALLEL_DIROPS | CACHE_SYMLINKS]);
    // These two bound all commands' reading ahead together. If they were low, one command's slow
    // reads would hold up every other's.
    out.put_u16_ne(u16::MAX);
    out.put_u16_ne(u16::MAX);
    put_u32s(&mut out, &[PAGE_BYTES, 1]);
    out.resize(64, 0);
    out
}

/// The answer to a lookup, which the kernel may keep for `valid_s`.
pub(super) fn entry(node: u64, attributes: &Attributes, valid_s: u64) -> Vec<u8> {
    ending_in(attributes, &[node, 0, valid_s, FOREVER_S, 0])
}

/// The same, for a node whose attributes it must ask for each time.
pub(super) fn changing_entry(node: u64, attributes: &Attributes, valid_s: u64) -> Vec<u8> {
    ending_in(attributes, &[node, 0, valid_s, 0, 0])
}

/// Each read of the file then arrives as it was made.
pub(super) fn opened_without_cache() -> Vec<u8> {
    let mut out = vec![0; 8];
    put_u32s(&mut out, &[OPEN_DIRECT_IO, 0]);
    out
}

fn ending_in(attributes: &Attributes, start: &[u64]) -> Vec<u8> {
    let mut out = Vec::with_capacity(128);
    put_u64s(&mut out, start);
    attributes.put(&mut out);
    out
}

/// Unlike an error, the kernel remembers this.
pub(super) fn no_entry() -> Vec<u8> {
    entry(0, &Attributes::of_folder(super::TOP), FOREVER_S)
}

pub(super) fn attributes(attributes: &Attributes) -> Vec<u8> {
    ending_in(attributes, &[FOREVER_S, 0])
}

pub(super) fn changing_attributes(attributes: &Attributes) -> Vec<u8> {
    ending_in(attributes, &[0, 0])
}

pub(super) fn statfs() -> Vec<u8> {
    let mut out = vec![0; 40];
    put_u32s(&mut out, &[PAGE_BYTES, 255, PAGE_BYTES]);
    out.resize(80, 0);
    out
}

/// One name in a listing.
pub(super) struct Listed {
    pub(super) name: String,
    pub(super) path: PathKey,
    pub(super) kind: FileType,
}

/// As many entries as fit in `len` bytes. Each comes with the offset from which to go on after it.
pub(super) fn listing(
    entries: impl Iterator<Item = (impl Borrow<Listed>, u64)>,
    len: u32,
) -> Vec<u8> {
    let mut out = Vec::new();
    for (entry, next) in entries {
        let entry = entry.borrow();
        let end = (out.len() + 24 + entry.name.len()).next_multiple_of(8);
        if end > len as usize {
            break;
        }
        put_u64s(&mut out, &[inode(entry.path), next]);
        put_u32s(&mut out, &[entry.name.len() as u32, entry.kind.as_raw_mode() >> 12]);
        out.put_slice(entry.name.as_bytes());
        out.resize(end, 0);
    }
    out
}

/// An overlay keeps the highest bits of an inode number for itself.
fn inode(path: PathKey) -> u64 {
    (path.0 >> 3).max(1)
}

fn put_u64s(out: &mut Vec<u8>, values: &[u64]) {
    values.iter().for_each(|&it| out.put_u64_ne(it));
}

fn put_u32s(out: &mut Vec<u8>, values: &[u32]) {
    values.iter().for_each(|&it| out.put_u32_ne(it));
}
