//! Whatever a guest leaves in the file system is charged for, and no call is long between checkpoints.

use kiln_wasi::{Halt, ProcessSetup};

use crate::{
    guest::{BUFFER, CREATE, Guest, MOUNT, READ, RESULT, WRITE, now},
    host::{Content, folder},
};

const MIB: usize = 1 << 20;

#[test]
fn scratch_files_are_charged_for_only_while_they_exist() {
    let mut guest = Guest::new(&folder(""));
    for round in 0..1000 {
        let path = format!("../tmp/{round}");
        guest.write_file(&path, &[1; 100_000]);
        guest.on_path("path_unlink_file", &path).unwrap();
    }
    assert!((100_000..110_000).contains(&guest.host.charged_bytes));
}

#[test]
fn every_way_of_hoarding_reaches_the_limit() {
    type Hoard = fn(&mut Guest, &str) -> Result<u32, Halt>;
    fn open(guest: &mut Guest, path: &str, how: u64, rights: u64) -> Result<u32, Halt> {
        let [path, len] = guest.path(0, path);
        guest.try_call("path_open", &[MOUNT, 0, path, len, how, rights, 0, 0, RESULT])
    }
    let ways: [(&str, Hoard); 5] = [
        ("descriptors", |it, _| open(it, "a", 0, READ)),
        ("files", |it, name| open(it, name, CREATE, WRITE)),
        ("bytes between holes", |it, round| {
            if round == "0" {
                open(it, "a", 0, WRITE)?;
            }
            it.memory[64..72].copy_from_slice(&(BUFFER | 1 << 32).to_le_bytes());
            it.try_call("fd_pwrite", &[5, 64, 1, round.parse::<u64>().unwrap() << 30, RESULT])
        }),
        ("links", |it, name| {
            let ([from, from_len], [to, to_len]) = (it.path(0, "a"), it.path(1, name));
            it.try_call("path_link", &[MOUNT, 0, from, from_len, MOUNT, to, to_len])
        }),
        ("output", |it, _| {
            it.memory[64..72].copy_from_slice(&(BUFFER | 100 << 32).to_le_bytes());
            it.try_call("fd_write", &[1, 64, 1, RESULT])
        }),
    ];
    for (way, hoard) in ways {
        let mut guest = Guest::new(&folder("a=1"));
        guest.host.limit_bytes = MIB as u64;
        let ended = (0..20_000)
            .map(|round| hoard(&mut guest, &round.to_string()))
            .find(|it| !matches!(it, Ok(0)));
        assert!(matches!(ended, Some(Err(Halt::Failed(_)))), "{way}: {ended:?}");
    }
}

#[test]
fn long_calls_pass_a_checkpoint_for_each_mebibyte_and_move_the_right_bytes() {
    let bytes: Vec<_> = (0..8 * MIB).map(|index| (index % 251) as u8).collect();
    let sources = Content::Folder([("large".into(), Content::File(bytes.clone()))].into());
    let mut guest = Guest::new(&sources);
    let fd = guest.open("large", 0, READ | WRITE).unwrap();
    let mut check = |what, call: &dyn Fn(&mut Guest)| {
        guest.host.checkpoint_count = 0;
        call(&mut guest);
        assert!(guest.host.checkpoint_count >= 7, "{what}");
    };
    check("a stored file's read", &|it| assert!(it.read_at(fd, 0, 9 * MIB).unwrap() == bytes));
    check("the first write", &|it| it.write_at(fd, 1, &[1]).unwrap());
    check("a write", &|it| it.write_at(fd, 8 * MIB as u64 + 1, &bytes).unwrap());
    let both = [&bytes[..], &[0], &bytes].concat();
    check("a read", &|it| assert!(it.read_at(fd, 0, 17 * MIB).unwrap() == both));
    check("randomness", &|it| it.call("random_get", &[0, 8 * MIB as u64]).unwrap());
}

