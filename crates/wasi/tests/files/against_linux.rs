//! Any series of file operations gives the same answers, and leaves the same files, as on Linux.
#![cfg(target_os = "linux")]

use std::{
    collections::HashMap,
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt, symlink},
    path::Path,
};

use kiln_format::hard_links::{TABLE, tables};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{
    guest::{Answer, CREATE, EXCLUSIVE, Guest, READ, TRUNCATE, WRITE},
    host::{Content, folder},
};

const SOURCES: &str = "a/a=first a/b/a=second a/b/b->a a/c/ b=third c->a/b";
/// A second run starts with these further names.
const HARD_LINKS: [(&str, &str); 4] =
    [("a/a", "a/c/a"), ("a/a", "d/d/d"), ("a/b/a", "a/b/c"), ("b", "d/a/b")];
/// Each of Linux's error numbers that may come up, and WASI's for it.
const ERRNOS: [(i32, u32); 9] =
    [(1, 63), (2, 44), (9, 8), (17, 20), (20, 54), (21, 31), (22, 28), (39, 55), (40, 32)];

/// The same files on both.
struct Pair<'a> {
    guest: Guest,
    root: &'a Path,
    open: Vec<(u64, File)>,
}

/// Up to four names. It has no `..`, so that nothing can lead out of the real folder.
fn path(byte: u8) -> String {
    let len = [1, 1, 2, 2, 2, 3, 3, 4][usize::from(byte % 8)];
    let names =
        (0..len).map(|index| ["a", "b", "c", "d"][usize::from(byte >> (6 - 2 * index) & 3)]);
    names.collect::<Vec<_>>().join("/")
}

/// Most are small, and some are either side of a boundary between pages.
fn offset(byte: u8) -> u64 {
    u64::from(byte % 16) + if byte >= 240 { (256 << 10) - 8 } else { 0 }
}

#[track_caller]
fn same<T: PartialEq + std::fmt::Debug>(ours: Answer<T>, linux: io::Result<T>) {
    let number = |error: io::Error| {
        let known = ERRNOS.iter().find(|(errno, _)| error.raw_os_error() == Some(*errno));
        known.unwrap_or_else(|| panic!("{error}")).1
    };
    assert_eq!(ours, linux.map_err(number));
}

/// With two paths, both can be wrong, and POSIX does not say which error comes first.
#[track_caller]
fn same_success(ours: Answer<()>, linux: io::Result<()>) {
    assert_eq!(ours.is_ok(), linux.is_ok(), "{ours:?} {linux:?}");
}

impl Pair<'_> {
    fn step(&mut self, [operation, a, b]: [u8; 3]) {
        let (guest, (first, second)) = (&mut self.guest, (path(a), path(b)));
        // A slash at the end asks for a folder.
        let first = first + if operation >= 240 { "/" } else { "" };
        let (real, other) = (self.root.join(&first), self.root.join(&second));
        match operation % 16 {
            0 => same(guest.on_path("path_create_directory", &first), fs::create_dir(real)),
            1 => same(guest.on_path("path_remove_directory", &first), fs::remove_dir(real)),
            2 => same(guest.on_path("path_unlink_file", &first), fs::remove_file(real)),
            3 | 4 => same_success(guest.rename(&first, &second), fs::rename(real, other)),
            5 => same_success(guest.link(&first, &second), fs::hard_link(real, other)),
            6 => same(guest.symlink(&second, &first), symlink(&second, real)),
            7 => {
                let target = fs::read_link(real).map(|it| it.into_os_string().into_encoded_bytes());
                same(guest.read_link(&first), target);
            }
            8 => self.stat(&first, b % 2 == 0),
            9 => self.list(&first),
            10 | 11 => self.open(first.trim_end_matches('/'), b),
            _ => self.use_open_file(operation, a, b),
        }
    }

    fn stat(&mut self, path: &str, follows: bool) {
        let real = self.root.join(path);
        let linux = if follows { fs::metadata(real) } else { fs::symlink_metadata(real) };
        let linux = linux.map(|it| (!it.is_dir()).then(|| (it.is_symlink(), it.nlink(), it.len())));
        let ours = self.guest.stat(path, follows);
        same(
            ours.map(|[_, _, kind, links, len, ..]| {
                (kind as u8 != 3).then_some((kind as u8 == 7, links, len))
            }),
            linux,
        );
    }

    fn list(&mut self, path: &str) {
        let ours = self.guest.open(path, 0, READ).and_then(|fd| self.guest.list(fd));
        same(ours, names(&self.root.join(path)));
    }

    fn open(&mut self, path: &str, flags: u8) {
        let how =
            [0, CREATE, CREATE | EXCLUSIVE, CREATE | TRUNCATE, TRUNCATE][usize::from(flags % 5)];
        let mut options = File::options();
        options.read(true).write(true).create(how & CREATE != 0);
        options.create_new(how & EXCLUSIVE != 0).truncate(how & TRUNCATE != 0);
        match (self.guest.open(path, how, READ | WRITE), options.open(self.root.join(path))) {
            (Ok(fd), Ok(file)) => self.open.push((fd, file)),
            (ours, linux) => same(ours.map(drop), linux.map(drop)),
        }
    }

    fn use_open_file(&mut self, operation: u8, a: u8, b: u8) {
        let Some(index) = usize::from(a).checked_rem(self.open.len()) else { return };
        let (guest, &(fd, ref file), at) = (&mut self.guest, &self.open[index], offset(b));
        match operation % 16 {
            12 => same(guest.write_at(fd, at, &[a; 5]), file.write_all_at(&[a; 5], at)),
            13 => same(guest.call("fd_filestat_set_size", &[fd, at]), file.set_len(at)),
            14 => {
                let mut bytes = [0; 12];
                same(
                    guest.read_at(fd, at, 12),
                    file.read_at(&mut bytes, at).map(|len| bytes[..len].into()),
                );
            }
            _ => guest.call("fd_close", &[self.open.remove(index).0]).unwrap(),
        }
    }
}

