//! Files' times change with their bytes, keep their real order if given it, and precede all writes.

use kiln_format::times::PathKey;
use kiln_wasi::{HostItem, Process, ProcessSetup};

use crate::{
    guest::{Guest, READ, WRITE, now},
    host::folder,
};

const SECOND_NS: u64 = 1_000_000_000;

fn modified_ns(guest: &mut Guest, path: &str) -> u64 {
    guest.stat(path, true).unwrap()[6]
}

#[test]
fn an_edit_that_keeps_a_files_size_changes_the_second_of_its_time_and_of_no_other() {
    let seconds = |sources| {
        let mut guest = Guest::new(&folder(sources));
        ["a", "b"].map(|path| modified_ns(&mut guest, path) / SECOND_NS)
    };
    let (before, after) = (seconds("a=3 b=3"), seconds("a=5 b=3"));
    assert!(before[0] != after[0] && before[1] == after[1] && before[0] != before[1]);
}

#[test]
fn each_change_is_newer_than_all_inputs_and_than_the_change_before_it() {
    let mut guest = Guest::new(&folder("a=1 b=2 lib/c=3"));
    let mut latest_ns = ["a", "b", "lib"].map(|it| modified_ns(&mut guest, it)).into_iter().max();
    let mut check = |guest: &mut Guest, path| {
        let time_ns = Some(modified_ns(guest, path));
        assert!(time_ns > std::mem::replace(&mut latest_ns, time_ns), "{path}");
    };
    guest.write_file("new", b"x");
    check(&mut guest, "new");
    guest.open("a", 0, WRITE).and_then(|fd| guest.write_at(fd, 0, b"1")).unwrap();
    check(&mut guest, "a");
    guest.on_path("path_unlink_file", "lib/c").unwrap();
    check(&mut guest, "lib");
    let ([path, len], set_to_now) = (guest.path(0, "b"), 0b1010);
    guest.call("path_filestat_set_times", &[4, 1, path, len, 0, 0, set_to_now]).unwrap();
    check(&mut guest, "b");
}

#[test]
fn a_table_gives_its_times_even_to_what_is_moved_and_its_files_are_not_read_for_them() {
    let mut guest = Guest::new(&folder(""));
    let src = PathKey::root().child("src");
    let rows = format!("{}->7 {}->9", src.child("a").name(), src.child("lib").name());
    let HostItem::Folder(table) = guest.host.put("times", &folder(&rows)) else { panic!() };
    let mounts = vec![("/src".into(), guest.host.put("/src", &folder("a=1 lib/")))];
    let setup = ProcessSetup { mounts, times: Some(table), ..ProcessSetup::default() };
    guest.process = now(Process::new(&mut guest.host, setup)).unwrap();
    guest.rename("a", "moved").unwrap();
    assert_eq!(["moved", "lib"].map(|path| modified_ns(&mut guest, path)), [7, 9]);
    assert!(!guest.host.asked.iter().any(|it| it.starts_with("whole")));
}

#[test]
fn a_result_says_whether_a_made_up_time_was_seen() {
    for asks in [false, true] {
        let mut guest = Guest::new(&folder("a=1"));
        guest.open("a", 0, READ).and_then(|fd| guest.read_at(fd, 0, 1)).unwrap();
        asks.then(|| modified_ns(&mut guest, "a"));
        assert_eq!(now(guest.process.finish(&mut guest.host)).unwrap().compares_times, asks);
    }
}
