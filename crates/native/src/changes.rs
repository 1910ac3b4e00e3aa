//! What a command did to its files, read from its overlay's upper layer once it is gone.

use std::{
    collections::HashMap,
    ffi::{CStr, CString},
    fs::File,
    io,
    ops::Range,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
};

use kiln_command::LeftMode;
use kiln_format::hard_links::TABLE;
use rustix::{
    fs::{
        AtFlags, Dir, FileType, Mode, OFlags, ResolveFlags, SeekFrom, Stat, chmodat, fchmod,
        fgetxattr, flistxattr, flistxattr_query, openat2, readlinkat, seek, statat,
    },
    io::Errno,
};
use tokio::sync::oneshot;

use crate::{
    MAX_PATH_BYTES,
    scratch::may_hold_data,
    view::{Dated, Found, Halt, Index},
};

/// Roughly what the owner keeps for each change, beside its path.
const CHANGE_BYTES: u64 = 128;

/// All that turns a command's inputs into the files that it left, if it is done in order.
///
/// A file that was touched, or opened for writing, counts as written. FIFOs and sockets are left
/// out, and so is `/tmp`, except for the mounts under it. The written files stay in memory until
/// this is dropped, which takes a while if they are large.
#[derive(Default)]
pub struct Changes {
    upper: Option<OwnedFd>,
    list: Vec<Change>,
    modes: Vec<(usize, LeftMode)>,
    pub(crate) dated: Vec<Dated>,
    scratch_sources: Option<String>,
    times: String,
    edited: String,
    fifo: Option<String>,
    /// It is dropped after `upper`, and so says that the written files no longer take memory.
    pub(crate) freed: Option<oneshot::Sender<()>>,
}

/// One change. A folder's names are in order, each followed by what is under it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// Where it is, without the first `/`.
    pub path: String,
    /// What happened there.
    pub kind: ChangeKind,
}

/// What happened at a path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChangeKind {
    /// What the inputs have here is gone, with all that is under it. If something has taken its
    /// place, that comes next. A file or symlink that replaces another has no such change before it.
    Removed,
    /// A new, empty folder. If the command has a table of modes, it may be an input that has a new mode.
    Folder,
    /// A file, whose bytes [`Changes::open`] gives.
    File {
        /// Its length, including any holes.
        len_bytes: u64,
        /// Its owner's executable bit.
        executable: bool,
    },
    /// Another name for the file or symlink at this path, which is earlier in the list.
    HardLink(String),
    /// A symlink with this target.
    Symlink(String),
}

impl Changes {
    /// The changes, in order.
    pub fn list(&self) -> &[Change] {
        &self.list
    }

    /// The permissions of the files and folders in the list that differ from those that
    /// the umask gives, or from those of the input at the same path.
    pub fn modes(&self) -> impl Iterator<Item = (&str, LeftMode)> {
        self.modes.iter().map(|&(index, mode)| (self.list[index].path.as_str(), mode))
    }

    /// If the command left data in its scratch folders: the paths of the files and symlinks, other
    /// than the image's, that it may have read. A NUL follows each.
    pub fn scratch_sources(&self) -> Option<&str> {
        self.scratch_sources.as_deref()
    }

    /// A `LeftTime::row` and a NUL for each file and folder that it left, if those were asked for.
    pub fn times(&self) -> &str {
        &self.times
    }

    /// Likewise the path of each file that began as a copy of an input.
    pub fn edited(&self) -> &str {
        &self.edited
    }

    /// The first FIFO that it left outside those folders.
    pub fn fifo(&self) -> Option<&str> {
        self.fifo.as_deref()
    }

    /// Opens a file that is in the list.
    pub fn open(&self, path: &str) -> io::Result<File> {
        let upper = self.upper.as_ref().ok_or(io::ErrorKind::NotFound)?;
        Ok(open(upper.as_fd(), path, OFlags::NONBLOCK)?.into())
    }