fn names(folder: &Path) -> io::Result<Vec<String>> {
    let entries = fs::read_dir(folder)?.map(|it| it.unwrap().file_name().into_string().unwrap());
    let mut names: Vec<_> = entries.collect();
    names.sort();
    Ok(names)
}

fn write_out(path: &Path, content: &Content) {
    match content {
        Content::File(bytes) => fs::write(path, bytes).unwrap(),
        Content::Symlink(target) => symlink(target, path).unwrap(),
        Content::Folder(inside) => {
            fs::create_dir_all(path).unwrap();
            inside.iter().for_each(|(name, content)| write_out(&path.join(name), content));
        }
    }
}

fn read_back(path: &Path) -> Content {
    if let Ok(target) = fs::read_link(path) {
        return Content::Symlink(target.to_str().unwrap().into());
    }
    let entry = |name: String| (name.clone(), read_back(&path.join(name)));
    match names(path) {
        Ok(names) => Content::Folder(names.into_iter().map(entry).collect()),
        Err(_) => Content::File(fs::read(path).unwrap()),
    }
}

/// As it would be stored, with its tables of hard links.
fn read_with_tables(root: &Path) -> Content {
    let (mut files, mut unvisited) = (HashMap::<_, Vec<_>>::new(), names(root).unwrap());
    while let Some(path) = unvisited.pop() {
        let metadata = root.join(&path).symlink_metadata().unwrap();
        if metadata.is_dir() {
            unvisited
                .extend(names(&root.join(&path)).unwrap().iter().map(|it| format!("{path}/{it}")));
        } else {
            files.entry(metadata.ino()).or_default().push(path);
        }
    }
    fn entries(content: &mut Content) -> &mut std::collections::BTreeMap<String, Content> {
        let Content::Folder(entries) = content else { panic!("a table is in a file") };
        entries
    }
    let mut content = read_back(root);
    for (path, table) in tables(files.into_values()) {
        let folder = path
            .split_terminator('/')
            .fold(&mut content, |it, name| entries(it).get_mut(name).unwrap());
        let rows = table.into_iter().map(|(name, to)| (name, Content::Symlink(to)));
        entries(folder).insert(TABLE.into(), Content::Folder(rows.collect()));
    }
    content
}

/// All that is in the result is there at the end, and all that differs from the start is in it.
fn check_result(start: Option<&Content>, result: Option<&Content>, end: Option<&Content>) {
    fn inside<'a>(content: Option<&'a Content>, name: &str) -> Option<&'a Content> {
        let Some(Content::Folder(entries)) = content else { return None };
        entries.get(name)
    }
    let is_folder = |content| matches!(content, Some(&Content::Folder(_)));
    if !is_folder(end) {
        // A result cannot say that something was deleted.
        return assert!(result == end || (result.is_none() && start == end));
    }
    assert!(is_folder(result) || (result.is_none() && is_folder(start)));
    for name in ["a", "b", "c", "d"] {
        check_result(inside(start, name), inside(result, name), inside(end, name));
    }
}

fn run(input: &[u8]) -> &'static str {
    run_with(input, &HARD_LINKS);
    run_with(input, &[])
}

fn run_with(input: &[u8], hard_links: &[(&str, &str)]) -> &'static str {
    let root = tempfile::tempdir().unwrap();
    write_out(root.path(), &folder(SOURCES));
    for (first, other) in hard_links {
        let other = root.path().join(other);
        fs::create_dir_all(other.parent().unwrap()).unwrap();
        fs::hard_link(root.path().join(first), other).unwrap();
    }
    let sources = read_with_tables(root.path());
    let mut pair = Pair { guest: Guest::new(&sources), root: root.path(), open: Vec::new() };
    input.as_chunks().0.iter().take(100).for_each(|&step| pair.step(step));
    let end = read_with_tables(root.path());
    // Storing all of it reads the rest of the tree, so half the runs go without.
    if input.len().is_multiple_of(2) {
        assert!(pair.guest.whole("/src") == end);
    }
    let Content::Folder(result) = pair.guest.finish().0 else { panic!("the result is a file") };
    check_result(Some(&sources), result.get("src"), Some(&end));
    if end == sources { "unchanged" } else { "changed" }
}

#[test]
fn fuzz_wasi_files() {
    let mut rng = StdRng::seed_from_u64(1);
    let seeds = (0..300).map(|len| (0..len).map(|_| rng.random()).collect());
    kiln_fuzz::fuzz("wasi_files", seeds, &["changed", "unchanged"], run);
}
