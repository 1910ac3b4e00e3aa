//! No tool, folder or option is excused from the rule that a step must have seen what it would see here.

use std::{fs, process::Command};

use super::{Site, remove, site, tally};
use crate::harness::Running;

/// Builds with this machine's tools, and with no variable but a few and these.
#[track_caller]
fn build(site: &Site, variables: &[(&str, &str)], args: &[&str]) -> ([u64; 3], String) {
    let common = ["ninja", "--json", "--explain", "--strategy=remote", "-C", &site.path("build")];
    let mut command = site.cluster.command(&[&common, args].concat());
    site.surround(command.env_clear())
        .env_remove("KILN_NINJA_DROP_ENV")
        .env_remove("PYTHONPATH")
        .env_remove("XDG_STATE_HOME");
    let mut running =
        Running::start(command.env("PATH", "/usr/bin:/bin").envs(variables.iter().copied()));
    running.finish();
    let said = running.stderr();
    (tally(&running.ok()), said)
}

#[track_caller]
fn run(site: &Site, script: &str) -> String {
    let (succeeded, said) = site.run("sh", &["-ec", script]);
    assert!(succeeded, "{script}: {said}");
    said
}

fn exit_code(site: &Site) -> Option<i32> {
    Command::new(site.path("build/a")).status().unwrap().code()
}

#[test]
fn gold_links_on_the_farm_unless_it_would_have_found_another_library_here() {
    let site = site();
    site.write("src/a.c", "int codec(void); int main(void) { return codec(); }");
    let library = |code: u8| format!("echo 'int codec(void) {{ return {code}; }}' | cc -xc -");
    run(
        &site,
        &format!("mkdir deps sdk; cd sdk; {} -c -o a.o; ar rc libcodec2.a a.o; rm a.o", library(1)),
    );
    run(&site, "ln -s libcodec2.a sdk/libcodec.a; git add sdk; echo >deps/notes");
    let link =
        "build a: do ../src/a.c\n  line = cc -fuse-ld=gold ../src/a.c -o a -L../deps -L../sdk";
    site.describe(&format!("{link} -lcodec"));
    assert_eq!((build(&site, &[], &[]).0, exit_code(&site)), ([1, 0, 0], Some(1)));

    run(&site, &format!("rm build/a; cd deps; {} -c -o a.o; ar rc libcodec.a a.o", library(2)));
    assert_eq!((build(&site, &[], &[]).0, exit_code(&site)), ([0, 0, 1], Some(2)));
    // The shell lists this folder, and gold does not.
    run(
        &site,
        "rm deps/libcodec.a; echo | cc -xc - -c -o deps/empty.o; git add deps/empty.o; mv deps/a.o deps/own.o",
    );
    site.describe(&format!("{link} ../deps/empty.o ../deps/*.o -lcodec"));
    assert_eq!((build(&site, &[], &[]).0, exit_code(&site)), ([0, 0, 1], Some(2)));
}

#[test]
fn a_step_that_misses_a_file_about_this_machine_runs_here() {
    let site = site();
    let wanted = "/sys/devices/system/cpu/present";
    assert!(fs::exists(wanted).unwrap());
    for (path, expected) in [(wanted, [0, 0, 2]), ("/sys/devices/system/cpu/none", [2, 0, 0])] {
        site.write("src/a.c", &format!("int a = 0\n#if __has_include(\"{path}\")\n+ 1\n#endif\n;"));
        site.write("src/script", &format!("[ ! -e {path} ] || echo found"));
        site.describe(
            "build a.o: do ../src/a.c\n  line = cc -c ../src/a.c\n\
            build out: do ../src/script\n  line = sh ../src/script >out",
        );
        let (counts, said) = build(&site, &[], &["--remote=out"]);
        assert_eq!(
            (counts, site.read("build/out").is_empty()),
            (expected, path != wanted),
            "{said}"
        );
        ["build/a.o", "build/out"].iter().for_each(|it| remove(&site, it));
    }
}

#[test]
fn a_mapped_compile_that_leaves_its_checkout_finds_the_real_neighbour() {
    let site = site();
    let header = "\"../../lib/site.h\"";
    site.write(
        "src/a.c",
        &format!("int main(void) {{ return 0\n#if __has_include({header})\n+ 7\n#endif\n; }}"),
    );
    site.write("../lib/site.h", "");
    site.describe("build a.o: do ../src/a.c\n  line = cc -c ../src/a.c\nbuild a: do a.o\n  line = cc a.o -o a");
    for option in ["--share".into(), format!("--map-path={}::/src", site.project)] {
        let (counts, said) = build(&site, &[], &[&option, "--dir", &site.path("../lib")]);
        assert_eq!((counts[0], exit_code(&site)), (2, Some(7)), "{option}: {said}");
        remove(&site, "build/a.o");
    }
}