    /// The first part of a file, from `offset` on, that is not a hole. This moves its position.
    pub fn next_data(file: &File, offset: u64) -> io::Result<Option<Range<u64>>> {
        match seek(file, SeekFrom::Data(offset)) {
            Ok(start) => Ok(Some(start..seek(file, SeekFrom::Hole(start))?)),
            Err(Errno::NXIO) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Walks the upper layer. The list may take `room_bytes` of memory.
    pub(crate) fn read(upper: OwnedFd, inputs: &Found, room_bytes: u64) -> Result<Self, Halt> {
        fchmod(&upper, Mode::RWXU)?;
        let (list, modes, dated, stack, first_names) = Default::default();
        let mut walk = Walk {
            upper: upper.as_fd(),
            inputs,
            room_bytes,
            list,
            modes,
            dated,
            stack,
            first_names,
            has_scratch_data: false,
            edited: String::new(),
            fifo: None,
        };
        walk.enter(
            open(upper.as_fd(), ".", OFlags::DIRECTORY)?,
            String::new(),
            inputs.root(),
            true,
        )?;
        while let Some(frame) = walk.stack.last_mut() {
            match frame.names.pop() {
                Some(name) => walk.visit(&name)?,
                None => drop(walk.stack.pop()),
            }
        }
        let scratch_sources = walk.has_scratch_data.then(|| walk.sources()).transpose()?;
        let Walk { list, modes, mut dated, fifo, edited, .. } = walk;
        let apart = if inputs.lists_times_apart { std::mem::take(&mut dated) } else { Vec::new() };
        let times = inputs.time_rows(&apart).map(|it| it + "\0").collect();
        Ok(Self {
            upper: Some(upper),
            list,
            modes,
            dated,
            scratch_sources,
            fifo,
            times,
            edited,
            freed: None,
        })
    }
}

/// A command can nest folders more deeply than the owner has stack or descriptors for. So the walk
/// does not recurse, and only the innermost folder is open.
struct Walk<'a> {
    upper: BorrowedFd<'a>,
    inputs: &'a Found,
    room_bytes: u64,
    list: Vec<Change>,
    /// Each with the index of its change.
    modes: Vec<(usize, LeftMode)>,
    dated: Vec<Dated>,
    stack: Vec<Frame>,
    /// The first path of each inode that has several.
    first_names: HashMap<u64, String>,
    has_scratch_data: bool,
    edited: String,
    fifo: Option<String>,
}

struct Frame {
    /// This is empty, or ends with a `/`.
    path: String,
    folder: Option<OwnedFd>,
    /// What the inputs have at this path.
    input: Option<Index>,
    /// Whether that is a folder which shows through this one.
    is_merged: bool,
    /// Those that are still to be visited, in reverse order.
    names: Vec<CString>,
}

impl Walk<'_> {
    fn enter(
        &mut self,
        folder: OwnedFd,
        path: String,
        input: Option<Index>,
        is_merged: bool,
    ) -> Result<(), Halt> {
        let names = Dir::read_from(&folder)?.map(|entry| Ok(entry?.file_name().to_owned()));
        let mut names = names.collect::<Result<Vec<_>, Errno>>()?;
        names.retain(|it| ![c".", c".."].contains(&&**it));
        names.sort_unstable_by(|a, b| b.cmp(a));
        self.stack.last_mut().into_iter().for_each(|parent| parent.folder = None);
        self.stack.push(Frame { path, folder: Some(folder), input, is_merged, names });
        Ok(())
    }

