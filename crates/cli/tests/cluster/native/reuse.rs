//! When a native command's result will do again.

use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    time::{Duration, UNIX_EPOCH},
};

use super::Farm;
use crate::{
    harness::{noise, wait_until},
    observation::await_records,
    read_ahead::total,
    trace::starts,
};

impl Farm {
    fn await_records(&self) {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(async { await_records(&self.cluster.client().await).await });
    }

    fn reused_and_printed(&self, flags: &[&str], script: &str) -> (bool, String) {
        let report = self.sh(&[&["--json"], flags].concat(), script).ok();
        self.await_records();
        (report["reused"] == true, String::from_utf8(self.cluster.get(&report["stdout"])).unwrap())
    }
}

#[test]
fn a_command_is_reused_until_a_file_a_miss_a_listing_or_a_link_that_it_saw_changes() {
    let mut farm = Farm::start("--nodes 3 --slots 2");
    for name in ["src/one", "src/two", "src/listed/a"] {
        farm.cluster.write(name, &name[4..]);
    }
    let link = farm.cluster.path("src/link");
    symlink("one", &link).unwrap();
    let script = "sh -c 'cat link missing /etc/rules; echo \"\" listed/*'";
    assert_eq!(farm.reused_and_printed(&["--cache"], script), (false, "one listed/a\n".into()));
    for (changed, is_reused, stdout) in [
        ("src/unrelated", true, "one listed/a\n"),
        ("src/listed/a", true, "one listed/a\n"),
        ("image/bin/unrelated", true, "one listed/a\n"),
        ("src/listed/b", false, "one listed/a listed/b\n"),
        ("src/one", false, "+ listed/a listed/b\n"),
        ("src/missing", false, "++ listed/a listed/b\n"),
        ("image/etc/rules", false, "+++ listed/a listed/b\n"),
    ] {
        farm.cluster.write(changed, "+");
        farm.image = farm.cluster.put(&farm.cluster.path("image"));
        assert_eq!(
            farm.reused_and_printed(&["--cache"], script),
            (is_reused, stdout.into()),
            "{changed}"
        );
    }
    assert!(!farm.reused_and_printed(&["--no-cache"], script).0);
    assert!(!farm.reused_and_printed(&["--cache", "--cores=2"], script).0);
    fs::remove_file(&link).and_then(|()| symlink("two", &link)).unwrap();
    assert_eq!(
        farm.reused_and_printed(&["--cache"], script),
        (false, "two++ listed/a listed/b\n".into())
    );
}

#[test]
fn a_cold_node_fetches_the_files_that_the_last_run_found_before_they_are_asked_for() {
    let cluster = crate::trace::traced(
        "--native --nodes 4 --set memory_bytes=4294967296 --set slots=0 --set n3:slots=1",
    );
    // So it holds no copy of what is put.
    cluster.kill("n3");
    let farm = Farm::of(cluster);
    let [first, second] = [0, 1].map(|version| {
        for (index, bytes) in
            noise(4_000_000).chunks(100_000).skip(20 * version).take(20).enumerate()
        {
            farm.cluster.write(&format!("data/{index}/found"), bytes);
            farm.cluster.write(&format!("data/{index}/read"), &bytes[..10]);
        }
        farm.cluster.write("data/seconds", (999 * version).to_string());
        format!("--dir={}::/data", farm.cluster.put(&farm.cluster.path("data")))
    });
    farm.cluster.up();
    let script = "cd /data; cat */read >/dev/null; sleep $(cat seconds); ls */found";
    farm.printed(&["--cache", &first], script);
    farm.await_records();
    let before_bytes = total(&farm.cluster, "unread_bytes");
    let _sleeping = farm.sh(&["--cache", &second], script);
    wait_until("they are fetched", || {
        total(&farm.cluster, "unread_bytes") >= before_bytes + 1_500_000
    });
}

#[test]
fn a_tasks_native_command_is_reused_unasked_only_if_its_programs_are_known_to_be_steady() {
    let farm = Farm::start("--nodes 1");
    farm.cluster.write("src/a", "a");
    let script = farm.cluster.write("src/cat", "#!/bin/sh\necho $$");
    fs::set_permissions(script, fs::Permissions::from_mode(0o755)).unwrap();
    for (script, run_count) in [("cat a", 1), ("echo $$", 2), ("read b <a; :", 2), ("./cat a", 2)] {
        let before = starts(&farm.cluster, "sh");
        for _ in 0..2 {
            farm.task(&[], "run_native", script).ok();
            farm.await_records();
        }
        assert_eq!(starts(&farm.cluster, "sh") - before, run_count, "{script}");
    }
}

