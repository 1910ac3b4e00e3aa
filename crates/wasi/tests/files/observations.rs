//! Each call asks the host for no more than it needs, and shows the guest nothing else.

use kiln_format::hard_links::TABLE;
use kiln_wasi::ProcessSetup;

use crate::{
    guest::{BUFFER, CREATE, Guest, MOUNT, READ, TRUNCATE, WRITE},
    host::folder,
};

const SOURCES: &str = "a.h=same b.h=same lib/c.h=other link->lib/c.h";

#[track_caller]
fn check(act: impl FnOnce(&mut Guest), expected: &[&str]) {
    let mut guest = Guest::new(&folder(SOURCES));
    act(&mut guest);
    let (tables, asked): (Vec<_>, Vec<_>) =
        guest.finish().1.asked.into_iter().partition(|it| *it == format!("lookup /src/{TABLE}"));
    assert_eq!(asked, expected);
    // The folder is asked for its hard links once, and only when something has been found in it.
    assert_eq!(tables.len(), usize::from(asked.iter().any(|it| it != "lookup /src/new.o")));
}

#[test]
fn each_call_asks_only_for_what_it_needs() {
    check(|_| (), &[]);
    check(|it| _ = it.open("a.h", 0, READ), &["lookup /src/a.h"]);
    check(|it| _ = it.open("lib/none/x", 0, READ), &["lookup /src/lib", "lookup /src/lib/none"]);
    check(|it| _ = it.stat("a.h", true), &["lookup /src/a.h", "length /src/a.h", "whole /src/a.h"]);
    check(|it| _ = it.stat("lib", true), &["lookup /src/lib"]);
    check(|it| _ = it.stat("link", false), &["lookup /src/link"]);
    check(|it| _ = it.list(MOUNT), &["list /src"; 3]);
    check(|it| it.write_file("new.o", b"code"), &["lookup /src/new.o"]);
    check(|it| it.write_file("a.h", b"replaced"), &["lookup /src/a.h"]);
    check(|it| _ = it.on_path("path_unlink_file", "a.h"), &["lookup /src/a.h"]);
    check(|it| _ = it.rename("lib", "old"), &["lookup /src/lib", "lookup /src/old"]);
    let read_twice = |it: &mut Guest| {
        for offset in [0, 3] {
            it.open("a.h", 0, READ).and_then(|fd| it.read_at(fd, offset, 1)).unwrap();
        }
    };
    check(read_twice, &["lookup /src/a.h", "read /src/a.h 0..1", "read /src/a.h 3..4"]);
}

#[test]
fn attributes_depend_on_paths_and_on_nothing_that_was_not_asked_for() {
    let stats = |sources, paths: [&str; 3]| {
        let mut guest = Guest::new(&folder(sources));
        paths.map(|path| guest.stat(path, true).unwrap())
    };
    let [a, b, lib] = stats(SOURCES, ["a.h", "b.h", "lib"]);
    assert_ne!(a[1], b[1], "equal files must have different inodes");
    let changed = "a.h=same b.h=same lib/d.h=longer lib/e/f.h=x more.h=x";
    assert_eq!(stats(changed, ["lib", "b.h", "a.h"]), [lib, b, a]);
    let [edited, ..] = stats("a.h=SAME b.h=diff lib/", ["a.h", "b.h", "lib"]);
    assert_eq!(edited[..5], a[..5], "an edit that keeps a file's size changes only its times");
}

#[test]
fn a_file_that_takes_a_moved_ones_name_has_another_inode() {
    let mut guest = Guest::new(&folder(SOURCES));
    guest.rename("a.h", "old.h").unwrap();
    guest.write_file("a.h", b"new");
    assert_ne!(guest.stat("a.h", true).unwrap()[1], guest.stat("old.h", true).unwrap()[1]);
}

#[test]
fn the_result_has_what_was_made_changed_or_moved_and_no_scratch_file_is_stored() {
    let mut guest = Guest::new(&folder(SOURCES));
    guest.write_file("../tmp/kept", b"scratch");
    guest.write_file("deleted", b"scratch");
    guest.on_path("path_unlink_file", "deleted").unwrap();
    guest.write_file("../tmp/partial", b"code");
    guest.rename("../tmp/partial", "lib/c.o").unwrap();
    guest.rename("b.h", "../b.h").unwrap();
    guest.on_path("path_create_directory", "empty").unwrap();
    guest.open("lib/c.h", 0, READ | WRITE).unwrap();
    guest.open("a.h", 0, WRITE).and_then(|fd| guest.write_at(fd, 0, b"g")).unwrap();
    let (files, host) = guest.finish();
    assert_eq!(files, folder("b.h=same src/a.h=game src/empty/ src/lib/c.o=code"));
    assert_eq!(host.stored_bytes, "game".len() + "code".len() + "b.h\0src/b.h\0".len());
}

#[test]
fn mounts_nest_in_any_order_and_one_at_tmp_is_not_scratch() {
    let (outer, inner) = (folder("a=1 gen/hidden=2 tmp/b=3"), folder("c=4"));
    let mut guest = Guest::with(&[("/gen", &inner), (".", &outer)], ProcessSetup::default());
    assert_eq!(guest.whole("/"), folder("a=1 gen/c=4 tmp/b=3"));
    guest.open("../tmp/new", CREATE | TRUNCATE, WRITE).unwrap();
    assert_eq!(guest.finish().0, folder("tmp/new="));
}

#[test]
fn no_path_leads_above_the_root_or_above_a_folder_that_was_opened() {
    let mut guest = Guest::new(&folder("lib/up->.. lib/top->/ far->../../etc/passwd a=1"));
    for path in ["../..", "far", "/src/a", "lib/top/.."] {
        assert_eq!(guest.stat(path, true), Err(63), "{path}");
    }
    assert_eq!(guest.stat("lib/top/src/a", true), guest.stat("a", true));
    let lib = guest.open("lib", 0, READ).unwrap();
    for path in ["..", "up", "top"] {
        let [path, len] = guest.path(0, path);
        assert_eq!(guest.call("path_filestat_get", &[lib, 1, path, len, BUFFER]), Err(63));
    }
}
