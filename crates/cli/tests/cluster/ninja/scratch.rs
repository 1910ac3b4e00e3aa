//! Steps that leave something which no result keeps.

use std::{fs, os::unix::fs::FileTypeExt};

use super::Site;

fn site_with(program: &str) -> Site {
    Site::with_image(|image| kiln_test_modules::write_image(image, &[program]).unwrap())
}

/// A script in which `$aside` is a scratch folder on the cluster, and the project's `aside` here.
fn script(scratch: &str, line: &str) -> String {
    format!("aside=../aside; [ $HOME = /.kiln-home ] && aside={scratch}; {line}")
}

#[test]
fn a_source_that_a_script_puts_in_a_scratch_folder_is_kept() {
    let site = Site::start();
    site.describe("build out: do ../src/park\n  line = sh ../src/park; touch out");
    let cases = [
        ("$TMPDIR", "cp ../src/art $aside/1 && rm ../src/art", "1"),
        ("$TMPDIR", "mkdir $aside/2 && mv ../src/art $aside/2", "2/art"),
        ("$TMPDIR", "cat ../src/art ../src/park >$aside/3; echo new >../src/art", "3"),
        ("$(echo /d?v/s?m)", "mv ../src/art $aside/4", "4"),
    ];
    site.write("aside/empty", "");
    for (scratch, line, copy) in cases {
        site.write("src/art", "the only copy");
        site.write("src/park", &script(scratch, line));
        site.kiln(&[]);
        let copy = fs::read_to_string(site.path(&format!("aside/{copy}")));
        assert!(copy.is_ok_and(|it| it.starts_with("the only copy")), "{line} lost the source");
    }
}

#[test]
fn a_step_that_only_litters_its_scratch_folder_stays_on_the_cluster() {
    let site = Site::start();
    site.write("src/make", "cp ../src/in $TMPDIR; cp ../src/in side; echo ${HOME#/} >out");
    site.describe("build out: do ../src/make ../src/in\n  line = sh ../src/make");
    for text in ["one", "two"] {
        site.write("src/in", text);
        site.kiln(&[]);
        assert_eq!([site.read("build/side"), site.read("build/out")], [text, ".kiln-home\n"]);
    }
}

#[test]
fn a_fifo_that_a_step_leaves_is_here_afterwards() {
    let site = site_with("mkfifo");
    site.describe("build out: do\n  line = mkfifo pipe; touch out");
    site.kiln(&[]);
    assert!(fs::metadata(site.path("build/pipe")).is_ok_and(|it| it.file_type().is_fifo()));
    assert_eq!(site.kiln(&[]), (0, 1));
}