#[test]
fn a_cached_parent_depends_on_what_its_command_saw_and_a_failure_is_never_reused() {
    let mut farm = Farm::start("--nodes 1");
    let mut run = |changed, script| {
        farm.cluster.write(changed, changed);
        farm.image = farm.cluster.put(&farm.cluster.path("image"));
        let result = farm.task(&[], "run_native", script).ok()["result"].take();
        farm.await_records();
        (result, starts(&farm.cluster, "run_native"), starts(&farm.cluster, "sh"))
    };
    let first = run("src/a", "cat a b; true");
    assert_eq!(run("src/unrelated", "cat a b; true"), first);
    assert_eq!(run("image/unrelated", "cat a b; true"), first);
    assert_eq!(run("src/b", "cat a b; true").0["stdout"], "src/asrc/b");
    assert_eq!([run("src/a", "false").2, run("src/a", "false").2], [3, 4]);
}

#[test]
fn a_program_that_compares_times_is_given_the_real_ones() {
    let farm = Farm::start("--nodes 1");
    for (newer, older) in [("a", "b"), ("b", "a")] {
        for (name, time_s) in [(newer, 1_600_000_001), (older, 1_600_000_000)] {
            let file = fs::File::open(farm.cluster.write(&format!("src/{name}"), name)).unwrap();
            file.set_modified(UNIX_EPOCH + Duration::from_secs(time_s)).unwrap();
        }
        let script = "if [ a -nt b ]; then cat a; else cat b; fi";
        assert_eq!(farm.reused_and_printed(&["--cache"], script).1, newer);
        assert_eq!(farm.reused_and_printed(&["--cache"], "cat a b").0, newer == "b");
    }
}

#[test]
fn a_script_that_reads_its_rules_first_sees_the_real_order_even_of_empty_files() {
    let farm = Farm::start("--nodes 1");
    farm.cluster.write("src/rules", "if [ a -nt b ]; then echo stale; else echo fresh; fi");
    let [source, _] = ["a", "b"].map(|it| farm.cluster.write(&format!("src/{it}"), ""));
    let answers = [0, 1 << 32].map(|time_s| {
        let time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(time_s);
        std::fs::File::open(&source).unwrap().set_modified(time).unwrap();
        farm.printed(&[], ". ./rules")
    });
    assert_eq!(answers, ["fresh\n", "stale\n"]);
}

#[test]
fn a_script_that_compares_one_file_with_many_sees_their_real_order() {
    let farm = Farm::start("--nodes 1");
    for index in 1..=12 {
        let source = farm.cluster.write(&format!("src/s/{index}"), format!("{index}\n"));
        fs::File::open(source).unwrap().set_modified(UNIX_EPOCH).unwrap();
    }
    farm.cluster.write("src/stamp", "x\n");
    let script = "is=fresh; for it in s/*; do [ $it -nt stamp ] && is=stale; done; printf $is";
    let answer = farm.printed(&[], script);
    assert_ne!(answer, "stale", "an older source was taken for a newer one");
    assert_eq!(answer, "fresh");
}

#[test]
fn a_command_that_may_draw_a_key_is_reused_only_on_request_and_never_by_another_user() {
    let farm = Farm::start("--nodes 1");
    let is_reused = |flags: &[&str]| farm.reused_and_printed(flags, "head -c0 /dev/urandom").0;
    assert_eq!([&[], &[]].map(|it: &[&str; 0]| is_reused(it)), [false, false]);
    let users = ["ada", "ada", "bob"];
    assert_eq!(users.map(|it| is_reused(&["--cache", "--user", it])), [false, true, false]);
    symlink("/dev/urandom", farm.cluster.path("src/seed")).unwrap();
    let plain =
        users.map(|it| farm.reused_and_printed(&["--cache", "--user", it], "head -c0 seed").0);
    assert_eq!(plain, [false, true, false]);
}

#[test]
fn a_result_is_shared_only_between_those_who_declare_it_shared() {
    let farm = Farm::start("--nodes 1");
    let is_reused = |(user, cache)| {
        // Each user's copy of a file has its own time.
        farm.cluster.write("src/a", "same");
        farm.reused_and_printed(&[cache, "--user", user], "head -c0 /dev/urandom; cat a").0
    };
    let runs = [("ada", "--cache=shared"), ("bob", "--cache=shared"), ("eve", "--cache")];
    assert_eq!(runs.map(is_reused), [false, true, false]);
}

/// Writes a shell that passes for a compiler.
fn write_compiler(farm: &Farm, name: &str) {
    let bytes = [fs::read("/bin/sh").unwrap(), b"COLLECT_GCC".into()].concat();
    let path = farm.cluster.write(&format!("src/{name}"), bytes);
    fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
}

#[test]
fn a_script_that_is_named_like_a_compiler_gives_no_other_user_its_result() {
    let farm = Farm::start("--nodes 1");
    let script = farm.cluster.write("src/wrapper", "#!/bin/sh\nhead -c0 /dev/urandom");
    fs::set_permissions(script, fs::Permissions::from_mode(0o755)).unwrap();
    symlink("wrapper", farm.cluster.path("src/gcc")).unwrap();
    write_compiler(&farm, "cc");
    let is_shared = |line| {
        ["ada", "bob"].map(|it| farm.reused_and_printed(&["--cache", "--user", it], line).0)[1]
    };
    assert_eq!(["./gcc", "./cc -c :"].map(is_shared), [false, true]);
}

