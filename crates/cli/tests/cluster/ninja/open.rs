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

#[test]
#[should_panic = "the source is nowhere"]
fn a_source_that_a_script_parks_in_the_temporary_folder_is_kept() {
    let site = Site::start();
    site.write("src/art", "the only copy");
    site.write("src/park", "cp ../src/art $TMPDIR/art && rm ../src/art");
    site.describe("build out: do ../src/park\n  line = sh ../src/park; touch out");
    site.kiln(&[]);
    assert!(std::fs::exists(site.path("src/art")).unwrap(), "the source is nowhere");
}
