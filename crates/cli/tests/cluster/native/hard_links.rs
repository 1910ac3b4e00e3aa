//! Files that have several names, on their way in and out.

use std::{fs, os::unix::fs::MetadataExt};

use super::Farm;

#[test]
fn hard_links_are_one_file_to_a_native_command_and_in_what_it_leaves() {
    let farm = Farm::start("--nodes 1");
    let path = |name: &str| farm.cluster.path(name);
    for (first, other) in [("src/sub/a", "src/b"), ("src/c", "src/d")] {
        fs::hard_link(farm.cluster.write(first, "1"), path(other)).unwrap();
    }
    let compare = "test sub/a -ef b && echo one; test b -ef c || echo two";
    assert_eq!(farm.printed(&[], compare), "one\ntwo\n");

    let script = "printf 2 >> sub/a; cat b; printf 3 > new; ln new sub/new";
    assert_eq!(farm.printed(&["-o", &path("out")], script), "12");
    let inode = |name| fs::metadata(path(&format!("out/src/{name}"))).map(|it| it.ino()).ok();
    assert_eq!(fs::read_to_string(path("out/src/b")).unwrap(), "12");
    assert_eq!(fs::read_to_string(path("out/src/new")).unwrap(), "3");
    assert_eq!(["sub/a", "sub/new", "c"].map(inode), [inode("b"), inode("new"), None]);

    let chain = "printf 2 >> sub/a; test $(cat b) = 12 && printf 3 >> c; cat d";
    assert_eq!(farm.printed(&[], chain), "13");
    assert_eq!(farm.printed(&[], "rm b; printf 4 > b; cat sub/a b"), "14");

    fs::remove_file(path("src/b")).unwrap();
    farm.cluster.write("src/b", "1");
    assert_eq!(farm.printed(&[], compare), "two\n");
}

#[test]
fn hard_links_stay_one_file_when_a_name_is_removed_or_moved() {
    let farm = Farm::start("--nodes 1");
    fs::hard_link(farm.cluster.write("src/sub/a", "1"), farm.cluster.path("src/b")).unwrap();
    for script in [
        "printf 2 >> sub/a; rm sub/a; cat b",
        "printf 2 >> sub/a; rm -r sub; cat b",
        "ln sub/a c; rm sub/a; printf 2 >> c; cat b",
    ] {
        assert_eq!(farm.printed(&[], script), "12", "{script}");
    }
}
