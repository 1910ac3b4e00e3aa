//! Imports archives that are made here, well formed and hostile.
#![allow(clippy::unwrap_used)]

use std::{
    fs,
    io::{Seek, Write},
    os::unix::fs::MetadataExt,
    path::Path,
    time::Duration,
};

use kiln_image::{ImportError, ImportLimits, Imported};
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use tar::{EntryType, Header};

const ARCHITECTURE: &str = if cfg!(target_arch = "x86_64") { "amd64" } else { "arm64" };
const TIME_S: u64 = 1_234_567_890;

/// Adds an entry without the checks that the `tar` crate makes of its names.
fn append(tar: &mut Vec<u8>, kind: EntryType, path: &str, target: &str, data: &[u8]) {
    let mut header = Header::new_gnu();
    header.as_old_mut().name[..path.len()].copy_from_slice(path.as_bytes());
    header.as_old_mut().linkname[..target.len()].copy_from_slice(target.as_bytes());
    header.set_entry_type(kind);
    header.set_size(data.len() as u64);
    header.set_mode(if data.starts_with(b"#!") { 0o4711 } else { 0o600 });
    header.set_mtime(TIME_S);
    header.set_cksum();
    tar.extend(header.as_bytes().iter().chain(data));
    tar.resize(tar.len().next_multiple_of(512), 0);
}

/// Entries are separated by `|`. Each is `folder/`, `file:text`, `symlink->target`, `link=file` or
/// `fifo!`.
fn layer(entries: &str) -> Vec<u8> {
    let mut tar = Vec::new();
    for entry in entries.split('|') {
        match (entry.split_once(':'), entry.split_once("->"), entry.split_once('=')) {
            (Some((path, text)), ..) => {
                append(&mut tar, EntryType::Regular, path, "", text.as_bytes())
            }
            (_, Some((path, target)), _) => append(&mut tar, EntryType::Symlink, path, target, &[]),
            (.., Some((path, target))) => append(&mut tar, EntryType::Link, path, target, &[]),
            _ if entry.ends_with('/') => append(&mut tar, EntryType::Directory, entry, "", &[]),
            _ => append(&mut tar, EntryType::Fifo, entry.trim_end_matches('!'), "", &[]),
        }
    }
    tar.extend([0; 1024]);
    tar
}

fn digest(bytes: &[u8]) -> String {
    format!("sha256:{}", hex::encode(Sha256::digest(bytes)))
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes).and_then(|()| encoder.finish()).unwrap()
}

/// Two frames, with one of other data between them.
fn zstd(bytes: &[u8]) -> Vec<u8> {
    let frame =
        |it| ruzstd::encoding::compress_to_vec(it, ruzstd::encoding::CompressionLevel::Fastest);
    [frame(&bytes[..100]), vec![0x50, 0x2a, 0x4d, 0x18, 2, 0, 0, 0, 7, 7], frame(&bytes[100..])]
        .concat()
}

fn configuration(layers: &[Vec<u8>]) -> Vec<u8> {
    let rootfs = json!({"diff_ids": Vec::from_iter(layers.iter().map(|it| digest(it)))});
    let config = json!({"Env": ["PATH=/bin"]});
    let all =
        json!({"architecture": ARCHITECTURE, "os": "linux", "config": config, "rootfs": rootfs});
    all.to_string().into()
}

/// An OCI archive whose index leads to another, which also lists other platforms.
fn oci(layers: &[Vec<u8>], compress: fn(&[u8]) -> Vec<u8>) -> Vec<u8> {
    let mut tar = Vec::new();
    let mut add = |bytes: &[u8]| {
        let name = format!("./blobs/{}", digest(bytes).replace(':', "/"));
        append(&mut tar, EntryType::Regular, &name, "", bytes);
        json!({"digest": digest(bytes)})
    };
    let described = Vec::from_iter(layers.iter().map(|it| add(&compress(it))));
    let manifest = json!({"config": add(&configuration(layers)), "layers": described});
    let mut ours = add(manifest.to_string().as_bytes());
    ours["platform"] = json!({"os": "linux", "architecture": ARCHITECTURE});
    let other =
        json!({"digest": "sha256:0", "platform": {"os": "unknown", "architecture": "unknown"}});
    let inner = add(json!({"manifests": [other, ours]}).to_string().as_bytes());
    let index = json!({"manifests": [inner, inner]}).to_string();
    append(&mut tar, EntryType::Regular, "index.json", "", index.as_bytes());
    tar
}

