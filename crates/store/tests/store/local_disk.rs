//! Puts and downloads while the client's own disk changes or fails. A progress callback runs in the
//! middle of each, so that is where the disk is changed.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs::{self, File},
    io::{Read, Write},
    os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::{
        Arc, Mutex, Once,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    time::Duration,
};

use kiln_files::{DownloadGuard, Edit, Guard, LocalFiles, LocalPath, Original, Originals, Wanted};
use kiln_store::{StoreClient, StoreError};
use kiln_types::Object;
use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};
use tempfile::TempDir;

use crate::rig::*;

type Files = BTreeMap<String, String>;

/// More than a put reads before it first reports its progress.
const LARGE_BYTES: u64 = 128 << 20;

const OUTPUTS: [&str; 2] = ["a", "b"];

struct Disk {
    client: StoreClient,
    files: LocalFiles,
    dir: TempDir,
    _rig: Rig,
}

impl Disk {
    fn new() -> Self {
        let (rig, dir) =
            (Rig::new(1, QUICK), TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
        let client = rig.client();
        Self { files: LocalFiles::new(&client), client, dir, _rig: rig }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn write(&self, name: &str, text: &str) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), text).unwrap();
    }

    async fn tree(&self, files: &Files) -> Object {
        let folder = format!("tree{}", rand::random::<u64>());
        files.iter().for_each(|(name, text)| self.write(&format!("{folder}/{name}"), text));
        self.files.put_path(&self.path(&folder), |_| {}).await.unwrap().object
    }

    async fn tree_of(&self, files: &[(&str, &str)]) -> Object {
        self.tree(&files.iter().map(|it| (it.0.into(), it.1.into())).collect()).await
    }

    /// Writes `tree` at `out/game`.
    async fn sync(&self, tree: &Object, midway: impl Fn()) -> Result<(), StoreError> {
        let entries = [("game".into(), Wanted::Item(tree.clone().into()))].into();
        let (local, once) = (LocalPath::from(&self.path("out")), Once::new());
        fs::create_dir_all(&local.path).unwrap();
        self.files
            .stage_sync(local, entries, Guard::new(Box::new(|_, _| Ok(()))), |_| {
                once.call_once(&midway)
            })
            .await?
            .commit()
            .await
    }

    /// Stores `in`, with an index.
    async fn put(&self, midway: impl Fn()) -> Object {
        let index_prefix = Some(self.path("indexes/"));
        let (local, once) = (LocalPath { index_prefix, ..(&self.path("in")).into() }, Once::new());
        self.files.put_path(local, |_| once.call_once(&midway)).await.unwrap().object
    }

    async fn assert_is_as_on_disk(&self, stored: Object) {
        let reread = self.files.put_path(&self.path("in"), |_| {}).await.unwrap();
        assert_eq!(stored.handle, reread.object.handle);
    }

    /// Makes files in `in` that keep a put from opening those after `m` before its first progress.
    async fn write_ballast(&self) {
        (0..200).for_each(|number| self.write(&format!("in/m{number}"), ""));
        File::create(self.path("in/large")).unwrap().set_len(LARGE_BYTES).unwrap();
        let age = || self.path("in/large").metadata().unwrap().modified().unwrap().elapsed();
        eventually("their times can be trusted", async || {
            age().is_ok_and(|it| it.as_millis() > 50)
        })
        .await;
    }
}

fn files(files: &[(&str, &str)]) -> Files {
    files.iter().map(|&(name, text)| (name.into(), text.into())).collect()
}

fn files_in(folder: &Path) -> Files {
    let mut files = Files::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        if entry.file_type().unwrap().is_dir() {
            let inside = files_in(&entry.path()).into_iter();
            files.extend(inside.map(|(inner, text)| (format!("{name}/{inner}"), text)));
        } else if entry.file_type().unwrap().is_file() {
            files.insert(name, fs::read_to_string(entry.path()).unwrap());
        }
    }
    files
}

/// Runs `work` on threads on which this system call fails.
fn with_failing(call: i64, work: impl Future<Output = ()> + Send) {
    let run = || {
        let (fail, arch) = (SeccompAction::Errno(libc::EIO as u32), std::env::consts::ARCH);
        let rules = [(call, Vec::new())].into();
        let filter =
            SeccompFilter::new(rules, SeccompAction::Allow, fail, arch.try_into().unwrap());
        seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work);
    };
    tokio::task::block_in_place(|| std::thread::scope(|it| it.spawn(run).join().unwrap()));
}

