//! Kiln runs the steps that Ninja runs, also when the two take turns in one folder.

use rustix::process::Signal;

use super::Folder;
use crate::harness::wait_until;

/// For each round, runs its shell line and builds. `expected` has the steps that run, with `!` first
/// if the build fails. That must hold for Ninja, for Kiln, and for the two by turns.
#[track_caller]
fn check(edges: &str, rounds: &[(&str, &str)]) {
    let (ninja, kiln) = (Folder::for_ninja(edges), Folder::for_kiln(edges));
    let (tools, mut shared) = ([kiln.tool.clone(), ninja.tool.clone()], Folder::for_kiln(edges));
    for (index, &(change, expected)) in rounds.iter().enumerate() {
        shared.tool = tools[index % 2].clone();
        let steps = expected.trim_start_matches('!').split_whitespace().map(String::from);
        let expected = (!expected.starts_with('!'), steps.collect());
        for (name, folder) in [("Ninja", &ninja), ("Kiln", &kiln), ("both", &shared)] {
            folder.tick();
            assert!(folder.shell(change).status().unwrap().success());
            assert_eq!(folder.build("-k 0"), expected, "{name}, in round {index}: {change}");
        }
    }
}

#[test]
fn only_declared_inputs_and_commands_make_a_step_stale() {
    let edges = "build a: do in | implicit || ordered\n  line = cat in hidden >a\n\
        build b: do a\n  line = cp a b";
    let rounds = [
        ("touch in implicit ordered hidden", "a b"),
        ("echo 1 >hidden; touch ordered", ""),
        ("echo edited >b", ""),
        ("touch implicit", "a b"),
        ("rm b", "b"),
        ("sed -i 's/cp a/cp -f a/' build.ninja", "b"),
        ("rm ordered", ""),
        ("rm in", "!"),
    ];
    check(edges, &rounds);
}

#[test]
fn what_follows_a_restat_step_runs_only_if_that_wrote_its_output() {
    let edges = "build a: do in\n  line = cmp -s in a || cp in a\n  restat = 1\n\
        build alias: phony a\nbuild b: do alias\n  line = touch b\nbuild c: do b\n  line = touch c";
    let rounds =
        [("touch in", "a b c"), ("touch in", "a"), (":", ""), ("echo 1 >in", "a b c"), (":", "")];
    check(edges, &rounds);
}

#[test]
fn a_phony_edge_with_no_inputs_is_always_stale_unless_it_is_a_file() {
    let edges = "build always: phony\nbuild a: do always\n  line = touch a\n\
        build b: do || always\n  line = touch b";
    check(edges, &[(":", "a b"), (":", "a"), ("touch always", "a"), (":", "")]);
}

#[test]
fn a_header_that_a_depfile_names_counts_and_may_be_deleted() {
    for deps in ["", "gcc"] {
        let edges = format!(
            "build a: do\n  line = echo a: $$(ls *.h) >a.d; touch a\n  depfile = a.d\n  deps = {deps}"
        );
        let lose = "rm -f a.d .ninja_deps";
        let rounds = [
            ("touch x.h y.h", "a"),
            (":", ""),
            ("touch x.h", "a"),
            ("rm y.h", "a"),
            (":", ""),
            (lose, "a"),
        ];
        check(&edges, &rounds);
    }
}

#[test]
fn includes_that_a_compiler_prints_count() {
    let edges = "build a: do\n  line = echo 'Note: including file:  x.h'; touch a\n  deps = msvc";
    check(edges, &[("touch x.h", "a"), (":", ""), ("touch x.h", "a"), (":", "")]);
}

#[test]
fn a_response_file_is_part_of_the_command_and_stays_after_a_failure() {
    let edges = "rule rsp\n  command = echo $out >>ran; grep good r >$out\n  rspfile = r\n  \
        rspfile_content = good\nbuild a: rsp";
    let spoil = "test ! -e r && sed -i 's/= good/= bad/' build.ninja";
    check(edges, &[(":", "a"), (":", ""), (spoil, "!a"), ("test -e r", "!a")]);
}

#[test]
fn a_failure_stops_only_what_follows_it_and_validations_run_too() {
    let edges = "build a: do in |@ valid\n  line = cp in a; test -s in\n\
        build b: do a\n  line = touch b\nbuild valid: do\n  line = touch valid\ndefault b";
    check(
        edges,
        &[("touch in", "!a valid"), (":", "!a"), ("echo 1 >in", "a b"), ("rm valid", "valid")],
    );
}

#[test]
fn a_dyndep_file_adds_inputs_and_outputs() {
    let edges = "build dd: do dd.in\n  line = cp dd.in dd\n\
        build user: do || dd\n  line = cp module user\n  dyndep = dd\n\
        build maker: do in || dd\n  line = cp in module; touch maker\n  dyndep = dd\ndefault user";
    let write = "touch in; printf 'ninja_dyndep_version = 1\\nbuild user: dyndep | module\\n\
        build maker | module: dyndep\\n' >dd.in";
    let rounds = [
        (write, "dd maker user"),
        (":", ""),
        ("touch dd.in", "dd"),
        ("touch in dd.in", "dd maker user"),
    ];
    check(edges, &rounds);
}

