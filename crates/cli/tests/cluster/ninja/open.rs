//! Open bugs, which `docs/known-issues.md` describes. Each test is expected to fail.

use super::Site;

#[test]
#[should_panic = "it ran too soon"]
fn a_step_comes_after_a_local_one_whose_undeclared_output_it_reads() {
    let site = Site::start();
    site.describe(
        "build out: do\n  line = cat side >out || : >out\n\
         build first: do\n  line = : >first\n\
         build local: do first\n  line = echo made >side; : >local",
    );
    site.kiln(&["--local", "local"]);
    assert_eq!(site.read("build/out"), "made\n", "it ran too soon");
}

#[test]
#[should_panic = "out\"] differ"]
fn a_listing_has_pythons_cache() {
    let site = Site::start();
    ["src/a", "src/__pycache__/a.pyc"].iter().for_each(|it| site.write(it, "text"));
    site.describe("build out: do ../src/a\n  line = ls ../src >out");
    site.assert_same_as_ninja(&[]);
}
