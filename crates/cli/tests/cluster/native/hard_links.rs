//! Files that have several names, on their way in and out.

use std::{fs, os::unix::fs::MetadataExt};

use kiln_client::{Blob, JobRequest, Tree};
use kiln_command::{CommandResult, Settings};
use kiln_format::hard_links::TABLE;
use kiln_types::{Item, TreeEntry};

use super::Farm;
use crate::harness::wait_until;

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

#[test]
fn hard_links_hold_in_images_in_handles_between_mounts_and_for_a_task() {
    let mut farm = Farm::start("--nodes 1");
    for (first, other) in [("image/x", "image/y"), ("src/sub/a", "src/b"), ("outside", "src/c")] {
        fs::hard_link(farm.cluster.write(first, "1"), farm.cluster.path(other)).unwrap();
    }
    farm.image = farm.cluster.put(&farm.cluster.path("image"));
    let handle = format!("--dir={}::/linked/in", farm.cluster.put(&farm.cluster.path("src")));
    let file = format!("--dir={}::/file", farm.cluster.path("outside"));
    for (script, stdout) in [
        ("printf 2 >> /x; cat /y", "12"),
        ("printf 2 >> /linked/in/b; cat /linked/in/sub/a b", "121"),
        ("printf 2 >> /file; cat c /linked/in/c", "121"),
        ("set -- $(ls -l b); echo $2; ls -A", "2\nb\nc\nsub\n"),
    ] {
        assert_eq!(farm.printed(&[&handle, &file], script), stdout, "{script}");
    }
    let behind_symlink = format!("--dir={}::/linked/file", farm.cluster.path("outside"));
    assert_eq!(farm.printed(&[&behind_symlink], "printf 2 >> /linked/file; cat c"), "12");
    let over_b = format!("--dir={}::/src/b", farm.cluster.write("equal", "1"));
    assert_eq!(farm.printed(&[&over_b], "printf 2 >> sub/a; cat b"), "1");
    let mut task = farm.task(&[], "run_native", "printf 2345 >> b; cat sub/a");
    assert!(task.finish().1.contains("12345"), "{}", task.stderr());
}

#[test]
fn a_result_is_reused_only_while_the_files_that_it_found_have_the_same_links() {
    let farm = Farm::start("--nodes 1");
    let [a, b, c, d] = ["a", "b", "c", "d"].map(|it| farm.cluster.write(&format!("src/{it}"), "1"));
    let link = |from, to| fs::remove_file(to).and_then(|()| fs::hard_link(from, to)).unwrap();
    let script = "test a -ef b && echo one || echo two";
    let is_reused_after_an_edit = || {
        let mut count = 0;
        wait_until("its record is stored", || {
            count += 1;
            farm.cluster.write("src/unread", count.to_string());
            farm.sh(&["--cache", "--times=content", "--json"], script).ok()["reused"] == true
        });
    };
    assert_eq!(farm.printed(&["--cache", "--times=content"], script), "two\n");
    is_reused_after_an_edit();
    link(&a, &b);
    assert_eq!(farm.printed(&["--cache", "--times=content"], script), "one\n");
    is_reused_after_an_edit();
    link(&c, &d);
    assert_eq!(farm.sh(&["--cache", "--times=content", "--json"], script).ok()["reused"], true);
    link(&c, &b);
    assert_eq!(farm.printed(&["--cache", "--times=content"], script), "two\n");
}

