//! The farm's half of `kiln ninja`: what is sent, and which results are used.
//!
//! The image's `cc` is a shell, so a test's "source" is a script and its steps count as compiles. Under
//! `--image` a compile that is not accepted fails the build, and says why.

mod accepting;
mod exactness;
mod failing;
mod made_here;
mod one_job;
mod sending;
mod sources;
mod surroundings;
mod tools;

use std::fs;

use serde_json::Value;

use super::Site;
use crate::harness::Cluster;

const RULES: &str = "rule cc\n  command = cc $in $out $flags\n";

fn site() -> Site {
    site_on("--nodes 2 --set memory_bytes=17179869184")
}

fn site_on(flags: &str) -> Site {
    let cluster = Cluster::start_with(&format!("--native --slots 4 {flags}"));
    let image = cluster.path("image");
    let programs = ["sh", "bash", "cat", "date", "dd", "env", "ln", "ls", "rm", "sleep", "touch"];
    kiln_test_modules::write_image(image.as_ref(), &programs).unwrap();
    fs::copy("/bin/sh", format!("{image}/bin/cc")).unwrap();
    let (image, project) = (cluster.put(&image), cluster.path("home/project"));
    Site { image, project, cluster, flags: &["--explain", "--remote", "do"] }
}

/// How many steps had results from the farm, how many of those were reused, and how many fell back.
#[track_caller]
fn build(site: &Site, args: &[&str]) -> [u64; 3] {
    tally(&site.start_kiln(args).ok())
}

fn tally(report: &Value) -> [u64; 3] {
    ["remote", "tasks_reused", "fell_back"].map(|it| report[it].as_u64().unwrap())
}

fn remove(site: &Site, name: &str) {
    fs::remove_file(site.path(name)).unwrap();
}
