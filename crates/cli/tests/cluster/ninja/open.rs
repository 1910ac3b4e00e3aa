//! Open bugs, which `docs/known-issues.md` describes. Each test is expected to fail.

use super::Site;

#[test]
#[should_panic = "out\"] differ"]
fn a_listing_has_pythons_cache() {
    let site = Site::start();
    ["src/a", "src/__pycache__/a.pyc"].iter().for_each(|it| site.write(it, "text"));
    site.describe("build out: do ../src/a\n  line = ls ../src >out");
    site.assert_same_as_ninja(&[]);
}
