//! A mount shows all of its tree, hides nothing by surprise, and stays where it was put.

use kiln_wasi::ProcessSetup;

use crate::{
    guest::{BUFFER, Guest, now},
    host::{Content, folder},
};

const BUSY: u32 = 10;

fn mounts(guest: &mut Guest, path: &str, content: &Content) -> bool {
    let item = guest.host.put(path, content);
    now(guest.process.mount(&mut guest.host, path, item)).is_ok()
}

#[test]
fn a_running_task_can_mount_only_where_nothing_is() {
    let (tree, stored) = (folder("out/icon=1"), folder("file=1 inner/a=1"));
    let mut guest = Guest::with(&[], ProcessSetup::default());
    for path in ["work", "work/out", "empty"] {
        guest.on_path("path_create_directory", path).unwrap();
    }
    assert!(mounts(&mut guest, "/src", &stored) && mounts(&mut guest, "/empty", &tree));
    for path in ["/", "/work", "/src", "/src/inner", "/src/file"] {
        assert!(!mounts(&mut guest, path, &tree), "{path}");
    }
    assert!(!mounts(&mut guest, "/src/file", &Content::File("2".into())));
    assert_eq!((guest.whole("/src"), guest.whole("/empty")), (stored, tree));
}

#[test]
fn a_tree_that_is_mounted_at_the_root_shows_its_own_tmp() {
    for tree in [folder("a=1 tmp/table=2"), folder("a=1")] {
        let mut guest = Guest::with(&[], ProcessSetup::default());
        assert!(mounts(&mut guest, "/", &tree));
        assert_eq!(guest.whole("/"), tree);
    }
}

#[test]
fn storing_the_root_stores_what_is_in_tmp() {
    let mut guest = Guest::with(&[], ProcessSetup::default());
    guest.write_file("tmp/a", b"1");
    assert_eq!(guest.whole("/"), folder("tmp/a=1"));
}

#[test]
fn no_folder_above_a_mount_can_be_moved_or_replaced() {
    let (project, empty) = (folder("build/a=1 other/"), folder(""));
    let mut guest =
        Guest::with(&[("/", &project), ("/build/gen", &empty)], ProcessSetup::default());
    assert_eq!(guest.rename("build", "backup"), Err(BUSY));
    assert_eq!(guest.rename("other", "build/gen"), Err(BUSY));
    assert_eq!(guest.on_path("path_remove_directory", "build/gen"), Err(BUSY));
    assert_eq!(guest.rename("other", "build/other"), Ok(()));
}

/// Go and Zig take it for their working folder.
#[test]
fn the_first_preopened_folder_is_the_root() {
    let tree = folder("a=1");
    for last in ["/src", "/"] {
        let mut guest = Guest::with(&[("/lib", &tree), (last, &tree)], ProcessSetup::default());
        guest.call("fd_prestat_dir_name", &[3, BUFFER, 8]).unwrap();
        assert_eq!(guest.memory[BUFFER as usize..][..2], *b"/\0");
    }
}

#[test]
fn a_running_task_can_mount_on_a_stored_folder_that_is_empty_or_has_been_emptied() {
    let mut guest = Guest::new(&folder("empty/ emptied/a=1"));
    guest.on_path("path_unlink_file", "emptied/a").unwrap();
    assert!(["/src/empty", "/src/emptied"].iter().all(|it| mounts(&mut guest, it, &folder("a=2"))));
    assert_eq!(guest.whole("/src"), folder("empty/a=2 emptied/a=2"));
}