fn docker(layers: &[Vec<u8>], image_count: usize) -> Vec<u8> {
    let mut tar = Vec::new();
    let names = Vec::from_iter((0..layers.len()).map(|index| format!("{index}/layer.tar")));
    for (name, layer) in names.iter().zip(layers) {
        match &names[layers.iter().position(|it| it == layer).unwrap()] {
            first if first == name => append(&mut tar, EntryType::Regular, name, "", layer),
            first => append(&mut tar, EntryType::Symlink, name, &format!("../{first}"), &[]),
        }
    }
    append(&mut tar, EntryType::Regular, "c.json", "", &configuration(layers));
    let manifest = Value::from(vec![json!({"Config": "c.json", "Layers": names}); image_count]);
    append(&mut tar, EntryType::Regular, "manifest.json", "", manifest.to_string().as_bytes());
    tar
}

fn import(archive: &[u8], scratch: &Path, limits: ImportLimits) -> Result<Imported, ImportError> {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(archive).and_then(|()| file.rewind()).unwrap();
    kiln_image::import(file, scratch, limits)
}

/// A folder's entries, written as for `layer`.
fn entries(folder: &Path, prefix: &str) -> Vec<String> {
    let mut paths = Vec::from_iter(fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()));
    paths.sort();
    let describe = |path: &Path| {
        let name = format!("{prefix}{}", path.file_name().unwrap().display());
        match fs::read_link(path) {
            Ok(target) => vec![format!("{name}->{}", target.display())],
            _ if path.is_dir() => {
                [vec![format!("{name}/")], entries(path, &format!("{name}/"))].concat()
            }
            _ => vec![format!("{name}:{}", fs::read_to_string(path).unwrap())],
        }
    };
    paths.iter().flat_map(|it| describe(it)).collect()
}

/// Checks that every format gives the same.
fn check(layers: &[&str], expected: &str) {
    let layers = Vec::from_iter(layers.iter().map(|it| layer(it)));
    let saved = docker(&layers, 1);
    for archive in [oci(&layers, gzip), oci(&layers, zstd), gzip(&saved), saved] {
        let scratch = tempfile::tempdir().unwrap();
        let image = import(&archive, scratch.path(), ImportLimits::default()).unwrap();
        assert_eq!(entries(&image.root(), "").join("|"), expected);
        assert_eq!(image.env, ["PATH=/bin"]);
    }
}

fn refusal(archive: &[u8], limits: ImportLimits) -> String {
    let scratch = tempfile::tempdir().unwrap();
    let error = import(archive, scratch.path(), limits).unwrap_err().to_string();
    assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 0, "it left files");
    error
}

#[test]
fn later_layers_add_replace_and_merge() {
    check(&["./|./a/|./a/b:1|c:2", "a/|a/d:3|/c:4"], "a/|a/b:1|a/d:3|c:4");
    check(&["a/b:1|c:2|d->a|e:3", "a:4|c/|d/|e!"], "a:4|c/|d/");
    check(&["a:1", "a:2", "a:1"], "a:1");
}

#[test]
fn whiteouts_hide_only_what_lower_layers_have() {
    check(&["a/b:1|c:2|d:3", ".wh.a:|.wh.c:|.wh.absent:"], "d:3");
    check(
        &["a/old:1|a/b/old:2|c:3", "a/b/new:4|a/.wh..wh..opq:|a/later:5"],
        "a/|a/b/|a/b/new:4|a/later:5|c:3",
    );
    check(&["a:1|d/old:1", "a:2|.wh.a:|d/new:2|.wh.d:"], "a:2|d/|d/new:2");
    check(&["a/b:1", "a/.wh..:|a/.wh...:|a/.wh.:"], "a/|a/b:1");
}

#[test]
fn whiteouts_in_a_folder_that_has_just_been_replaced_do_nothing() {
    check(&["a/old:1", "a:2|a/.wh.old:"], "a:2");
    check(&["a/x:1|b/x:2", "a->b|a/.wh.x:"], "a->b|b/|b/x:2");
}

#[test]
fn files_keep_their_links_times_and_executable_bits() {
    let scratch = tempfile::tempdir().unwrap();
    let layers = [layer("a:#!|b=a|c=./b|plain:|fifo!"), layer("a:new")];
    let image = import(&docker(&layers, 1), scratch.path(), ImportLimits::default()).unwrap();
    assert_eq!(entries(&image.root(), "").join("|"), "a:new|b:#!|c:#!|plain:");
    let [b, c, plain] = ["b", "c", "plain"].map(|it| fs::metadata(image.root().join(it)).unwrap());
    assert_eq!(
        (b.ino(), b.nlink(), b.mode() & 0o7777, b.mtime() as u64),
        (c.ino(), 2, 0o755, TIME_S)
    );
    assert_eq!((plain.mode() & 0o7777, image.left_out), (0o644, 1));
}

