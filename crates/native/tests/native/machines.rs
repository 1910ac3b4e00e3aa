//! A user who is not root, on machines that give it all that it needs, or less.
//!
//! Each machine is a mount namespace with a device node of its own, and cgroups that the test makes.

use std::{
    fs,
    os::unix::fs::{PermissionsExt, chown},
    path::PathBuf,
    process::Command,
};

use kiln_native::Runner;

use crate::{boundary, control, eventually, files, job, limits};

tests![
    a_user_with_delegated_cgroups_can_do_it_all,
    a_machine_that_lacks_something_says_exactly_what,
];

/// With this as its argument, this program prints what it lacks, or else runs some of the tests.
pub const USER: &str = "--be-a-user";
const USER_ID: u32 = 61_234;

pub async fn be_a_user() {
    if let Err(unsupported) = Runner::start(job::helper()).await {
        eprintln!("{unsupported}");
        return println!("{:?}", Vec::from_iter(unsupported.0.iter().map(|it| it.0)));
    }
    files::all_that_a_command_does_to_its_files_comes_back().await;
    files::a_folder_of_the_inputs_can_be_renamed().await;
    limits::a_child_that_is_killed_for_memory_is_never_a_success().await;
    boundary::a_command_sees_no_file_or_process_outside().await;
    control::a_cancel_or_a_drop_ends_the_whole_tree_even_if_it_is_frozen().await;
    crate::signals::no_signal_fails_a_call_that_process_1_answers().await;
    println!("all is well");
}

/// This process's cgroup in v2, and in each hierarchy of v1 that matters, by its controller.
fn own_cgroups() -> Vec<(&'static str, PathBuf)> {
    let [cgroups, mounts] =
        ["cgroup", "mounts"].map(|it| fs::read_to_string(format!("/proc/self/{it}")).unwrap());
    let find = |name: &'static str| {
        let has = |list: &str| list.split(',').any(|it| it == name);
        let own =
            cgroups.lines().map(|it| Vec::from_iter(it.splitn(3, ':'))).find(|it| has(it[1]))?;
        let mut mounts = mounts.lines().map(|it| Vec::from_iter(it.split(' ')));
        let mount = mounts.find(|it| {
            if name.is_empty() { it[2] == "cgroup2" } else { it[2] == "cgroup" && has(it[3]) }
        })?;
        Some((
            name,
            PathBuf::from(format!("{}{}", mount[1], own[2].trim_end_matches("/kiln-owner"))),
        ))
    };
    ["", "memory", "pids", "cpu"].into_iter().filter_map(find).collect()
}

/// Runs `be_a_user`, after `setup`, and gives what it prints. The cgroups of the controllers in
/// `withheld` are not given to the user.
async fn as_user(setup: &str, withheld: &[&str]) -> String {
    // Where v2 has the controllers, this enables them for the cgroups that are made below.
    Runner::start(job::helper()).await.unwrap();
    let home =
        tempfile::Builder::new().permissions(PermissionsExt::from_mode(0o755)).tempdir().unwrap();
    let name = format!("kiln-test-{:x}", rand::random::<u64>());
    let cgroups = Vec::from_iter(own_cgroups().into_iter().map(|(it, own)| (it, own.join(&name))));
    let mut script = String::new();
    for (controller, folder) in &cgroups {
        fs::create_dir(folder).unwrap();
        script += &format!("echo $$ >{}/cgroup.procs\n", folder.display());
        let delegated = ["", "cgroup.procs", "cgroup.subtree_control"].map(|it| folder.join(it));
        for path in delegated.iter().filter(|it| it.exists() && !withheld.contains(controller)) {
            chown(path, Some(USER_ID), Some(USER_ID)).unwrap();
        }
    }
    // The user may have no way into the folder that this program is in.
    script += &format!(
        "mount -t tmpfs -o mode=755 home $1; cd $1; touch test; mount --bind $2 test
         mknod -m 666 fuse c 10 229; mount --bind fuse /dev/fuse; {setup}
         TMPDIR=/tmp exec setpriv --reuid {USER_ID} --regid {USER_ID} --clear-groups ./test {USER}"
    );
    let mut shell = Command::new("unshare");
    shell.args(["--mount", "--propagation", "private", "sh", "-ec", &script, "sh"]);
    let output = shell.arg(home.path()).arg(std::env::current_exe().unwrap()).output().unwrap();
    // This fails for as long as a command's cgroup or a process is left inside.
    for (_, folder) in cgroups {
        let remove = || {
            _ = fs::remove_dir(folder.join("kiln-owner"));
            fs::remove_dir(&folder).ok()
        };
        eventually("the user left nothing", remove).await;
    }
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

async fn a_user_with_delegated_cgroups_can_do_it_all() {
    assert_eq!(as_user("", &[]).await, "all is well\n");
}

async fn a_machine_that_lacks_something_says_exactly_what() {
    assert_eq!(as_user("chmod 600 fuse", &[]).await, "[Fuse]\n");
    assert_eq!(as_user("mount --bind /dev/null /proc/version", &[]).await, "[Sandbox]\n");
    let all = "[Cgroup, MemoryController, PidsController, CpuController, Fuse]\n";
    assert_eq!(as_user("chmod 600 fuse", &["", "memory", "pids", "cpu"]).await, all);
    // The kernel gives no user namespace to a process whose root is not its mount namespace's.
    let in_chroot = "mkdir root; mount --rbind / root;
        printf '#!/bin/sh\\nexec chroot %s/root env -C %s %s \"$@\"' $1 $1 $(command -v setpriv) >setpriv
        chmod +x setpriv; PATH=$1:$PATH; hash -r";
    assert_eq!(as_user(in_chroot, &[]).await, "[UserNamespaces]\n");
}
