//! A view of this machine in which a command can change no real file.
//!
//! All is read-only there, but for some folders that each have an overlay. What the command writes
//! in those goes to their upper layers.

use std::{
    collections::BTreeSet,
    ffi::{CStr, CString},
    fs::{self, File, Permissions},
    io,
    os::unix::{
        ffi::OsStrExt,
        fs::{MetadataExt, PermissionsExt, symlink},
    },
    path::{Path, PathBuf},
};

use rustix::{
    fs::{Access, Mode, OFlags, XattrFlags},
    mount::{MountFlags, MountPropagationFlags, mount, mount_change},
    process::{Pid, Signal, chdir, getegid, geteuid, kill_process},
    thread::{UnshareFlags, unshare_unsafe},
};
use tempfile::TempDir;
use tokio::process::Command;

use crate::{paths, shown::is_system};

pub struct View {
    scratch: TempDir,
    /// The folders that have overlays. Each comes before those inside it.
    tops: Vec<String>,
}

/// Chooses where overlays go, so that as much as possible around `places` can be written.
///
/// Without privilege, an overlay can neither cover a mount point nor copy up another user's folder.
pub fn tops_for(places: BTreeSet<String>) -> io::Result<Vec<String>> {
    let table = String::from_utf8_lossy(&fs::read("/proc/self/mountinfo")?).into_owned();
    let points = table.lines().filter_map(|it| Some(it.split(' ').nth(4)?.replace("\\040", " ")));
    let points = Vec::from_iter(points);
    let has_mounts = |top: &str| points.iter().any(|it| it != top && paths::is_within(it, top));
    let is_folder = |it: &str| fs::symlink_metadata(it).is_ok_and(|it| it.is_dir());
    let owner = (geteuid().as_raw(), getegid().as_raw());
    let is_own = |it: &str| fs::metadata(it).is_ok_and(|it| (it.uid(), it.gid()) == owner);
    let (mut unvisited, mut tops) = (Vec::from_iter(places), BTreeSet::new());
    while let Some(place) = unvisited.pop() {
        let mut top = paths::ancestors(&place).find(|it| is_folder(it)).unwrap_or("/");
        if top == "/" || is_system(top) {
        } else if has_mounts(top) {
            let entries = fs::read_dir(top).into_iter().flatten().flatten();
            let inner = entries.filter_map(|it| it.path().into_os_string().into_string().ok());
            unvisited.extend(inner.filter(|it| is_folder(it)));
        } else if rustix::fs::access(top, Access::WRITE_OK).is_ok() {
            while is_own(top) && !has_mounts(paths::parent(top)) {
                top = paths::parent(top);
            }
            tops.insert(top.to_owned());
        }
    }
    let is_covered = |top: &str| {
        let mut own = paths::ancestors(top).take_while(|it| is_own(it));
        own.any(|it| tops.contains(paths::parent(it)))
    };
    Ok(tops.iter().filter(|it| !is_covered(it)).cloned().collect())
}

impl View {
    /// Keeps the upper layers in a new folder in `base`.
    pub fn new(base: &Path, tops: &[String]) -> io::Result<Self> {
        let private = Permissions::from_mode(0o700);
        let scratch =
            tempfile::Builder::new().prefix("kiln-view-").permissions(private).tempdir_in(base)?;
        // Without attributes an overlay still mounts, but cannot replace a folder.
        rustix::fs::setxattr(scratch.path(), "user.kiln", b"", XattrFlags::empty())?;
        let view = Self { scratch, tops: tops.into() };
        for (top, upper) in view.layers() {
            fs::create_dir_all(&upper)?;
            fs::create_dir(upper.with_file_name("work"))?;
            // An overlay's options cannot spell every path.
            symlink(top, upper.with_file_name("lower"))?;
            if let Ok(real) = fs::metadata(top) {
                File::open(&upper)?.set_modified(real.modified()?)?;
                fs::set_permissions(&upper, real.permissions())?;
            }
        }
        Ok(view)
    }

    /// Each folder that has an overlay, with its upper layer.
    pub fn layers(&self) -> impl Iterator<Item = (&str, PathBuf)> {
        let upper = |index| self.scratch.path().join(format!("{index}/upper"));
        self.tops.iter().enumerate().map(move |(index, top)| (&**top, upper(index)))
    }

    fn name(&self) -> String {
        self.scratch.path().file_name().unwrap_or_default().to_string_lossy().into()
    }

