//! What `kiln run` leaves in its output folder if it is killed after any one change to the disk.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::{
        fs::{MetadataExt, symlink},
        process::ExitStatusExt,
    },
    path::{Path, PathBuf},
    process::Command,
};

use crate::{
    harness::{Cluster, PROBES},
    local_disk::{here, wrapped},
};

/// Runs a command, and kills it as it is about to make its Nth rename, link, symlink or removal.
const KILLER: &str = r"
#include <signal.h>
#include <stdlib.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
static int is_change(long call) {
#ifdef SYS_renameat
    if (call == SYS_renameat) return 1;
#endif
    return call == SYS_renameat2 || call == SYS_linkat || call == SYS_symlinkat || call == SYS_unlinkat;
}
int main(int count, char **args) {
    int left = atoi(args[1]), status, child = fork(), thread;
    if (!child) ptrace(PTRACE_TRACEME, 0, 0, 0), execv(args[2], args + 2), _exit(127);
    wait(&status);
    ptrace(PTRACE_SETOPTIONS, child, 0, PTRACE_O_TRACECLONE | PTRACE_O_TRACESYSGOOD | PTRACE_O_EXITKILL);
    ptrace(PTRACE_SYSCALL, child, 0, 0);
    while ((thread = waitpid(-1, &status, __WALL)) != child || WIFSTOPPED(status)) {
        struct __ptrace_syscall_info it = {0};
        if (thread < 0) return 126;
        ptrace(PTRACE_GET_SYSCALL_INFO, thread, sizeof it, &it);
        if (it.op == PTRACE_SYSCALL_INFO_ENTRY && is_change(it.entry.nr) && !--left) kill(child, SIGKILL);
        else ptrace(PTRACE_SYSCALL, thread, 0, 0);
    }
    return WIFEXITED(status) ? WEXITSTATUS(status) : raise(SIGKILL);
}
";

/// The text of each file that can be read under `folder`, and whether it is a symlink.
fn read_all(folder: &Path) -> BTreeMap<PathBuf, (String, bool)> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let path = entry.path();
        if entry.file_name().to_string_lossy().starts_with(".kiln-") {
            continue;
        } else if path.is_dir() {
            files.extend(read_all(&path));
        } else if let Ok(text) = fs::read_to_string(&path) {
            files.insert(path.clone(), (text, path.is_symlink()));
        }
    }
    files
}

#[test]
fn a_run_that_is_killed_at_any_step_leaves_the_old_outputs_or_the_new_in_the_same_folders() {
    let cluster = Cluster::start_with("--nodes 1 --slots 2");
    let versions = [
        ("old", ["sub/changed", "gone/file", "grows", "shrinks/file"]),
        ("new", ["sub/changed", "added/file", "grows/file", "shrinks"]),
    ];
    for (version, names) in versions {
        names.iter().for_each(|name| _ = cluster.write(&format!("{version}/{name}"), version));
        cluster.write(&format!("{version}/kept"), "same");
        symlink(format!("../{}", names[1]), cluster.path(&format!("{version}/sub/link"))).unwrap();
    }
    let [module, old_tree, new_tree] =
        [PROBES.to_string(), cluster.path("old"), cluster.path("new")].map(|it| cluster.put(&it));
    let run = |names, tree| here(&cluster, &["run", &module, "publish_under_each", names, tree]);
    let out = PathBuf::from(cluster.path("kiln-out"));
    let write = |names, tree| {
        let ran = run(names, tree).output().unwrap();
        assert!(ran.status.success(), "{ran:?}");
        read_all(&out)
    };
    let (only_a, both, other) = (r#"["a"]"#, r#"["a", "b"]"#, r#"["other"]"#);
    write(other, &old_tree);
    let (old, new) = (write(only_a, &old_tree), write(both, &new_tree));
    let inodes = || ["", "a", "a/sub"].map(|it| out.join(it).symlink_metadata().unwrap().ino());
    let (folders, killer) = (inodes(), cluster.path("killer"));
    let compile = ["-o", &killer, &cluster.write("killer.c", KILLER)];
    assert!(Command::new("cc").args(compile).status().unwrap().success());

    let texts = |files: &BTreeMap<PathBuf, (String, bool)>| {
        Vec::from_iter(files.iter().map(|(path, it)| (path.clone(), it.0.clone())))
    };
    for step in 1.. {
        if fs::remove_dir_all(out.join("b")).is_ok() {
            assert_eq!(write(only_a, &old_tree), old);
        }
        let killed = wrapped(&[&killer, &step.to_string()], &run(both, &new_tree)).output();
        assert_eq!(killed.as_ref().unwrap().status.signal(), Some(9), "{killed:?}");
        let left = read_all(&out);
        let whole = [&old, &new].into_iter().find(|it| texts(it) == texts(&left));
        let whole = whole.unwrap_or_else(|| panic!("step {step} left {left:#?}"));
        assert_eq!(inodes(), folders, "after step {step}");
        let only_tidying_is_left = left == new && !out.join(".kiln-get-switch").exists();
        assert_eq!(write(other, &old_tree), *whole, "any run makes them plain files again");
        if only_tidying_is_left {
            break;
        }
    }
    assert_eq!(fs::read_dir(&out).unwrap().count(), 4, "the outputs and the mark");
}
