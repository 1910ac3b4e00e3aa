//! With no `--image`, steps get those of this machine's tools that they need.

use std::{path::Path, process::Command};

use serde_json::Value;

use super::{Site, site, tally};
use crate::harness::{Cluster, Running, wait_until};

pub fn build_with_own_tools(site: &Site, folder: &str) -> Value {
    start_with_own_tools(site, folder).ok()
}

pub fn start_with_own_tools(site: &Site, folder: &str) -> Running {
    let args = ["ninja", "--json", "--explain", "--strategy", "remote", "-C", &site.path(folder)];
    let mut command = site.cluster.command(&args);
    // Cargo puts a folder of the real home there, which would count as another user's and stay private.
    command.env_remove("LD_LIBRARY_PATH");
    Running::start(site.surround(&mut command))
}

#[test]
fn a_checkout_at_another_path_reuses_compiles_and_has_its_own_path_in_them() {
    let mut site = site();
    for (name, reused_count) in [("ada", 0), ("bob/elsewhere", 2)] {
        let top = site.cluster.path(&format!("home/{name}"));
        site.project.clone_from(&top);
        site.write(".kiln-remote", "--share\r\n--upload=/pch.h\r\n");
        site.write(
            "src/a.c",
            "int main(void) { extern unsigned char c[]; printf(\"%s %d\", __FILE__, *c); }",
        );
        site.write("src/b.c", "int b = 1;");
        site.write("src/c.c", "unsigned char c[] = {sizeof TOP};");
        site.write("src/all.h", "#include <stdio.h>");
        site.write("build/pch.h", &format!("#include \"{top}/src/all.h\"\n"));
        let edges = format!(
            "rule cc\n  command = cc $flags -MD -DTOP='\"{top}\"' -MF $out.d -o $out -c $in\n  depfile = $out.d\n\
            build a.o: cc {top}/src/a.c\n  flags = -g -include {top}/build/pch.h\n\
            build b.o: cc {top}/src/b.c\n  flags = -gdwarf-4\n\
            build c.o: cc {top}/src/c.c\n\
            rule link\n  command = cc $in -o $out\nbuild a: link a.o b.o c.o\n"
        );
        site.write("build/build.ninja", &edges);
        let report = build_with_own_tools(&site, "build");
        assert_eq!(tally(&report), [4, reused_count, 0]);

        let program = format!("{top}/build/a");
        assert_eq!(
            Command::new(&program).output().unwrap().stdout,
            format!("../src/a.c {}", top.len() + 1).as_bytes()
        );
        let bytes = String::from_utf8_lossy(&std::fs::read(program).unwrap()).into_owned();
        assert!(bytes.contains(&format!("\0{top}/src/a.c\0")) && !bytes.contains("kiln-checkout"));
        let depfile = site.read("build/a.o.d");
        assert!(
            ["build/pch.h", "src/all.h"].iter().all(|it| depfile.contains(&format!("{top}/{it}")))
        );
    }
}

#[test]
fn a_header_that_no_scan_finds_is_sent_once_a_compile_has_missed_it() {
    let site = site();
    site.write(
        "src/a.c",
        "#define NAME <scsi/scsi.h>\n#include NAME\n#include <stdio.h>\n\
        int main(void) { printf(\"%x\", INQUIRY); }",
    );
    site.describe("build a.o: do ../src/a.c\n  line = cc -c ../src/a.c\nbuild a: do a.o\n  line = cc a.o -o a");
    assert_eq!(tally(&build_with_own_tools(&site, "build")), [2, 0, 0]);
    assert_eq!(Command::new(site.path("build/a")).output().unwrap().stdout, b"12");
    super::remove(&site, "build/a.o");
    assert_eq!(tally(&build_with_own_tools(&site, "build")), [2, 2, 0]);
}

#[test]
fn a_build_takes_compiles_back_from_a_farm_that_has_no_slot_for_them() {
    let cluster =
        Cluster::start_with("--native --nodes 1 --slots 1 --set memory_bytes=17179869184");
    let site =
        Site { project: cluster.path("home/project"), image: String::new(), cluster, flags: &[] };
    let names = Vec::from_iter((0..20).map(|it| format!("{it}.o")));
    let edges = names
        .iter()
        .map(|it| format!("build {it}: do ../src/a.c\n  line = cc -c ../src/a.c -o {it}\n"));
    site.write("src/a.c", "int a;");
    // The longest path starts first, and then has the one slot for good.
    site.describe(&format!(
        "{}build hog: do\n  line = sleep 1000; while :; do :; done\nbuild after: do hog\n  line = true",
        String::from_iter(edges)
    ));
    let args = ["ninja", "--explain", "-j2", "--remote", "hog", "-C", &site.path("build")];
    let mut command = site.cluster.command(&args);
    let running = Running::start(site.surround(command.env_remove("LD_LIBRARY_PATH")));
    wait_until("all are compiled", || {
        names.iter().all(|it| Path::new(&site.path("build")).join(it).exists())
    });
    assert!(running.stderr().contains("the cluster had no free slot"), "{}", running.stderr());
}

#[test]
fn a_link_does_not_wait_for_a_replay_of_a_list_of_symbols() {
    let site = site();
    site.write("src/a.c", "int a;");
    site.write("src/main.c", "int main(void) {}");
    site.describe(
        "build liba.so: do ../src/a.c\n  line = cc -shared ../src/a.c -o liba.so\n\
        build liba.so.symbols: do liba.so\n  line = touch liba.so.symbols\n\
        build p: do ../src/main.c | liba.so.symbols\n  line = cc ../src/main.c liba.so -o p",
    );
    let report = build_with_own_tools(&site, "build");
    assert_eq!(tally(&report), [2, 0, 0]);
    let tasks = site.cluster.kiln(&["tasks", report["job"].as_str().unwrap()]).ok().to_string();
    assert!(tasks.contains("liba.so.symbols") && !tasks.contains("(replay)"), "{tasks}");
}
