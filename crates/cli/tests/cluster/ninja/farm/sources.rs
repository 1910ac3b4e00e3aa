//! Only sources are uploaded, and files that have nothing but the project's own words.

use super::{
    Site,
    sending::{mark, stored},
    site, tally,
    tools::build_with_own_tools,
};
use crate::harness::Running;

const KEY: &str = "Zq81xKvw0Lp3TmeR";

#[track_caller]
fn run(site: &Site, script: &str) {
    let git = "git() { command git -c user.name=a -c user.email=a@b \"$@\"; }";
    let (succeeded, said) = site.run("sh", &["-ec", &format!("{git}; {script}")]);
    assert!(succeeded, "{script}: {said}");
}

/// Those of `names` that a build would send.
fn listed<'a>(site: &Site, names: &[&'a str]) -> Vec<&'a str> {
    let mut list = site.cluster.command(&["ninja", "-C", &site.path("build"), "--list-files"]);
    let (succeeded, printed) = Running::start(site.surround(&mut list)).finish();
    assert!(succeeded);
    names.iter().copied().filter(|it| printed.contains(&format!("/{it}\n"))).collect()
}

/// Compiles `src/a.c`, which may include from all of the project and from its neighbour `other`.
fn describe(site: &Site, more: &str) {
    site.describe(&format!(
        "build a.o: do ../src/a.c\n  line = cc -I. -I.. -I../../other -c ../src/a.c\n{more}"
    ));
}

#[test]
fn what_an_unrecorded_script_writes_in_a_checkout_is_not_stored_but_new_work_is() {
    let site = site();
    let marks = mark(&site, &["../keys/sign.key"]);
    let made = ["src/ignored.h", "src/named.h", "src/overlooked.h", "build/inside.h"];
    let copies = made.map(|it| format!("cat ../../keys/sign.key >../{it}; ")).concat();
    site.write("src/a.c", "#if 0\n#include \"named.h\"\n#endif\nint a;");
    site.write("src/overlooked.h", "");
    site.write(".gitignore", "ignored.h");
    run(&site, "git init -q; git add .; git commit -qm a");
    run(&site, "git update-index --skip-worktree src/overlooked.h");
    // Ninja logs nothing of a step that fails.
    describe(&site, &format!("build script: do\n  line = {copies}exit 1"));
    assert!(!site.ninja(&["script"]).0);

    site.write("src/new.h", "int fresh;");
    site.write("src/a.c", "#include \"new.h\"");
    describe(&site, "");
    assert_eq!(tally(&build_with_own_tools(&site, "build")), [1, 0, 0]);
    assert_eq!(listed(&site, &made), [""; 0]);
    assert!(stored(&site, &marks).is_empty());

    run(&site, "git add src/named.h");
    assert_eq!(listed(&site, &made), ["src/named.h"]);
}

#[test]
fn a_committed_file_is_a_source_though_it_was_checked_out_while_a_script_ran() {
    let site = site();
    site.write("src/a.c", "int a;");
    site.write("src/restored.h", "int b;");
    site.write("src/overwritten.h", "int c;");
    run(&site, "git init -q; git add .; git commit -qm a");
    let script = "cd ../src; rm restored.h; git checkout restored.h; echo key >overwritten.h";
    describe(&site, &format!("build script: do\n  line = {script}; sleep 0.05"));
    site.kiln(&["--local=do", "script"]);
    assert_eq!(listed(&site, &["restored.h", "overwritten.h"]), ["restored.h"]);
}

#[test]
fn another_projects_build_is_not_sent_but_unpacked_projects_and_packages_are() {
    let site = site();
    let sent =
        ["other/source.h", "vendor/lib/unpacked.h", "build/_deps/b/fetched.h", "env/installed.h"];
    let kept = ["other/out/gen/built.h", "vendor/loose.h", "build/stray.h"];
    let place =
        |name: &str| format!("{}{name}", if name.starts_with("other") { "../" } else { "" });
    let all = [&sent[..], &kept].concat();
    all.iter().for_each(|it| site.write(&place(it), KEY));
    let marks = [
        "other/out/CMakeCache.txt",
        "vendor/lib/meson.build",
        "build/_deps/b/CMakeLists.txt",
        "env/pyvenv.cfg",
    ];
    marks.iter().for_each(|it| site.write(&place(it), ""));
    site.write("src/a.c", "int a;");
    site.write(".gitignore", "/vendor\n/env\n/build\n");
    describe(&site, "");
    assert_eq!(listed(&site, &all), sent, "in a tarball");
    run(&site, "git init -q; git add .; git commit -qm a");
    assert_eq!(listed(&site, &all), sent, "in a checkout");
}

/// `configure` writes `config.h`, and three headers with a key: from a file, a variable and an option.
fn check_configured(site: &Site, configure: &str) {
    site.write("../keys/token", KEY);
    site.write("key.h.in", "#define KEY \"@KEY@\"\n");
    site.write("a.c", "#include \"config.h\"\nint a = SIZEOF_LONG;\nconst char *b = DATA;\n");
    site.write("b.c", "#include \"file.h\"\nconst char *key = KEY;\n");
    run(site, &format!("export TOKEN={KEY}; {configure} -Dpassword={KEY}"));
    let headers = ["config.h", "file.h", "variable.h", "option.h"];
    assert!(headers[1..].iter().all(|it| site.read(&format!("build/{it}")).contains(KEY)));
    assert_eq!(listed(site, &headers), ["config.h"]);
    // One compile needs a key, and the link needs that compile.
    assert_eq!(tally(&build_with_own_tools(site, "build")), [1, 0, 2]);
}

#[test]
fn cmakes_config_header_is_sent_but_none_with_a_key() {
    let site = site();
    site.write("config.h.in", "#cmakedefine SIZEOF_LONG @SIZEOF_LONG@\n#define DATA \"@CMAKE_INSTALL_PREFIX@ @CMAKE_C_COMPILER_VERSION@\"\n");
    let lists = "cmake_minimum_required(VERSION 3.20)\nproject(game C)\n\
        include(CheckTypeSize)\ncheck_type_size(long SIZEOF_LONG)\nconfigure_file(config.h.in config.h)\n\
        file(READ ../keys/token KEY)\nconfigure_file(key.h.in file.h)\n\
        set(KEY $ENV{TOKEN})\nconfigure_file(key.h.in variable.h)\n\
        set(KEY ${password})\nconfigure_file(key.h.in option.h)\n\
        include_directories(${CMAKE_BINARY_DIR})\nadd_library(game SHARED a.c b.c)\n";
    site.write("CMakeLists.txt", lists);
    check_configured(&site, "cmake -GNinja -Bbuild -DCMAKE_INSTALL_PREFIX=/opt/studio");
}

#[test]
fn mesons_config_header_is_sent_but_none_with_a_key() {
    let site = site();
    site.write("meson_options.txt", "option('password', type: 'string')");
    let build = "project('game', 'c')\n\
        configure_file(output: 'config.h', configuration: {\n\
          'SIZEOF_LONG': meson.get_compiler('c').sizeof('long'), 'DATA': '\"' + get_option('prefix') + '\"'})\n\
        keys = {'file': import('fs').read('../keys/token'), 'option': get_option('password'),\n\
          'variable': run_command('printenv', 'TOKEN', check: true).stdout().strip()}\n\
        foreach name, key : keys\n\
          configure_file(input: 'key.h.in', output: name + '.h', configuration: {'KEY': key})\n\
        endforeach\nshared_module('game', 'a.c', 'b.c')\n";
    site.write("meson.build", build);
    check_configured(&site, "meson setup build --prefix=/opt/studio");
}
