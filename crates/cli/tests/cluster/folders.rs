//! Putting and fetching folders that change a little: the index, ignore files and outputs.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{Read, Write},
    os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::SystemTime,
};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::Value;

use crate::harness::{Cluster, PROBES, Running, noise, text, wait_until};

/// Runs `kiln` with indexes of the test's own.
fn kiln(cluster: &Cluster, args: &[&str]) -> Value {
    let mut command = cluster.command(args);
    Running::start(command.arg("--json").env("XDG_CACHE_HOME", cluster.path("cache"))).ok()
}

/// Files that were written a moment ago are read until their times can be trusted.
fn put_until_nothing_is_read(cluster: &Cluster, folder: &str) {
    wait_until("nothing is read", || kiln(cluster, &["put", folder])["read_bytes"] == 0);
}

/// Enough files to be worth an index.
fn write_project(cluster: &Cluster) -> String {
    for number in 0..150 {
        cluster.write(&format!("in/d{}/e{}/f{number}", number % 3, number % 4), noise(number * 70));
    }
    cluster.write("in/large", noise(1 << 20));
    cluster.path("in")
}

fn paths_under(folder: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()).collect();
    paths.sort();
    let folders = paths.iter().filter(|path| path.is_dir() && !path.is_symlink());
    let inside: Vec<_> = folders.flat_map(|folder| paths_under(folder)).collect();
    [paths, inside].concat()
}

fn flip_a_byte_and_keep_the_time(path: &Path) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let (modified, mut byte) = (file.metadata().unwrap().modified().unwrap(), [0]);
    file.read_at(&mut byte, 0).unwrap();
    file.write_all_at(&[!byte[0]], 0).unwrap();
    file.set_modified(modified).unwrap();
}

fn edit_at_random(root: &Path, rng: &mut StdRng) {
    let paths = paths_under(root);
    let (path, other) = (paths.choose(rng).unwrap(), paths.choose(rng).unwrap());
    let (metadata, new) = (path.symlink_metadata().unwrap(), rng.random::<u16>().to_string());
    let remove =
        || if metadata.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
    let edited = match rng.random_range(0..8) {
        _ if path.ends_with("large") || other.ends_with("large") => Ok(()),
        0 if metadata.is_file() => {
            flip_a_byte_and_keep_the_time(path);
            Ok(())
        }
        1 if metadata.is_file() => {
            fs::set_permissions(path, fs::Permissions::from_mode(metadata.mode() ^ 0o100))
        }
        2 if metadata.is_file() && other.is_file() => fs::rename(path, other),
        3 => fs::rename(path, path.with_file_name(new)),
        4 => remove().and_then(|()| symlink(new, path)),
        5 => remove().and_then(|()| fs::create_dir(path)),
        6 => remove(),
        _ => fs::write(path.with_file_name(&new), &new),
    };
    edited.unwrap();
}

#[test]
fn a_put_reads_only_what_changed_even_if_the_size_and_the_time_are_kept() {
    let cluster = Cluster::start();
    let folder = write_project(&cluster);
    put_until_nothing_is_read(&cluster, &folder);
    let before = kiln(&cluster, &["put", &folder]);
    assert_eq!((&before["read_bytes"], &before["sent_bytes"]), (&0.into(), &0.into()));

    flip_a_byte_and_keep_the_time(&Path::new(&folder).join("d1/e0/f100"));
    let after = kiln(&cluster, &["put", &folder]);
    assert_eq!(after["read_bytes"], 7_000);
    assert_ne!(after["handle"], before["handle"]);
    let reread = kiln(&cluster, &["put", &folder, "--reread"]);
    assert_eq!((&reread["handle"], &reread["read_bytes"]), (&after["handle"], &after["bytes"]));
}