/// On a disk that ignores case, a job's own outputs could make this change.
#[tokio::test(flavor = "multi_thread")]
async fn outputs_follow_no_symlink_that_takes_a_folders_place_and_a_failure_undoes_every_move() {
    let disk = Disk::new();
    let old = [("changed", "old"), ("gone/file", "old"), ("near/a/main.c", "old")];
    disk.sync(&disk.tree(&files(&old)).await, || {}).await.unwrap();
    disk.write("src/a/main.c", "mine");
    let new = files(&[("added", "new"), ("changed", "new"), ("near/a/main.c", "the job's")]);
    let swap = || {
        fs::remove_dir_all(disk.path("out/game/near")).unwrap();
        symlink(disk.path("src"), disk.path("out/game/near")).unwrap();
    };
    let synced = disk.sync(&disk.tree(&new).await, swap).await;
    assert_eq!(files_in(&disk.path("src")), files(&[("a/main.c", "mine")]));
    assert!(synced.is_err());
    assert_eq!(files_in(&disk.path("out/game")), files(&old[..2]));
}

/// On a disk that ignores case, `Rock.png` is there when `rock.png` is moved in.
#[tokio::test(flavor = "multi_thread")]
async fn an_output_that_was_taken_for_new_replaces_nothing() {
    let disk = Disk::new();
    disk.sync(&disk.tree(&files(&[("a", "")])).await, || {}).await.unwrap();
    let new = disk.tree(&files(&[("a", ""), ("rock.png", "lower")])).await;
    assert!(disk.sync(&new, || disk.write("out/game/rock.png", "upper")).await.is_err());
    assert_eq!(files_in(&disk.path("out/game")), files(&[("a", ""), ("rock.png", "upper")]));
}

