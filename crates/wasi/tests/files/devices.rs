//! The usual devices work, and take no name that a program may want.

use kiln_wasi::ProcessSetup;

use crate::{
    guest::{CREATE, Guest, READ, TRUNCATE, WRITE, now},
    host::{Content, folder},
};

#[test]
fn devices_give_and_take_bytes_and_are_in_no_listing_and_no_result() {
    let mut guest = Guest::with(&[], ProcessSetup::default());
    for (path, read) in [("dev/null", &[][..]), ("dev/zero", &[0; 3]), ("dev/urandom", &[4; 3])] {
        let fd = guest.open(path, CREATE | TRUNCATE, READ | WRITE).unwrap();
        guest.write(fd, b"dropped").unwrap();
        assert_eq!(guest.read_at(fd, 0, 3).unwrap(), read);
        assert_eq!(guest.stat(path, true).unwrap()[2], 2);
    }
    guest.write(1, b"one ").unwrap();
    guest.write_file("dev/stdout", b"two");
    assert_eq!(guest.list(3).unwrap(), ["tmp"]);
    let output = now(guest.process.finish(&mut guest.host)).unwrap();
    assert_eq!(guest.host.get(output.stdout), Content::File("one two".into()));
    assert_eq!(guest.host.get(output.files), folder(""));
}

#[test]
fn the_folder_of_the_devices_is_there_for_a_program_that_asks_and_keeps_what_it_writes() {
    let args = vec!["clang".into(), "/dev/null".into()];
    let mut guest = Guest::with(&[], ProcessSetup { args, ..ProcessSetup::default() });
    assert_eq!(guest.stat("dev", true).unwrap()[2] as u8, 3);
    assert_eq!(guest.read_link("dev/zero"), Err(28));
    guest.write_file("dev/build.log", b"kept");
    assert_eq!(guest.finish().0, folder("dev/build.log=kept"));
}

#[test]
fn a_program_that_was_given_no_device_finds_the_name_dev_free() {
    let args = vec!["wasm-ld".into(), "/src/dev/main.o".into(), "-o".into(), "dev".into()];
    let mut guest = Guest::with(&[], ProcessSetup { args, ..ProcessSetup::default() });
    assert_eq!(guest.stat("dev", true), Err(44));
    guest.write_file("dev", b"linked");
    assert_eq!(guest.finish().0, folder("dev=linked"));
}

#[test]
fn a_projects_own_dev_folder_keeps_what_is_written_there_and_leaves_null_working() {
    let mut guest = Guest::with(&[("/", &folder("dev/notes=1"))], ProcessSetup::default());
    guest.write_file("dev/null", b"dropped");
    guest.write_file("dev/random", b"kept");
    assert_eq!(guest.finish().0, folder("dev/random=kept"));
}