#[test]
fn an_attribute_with_line_breaks_hides_no_other_record() {
    let (name, mut tar) = ("n".repeat(120), Vec::new());
    let records = format!("23 SCHILY.xattr.a=one\n\n130 path={name}\n14 mtime=-100\n");
    append(&mut tar, EntryType::XHeader, "records", "", records.as_bytes());
    append(&mut tar, EntryType::Regular, &name[..100], "", b"text");
    append(&mut tar, EntryType::XHeader, "records", "", b"33 SCHILY.xattr.a=\n14 path=wrong\n");
    append(&mut tar, EntryType::Regular, "right", "", b"");
    let scratch = tempfile::tempdir().unwrap();
    let image = import(&docker(&[tar], 1), scratch.path(), ImportLimits::default()).unwrap();
    assert_eq!(entries(&image.root(), "").join("|"), format!("{name}:text|right:"));
    assert_eq!(fs::metadata(image.root().join(name)).unwrap().mtime(), -100);
}

#[test]
fn folders_and_symlinks_keep_their_times() {
    let (scratch, layers) = (tempfile::tempdir().unwrap(), [layer("d/|d/link->a|implied/a:")]);
    let image = import(&docker(&layers, 1), scratch.path(), ImportLimits::default()).unwrap();
    let time_s = |it| fs::symlink_metadata(image.root().join(it)).unwrap().mtime() as u64;
    assert_eq!(["d", "d/link", "implied"].map(time_s), [TIME_S, TIME_S, 0]);
}

/// A layer of one file, with these `GNU.sparse` records.
fn sparse_layer(records: &str, path: &str, data: &str) -> Vec<u8> {
    let record = |it: &str| format!("{} GNU.sparse.{it}\n", it.len() + 15);
    let (mut tar, records) = (Vec::new(), String::from_iter(records.split(' ').map(record)));
    append(&mut tar, EntryType::XHeader, "records", "", records.as_bytes());
    append(&mut tar, EntryType::Regular, path, "", data.as_bytes());
    tar
}

#[test]
fn a_sparse_file_has_its_name_and_bytes_or_is_refused() {
    let mapped = format!("{:\0<512}abc", "2\n1\n2\n5\n1\n");
    let forms = [
        ("size=7 numblocks=2 offset=1 numbytes=2 offset=5 numbytes=1", "f", "abc"),
        ("size=7 numblocks=2 name=f map=1,2,5,1", "GNUSparseFile.1/f", "abc"),
        ("major=1 minor=0 name=f realsize=7", "GNUSparseFile.1/f", &mapped),
    ];
    for (records, path, data) in forms {
        let (layer, scratch) = (sparse_layer(records, path, data), tempfile::tempdir().unwrap());
        let image = import(&docker(&[layer], 1), scratch.path(), ImportLimits::default()).unwrap();
        assert_eq!(entries(&image.root(), ""), ["f:\0ab\0\0c\0"], "{records}");
    }
    let refusal = |it: &str| refusal(&docker(&[sparse_layer(it, "f", "abc")], 1), <_>::default());
    for bad in ["map=1,2", "map=1,4", "map=5,3", "map=1,2,2,1", "map=0,3,4", "major=1", "major=2"] {
        assert!(refusal(&format!("size=7 {bad}")).contains("sparse"), "{bad}");
    }
    assert!(refusal("size=999999999999999 map=0,3").contains("too large"));
}

#[test]
fn the_forms_of_older_tools_are_understood() {
    check(&["a/:|.wh..wh.plnk/|.wh..wh.plnk/1:x|a/b=.wh..wh.plnk/1"], "a/|a/b:x");
}

#[test]
fn no_path_leads_out_of_the_image() {
    check(&["lib->usr/lib|lib/a:1"], "lib->usr/lib|usr/|usr/lib/|usr/lib/a:1");
    check(&["a/up->../../../..|a/up/b:1"], "a/|a/up->../../../..|b:1");

    let outside = tempfile::tempdir_in("/tmp").unwrap();
    fs::write(outside.path().join("secret"), "kept").unwrap();
    let at = outside.path().display();
    let hostile = format!(
        "link->{at}|taken=link/secret|also={at}/secret|link/.wh.secret:|link/.wh..wh..opq:|\
         link/new:x|file->{at}/secret|file:x|{at}/secret:x"
    );
    let scratch = tempfile::tempdir().unwrap();
    let image =
        import(&docker(&[layer(&hostile)], 1), scratch.path(), ImportLimits::default()).unwrap();
    assert_eq!(entries(outside.path(), ""), ["secret:kept"]);
    assert!(!entries(&image.root(), "").concat().contains("kept"));
}