#[tokio::test(flavor = "multi_thread")]
async fn two_runs_at_once_leave_the_outputs_of_one_of_them() {
    let disk = Arc::new(Disk::new());
    let version = |a, b| files(&[("a", a), ("b", b)]);
    disk.sync(&disk.tree(&version("0", "0")).await, || {}).await.unwrap();
    let (first, second) =
        (disk.tree(&version("1", "0")).await, disk.tree(&version("0", "1")).await);
    let (start, (ended, has_ended)) = (Arc::new(tokio::sync::Notify::new()), mpsc::channel());
    let (other, started) = (disk.clone(), start.clone());
    let second = tokio::spawn(async move {
        started.notified().await;
        other.sync(&second, || {}).await.unwrap();
        ended.send(()).unwrap();
    });
    let let_it_overtake = || {
        start.notify_one();
        _ = has_ended.recv_timeout(Duration::from_secs(1));
    };
    disk.sync(&first, let_it_overtake).await.unwrap();
    second.await.unwrap();
    assert_eq!(files_in(&disk.path("out/game")), version("0", "1"));
    assert_eq!(fs::read_dir(disk.path("out")).unwrap().count(), 2, "only the mark is beside it");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_is_dropped_finishes_the_moves_that_it_has_begun() {
    let disk = Arc::new(Disk::new());
    let version =
        |text: &str| Files::from_iter((0..1000).map(|it| (format!("{text}{it}"), text.into())));
    disk.sync(&disk.tree(&version("old")).await, || {}).await.unwrap();
    let (new, other) = (disk.tree(&version("new")).await, disk.clone());
    let modified = || disk.path("out/game").metadata().unwrap().modified().unwrap();
    let (before, run) = (modified(), tokio::spawn(async move { other.sync(&new, || {}).await }));
    while modified() == before && !run.is_finished() {
        std::thread::yield_now();
    }
    run.abort();
    _ = run.await;
    assert!(files_in(&disk.path("out/game")) == version("new"));
}

/// Each version of an output folder has two outputs, with a file that stays and many that change.
async fn version(disk: &Disk, text: &str) -> (Files, BTreeMap<OsString, Wanted>) {
    let changing = (0..200).map(|it| (format!("level{}/{text}{it}", it % 8), text.into()));
    let inside = Files::from_iter(changing.chain([("kept".into(), "same".into())]));
    let tree = disk.tree(&inside).await;
    let all = OUTPUTS.iter().flat_map(|output| {
        inside.iter().map(move |(name, text)| (format!("{output}/{name}"), text.clone()))
    });
    (all.collect(), OUTPUTS.map(|it| (it.into(), Wanted::Item(tree.clone().into()))).into())
}

/// What a crash would leave is what a reader sees, so each state of the folder is looked at. A look
/// counts only if the path led to one folder throughout.
#[tokio::test(flavor = "multi_thread")]
async fn outputs_change_all_at_once_and_their_folders_stay_the_same_folders() {
    let disk = Disk::new();
    let out = disk.path("out");
    let write = async |entries| {
        let staged = disk.files.stage_sync(
            LocalPath::from(&out),
            entries,
            Guard::new(Box::new(|_, _| Ok(()))),
            |_| {},
        );
        staged.await.unwrap().commit().await.unwrap();
    };
    let [(old, old_entries), (new, new_entries)] =
        [version(&disk, "old").await, version(&disk, "new").await];
    write(old_entries).await;
    disk.write("out/notes", "mine");
    let inodes = || ["", "a", "a/level0"].map(|it| out.join(it).metadata().unwrap().ino());
    let (before, is_done) = (inodes(), Arc::new(AtomicBool::new(false)));
    let names = [&old, &new].map(|it| Vec::from_iter(it.keys().map(|name| out.join(name))));
    let (watched, has_ended) = (out.clone(), is_done.clone());
    let watcher = std::thread::spawn(move || {
        let changed =
            || watched.metadata().map(|it| (it.ino(), it.ctime(), it.ctime_nsec())).unwrap();
        while !has_ended.load(Relaxed) {
            let began = changed();
            let is_whole = names.iter().any(|names| names.iter().all(|it| it.exists()));
            assert!(is_whole || began != changed(), "the outputs are neither old nor new");
        }
    });
    write(new_entries).await;
    is_done.store(true, Relaxed);
    watcher.join().unwrap();
    let mut found = files_in(&out);
    assert_eq!(found.remove("notes").unwrap(), "mine");
    found.remove(".kiln-outputs").unwrap();
    assert!(found == new);
    assert_eq!(inodes(), before);
    assert_eq!(out.join("a/kept").metadata().unwrap().nlink(), 1);
    assert!(!files_in(disk.dir.path()).keys().any(|it| it.contains(".kiln-get-")));
}

#[tokio::test(flavor = "multi_thread")]
async fn another_programs_saves_neither_fail_nor_are_lost_while_the_outputs_change() {
    let disk = Disk::new();
    let (out, is_done) = (disk.path("out"), Arc::new(AtomicBool::new(false)));
    let write = async |text| {
        let (_, entries) = version(&disk, text).await;
        let staged = disk.files.stage_sync(
            LocalPath::from(&out),
            entries,
            Guard::new(Box::new(|_, _| Ok(()))),
            |_| {},
        );
        staged.await.unwrap().commit().await.unwrap();
    };
    write("first").await;
    let changed = || out.join("a/kept").metadata().map(|it| (it.ctime(), it.ctime_nsec())).unwrap();
    let (before, has_ended) = (changed(), is_done.clone());
    let [draft, notes] = ["notes.new", "notes"].map(|it| out.join(it));
    let editor = std::thread::spawn(move || {
        for text in (0..).map(|it: u64| it.to_string()).take_while(|_| !has_ended.load(Relaxed)) {
            fs::write(&draft, &text).and_then(|()| fs::rename(&draft, &notes)).unwrap();
            assert_eq!(fs::read_to_string(&notes).unwrap(), text);
        }
    });
    for text in ["second", "third", "fourth"] {
        write(text).await;
    }
    is_done.store(true, Relaxed);
    editor.join().unwrap();
    assert_eq!(changed(), before, "a file that stays is not touched");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_output_that_stays_as_it_is_is_not_read_again_after_others_have_changed() {
    const KEPT_BYTES: usize = 32 << 20;
    let (disk, kept) = (Disk::new(), "x".repeat(KEPT_BYTES));
    let read_bytes = || {
        let counts = fs::read_to_string("/proc/self/io").unwrap();
        counts.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap()
    };
    let mut trees = Vec::new();
    for text in ["1", "2", "3"] {
        trees.push(disk.tree(&files(&[("a", text), ("b", text), ("kept", &kept)])).await);
    }
    let local =
        LocalPath { index_prefix: Some(disk.path("indexes/")), ..(&disk.path("out")).into() };
    let write = async |tree: &Object| {
        let entries = [("game".into(), Wanted::Item(tree.clone().into()))].into();
        let staged = disk.files.stage_sync(
            local.clone(),
            entries,
            Guard::new(Box::new(|_, _| Ok(()))),
            |_| {},
        );
        staged.await.unwrap().commit().await.unwrap();
    };
    write(&trees[0]).await;
    tokio::time::sleep(Duration::from_millis(50)).await;
    write(&trees[1]).await;
    let before = read_bytes();
    write(&trees[2]).await;
    assert!(read_bytes() - before < KEPT_BYTES);
    File::options().write(true).open(disk.path("out/game/kept")).unwrap().write_all(b"y").unwrap();
    write(&trees[2]).await;
    assert!(files_in(&disk.path("out/game"))["kept"] == kept);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_fails_and_changes_nothing_unless_the_folders_that_it_changed_are_fsynced() {
    let disk = Disk::new();
    let old = files(&[("a", "kept"), ("b", "removed")]);
    disk.sync(&disk.tree(&old).await, || {}).await.unwrap();
    let new = disk.tree(&files(&[("a", "kept")])).await;
    with_failing(libc::SYS_fsync, async { assert!(disk.sync(&new, || {}).await.is_err()) });
    assert_eq!(files_in(&disk.path("out/game")), old);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_private_folder_that_was_moved_onto_a_public_one_stays_private() {
    let disk = Disk::new();
    disk.write("work/private/key", "secret");
    fs::create_dir(disk.path("work/public")).unwrap();
    for (folder, mode) in [("work/private", 0o700), ("work/public", 0o755)] {
        fs::set_permissions(disk.path(folder), fs::Permissions::from_mode(mode)).unwrap();
    }
    let (tree, work) = (disk.tree(&files(&[("public/key", "secret")])).await, disk.path("work"));
    let object = disk.files.put_path(&work, |_| {}).await.unwrap().object;
    let mounts = vec![Original { inside: "".into(), path: work.clone(), object }];
    let moves = [("public".into(), "private".into())].into();
    let originals = Originals { mounts, moves, ..Originals::default() };
    let effects = kiln_files::Effects {
        files: tree,
        removed: Vec::new(),
        modes: None,
        in_scratch: Default::default(),
        dates: Default::default(),
        edited: Default::default(),
    };
    disk.files
        .stage_merge(
            &effects,
            &work,
            originals,
            DownloadGuard::new(Box::new(|_, _| Ok(())), None),
            |_| {},
        )
        .await
        .unwrap()
        .commit()
        .await
        .unwrap();
    assert_eq!(fs::read_to_string(work.join("public/key")).unwrap(), "secret");
    assert_eq!(work.join("public").metadata().unwrap().mode() & 0o777, 0o700);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_get_fails_if_a_file_cannot_be_closed() {
    let disk = Disk::new();
    let (blob, path) = (disk.client.put_bytes(data(1, 9)).await.unwrap().object, disk.path("got"));
    with_failing(libc::SYS_close, async {
        assert!(disk.files.get(&blob, &path, |_| {}).await.is_err());
    });
    assert!(!path.exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_put_beside_a_get_stores_nothing_of_its_staging_folder() {
    let disk = Arc::new(Disk::new());
    disk.write("in/a", "mine");
    let (alone, blob) = (disk.put(|| {}).await, disk.client.put_bytes(data(1, 9)).await.unwrap());
    let put = |_| {
        let runtime = tokio::runtime::Handle::current();
        let beside = tokio::task::block_in_place(|| runtime.block_on(disk.put(|| {})));
        assert_eq!(beside.handle, alone.handle);
    };
    disk.files.get(&blob.object, &disk.path("in/got"), put).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_is_swapped_during_a_put_and_swapped_back_does_not_poison_the_index() {
    let disk = Disk::new();
    disk.write("in/tools/VERSION", "1.0.0");
    disk.write("other/VERSION", "2.0.0");
    disk.write_ballast().await;
    let swap = || {
        for (from, to) in [("in/tools", "aside"), ("other", "in/tools"), ("aside", "other")] {
            fs::rename(disk.path(from), disk.path(to)).unwrap();
        }
    };
    disk.put(swap).await;
    swap();
    disk.assert_is_as_on_disk(disk.put(|| {}).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_put_follows_no_symlink_that_takes_the_place_of_a_file_or_a_folder() {
    for (name, outside) in [("in/z/notes", "home/notes"), ("in/z", "home")] {
        let disk = Disk::new();
        disk.write("in/z/notes", "notes");
        disk.write("home/notes", "a key");
        disk.write_ballast().await;
        let swap = || {
            fs::rename(disk.path(name), disk.path("aside")).unwrap();
            symlink(disk.path(outside), disk.path(name)).unwrap();
        };
        disk.assert_is_as_on_disk(disk.put(swap).await).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_put_starts_again_if_a_file_goes_or_is_overwritten_as_it_is_read() {
    let disk = Disk::new();
    disk.write("in/z.tmp", "text");
    disk.write_ballast().await;
    let overwrite = || {
        let file = File::options().write(true).open(disk.path("in/large")).unwrap();
        [0, LARGE_BYTES - 1].into_iter().for_each(|at| file.write_all_at(b"x", at).unwrap());
    };
    disk.assert_is_as_on_disk(disk.put(overwrite).await).await;
    fs::remove_dir_all(disk.path("indexes")).unwrap();
    let rename = || fs::rename(disk.path("in/z.tmp"), disk.path("in/z")).unwrap();
    disk.assert_is_as_on_disk(disk.put(rename).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_put_starts_again_if_a_file_is_overwritten_through_a_mapping_as_it_is_read() {
    // Writing to a page that is dirty already moves none of the file's times.
    const WRITER: &str = "import mmap, sys
file = open(sys.argv[1], 'r+b')
mapping = mmap.mmap(file.fileno(), 0)
for byte in iter(lambda: sys.stdin.buffer.read(1), b''):
    mapping[0] = mapping[-1] = byte[0]
    print(end='.', flush=True)";
    let disk = Disk::new();
    disk.write_ballast().await;
    let mut python = Command::new("python3");
    python.args(["-c", WRITER]).arg(disk.path("in/large"));
    let mut writer = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let pipes = Mutex::new((writer.stdin.take().unwrap(), writer.stdout.take().unwrap()));
    let write = |byte| {
        let (input, output) = &mut *pipes.lock().unwrap();
        input.write_all(&[byte]).and_then(|()| output.read_exact(&mut [0])).unwrap();
    };
    write(1);
    disk.assert_is_as_on_disk(disk.put(|| write(2)).await).await;
    drop(pipes);
    writer.wait().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_the_kernel_makes_up_at_each_read_can_be_put() {
    Disk::new().files.put_path(Path::new("/proc/sys/kernel/random/uuid"), |_| {}).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tree_with_the_longest_paths_can_be_put_and_got() {
    let disk = Disk::new();
    let mut tree = disk.tree(&files(&[("f", "deep")])).await;
    for _ in 0..16 {
        let entry = kiln_types::TreeEntry { name: "d".repeat(254), item: tree.into() };
        tree = disk.client.put_tree(vec![entry]).await.unwrap().object;
    }
    disk.files.get(&tree, &disk.path("in"), |_| {}).await.unwrap();
    disk.assert_is_as_on_disk(tree).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn outputs_are_joined_and_parted_as_their_tree_says_but_never_given_other_bytes() {
    use kiln_format::hard_links::{TABLE, entries, tables};

    let disk = Disk::new();
    for (last_text, linked, link_counts) in [
        ("1", &["a", "b"][..], [2, 2, 1]),
        ("1", &["b", "c"], [1, 2, 2]),
        ("1", &["a", "b", "c"], [3, 3, 3]),
        ("2", &["a", "b", "c", "../../in/a"], [2, 2, 1]),
        ("2", &["x", "y"], [1, 1, 1]),
    ] {
        let texts = files(&[("a", "1"), ("b", "1"), ("c", last_text)]);
        let mut all = disk.client.list(&disk.tree(&texts).await, None, 9).await.unwrap();
        let table = tables([linked.iter().map(|&it| it.into()).collect()]).remove("").unwrap();
        let table = disk.client.put_tree(entries(table)).await.unwrap().object;
        all.push(kiln_types::TreeEntry { name: TABLE.into(), item: table.into() });
        disk.sync(&disk.client.put_tree(all).await.unwrap().object, || ()).await.unwrap();
        let path = |name| disk.path("out/game").join(name);
        assert_eq!(["a", "b", "c"].map(|it| path(it).metadata().unwrap().nlink()), link_counts);
        assert_eq!(fs::read_to_string(path("c")).unwrap(), last_text);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_output_may_replace_an_input_only_as_it_was_stored() {
    let disk = Disk::new();
    disk.sync(&disk.tree_of(&[("page", "old")]).await, || ()).await.unwrap();
    let (out, tops) = (disk.path("out"), [disk.path("out/game")]);
    let inputs = [(out.clone(), disk.files.put_path(&out, |_| {}).await.unwrap().object)];
    let new = disk.tree_of(&[("page", "new")]).await;
    let stage = async || {
        let guard = disk.files.guard(&inputs, &tops, Box::new(|_, _| Ok(()))).await?;
        let entries = [("game".into(), Wanted::Item(new.clone().into()))].into();
        disk.files.stage_sync(LocalPath::from(&out), entries, guard, |_| {}).await
    };
    for (name, at_first) in
        [("out/game/added", "old"), ("out/game/page", "old"), ("out/game/page", "mine")]
    {
        disk.write(name, at_first);
        let staged = stage().await;
        if at_first != "mine" {
            disk.write(name, "mine");
        }
        let refusal = async { staged?.commit().await }.await.unwrap_err();
        assert!(refusal.to_string().contains(name), "{refusal}");
        assert_eq!(fs::read_to_string(disk.path(name)).unwrap(), "mine");
        fs::remove_file(disk.path(name)).unwrap();
    }
    disk.write("out/game/page", "old");
    disk.write("out/beside", "mine");
    stage().await.unwrap().commit().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_edited_between_its_check_and_its_move_is_saved_again() {
    // One change is a plain rename, and more go through the switch.
    for new in [&[("page", "new")][..], &[("page", "new"), ("other", "new")]] {
        let disk = Disk::new();
        disk.sync(&disk.tree_of(&[("page", "old")]).await, || ()).await.unwrap();
        disk.write("out/game/page", "one");
        let (sender, saved) = std::sync::mpsc::channel();
        let guard = Guard::new(Box::new(move |path, edit| {
            let Edit::File(_, file) = edit else { panic!("{path:?} is no file") };
            let text = std::io::read_to_string(file)?;
            sender.send(text.clone()).unwrap();
            if text == "one" { fs::write(path, "two") } else { Ok(()) }
        }));
        let entries = [("game".into(), Wanted::Item(disk.tree_of(new).await.into()))].into();
        let staged =
            disk.files.stage_sync(LocalPath::from(&disk.path("out")), entries, guard, |_| {});
        staged.await.unwrap().commit().await.unwrap();
        assert_eq!(Vec::from_iter(saved.try_iter()), ["one", "two"]);
        assert_eq!(fs::read_to_string(disk.path("out/game/page")).unwrap(), "new");
    }
}

/// A way to save, and what it was given: each file's text, and each symlink's target.
fn noting_saves() -> (kiln_files::Save, mpsc::Receiver<String>) {
    let (sender, saved) = mpsc::channel();
    let save = move |_: &Path, edit| {
        let text = match edit {
            Edit::File(_, file) => std::io::read_to_string(file)?,
            Edit::Symlink(target) => target.into_string().unwrap(),
        };
        sender.send(text).map_err(std::io::Error::other)
    };
    (Box::new(save), saved)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_saves_the_symlinks_that_the_user_added_or_changed_and_not_its_own() {
    let disk = Disk::new();
    let run = async |target: &str| {
        let source = disk.path(target);
        fs::create_dir(&source).unwrap();
        symlink(target, source.join("data")).unwrap();
        let tree = disk.files.put_path(&source, |_| {}).await.unwrap().object;
        let (entries, (save, saved)) =
            ([("game".into(), Wanted::Item(tree.into()))], noting_saves());
        let local = LocalPath::from(&disk.path("out"));
        let staged = disk.files.stage_sync(local, entries.into(), Guard::new(save), |_| {});
        staged.await.unwrap().commit().await.unwrap();
        Vec::from_iter(saved.try_iter())
    };
    assert!(run("first").await.is_empty() && run("second").await.is_empty());
    fs::remove_file(disk.path("out/game/data")).unwrap();
    symlink("my-data", disk.path("out/game/data")).unwrap();
    symlink("my-mods", disk.path("out/game/mods")).unwrap();
    assert_eq!(run("third").await, ["my-data", "my-mods"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_get_saves_the_file_that_it_replaces_unless_an_earlier_get_wrote_it() {
    let disk = Disk::new();
    let get = async |text: &'static str| {
        let (blob, (save, saved)) = (disk.client.put_bytes(text.into()).await, noting_saves());
        let (wanted, path) = (Wanted::Item(blob.unwrap().object.into()), disk.path("got"));
        let guard = DownloadGuard::new(save, Some(disk.path("receipts")));
        disk.files.stage_get(wanted, &path, guard, |_| {}).await.unwrap().commit().await.unwrap();
        assert_eq!(fs::read_to_string(path).unwrap(), text);
        String::from_iter(saved.try_iter())
    };
    disk.write("got", "mine");
    assert_eq!([get("one").await, get("two").await], ["mine", ""]);
    disk.write("got", "edited");
    assert_eq!(get("three").await, "edited");
}