    fn visit(&mut self, raw_name: &CStr) -> Result<(), Halt> {
        let Some(frame) = self.stack.last_mut() else { return Ok(()) };
        let name = raw_name.to_str().ok();
        let shown = frame.input.zip(name).and_then(|(it, name)| self.inputs.child(it, name));
        let input = shown.filter(|_| frame.is_merged);
        let is_scratch = match input {
            Some(input) => self.inputs.is_all_scratch(input),
            None => frame.input.is_some_and(|it| frame.is_merged && self.inputs.is_scratch(it)),
        };
        let folder = match frame.folder.take() {
            Some(folder) => folder,
            None => {
                open(self.upper, frame.path.strip_suffix('/').unwrap_or("."), OFlags::DIRECTORY)?
            }
        };
        let folder = &*frame.folder.insert(folder);
        if is_scratch {
            self.has_scratch_data =
                self.has_scratch_data || may_hold_data(folder.as_fd(), raw_name);
            return Ok(());
        }
        let path = format!("{}{}", frame.path, raw_name.to_string_lossy());
        if name.is_none() || path.len() > MAX_PATH_BYTES {
            let why = if name.is_none() { "is not UTF-8" } else { "is too long" };
            return Err(Halt::Misuse(format!("the command left a path that {why}: /{path}")));
        }
        if name == Some(TABLE) {
            return Err(Halt::Misuse(format!(
                "the command left /{path}, whose name is Kiln's own"
            )));
        }
        let stat = statat(folder, raw_name, AtFlags::SYMLINK_NOFOLLOW)?;
        let kind = FileType::from_raw_mode(stat.st_mode);
        // An owner that is not root can read only what the modes allow.
        let needed = if kind.is_dir() { 0o500 } else { 0o400 };
        if (kind.is_dir() || kind.is_file()) && stat.st_mode & needed != needed {
            chmodat(folder, raw_name, Mode::from(stat.st_mode & 0o777 | needed), AtFlags::empty())?;
        }
        let kind = match kind {
            FileType::Directory => {
                let inner = open(folder.as_fd(), name.unwrap_or_default(), OFlags::DIRECTORY)?;
                check_has_no_attributes(&inner, &path)?;
                return self.visit_folder(inner, path, [shown, input], &stat);
            }
            FileType::RegularFile => {
                let file = open(folder.as_fd(), raw_name, OFlags::NONBLOCK)?;
                Some(self.visit_file(&file, &path, &stat)?)
            }
            FileType::Symlink => {
                let target = readlinkat(folder, raw_name, Vec::new())?.into_string();
                self.note_time(&path, &stat, None)?;
                let why = |_| format!("the command left a symlink that is not UTF-8: /{path}");
                Some(ChangeKind::Symlink(target.map_err(why).map_err(Halt::Misuse)?))
            }
            FileType::Fifo => {
                self.fifo.get_or_insert_with(|| path.clone());
                None
            }
            // A whiteout is a device, and neither that nor anything else here can be in a tree.
            _ => None,
        };
        let kind = kind.map(|it| self.or_linked(it, &path, &stat));
        if input.is_some_and(|it| kind.is_none() || self.inputs.is_folder(it)) {
            self.push(&path, ChangeKind::Removed)?;
        }
        kind.map_or(Ok(()), |kind| self.push(&path, kind).map(|()| self.note_mode(&stat, shown)))
    }

    fn visit_file(&mut self, file: &OwnedFd, path: &str, stat: &Stat) -> Result<ChangeKind, Halt> {
        check_has_no_attributes(file, path)?;
        if self.inputs.lists_times_apart && is_copied_up(file)? {
            self.take_room(path.len())?;
            self.edited.extend([path, "\0"]);
        }
        self.note_time(path, stat, None)?;
        Ok(ChangeKind::File {
            len_bytes: stat.st_size as u64,
            executable: stat.st_mode & 0o100 != 0,
        })
    }

    /// `input` is what was `shown` at this path, unless that has gone with a folder above it.
    fn visit_folder(
        &mut self,
        it: OwnedFd,
        path: String,
        [shown, input]: [Option<Index>; 2],
        stat: &Stat,
    ) -> Result<(), Halt> {
        let mut flag = [0];
        let is_opaque = match fgetxattr(&it, "user.overlay.opaque", &mut flag) {
            Err(Errno::NODATA) => false,
            read => read.map(|_| flag == *b"y")?,
        };
        let merged = input.filter(|&it| !is_opaque && self.inputs.is_folder(it));
        if merged.is_none() {
            input.map_or(Ok(()), |_| self.push(&path, ChangeKind::Removed))?;
        }
        if merged.is_none() || self.inputs.has_new_mode(stat, merged) {
            self.push(&path, ChangeKind::Folder)?;
            self.note_mode(stat, shown);
        }
        self.note_time(&path, stat, merged)?;
        self.enter(it, path + "/", shown, merged.is_some())
    }