#[test]
fn a_hole_takes_no_memory_and_reads_as_zeros_whatever_was_cut_from_there() {
    let mut guest = Guest::new(&folder("a=1"));
    let fd = guest.open("a", 0, READ | WRITE).unwrap();
    let resize = |it: &mut Guest, len| it.call("fd_filestat_set_size", &[fd, len]).unwrap();
    guest.write_at(fd, 1 << 40, b"far").unwrap();
    assert_eq!(guest.read_at(fd, (1 << 40) - 2, 9).unwrap(), b"\0\0far");
    guest.write_at(fd, MIB as u64 - 2, b"across").unwrap();
    resize(&mut guest, MIB as u64 + 1);
    resize(&mut guest, 2 * MIB as u64 + 5);
    assert!(guest.host.charged_bytes < MIB as u64 / 2);
    let mut expected = vec![0; 2 * MIB + 5];
    expected[0] = b'1';
    expected[MIB - 2..][..3].copy_from_slice(b"acr");
    assert!(guest.read_at(fd, 0, 3 * MIB).unwrap() == expected);
    assert!(guest.whole("/src") == Content::Folder([("a".into(), Content::File(expected))].into()));
}

#[test]
fn folders_nested_too_deep_to_store_fail_the_task_and_not_the_node() {
    let mut guest = Guest::new(&folder("a/"));
    for _ in 0..20_000 {
        guest.on_path("path_create_directory", "b").unwrap();
        guest.rename("a", "b/a").and_then(|()| guest.rename("b", "a")).unwrap();
    }
    assert!(matches!(now(guest.process.finish(&mut guest.host)), Err(Halt::Failed(_))));
}

#[test]
fn a_mount_whose_path_is_too_long_makes_no_folders() {
    let mut guest = Guest::new(&folder(""));
    let (item, before) = (guest.host.put("", &folder("")), guest.host.charged_bytes);
    assert!(now(guest.process.mount(&mut guest.host, &"a/".repeat(10_000), item)).is_err());
    assert_eq!(guest.host.charged_bytes, before);
}

#[test]
fn what_is_printed_is_logged_by_the_line() {
    let mut guest =
        Guest::with(&[], ProcessSetup { prints_to_log: true, ..ProcessSetup::default() });
    for (fd, text) in [(1, "one\nt"), (2, "error\n"), (1, "wo\n\nunfinished")] {
        guest.write(fd, text.as_bytes()).unwrap();
    }
    now(guest.process.flush(&mut guest.host)).unwrap();
    assert_eq!(guest.host.lines, ["one", "error", "two", "", "unfinished"]);
    guest.write(1, &vec![b'x'; MIB]).unwrap();
    assert!(guest.host.charged_bytes < 100_000, "a long line must be logged in pieces");
}

#[test]
fn a_long_line_is_cut_only_between_characters() {
    let mut guest =
        Guest::with(&[], ProcessSetup { prints_to_log: true, ..ProcessSetup::default() });
    let line = "€".repeat(20_000);
    for piece in format!("{line}\n").as_bytes().chunks(1_000) {
        guest.write(1, piece).unwrap();
    }
    guest.write(1, format!("{line}\n").as_bytes()).unwrap();
    assert!(guest.host.lines.concat() == line.repeat(2));
}

/// Storing a folder takes several copies of each entry, and a link is the cheapest entry to make.
#[test]
fn a_link_is_charged_enough_to_cover_storing_it() {
    let mut guest = Guest::new(&folder("a=1"));
    (0..10_000).for_each(|name| guest.link("a", &name.to_string()).unwrap());
    assert!(guest.host.charged_bytes > 10_000 * 512);
}

#[test]
fn names_are_limited_whatever_the_limit_on_memory() {
    let mut guest = Guest::new(&folder("a=1"));
    guest.host.limit_bytes = u64::MAX;
    let ended = (0..2_000_000).position(|name| {
        let ([from, from_len], [to, to_len]) =
            (guest.path(0, "a"), guest.path(1, &name.to_string()));
        guest.try_call("path_link", &[MOUNT, 0, from, from_len, MOUNT, to, to_len]).is_err()
    });
    assert!(ended.is_some_and(|count| count > 1_400_000), "{ended:?}");
}

#[test]
fn a_deleted_file_is_given_back_at_once_even_in_a_mount() {
    let mut guest = Guest::new(&folder("a=1"));
    for round in 0..1000 {
        guest.write_file(&round.to_string(), &[1; 100_000]);
        guest.rename(&round.to_string(), &format!("moved{round}")).unwrap();
        guest.on_path("path_unlink_file", &format!("moved{round}")).unwrap();
    }
    assert!(guest.host.held_bytes < 10_000, "{}", guest.host.held_bytes);

    // A stored name stays hidden, however often it is made again.
    for _ in 0..2 {
        guest.on_path("path_unlink_file", "a").unwrap();
        assert!(guest.open("a", 0, READ).is_err());
        guest.write_file("a", b"2");
    }
}