#[test]
fn the_build_file_is_made_again_before_anything_else() {
    let edges = "build build.ninja: do more\n  line = cat more >>build.ninja\n  generator = 1";
    let add = "printf 'build a: do\\n  line = touch a\\n' >more";
    check(edges, &[("touch -d 2001-01-01 more", ""), (add, "build.ninja a"), (":", "")]);
}

#[test]
fn a_step_may_build_in_the_same_folder() {
    let compile = |it| {
        format!(
            "build {it}: do\n  line = echo {it}: {it}.h >{it}.d; touch {it}\n  depfile = {it}.d\n  deps = gcc\n"
        )
    };
    let edges =
        ["first", "inner", "last"].map(compile).concat().replace("last: do", "last: do || nest")
            + "build nest: do || first\n  line = ninja inner; touch nest\ndefault last";
    let folder = Folder::for_kiln(&edges);
    ["first.h", "inner.h", "last.h"].iter().for_each(|it| folder.write(it, ""));
    assert_eq!(folder.build("").1.len(), 4);
    assert_eq!(folder.build("last inner"), (true, [].into()));
    folder.write("last.h", "");
    assert_eq!(folder.build("last inner"), (true, ["last".into()].into()));
}

#[test]
fn a_half_written_output_is_stale_for_both_tools_after_a_kill() {
    let line = "echo half >a; until [ -e go ]; do sleep 0.01; done; touch left";
    let mut folder = Folder::for_kiln(&format!("build a: do\n  line = {line}"));
    folder.write("go", "");
    assert!(folder.build("").0);
    assert!(folder.shell("rm a go left").status().unwrap().success());
    let mut running = folder.start("");
    wait_until("the step has begun", || folder.has("a"));
    running.signal(Signal::KILL);
    running.finish();
    folder.write("go", "");
    wait_until("the orphan has ended", || folder.has("left"));
    for tool in [folder.tool.clone(), vec!["ninja"]] {
        folder.tool = tool;
        assert!(String::from_utf8_lossy(&folder.output("-n").stdout).contains("[1/1]"));
    }
}

#[test]
fn a_cycle_is_named_even_if_a_dyndep_file_closes_it() {
    let folder = Folder::for_kiln(
        "build dd: do\n  line = printf 'ninja_dyndep_version = 1\\nbuild a: dyndep | b\\n' >dd\n\
        build a: do || dd\n  dyndep = dd\nbuild b: do a",
    );
    // The first build reads that file as it is made, and the second before it runs anything.
    for _ in 0..2 {
        let said = String::from_utf8(folder.output("").stderr).unwrap();
        assert!(said.contains("dependency cycle: ") && said.contains("a -> b"), "{said}");
    }
}

#[test]
fn a_file_that_a_step_wrote_is_no_edit_in_an_old_log_but_a_save_is() {
    let folder = Folder::for_kiln(
        "build a: do ../in\n  depfile = a.d\n  deps = gcc\n  line = touch begun; \
        until [ -e go ]; do sleep 0.01; done; echo a: $$(cat list) >a.d; touch a",
    );
    folder.write("../in", "");
    folder.write(".ninja_log", "# ninja log v5\n");
    for (written, stale_count) in [("own.o", 0), ("../saved.h", 1)] {
        assert!(folder.shell("rm -f a begun go").status().unwrap().success());
        folder.write("list", written);
        let mut running = folder.start("");
        wait_until("the step has begun", || folder.has("begun"));
        folder.write(written, "");
        folder.write("go", "");
        assert!(running.finish().0);
        assert_eq!(folder.build("").1.len(), stale_count, "{written}");
    }
}

#[test]
fn a_build_leaves_the_time_of_its_folder_to_its_steps() {
    let folder = Folder::for_kiln("build a: do .\n  line = ls -A >a");
    // The first build adds its output and its log to the folder.
    (0..2).for_each(|_| assert!(folder.build("").0));
    assert_eq!(folder.build(""), (true, [].into()));
    assert_eq!(folder.read("a"), ".ninja_log\na\nbuild.ninja\nran\n");
}

#[test]
fn a_header_with_a_caret_builds_an_object_that_includes_it() {
    let edges = "build other: do\nbuild a.o: do\n  line = touch a.o; echo a.o: a.h >a.d\n  depfile = a.d\n  deps = gcc";
    for folder in [Folder::for_ninja(edges), Folder::for_kiln(edges)] {
        folder.write("a.h", "");
        assert!(folder.build("a.o").0);
        folder.write("a.h", "");
        assert_eq!(folder.build("a.h"), (true, [].into()));
        assert_eq!(folder.build("a.h^"), (true, ["a.o".into()].into()));
        assert!(!folder.build("b.h^").0 && !folder.build("-t clean a.h^").0 && folder.has("a.o"));
    }
}

#[test]
fn in_a_folder_of_ninja_1_11_a_step_that_touches_its_input_runs_once() {
    let folder = Folder::for_kiln("build out: do in\n  line = sleep 0.1; touch in out");
    folder.write("in", "");
    folder.write(".ninja_log", "# ninja log v5\n");
    assert_eq!(folder.build(""), (true, ["out".into()].into()));
    assert_eq!(folder.build(""), (true, [].into()));
}
