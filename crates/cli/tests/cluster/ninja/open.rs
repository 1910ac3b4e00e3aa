//! Open bugs, which `docs/known-issues.md` describes. Each test is expected to fail.

use super::Site;

#[test]
#[should_panic = "out\"] differ"]
fn a_listing_has_ninjas_log() {
    let site = Site::start();
    site.describe("build a: do\n  line = touch a\nbuild out: do a\n  line = echo .*_log >out");
    site.assert_same_as_ninja(&[]);
}

#[test]
#[should_panic = "out\"] differ"]
fn an_encoded_path_of_home_is_the_real_one() {
    let site = Site::start();
    site.describe("build out: do\n  line = echo ~ | dd conv=ucase status=none >out");
    site.assert_same_as_ninja(&[]);
}

#[test]
#[should_panic = "the copy is stale"]
fn a_side_output_follows_the_time_of_an_undeclared_input() {
    let site = Site::start();
    site.write("src/a", "text");
    site.describe("build stamp: do\n  line = cp -p ../src/a copy; touch stamp");
    site.kiln(&[]);
    assert!(site.run("touch", &["-d@1000", "src/a"]).0);
    site.kiln(&[]);
    assert!(!site.run("test", &["build/copy", "-nt", "src/a"]).0, "the copy is stale");
}
