//! A step on the farm sees the user's surroundings, or its result is not used.

use std::fs;

use super::{RULES, Site, build, remove, site, tally};
use crate::{harness::Running, observation::await_records};

/// Builds with a variable that is not sent.
fn build_with_variable(site: &Site, target: &str) -> [u64; 3] {
    let folder = site.path("build");
    let args = ["ninja", "--json", "--remote", "do", "--image", &site.image, "-C", &folder, target];
    let mut command = site.cluster.command(&args);
    // A program's bytes may have so short a name by chance.
    std::env::vars_os().filter(|it| it.0.len() < 4).for_each(|it| _ = command.env_remove(it.0));
    tally(&Running::start(site.surround(&mut command).env("GAME_MODE", "release")).ok())
}

#[test]
fn a_script_that_can_reach_any_variable_runs_here() {
    let site = site();
    site.describe("build out: do ../src/script\n  line = sh ../src/script >out");
    for (script, expected) in [
        ("echo release", [1, 0, 0]),
        (r#"p=GAME; eval "m=\$${p}_MODE"; [ $m != release ] || echo release"#, [0, 0, 1]),
    ] {
        site.write("src/script", script);
        assert_eq!(build_with_variable(&site, "out"), expected, "{script}");
        assert_eq!(site.read("build/out"), "release\n");
        remove(&site, "build/out");
    }
}

#[test]
fn a_named_step_has_the_real_values_of_what_is_sent_and_no_other_variable() {
    let site = site();
    let lists = "#include <stdio.h>\nint main(int n, char **a, char **all) {\n\
        for (; *all; all++) if (**all == 'G' || **all == 'H') puts(*all); }";
    site.write("src/lists.c", lists);
    assert!(site.run("cc", &["src/lists.c", "-o", "src/lists"]).0);
    site.track("src/lists");
    site.describe("build out: do ../src/lists\n  line = ../src/lists >out");
    assert_eq!(build_with_variable(&site, "out"), [1, 0, 0]);
    let listed = site.read("build/out");
    assert!(listed.contains(&format!("HOME={}\n", site.cluster.path("home"))), "{listed}");
    assert!(!listed.contains("GAME_MODE"), "{listed}");
}

#[test]
fn a_named_step_is_shared_between_the_users_who_declare_it() {
    let site = site();
    site.describe("build out: do ../src/script\n  line = sh ../src/script >out");
    let build_as = |user: &str, flags: &[&str]| {
        site.write("src/script", "date +%N");
        let credential = site.cluster.path(user);
        site.cluster.kiln(&["cluster", "add-user", user, "-o", &credential]).ok();
        let (folder, cluster) = (site.path("build"), format!("--cluster={credential}"));
        let args = ["ninja", "--json", "--image", &site.image, "-C", &folder, &cluster];
        let mut command = site.cluster.command(&[&args, flags].concat());
        site.surround(&mut command).env("USER", user).env(format!("SECRET_OF_{user}"), "1");
        let [remote, reused, _] = tally(&Running::start(&mut command).ok());
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(async { await_records(&site.cluster.client().await).await });
        let made = site.read("build/out");
        remove(&site, "build/out");
        ([remote, reused], made)
    };
    let (counts, first) = build_as("ada", &["--remote=do", "--cache=shared"]);
    assert_eq!(counts, [1, 0]);
    site.write(".kiln-remote", "--cache=shared\ndo\n");
    assert_eq!(build_as("bob", &[]), ([1, 1], first));
    site.write(".kiln-remote", "--cache=shared\nother\n");
    assert_eq!(build_as("eve", &["--remote=do"]).0, [1, 0]);
}

#[test]
fn a_named_step_has_the_users_ids_and_processors_and_runs_here_if_it_reads_about_the_machine() {
    let site = site();
    let asks = "#define _GNU_SOURCE\n#include <sched.h>\n#include <stdio.h>\n#include <unistd.h>\n\
        #include <sys/stat.h>\nint main() { struct stat it; stat(\"../src/asks\", &it); stat(\"src/asks\", &it);\n\
        printf(\"%d %d \", it.st_uid, it.st_gid); cpu_set_t set; sched_getaffinity(0, sizeof set, &set);\n\
        printf(\"%d %d %d %d %d\", getuid(), geteuid(), getgid(), getegid(), CPU_COUNT(&set)); }";
    site.write("src/asks.c", asks);
    assert!(site.run("cc", &["src/asks.c", "-o", "src/asks"]).0);
    site.track("src/asks");
    site.describe(
        "build ids: do ../src/asks\n  line = ../src/asks >ids\n\
        build cpus: do\n  line = cat /proc/cpuinfo >cpus",
    );
    assert_eq!(["ids", "cpus"].map(|it| build_with_variable(&site, it)), [[1, 0, 0], [0, 0, 1]]);
    assert_eq!(site.read("build/ids"), site.run(&site.path("src/asks"), &[]).1);
}

#[test]
fn a_step_of_a_project_in_tmp_is_reused_whether_or_not_it_follows_another() {
    let folder = tempfile::tempdir_in("/tmp").unwrap();
    let site = Site { project: format!("{}/project", folder.path().display()), ..site() };
    site.write("words", "w");
    site.write("source", "one");
    site.describe(
        "build header: do ../words\n  line = cat ../words >header\n\
        build object: do ../source header\n  line = cat ../source header >object",
    );
    assert_eq!(build(&site, &[]), [2, 0, 0]);
    site.let_the_clock_tick();
    site.write("source", "two");
    // A named step sees its old output, so a run that had one is not the same as a run that has none.
    remove(&site, "build/object");
    assert_eq!(build(&site, &[]), [1, 0, 0]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(async { await_records(&site.cluster.client().await).await });
    ["build/header", "build/object"].iter().for_each(|it| remove(&site, it));
    assert_eq!(build(&site, &[]), [2, 2, 0]);
}

#[test]
fn a_compile_with_a_pragma_that_compares_times_sees_the_real_ones() {
    let site = site();
    site.write("src/b.c", "[ ../src/new -nt ../src/old ] && echo >$1 #pragma GCC dependency");
    site.describe(&format!("{RULES}build b.o: cc ../src/b.c | ../src/old ../src/new"));
    // Times that derive from paths and bytes would have one order or the other.
    for (older, newer, succeeds) in [("old", "new", true), ("new", "old", false)] {
        site.write(&format!("src/{older}"), older);
        site.let_the_clock_tick();
        site.write(&format!("src/{newer}"), newer);
        assert_eq!(site.start_kiln(&[]).finish().0, succeeds);
    }
}

#[test]
fn a_compile_that_looks_in_shared_memory_is_held_to_what_is_there() {
    let site = site();
    let header = tempfile::Builder::new().suffix(".txt").tempfile_in("/dev/shm").unwrap();
    let path = header.path().display().to_string();
    site.write("src/a.c", &format!("echo >$TMPDIR/$$; if [ -e {path} ]; then echo; fi >$1"));
    site.describe(&format!("{RULES}build a.o: cc ../src/a.c"));
    assert!(site.kiln_fails(&[]).contains(&path));
    fs::remove_file(&path).unwrap();
    assert_eq!(build(&site, &[]), [1, 1, 0]);
}
