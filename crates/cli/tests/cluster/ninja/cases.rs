//! Build files that no generator would write. Each must leave what it does under Ninja, by default and
//! with every step tried on the farm, where most of these steps would go wrong.

use std::{
    fs,
    panic::{AssertUnwindSafe, catch_unwind},
};

use super::{EVERYTHING_REMOTE, Site};

/// Its edges, and a script for each build, which runs before it in the project's folder. That begins with
/// `src/a` and `src/b`. In the edges, `=>` begins a command and `&` alone another setting.
type Case = (&'static str, &'static [&'static str]);

const ONCE: &[&str] = &[""];
const TWICE: &[&str] = &["", "echo new >src/a"];

fn check(cases: &[Case]) {
    let more = ["chgrp", "id", "make", "mkfifo", "stat", "tar", "uname"];
    let mut site = Site::with_image(|it| kiln_test_modules::write_image(it, &more).unwrap());
    let mut failed = Vec::new();
    for flags in [&[][..], EVERYTHING_REMOTE] {
        site.flags = flags;
        for case in cases {
            if catch_unwind(AssertUnwindSafe(|| check_one(&site, case))).is_err() {
                failed.push(format!("with {flags:?}:\n{}", case.0));
            }
        }
    }
    assert!(failed.is_empty(), "{}", failed.join("\n\n"));
}

fn check_one(site: &Site, (edges, scripts): &Case) {
    _ = fs::remove_dir_all(site.cluster.path("home"));
    ["src/a", "src/b"].iter().for_each(|it| site.write(it, &format!("{it}\n")));
    let edges = Vec::from_iter(edges.lines().map(str::trim)).join("\n");
    site.describe(&edges.replace(" => ", "\n  line = ").replace(" & ", "\n  "));
    for script in *scripts {
        site.let_the_clock_tick();
        let (succeeded, said) = site.run("sh", &["-ec", script]);
        assert!(succeeded, "{said}");
        site.let_the_clock_tick();
        site.compare_with_ninja(&["-k0"]);
    }
}

#[test]
fn odd_graphs_are_built_as_ninja_builds_them() {
    check(&[
        (
            "build stamp: do ../src/a => cp ../src/a side; touch stamp & restat = 1
             build out: do stamp => cp side out & pool = console",
            TWICE,
        ),
        (
            "build header: do ../src/a => cp ../src/a header
             build out: do => cp header out; echo out: header >d & depfile = d & pool = console
             default out",
            &["ninja -C build header", "echo new >src/a"],
        ),
        (
            "build alias: phony ../src/a
             build out: do => cp ../src/a out; echo out: alias >d & depfile = d",
            TWICE,
        ),
        (
            "build dd: do ../src/dd => cp ../src/dd dd
             build a: do || dd => touch a m & dyndep = dd
             build b: do || dd => cp m b & dyndep = dd
             default a",
            &[
                "printf 'ninja_dyndep_version = 1\nbuild a | m: dyndep\nbuild b: dyndep | m\n' >src/dd",
                "rm build/m",
            ],
        ),
        (
            "build force: phony
             build forced: do force => echo >>log; touch forced
             build never: do forced => echo >>log
             build version: do force => [ -f version ] || echo 1 >version & restat = 1
             build user: do version => cat version >>user",
            &["", "", ""],
        ),
        (
            "build bad: do => echo half >bad; exit 1 & rspfile = bad.rsp & rspfile_content = words
             build after: do bad => touch after
             build good: do => touch good",
            TWICE,
        ),
        ("builddir = logs\nbuild out: do => touch logs/mine out", ONCE),
        ("build docs: do ../src/a => mkdir -p docs; cp ../src/a docs; touch docs", TWICE),
        ("build out: do ../src/gone => touch out", ONCE),
        (
            "build out: do ../src/a => cat ../src/a ../src/b >out",
            &["", "echo new >src/b", "touch src/a"],
        ),
        ("build ../src/made: do ../src/a => cat ../src/a >>../src/made", TWICE),
    ]);
}

#[test]
fn all_that_a_step_does_to_files_is_done_here() {
    check(&[
        (
            "build out: do => rm -r ../src/old litter; touch out",
            &["mkdir src/old; touch src/old/a build/litter"],
        ),
        ("build out: do ../src/a => echo more >>../src/b; touch out", TWICE),
        ("build out: do ../src/a => cat ../src/a >>out", TWICE),
        ("build out: do ../src/a => cat ../src/a >>out.log; touch out", TWICE),
        ("build out: do ../src/a => rm -f out; [ ! -s ../src/a ] || touch out", &["", ": >src/a"]),
        ("build out: do ../src/a => mv ../src/b /dev/null/ || mv ../src/b out", ONCE),
        (
            "build out: do ../src/a => [ -f out.key ] || echo new >out.key; touch out",
            &["echo mine >build/out.key"],
        ),
        (
            "build out: do => [ -f ../src/.env ] || echo new >../src/.env; touch out",
            &["echo mine >src/.env"],
        ),
        (
            "build one: do => echo run >>log; touch one\nbuild two: do => echo run >>log; touch two",
            ONCE,
        ),
        (
            "build deep/copy | twin: do ../src/a => cp ../src/a deep/copy; ln -sf deep/copy twin",
            TWICE,
        ),
        ("build out: do ../src/a => echo new >out", &["echo old >src/c; ln -s ../src/c build/out"]),
        (
            "build out: do ../src/a => cat ../src/a >out",
            &["echo old >build/out; ln build/out src/c"],
        ),
        (
            "build out: do ../src/a => ln -f ../src/a out\nbuild same: do out => [ out -ef ../src/a ]; echo $$? >same",
            ONCE,
        ),
        (
            "build x y: do => echo 1 >x; ln x y\nbuild out: do x y => [ x -ef y ]; echo $$? >out",
            ONCE,
        ),
        ("build out: do => mkdir d; echo text >d/`printf 'caf\\351'`; echo d/* >out", ONCE),
        ("build out: do => mkdir empty; mkfifo out.pipe; rm out.pipe; touch out", ONCE),
    ]);
}

#[test]
fn a_step_sees_and_leaves_the_modes_that_it_would_here() {
    check(&[
        ("build out: do ../src/a => cp ../src/a out", &["chmod 444 src/a"]),
        ("build out: do ../src/a => cp ../src/a out", &["chmod 640 src/a"]),
        ("build key: do => echo made >key; chmod 600 key\nbuild copy: do key => cp key copy", ONCE),
        ("build shut/a: do => chmod 700 shut; : >shut/a", ONCE),
        ("build out: do => : >out; chmod 2755 out; chmod 750 ../src", ONCE),
        (
            "build out: do ../src/a => cat ../src/a >out",
            &["", "chmod 600 build/out; echo new >src/a"],
        ),
        (
            "build out: do ../src/a => rm -f out; cat ../src/a >out",
            &["", "chmod 700 build/out; echo new >src/a"],
        ),
        ("build out: do ../src/a => stat -c %a ../src/a >out", &["chmod 664 src/a"]),
    ]);
}

#[test]
fn a_step_sees_and_leaves_the_times_that_it_would_here() {
    const DATED: &[&str] =
        &["touch -d @1000 src/a; touch -d @2000 src/b", "touch -d @3000 src/a; rm build/out"];
    check(&[
        ("build out: do ../src/a ../src/b => [ ../src/a -nt ../src/b ]; echo $$? >out", DATED),
        ("build out: do ../src/a ../src/b => tar cf out --owner=0 --group=0 --numeric-owner -C ../src a b", DATED),
        ("build x: do ../src/a => cp -p ../src/a x\nbuild out: do x => stat -c %Y x >out", DATED),
        ("build x: do => echo >x; touch -d @-1000 x.old\nbuild out: do x => stat -c %Y x.old >out", ONCE),
        ("build x y: do => echo >y; sleep 0.03; echo >x\nbuild out: do x y => ls -t x y >out", ONCE),
        (
            "build x: do ../src/k.tar => tar xf ../src/k.tar; : >x
             build out: do x => make -sC k stale fresh; cat k/stale k/fresh >out",
            &["cd src; mkdir k; cd k; printf 'stale fresh: in\n\tcp in $@\n' >Makefile; echo new >in
               touch -d @1000 stale; touch -d @2000 in; touch -d @3000 fresh; cd ..; tar cf k.tar k; rm -r k"],
        ),
    ]);
}

#[test]
fn a_step_finds_on_the_farm_what_it_would_find_here() {
    check(&[
        ("build out: do => cp ~/diary out || echo default >out", &["echo private >../diary"]),
        (
            "build out: do => cp ../src/.git/HEAD out || touch out",
            &["mkdir src/.git; echo one >src/.git/HEAD"],
        ),
        ("build out: do ../src/a => ls -A ../src >out", &["touch src/.env src/c.key src/notes"]),
        ("build out: do ../src/a => cat ../src/* >out", &["echo b >src/.kilnignore"]),
        (
            "build out: do ../src/link => cat ../src/link >out",
            &["echo far >../far; ln -s ../../far src/link"],
        ),
        ("build out: do => echo $$HOME $$PWD >out", ONCE),
    ]);
}
