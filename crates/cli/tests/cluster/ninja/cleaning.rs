//! `-t clean` and `-t cleandead` remove what Ninja's do, and nothing more.

use std::{fs, path::Path};

use super::Site;

impl Site {
    #[track_caller]
    fn tool(&self, args: &[&str]) {
        let mut running = self.start_kiln(&[&["-t"], args].concat());
        assert!(running.finish().0, "{}", running.stderr());
    }

    fn has(&self, name: &str) -> bool {
        Path::new(&self.path(name)).exists()
    }
}

#[test]
fn a_file_at_the_path_of_a_forgotten_output_is_not_dead() {
    let site = Site::start();
    for is_log_long in [false, true] {
        site.describe("build old: do\n  line = touch old\nbuild dead: do\n  line = touch dead");
        assert!(site.ninja(&[]).0);
        site.describe("build out: do\n  line = touch out");
        fs::remove_file(site.path("build/old")).unwrap();
        if is_log_long {
            let log = site.read("build/.ninja_log") + &"0\t1\t1\tout\t1\n".repeat(100);
            site.write("build/.ninja_log", &log);
            site.kiln(&[]);
        } else {
            site.tool(&["recompact"]);
        }
        site.write("build/old", "mine");
        site.tool(&["cleandead"]);
        assert_eq!((site.has("build/old"), site.has("build/dead")), (true, false));
    }
}

#[test]
fn cleaning_a_target_removes_only_what_it_is_made_from_and_cleaning_all_removes_modules() {
    let site = Site::start();
    site.write("build/dd", "ninja_dyndep_version = 1\nbuild out | module: dyndep\n");
    site.describe(
        "build out other: do || dd |@ report\n  line = touch out other module\n  dyndep = dd\n\
         build report: do\n  line = touch report",
    );
    assert!(site.ninja(&[]).0);
    site.tool(&["cleandead"]);
    assert!(site.has("build/module"));
    site.tool(&["clean", "out"]);
    assert_eq!(
        ["out", "other", "report"].map(|it| site.has(&format!("build/{it}"))),
        [false, true, true]
    );
    site.tool(&["clean"]);
    assert!(!site.has("build/module"));
}