#[test]
fn a_compile_that_writes_the_date_is_not_reused() {
    let mut farm = Farm::start("--nodes 1");
    farm.cluster.write("image/etc/hostname", "");
    farm.image = farm.cluster.put(&farm.cluster.path("image"));
    write_compiler(&farm, "cc");
    for (source, is_reused) in
        [("[ -e /etc/other ] || :", true), ("[ -e /etc/localtime ] || :", false)]
    {
        farm.cluster.write("src/source", source);
        let runs = [(); 2].map(|()| farm.reused_and_printed(&[], "./cc source").0);
        assert_eq!(runs, [false, is_reused], "{source}");
    }
}

#[test]
fn a_compile_that_writes_the_date_is_not_reused_though_the_folder_of_its_zone_is_missing() {
    let farm = Farm::start("--nodes 1");
    write_compiler(&farm, "cc");
    for (variable, zone) in [
        ("A=", "/etc/localtime"),
        ("TZ=Asia/Tokyo", "/usr/share/zoneinfo/Asia/Tokyo"),
        ("TZ=:/opt/zones/here", "/opt/zones/here"),
    ] {
        for (sought, is_reused) in [("/etc/other", true), (zone, false)] {
            farm.cluster.write("src/source", format!("[ -e {sought} ] || :"));
            let run = |()| farm.reused_and_printed(&["--env", variable], "./cc source").0;
            assert_eq!([(); 2].map(run), [false, is_reused], "{variable} {sought}");
        }
    }
}

#[test]
fn a_compile_that_a_file_sends_to_a_random_device_gives_no_other_user_its_result() {
    let farm = Farm::start("--nodes 1");
    farm.cluster.write("src/source", "head -c0 /dev/urandom");
    write_compiler(&farm, "cc");
    let [_, adas, bobs] =
        ["ada", "ada", "bob"].map(|it| farm.reused_and_printed(&["--user", it], "./cc source"));
    assert!(!bobs.0, "it was shared");
    assert!(!adas.0, "it was repeated");
}

#[test]
fn a_compile_with_a_plugin_is_not_shared_though_only_a_response_file_names_it() {
    let farm = Farm::start("--nodes 1");
    farm.cluster.write("src/plain", "-O2");
    farm.cluster.write("src/loading", "-O2 '-fplugin=draw.so'");
    write_compiler(&farm, "cc");
    symlink("loading", farm.cluster.path("src/link")).unwrap();
    farm.cluster.write("src/nested", "@loading");
    // With `--cache`, only the node stands in the way.
    let is_shared = |flag: &str| {
        let opened = flag.strip_prefix('@').unwrap_or("plain");
        let line = format!("./cc -c ': <{opened}' {flag}");
        ["ada", "bob"].map(|it| farm.reused_and_printed(&["--cache", "--user", it], &line).0)[1]
    };
    assert!(is_shared("@plain"));
    for flag in ["@loading", "@link", "@nested", "@/dev/stdin", "-fplugin=draw.so"] {
        assert!(!is_shared(flag), "{flag}");
    }
}

#[test]
fn a_compile_is_not_shared_if_its_assembler_is_no_real_one_or_a_variable_adds_code() {
    let farm = Farm::start("--nodes 1");
    write_compiler(&farm, "cc");
    write_compiler(&farm, "real/as");
    fs::copy("/bin/sh", farm.cluster.path("src/as")).unwrap();
    let is_shared = |(line, flag)| {
        ["ada", "bob"].map(|it| farm.reused_and_printed(&["--user", it, flag], line).0)[1]
    };
    let cases = [
        ("./cc -c 'real/as -c :'", "--cache"),
        ("./cc -c './as -c :'", "--cache"),
        ("./cc -c :", "--env=LD_PRELOAD=draw.so"),
    ];
    assert_eq!(cases.map(is_shared), [true, false, false]);
}

#[test]
fn a_compile_that_builds_a_key_of_seeds_gives_no_other_user_its_result() {
    let mut farm = Farm::start("--nodes 1");
    farm.cluster.write("src/plugin", "echo $SRANDOM$SRANDOM");
    farm.image = farm.cluster.path("image");
    kiln_test_modules::write_image(farm.image.as_ref(), &["bash"]).unwrap();
    symlink("/bin/bash", farm.cluster.path("src/cc")).unwrap();
    let [_, bobs] =
        ["ada", "bob"].map(|it| farm.reused_and_printed(&["--user", it], "./cc plugin"));
    assert!(!bobs.0, "it was shared");
}

#[test]
fn a_result_is_not_reused_under_another_limit_on_memory() {
    let farm = Farm::start("--nodes 1");
    for (limit, expected) in [("--memory=256MiB", " 262144 kB"), ("--memory=512MiB", " 524288 kB")]
    {
        let said = farm.printed(&["--cache", limit], "head -n1 /proc/meminfo");
        assert!(said.contains(expected), "{said}");
    }
}