#[test]
fn a_put_stores_everything_again_if_the_index_is_damaged_or_the_cluster_has_lost_it() {
    let cluster = Cluster::start();
    let folder = write_project(&cluster);
    put_until_nothing_is_read(&cluster, &folder);
    let [index] = &paths_under(cluster.path("cache/kiln/indexes").as_ref())[..] else { panic!() };
    File::options().write(true).open(index).unwrap().write_all_at(b"rot", 5_000).unwrap();
    let first = kiln(&cluster, &["put", &folder]);
    assert_eq!(first["read_bytes"], first["bytes"]);

    for name in ["n0", "n1", "n2"] {
        cluster.kill(name);
        fs::remove_dir_all(cluster.node(name).dir.unwrap().join("store")).unwrap();
    }
    cluster.up();
    let again = kiln(&cluster, &["put", &folder]);
    assert_eq!((&again["handle"], &again["read_bytes"]), (&first["handle"], &first["bytes"]));
    kiln(&cluster, &["get", &text(&again["handle"]), "-o", &cluster.path("out")]);
    assert_same(&folder, &cluster.path("out"));
}

#[track_caller]
fn assert_same(a: &str, b: &str) {
    assert!(
        Command::new("diff").args(["-r", "--no-dereference", a, b]).status().unwrap().success()
    );
    let executable = |root: &str| -> Vec<_> {
        let modes = paths_under(root.as_ref()).into_iter().map(|it| it.symlink_metadata().unwrap());
        modes.map(|metadata| metadata.mode() & 0o100).collect()
    };
    assert_eq!(executable(a), executable(b));
}

struct Seen {
    bytes_and_mode: (Vec<u8>, u32),
    /// These would change if the file were written again.
    inode_and_time: (u64, Option<SystemTime>, SystemTime),
}

fn files_under(root: &Path) -> BTreeMap<PathBuf, Seen> {
    let files = paths_under(root).into_iter().filter(|it| it.is_file() && !it.is_symlink());
    let describe = |path: PathBuf| {
        let (bytes, it) = (fs::read(&path).unwrap(), path.metadata().unwrap());
        (
            path,
            Seen {
                bytes_and_mode: (bytes, it.mode() & 0o100),
                inode_and_time: (it.ino(), it.created().ok(), it.modified().unwrap()),
            },
        )
    };
    files.map(describe).collect()
}

#[test]
fn under_random_edits_a_run_sees_every_change_and_writes_only_what_differs() {
    let cluster = Cluster::start();
    let (folder, out) = (write_project(&cluster), cluster.path("out"));
    let copy = Path::new(&out).join("in/a/folder");
    let run =
        || kiln(&cluster, &["run", &PROBES, "publish_tree", "in/a/folder", &folder, "-o", &out]);
    run();
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..15 {
        // The outputs may have been tampered with as well.
        for root in [Path::new(&folder), Path::new(&folder), Path::new(&folder), &copy] {
            edit_at_random(root, &mut rng);
        }
        let before = files_under(&copy);
        run();
        assert_same(&folder, copy.to_str().unwrap());
        for (path, now) in files_under(&copy) {
            let was_right =
                before.get(&path).filter(|earlier| earlier.bytes_and_mode == now.bytes_and_mode);
            assert!(
                was_right.is_none_or(|it| it.inode_and_time == now.inode_and_time),
                "{path:?} was written again"
            );
        }
    }
}

#[test]
fn outputs_are_never_written_through_a_symlink_that_an_earlier_run_left() {
    let cluster = Cluster::start();
    let (precious, out) = (cluster.write("elsewhere/file", "precious"), cluster.path("out"));
    fs::create_dir(cluster.path("first")).unwrap();
    symlink(cluster.path("elsewhere"), cluster.path("first/door")).unwrap();
    cluster.write("second/door/file", "overwritten");
    let publish = |name: &str, folder: &str| {
        kiln(&cluster, &["run", &PROBES, "publish_tree", name, &cluster.path(folder), "-o", &out])
    };
    for (name, folder) in [("a", "second"), ("a/door/file", "second")] {
        publish("a", "first");
        publish(name, folder);
        assert_eq!(fs::read_to_string(&precious).unwrap(), "precious");
        assert!(!Path::new(&out).join("a/door").is_symlink());
    }
}

