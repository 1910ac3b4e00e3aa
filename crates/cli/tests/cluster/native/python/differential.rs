//! Generated pipelines give plain Python's answers, or are refused. `differential.py` makes and compares them.

use std::ops::Range;

use super::{HERE, declare_image, prepare, python, start};

fn compare(seeds: Range<u32>) {
    let cluster = start("--nodes 1");
    declare_image(&cluster);
    prepare(&cluster.write("job.py", "# This names the image `plain`."));
    for seed in seeds.map(|it| it.to_string()) {
        let args = ["differential.py", &seed, &cluster.path(&format!("seed-{seed}"))];
        python(&cluster, HERE, "".as_ref(), &args);
    }
}

#[test]
fn generated_pipelines_give_the_answers_of_plain_python() {
    compare(0..8);
}

#[test]
fn more_generated_pipelines_give_the_answers_of_plain_python() {
    compare(8..16);
}
