//! A command's `/proc`, which has its own processes and a made-up machine.
//!
//! The kernel can leave out all but the processes, but then nothing can be added. So every other name
//! in it is covered by a mount, which a command has no right to remove.

use std::{
    fs::{self, File},
    io,
    os::fd::OwnedFd,
};

use rustix::{
    fs::CWD,
    mount::{MountFlags, MoveMountFlags, OpenTreeFlags, mount_bind, move_mount, open_tree},
};

use super::{
    calls::KERNEL_RELEASE,
    mounts::{NO_PRIVILEGE, mount},
};
use crate::{error::Doing, protocol::Setup, sys};

const STAGE: &str = "/scratch/proc";
const COVERS: &str = "/scratch/covers";

/// Makes one that is not yet mounted anywhere. It does not show even process 1.
pub(super) fn make(setup: &Setup) -> io::Result<OwnedFd> {
    let (empty_folder, empty_file) = (format!("{COVERS}/folder"), format!("{COVERS}/file"));
    [STAGE, COVERS, &empty_folder].into_iter().try_for_each(fs::create_dir)?;
    File::create(&empty_file)?;
    let made_up = made_up_files(setup);
    made_up.iter().try_for_each(|(name, text)| fs::write(format!("{COVERS}/{name}"), text))?;
    mount_bind(COVERS, COVERS)?;
    sys::make_read_only(c"/scratch/covers")?;

    mount("proc", STAGE, NO_PRIVILEGE | MountFlags::NOEXEC, "hidepid=ptraceable")?;
    for entry in fs::read_dir(STAGE)? {
        let entry = entry?;
        let (name, kind) = (entry.file_name().to_string_lossy().into_owned(), entry.file_type()?);
        // Each symlink leads to a process's own folder, or to something that is covered or absent.
        if kind.is_symlink() || name.parse::<u32>().is_ok() {
            continue;
        } else if made_up.iter().any(|it| it.0 == name) {
            mount_bind(format!("{COVERS}/{name}"), entry.path())?;
        } else {
            mount_bind(if kind.is_dir() { &empty_folder } else { &empty_file }, entry.path())?;
        }
    }
    let whole = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::AT_RECURSIVE;
    Ok(open_tree(CWD, STAGE, whole | OpenTreeFlags::OPEN_TREE_CLOEXEC)?)
}

pub(super) fn attach(proc: OwnedFd) -> io::Result<()> {
    move_mount(proc, "", CWD, "/proc", MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)
        .doing("mounting /proc")
}

/// These describe an idle machine that has just started, and agree with the answers of `calls`.
fn made_up_files(setup: &Setup) -> [(&'static str, String); 6] {
    let Setup { cores, processor, .. } = setup;
    let describe = |core| {
        let place = format!("physical id\t: 0\nsiblings\t: {cores}\ncore id\t\t: {core}\n");
        format!("processor\t: {core}\n{processor}{place}cpu cores\t: {cores}\n\n")
    };
    let idle = |name: String| format!("cpu{name} 0 0 0 0 0 0 0 0 0 0\n");
    let times = [" ".into()].into_iter().chain((0..*cores).map(|it| it.to_string())).map(idle);
    let all = ["MemTotal", "MemFree", "MemAvailable"].map(|name| (name, setup.memory_bytes >> 10));
    let none = ["Buffers", "Cached", "SwapTotal", "SwapFree"].map(|name| (name, 0));
    let sizes = all.into_iter().chain(none).map(|(name, kib)| format!("{name}: {kib:12} kB\n"));
    [
        ("cpuinfo", (0..*cores).map(describe).collect()),
        ("meminfo", sizes.collect()),
        ("stat", String::from_iter(times) + "btime 946684800\n"),
        ("loadavg", "0.00 0.00 0.00 1/1 1\n".into()),
        ("uptime", "1.00 1.00\n".into()),
        ("version", format!("Linux version {KERNEL_RELEASE}\n")),
    ]
}
