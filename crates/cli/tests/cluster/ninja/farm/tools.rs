//! With no `--image`, steps get those of this machine's tools that they need.

use std::process::Command;

use serde_json::Value;

use super::{Site, site, tally};
use crate::harness::Running;

fn build_with_own_tools(site: &Site, folder: &str) -> Value {
    let args = ["ninja", "--json", "--explain", "--strategy", "remote", "-C", &site.path(folder)];
    Running::start(site.surround(&mut site.cluster.command(&args))).ok()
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