#[test]
fn what_ignore_files_name_is_left_out() {
    let cluster = Cluster::start();
    let kept =
        [".hidden", ".kilnignore", "a.cpp", "sub/.kilnignore", "sub/keep.o", "sub/out/b", "x/tmp"];
    let ignored = ["a.o", "out/a", "sub/b.o", "sub/tmp/c", "sub/secret.key"];
    kept.iter().chain(&ignored).for_each(|path| _ = cluster.write(&format!("top/in/{path}"), ""));
    cluster.write("top/.kilnignore", "*.key\n");
    cluster.write("top/in/.kilnignore", "# build products\n*.o\n/out\ntmp/\n");
    cluster.write("top/in/sub/.kilnignore", "!keep.o\n");
    let stored = |flags: &[&str], out: &str| -> Vec<String> {
        let put = kiln(&cluster, &[&["put", &cluster.path("top/in")], flags].concat());
        let out = cluster.path(out);
        kiln(&cluster, &["get", &text(&put["handle"]), "-o", &out]);
        let paths = files_under(out.as_ref()).into_keys();
        paths.map(|path| path.strip_prefix(&out).unwrap().display().to_string()).collect()
    };
    assert_eq!(stored(&[], "some"), kept);
    assert_eq!(stored(&["--no-ignore"], "all").len(), kept.len() + ignored.len());
}

/// Maps a file, and adds one to its first byte for each line of input. It answers each with a line.
const MAPPED_WRITER: &str = "
import mmap, sys
with open(sys.argv[1], 'r+b') as file:
    mapping = mmap.mmap(file.fileno(), 0)
for _ in sys.stdin:
    mapping[0] = (mapping[0] + 1) % 256
    print(flush=True)
";

fn assert_puts_notice_mapped_writes(cluster: &Cluster, folder: &str) {
    let path = format!("{folder}/mapped");
    fs::write(&path, noise(1 << 20)).unwrap();
    let put_once_settled = || {
        // No put trusts the times of a file that changed in the last 20 ms.
        let age = || fs::metadata(&path).unwrap().modified().unwrap().elapsed();
        wait_until("the file has settled", || age().is_ok_and(|it| it.as_millis() > 50));
        assert_eq!(kiln(cluster, &["put", folder])["handle"], true_handle(cluster, folder));
    };
    put_once_settled();
    let mut python = Command::new("python3");
    python.args(["-c", MAPPED_WRITER, &path]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut writer = python.spawn().unwrap();
    for _ in 0..3 {
        writeln!(writer.stdin.as_ref().unwrap()).unwrap();
        writer.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        put_once_settled();
    }
    writer.wait().unwrap();
}

/// Reads every file, and leaves the test's indexes alone.
fn true_handle(cluster: &Cluster, folder: &str) -> Value {
    let mut command = cluster.command(&["put", folder, "--reread", "--json"]);
    Running::start(command.env("XDG_CACHE_HOME", cluster.path("other"))).ok()["handle"].take()
}

#[test]
fn a_put_notices_writes_through_a_mapping_and_trusts_the_file_again_once_that_is_closed() {
    let cluster = Cluster::start();
    let folder = write_project(&cluster);
    assert_puts_notice_mapped_writes(&cluster, &folder);
    put_until_nothing_is_read(&cluster, &folder);
}

#[test]
fn a_put_notices_writes_through_a_mapping_in_a_folder_that_is_kept_in_memory() {
    let (cluster, folder) = (Cluster::start(), tempfile::tempdir_in("/dev/shm").unwrap());
    assert_puts_notice_mapped_writes(&cluster, folder.path().to_str().unwrap());
}