#[test]
fn an_old_output_is_added_to_however_the_command_is_spelt() {
    let site = site();
    for name in ["a", "b"] {
        site.write(&format!("src/{name}.c"), &format!("int {name};\n"));
        site.describe(&format!(
            "build {name}.o: do ../src/{name}.c\n  line = cc -c ../src/{name}.c\n\
            build one.a: do {name}.o\n  line = ZERO_AR_DATE=1 ar rcs one.a {name}.o\n\
            build two.a: do {name}.o\n  line = sh -c 'ar rcs two.a {name}.o'\n\
            build all.i: do ../src/{name}.c\n  line = cc -E -P ../src/{name}.c >>all.i"
        ));
        let (counts, said) = build(&site, &[], &[]);
        assert!(counts[0] >= if name == "a" { 4 } else { 1 }, "{said}");
    }
    let made = run(&site, "cd build; ar t one.a; ar t two.a; cat all.i");
    assert_eq!(made, "a.o\nb.o\na.o\nb.o\nint a;\nint b;\n");
}

#[test]
fn a_named_step_goes_without_a_variable_only_if_the_user_allows_that() {
    let site = site();
    let source = "int puts(const char *); char *getenv(const char *);\n\
        int main(void) { char name[] = \"GAME_NODE\"; name[5]--; char *it = getenv(name); puts(it ? it : \"\"); }";
    site.write("src/gen.c", source);
    run(&site, "cc src/gen.c -o src/gen; git add src/gen");
    site.describe("build out: do ../src/gen\n  line = ../src/gen >out");
    for (option, remote_count, text) in
        [("-v", 0, "hard\n"), ("--env=GAME_MODE", 1, "hard\n"), ("--drop-env", 1, "\n")]
    {
        let (counts, said) = build(&site, &[("GAME_MODE", "hard")], &["--remote=gen", option]);
        assert_eq!((counts[0], &*site.read("build/out")), (remote_count, text), "{said}");
        assert_eq!(said.contains("\n    --drop-env\n"), remote_count == 0, "{said}");
        remove(&site, "build/out");
    }
}

#[test]
fn a_compile_stays_with_a_ccache_that_would_change_it() {
    let site = site();
    // It stands in for ccache, which a machine may lack.
    let source = "int puts(const char *), execvp(const char *, char **); char *getenv(const char *);\n\
        int main(int n, char **a) { if (n > 2) return execvp(a[1], a + 1);\n\
        puts(getenv(\"CCACHE_BASEDIR\") ? \"(environment) base_dir = /\" : \"(default) base_dir = \"); }";
    site.write("src/a.c", source);
    run(&site, "cc src/a.c -o ccache");
    site.describe(&format!(
        "build a.o: do ../src/a.c\n  line = {} cc -c ../src/a.c",
        site.path("ccache")
    ));
    assert_eq!(build(&site, &[], &[]).0, [1, 0, 0]);
    remove(&site, "build/a.o");
    let (counts, said) = build(&site, &[("CCACHE_BASEDIR", "/")], &[]);
    assert!(counts == [0, 0, 0] && said.contains("base_dir"), "{said}");
    // `env` stands in for a ccache that takes settings as arguments.
    run(
        &site,
        "sed -i 's/execvp(a.1., a + 1)/execvp(\"env\", (a[0] = \"env\", a))/' src/a.c; cc src/a.c -o ccache",
    );
    run(&site, "sed -i 's/ccache cc/ccache base_dir=. cc/' build/build.ninja");
    let (counts, said) = build(&site, &[], &[]);
    assert!(counts == [0, 0, 0] && said.contains("the setting base_dir"), "{said}");
}

#[test]
fn a_source_that_is_written_through_a_mapping_is_read_again() {
    let site = site();
    site.write("src/a.c", "int main(void) { return 0; }");
    site.describe("build a: do ../src/a.c\n  line = cc ../src/a.c -o a");
    let build = format!("{} ninja --json --strategy=remote -C build", env!("CARGO_BIN_EXE_kiln"));
    let script = format!(
        "import mmap, os\nos.environ.pop('LD_LIBRARY_PATH', 0); del os.environ['KILN_NINJA_IMAGE']\n\
        with open('src/a.c', 'r+b') as file, mmap.mmap(file.fileno(), 0) as mapped:\n\
        \x20mapped[24:25] = b'1'; assert not os.system('{build}'); mapped[24:25] = b'2'\n\
        os.remove('build/a'); assert not os.system('{build}')"
    );
    let (succeeded, said) = site.run("python3", &["-c", &script]);
    assert!(succeeded && said.matches(r#""remote":1"#).count() == 2, "{said}");
    assert_eq!(exit_code(&site), Some(2));
}

#[test]
fn under_an_image_no_compile_runs_here_unless_it_is_named() {
    let site = Site { image: "unused".into(), ..Site::without_cluster() };
    site.write("src/a.c", "");
    for (line, more) in [("nice cc", ""), ("cc -march=native", ""), ("cc", "  pool = console")] {
        site.describe(&format!("build a.o: do ../src/a.c\n  line = {line} -c ../src/a.c\n{more}"));
        assert!(site.kiln_fails(&[]).contains("unless --local names it"), "{line}");
        assert_eq!(site.kiln(&["--local=a.o"]), (1, 1));
        remove(&site, "build/a.o");
    }
}
