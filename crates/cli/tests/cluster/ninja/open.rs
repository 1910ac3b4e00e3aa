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