    /// Has `command` start in this view, in `folder`, or not at all.
    #[allow(unsafe_code, reason = "only a process with one thread can enter a user namespace")]
    pub fn confine(&self, command: &mut Command, folder: &str) -> io::Result<()> {
        let (user, group) = (geteuid().as_raw(), getegid().as_raw());
        let maps = [
            (c"/proc/self/setgroups", "deny".to_owned()),
            (c"/proc/self/uid_map", format!("{user} {user} 1")),
            (c"/proc/self/gid_map", format!("{group} {group} 1")),
        ];
        let mut overlays = Vec::new();
        for (index, top) in self.tops.iter().enumerate() {
            let at = format!("{}/{index}", self.name());
            let options =
                format!("lowerdir={at}/lower,upperdir={at}/upper,workdir={at}/work,userxattr");
            let is_needed = paths::is_within(folder, top);
            overlays.push((CString::new(&**top)?, CString::new(options)?, is_needed, false));
        }
        let base = CString::new(self.scratch.path().with_file_name("").as_os_str().as_bytes())?;
        let folder = CString::new(folder)?;
        let enter = move || {
            // SAFETY: the table of descriptors is not unshared.
            unsafe { unshare_unsafe(UnshareFlags::NEWUSER | UnshareFlags::NEWNS) }?;
            for (path, text) in &maps {
                let file = rustix::fs::open(*path, OFlags::WRONLY, Mode::empty())?;
                rustix::io::write(file, text.as_bytes())?;
            }
            mount_change(c"/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
            // From here the layers can be reached even once an overlay covers them.
            chdir(&*base)?;
            for (top, options, is_needed, is_mounted) in &mut overlays {
                match mount(c"overlay", &**top, c"overlay", MountFlags::empty(), &**options) {
                    Err(error) if *is_needed => return Err(error.into()),
                    mounted => *is_mounted = mounted.is_ok(),
                }
            }
            set_read_only(c"/", true)?;
            overlays.iter().filter(|it| it.3).try_for_each(|it| set_read_only(&it.0, false))?;
            Ok(chdir(&*folder)?)
        };
        // SAFETY: `enter` only makes system calls. It neither allocates nor takes a lock.
        unsafe { command.pre_exec(enter) };
        Ok(())
    }

    /// A server that the command has left running would lose all that later builds have it write.
    pub fn end_processes(&self) {
        let (own, mark) = (fs::read_link("/proc/self/ns/mnt").ok(), format!("={}/", self.name()));
        for entry in fs::read_dir("/proc").into_iter().flatten().flatten() {
            let pid = entry.file_name().to_str().and_then(|it| Pid::from_raw(it.parse().ok()?));
            if let Some(pid) = pid
                && fs::read_link(entry.path().join("ns/mnt")).is_ok_and(|it| Some(it) != own)
                && let Ok(table) = fs::read(entry.path().join("mountinfo"))
                && memchr::memmem::find(&table, mark.as_bytes()).is_some()
            {
                _ = kill_process(pid, Signal::KILL);
            }
        }
    }
}

impl Drop for View {
    /// The kernel leaves folders that nobody may enter, and so may the command.
    fn drop(&mut self) {
        let mut unvisited = vec![self.scratch.path().to_owned()];
        while let Some(folder) = unvisited.pop() {
            _ = fs::set_permissions(&folder, Permissions::from_mode(0o700));
            let entries = fs::read_dir(folder).into_iter().flatten().flatten();
            let folders = entries.filter(|it| it.file_type().is_ok_and(|it| it.is_dir()));
            unvisited.extend(folders.map(|it| it.path()));
        }
    }
}

/// Changes the mount at `path`, and all below it.
#[allow(unsafe_code, reason = "rustix does not have this call")]
fn set_read_only(path: &CStr, is_read_only: bool) -> io::Result<()> {
    let flag = libc::MOUNT_ATTR_RDONLY;
    let (attr_set, attr_clr) = if is_read_only { (flag, 0) } else { (0, flag) };
    let change = libc::mount_attr { attr_set, attr_clr, propagation: 0, userns_fd: 0 };
    let (call, size) = (libc::SYS_mount_setattr, size_of_val(&change));
    // SAFETY: both pointers outlive the call, which only reads through them.
    let code = unsafe {
        libc::syscall(call, libc::AT_FDCWD, path.as_ptr(), libc::AT_RECURSIVE, &change, size)
    };
    if code == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