#[test]
fn megabytes_of_paths_can_be_hard_links() {
    let farm = Farm::start("--nodes 1");
    let folder = vec!["d".repeat(250); 12].join("/");
    for index in 0..500 {
        let first = farm.cluster.write(&format!("src/{folder}/a{index}"), "1");
        fs::hard_link(first, farm.cluster.path(&format!("src/{folder}/b{index}"))).unwrap();
    }
    assert_eq!(farm.printed(&[], &format!("cd {folder}; printf 2 >> a99; cat b99")), "12");
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_of_both_kinds_honour_the_list_from_a_client_of_format_9() {
    let farm = Farm::start("--nodes 1");
    let client = farm.cluster.client().await;
    let put = async |path: &str| client.put_path(path.as_ref()).await.unwrap();
    let tree = async |name| Tree::try_from(put(&farm.cluster.path(name)).await).unwrap();
    ["src/a", "src/b"].into_iter().for_each(|name| drop(farm.cluster.write(name, "1")));
    let mounts = vec![("/", tree("image").await), ("/src", tree("src").await)];
    let hard_links = Some(client.put_bytes("src/a\0src/b\0\0").await.unwrap());
    let settings = Settings { hard_links, ..Settings::default() };
    for (module, args) in [
        (mounts[0].1.handle(), vec!["sh", "-c", "echo 2 >> /src/a; cat /src/b"]),
        (put(kiln_test_modules::FILES_TOOL).await.handle, vec!["append /src/a 2", "cat /src/b"]),
    ] {
        let args =
            (args, [""; 0].as_slice(), None::<Blob>, &mounts, false, None::<Tree>, &settings);
        let job = JobRequest::new(module, "tool", &args).unwrap();
        let result: CommandResult<Blob, Tree> = client.run(&job).await.unwrap();
        assert_eq!(client.read(result.stdout.object()).await.unwrap(), "12\n");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn what_an_earlier_release_stored_under_the_name_of_the_table_is_whole() {
    let farm = Farm::start("--nodes 1");
    let (cluster, client) = (&farm.cluster, farm.cluster.client().await);
    let folder = async |entries: &[(&str, &Item)]| {
        let entries = entries.iter().map(|it| TreeEntry { name: it.0.into(), item: it.1.clone() });
        client.store().put_tree(entries.collect()).await.unwrap().object
    };
    let object = client.put_bytes("mine").await.unwrap().object().clone();
    let file = Item::File { object, executable: false };
    let inner = Item::Folder(folder(&[(TABLE, &file)]).await);
    let tree = folder(&[(TABLE, &inner)]).await.handle.to_string();
    let (mount, path) = (format!("--dir={tree}::/in"), format!("in/{TABLE}/{TABLE}"));

    cluster.kiln(&["get", &tree, "-o", &cluster.path("in")]).ok();
    assert_eq!(fs::read_to_string(cluster.path(&path)).unwrap(), "mine");
    let cat = format!("cat /{path}");
    assert_eq!(farm.printed(&[&mount], &cat), "mine");
    let wasi = cluster.command(&["exec", &mount, kiln_test_modules::FILES_TOOL, &cat]).output();
    assert_eq!(wasi.unwrap().stdout, b"mine\n");

    let at_its_place = format!("--dir={tree}::/{TABLE}");
    let wasi = cluster.command(&["exec", &at_its_place, kiln_test_modules::FILES_TOOL]).output();
    for output in [wasi.unwrap(), farm.shell(&[&at_its_place], "true").output().unwrap()] {
        assert!(String::from_utf8_lossy(&output.stderr).contains("keeps this name"), "{output:?}");
    }

    fs::hard_link(cluster.write("src/a", ""), cluster.path("src/b")).unwrap();
    assert_eq!(farm.printed(&[], &format!("test -e {TABLE} || ls -A")), "a\nb\n");
}

#[test]
fn a_command_that_waits_to_see_its_write_by_another_name_ends() {
    let farm = Farm::start("--nodes 1");
    fs::hard_link(farm.cluster.write("src/a", "1"), farm.cluster.path("src/b")).unwrap();
    for meanwhile in ["sleep .1", "head -c 99M /dev/zero >/tmp/large"] {
        let script = format!("printf 2 >a; until [ $(cat b) = 2 ]; do {meanwhile}; done");
        farm.printed(&["--memory=64MiB", "--time-limit=30s"], &script);
    }
}

#[test]
fn a_symlink_with_two_names_stays_one() {
    let farm = Farm::start("--nodes 1");
    let (cluster, path) = (&farm.cluster, |name: &str| farm.cluster.path(name));
    cluster.write("src/d/file", "text");
    std::os::unix::fs::symlink("file", path("src/d/a")).unwrap();
    fs::hard_link(path("src/d/a"), path("src/d/b")).unwrap();
    cluster.kiln(&["get", &cluster.put(&path("src")), "-o", &path("got")]).ok();
    farm.printed(&["-o", &path("out")], "cp -a d copied");
    let (dir, tool) = (format!("--dir={}::/src", path("src")), kiln_test_modules::FILES_TOOL);
    let mut wasi =
        cluster.command(&["exec", &dir, "-o", &path("out"), tool, "mv /src/d /src/moved"]);
    assert!(wasi.output().unwrap().status.success());
    for folder in ["got/d", "out/src/copied", "out/src/moved"] {
        let names =
            ["a", "b", "file"].map(|it| fs::symlink_metadata(path(&format!("{folder}/{it}"))));
        assert_eq!(names.map(|it| it.unwrap().nlink()), [2, 2, 1], "{folder}");
    }
}