    /// A hard link, if this is not the first name of its inode, and otherwise `kind`.
    fn or_linked(&mut self, kind: ChangeKind, path: &str, stat: &Stat) -> ChangeKind {
        if let Some(first) = self.first_names.get(&stat.st_ino) {
            return ChangeKind::HardLink(first.clone());
        } else if stat.st_nlink > 1 {
            self.first_names.insert(stat.st_ino, path.into());
        }
        kind
    }

    /// `stat` is that of the last change.
    fn note_mode(&mut self, stat: &Stat, shown: Option<Index>) {
        self.modes.extend(self.inputs.left_mode(stat, shown).map(|it| (self.list.len() - 1, it)));
    }

    fn note_time(&mut self, path: &str, stat: &Stat, merged: Option<Index>) -> Result<(), Halt> {
        let Some(dated) = self.inputs.dated(path, stat, merged) else { return Ok(()) };
        self.dated.push(dated);
        self.take_room(path.len())
    }

    fn sources(&mut self) -> Result<String, Halt> {
        let mut rows = Vec::new();
        for (prefix, name) in self.inputs.possibly_read() {
            self.take_room(2 * (prefix.len() + name.len()))?;
            rows.push(format!("{prefix}{name}\0"));
        }
        rows.sort_unstable();
        Ok(rows.concat())
    }

    fn take_room(&mut self, text_bytes: usize) -> Result<(), Halt> {
        let size_bytes = CHANGE_BYTES + text_bytes as u64;
        self.room_bytes = self.room_bytes.checked_sub(size_bytes).ok_or(Halt::Memory)?;
        Ok(())
    }

    fn push(&mut self, path: &str, kind: ChangeKind) -> Result<(), Halt> {
        let other_bytes = match &kind {
            ChangeKind::HardLink(other) | ChangeKind::Symlink(other) => other.len(),
            _ => 0,
        };
        self.take_room(path.len() + other_bytes)?;
        self.list.push(Change { path: path.into(), kind });
        Ok(())
    }
}

/// No tree holds extended attributes, so a result would lack those that the command set. Those of the
/// overlay and of a security module are not the command's.
fn check_has_no_attributes(file: &OwnedFd, path: &str) -> Result<(), Halt> {
    let mut names = vec![0u8; flistxattr_query(file)?];
    let len_bytes = flistxattr(file, &mut names[..])?;
    let is_own = |name: &&[u8]| {
        name.starts_with(b"system.posix_acl_")
            || name.starts_with(b"user.") && !name.starts_with(b"user.overlay.")
    };
    let Some(name) = names[..len_bytes].split(|&it| it == 0).find(is_own) else { return Ok(()) };
    Err(Halt::Misuse(format!(
        "the command left the extended attribute {} on /{path}, and no result can hold extended attributes",
        name.escape_ascii()
    )))
}

/// An overlay marks the files that it copies up, unless they have several names. Process 1 marks those.
fn is_copied_up(file: &OwnedFd) -> rustix::io::Result<bool> {
    let has = |mark| match fgetxattr(file, mark, &mut [0u8; 0]) {
        Err(Errno::NODATA) => Ok(false),
        read => read.map(|_| true),
    };
    Ok(has("user.overlay.origin")? || has(crate::copied_up::MARK)?)
}

/// A command chose these names, so no symlink is followed.
pub(crate) fn open(
    folder: BorrowedFd,
    path: impl rustix::path::Arg,
    flags: OFlags,
) -> rustix::io::Result<OwnedFd> {
    let safely = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS;
    openat2(folder, path, flags | OFlags::CLOEXEC, Mode::empty(), safely)
}

impl From<Errno> for Halt {
    fn from(errno: Errno) -> Self {
        Self::Machine(io::Error::other(format!("reading what it wrote: {errno}")))
    }
}