#[test]
fn a_malformed_archive_is_refused_with_the_reason() {
    let of = |entries| docker(&[layer(entries)], 1);
    let edited = |from: &str, to: &str| {
        let mut archive = of("a:original");
        let at = archive.windows(from.len()).position(|it| it == from.as_bytes()).unwrap();
        archive[at..][..to.len()].copy_from_slice(to.as_bytes());
        archive
    };
    let cases = [
        (of("../a:1"), "not a valid path"),
        (of("a=../../b"), "not a valid path"),
        (of("a->a|a/b:1"), "symlinks loop"),
        (of("a:1|a/b:2"), "inside a file"),
        (of(".:1"), "root is not a folder"),
        (of("a->"), "no valid target"),
        (edited("original", "tampered"), "does not match its digest"),
        (edited("linux", "plan9"), "it is for \"plan9\""),
        (docker(&[], 2), "2 images"),
        (layer("a:1"), "no \"manifest.json\""),
        (Vec::new(), "no \"manifest.json\""),
    ];
    for (archive, words) in cases {
        let error = refusal(&archive, ImportLimits::default());
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn an_archive_cannot_grow_without_bound() {
    let limits = ImportLimits { bytes: 3 << 20, names: 100 };
    let large = layer(&format!("a:{}", "0".repeat(4 << 20)));
    assert!(refusal(&oci(&[large], gzip), limits).contains("it is too large"));
    assert!(
        refusal(&oci(&[layer(&["a:"; 200].join("|"))], gzip), limits).contains("too many names")
    );
    let mut long_name = Vec::new();
    append(&mut long_name, EntryType::GNULongName, "././@LongLink", "", &[b'a'; 2 << 20]);
    assert!(refusal(&oci(&[long_name], gzip), limits).contains("header is too large"));
}

#[test]
fn each_link_to_a_file_counts_as_its_bytes_since_a_tree_has_no_links() {
    let links = String::from_iter((0..8).map(|number| format!("|{number}=a")));
    let linked = layer(&format!("a:{}{links}", "0".repeat(1 << 20)));
    let limits = ImportLimits { bytes: 6 << 20, names: 100 };
    assert!(refusal(&oci(&[linked], gzip), limits).contains("it is too large"));
}

#[test]
fn a_layer_counts_each_time_that_it_is_read_even_if_it_holds_nothing() {
    let padded = |bytes: &[u8]| [gzip(&[]).repeat(5_000), gzip(bytes)].concat();
    let mut archive = Vec::new();
    append(&mut archive, EntryType::Regular, "l", "", &padded(&layer("a:")));
    append(&mut archive, EntryType::Regular, "c", "", &configuration(&vec![layer("a:"); 50]));
    let manifest = json!([{"Config": "c", "Layers": vec!["l"; 50]}]).to_string();
    append(&mut archive, EntryType::Regular, "manifest.json", "", manifest.as_bytes());
    let limits = ImportLimits { bytes: 1 << 20, names: 1000 };
    assert!(refusal(&archive, limits).contains("it is too large"));
}

#[test]
fn repeated_whiteouts_take_no_more_than_their_own_time() {
    const COUNT: usize = 60_000;
    let folders = String::from_iter((0..COUNT).map(|number| format!("a/{number}/|")));
    let time = |whiteout: &str| {
        let layers = [layer(&format!("{folders}{}b/", whiteout.repeat(COUNT))), layer(".wh.a:")];
        let (archive, scratch) = (docker(&layers, 1), tempfile::tempdir().unwrap());
        // This thread's own time does not depend on the machine's load.
        let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        let began = now();
        import(&archive, scratch.path(), ImportLimits::default()).unwrap();
        now() - began
    };
    let (idle, repeated) = (time("a/.wh.absent:|"), time("a/.wh..wh..opq:|"));
    assert!(repeated < idle * 10, "{repeated:?} against {idle:?}");
}

#[test]
fn a_damaged_archive_never_gives_other_files() {
    let (scratch, layers) = (tempfile::tempdir().unwrap(), [layer("a/b:1|c->a"), layer("c/d=a/b")]);
    for archive in [oci(&layers, zstd), oci(&layers, gzip), docker(&layers, 1)] {
        for at in (0..archive.len()).filter(|&at| archive[at] != 0).step_by(13) {
            let mut flipped = archive.clone();
            flipped[at] ^= 1 << (at % 8);
            for damaged in [&flipped, &archive[..at]] {
                if let Ok(image) = import(damaged, scratch.path(), ImportLimits::default()) {
                    assert_eq!(entries(&image.root(), "").join("|"), "a/|a/b:1|a/d:1|c->a");
                }
            }
        }
    }
}
