//! `kiln put` and `kiln get`.

use std::{fs, os::unix::fs::PermissionsExt, path::Path, process::Command, time::Instant};

use rustix::process::Signal;

use crate::harness::{Cluster, Running, noise, wait_until};

#[test]
fn files_and_folders_come_back_as_they_went_in() {
    let cluster = Cluster::start();
    for len_bytes in [0, 1, 4096, 4097, 20 << 20] {
        let path = cluster.write(&format!("in/sizes/{len_bytes}"), noise(len_bytes));
        let (succeeded, handle) = Running::start(&mut cluster.command(&["put", &path])).finish();
        assert!(succeeded && cluster.get(&handle.trim_end().into()) == noise(len_bytes));
    }
    let script = cluster.write("in/run me.sh", "#!/bin/sh");
    fs::set_permissions(script, fs::Permissions::from_mode(0o755)).unwrap();
    std::os::unix::fs::symlink("sizes/1", cluster.path("in/link")).unwrap();
    fs::create_dir(cluster.path("in/empty")).unwrap();

    let (source, copy) = (cluster.path("in"), cluster.path("out"));
    let tree = cluster.put(&source);
    cluster.kiln(&["get", &tree, "-o", &copy]).ok();
    let diff = Command::new("diff").args(["-r", "--no-dereference", &source, &copy]).status();
    assert!(diff.unwrap().success());
    assert_ne!(
        fs::metadata(cluster.path("out/run me.sh")).unwrap().permissions().mode() & 0o100,
        0
    );
    assert_eq!(cluster.put(&copy), tree);
}

pub fn flip_bytes_in_large_files(dir: &Path) {
    for path in fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            flip_bytes_in_large_files(&path);
        } else if let Ok(mut bytes) = fs::read(&path)
            && bytes.len() > 500_000
        {
            let middle = bytes.len() / 2;
            bytes[middle..middle + 100].iter_mut().for_each(|byte| *byte ^= 1);
            fs::write(path, bytes).unwrap();
        }
    }
}

#[test]
fn a_get_that_fails_leaves_nothing() {
    let cluster = Cluster::start();
    let (out, target) = (cluster.path("out"), cluster.path("out/target"));
    fs::create_dir(&out).unwrap();
    let absent = format!("blob-{}-100000", "ab".repeat(32));
    cluster.kiln(&["get", &absent, "-o", &target]).fails("unknown_object");

    let blob = cluster.put(&cluster.write("in/large", noise(2 << 20)));
    cluster.write("in/a", "fine");
    let tree = cluster.put(&cluster.path("in"));
    for name in ["n0", "n1", "n2"] {
        flip_bytes_in_large_files(&cluster.node(name).dir.unwrap().join("store"));
    }
    for handle in [blob, tree] {
        assert!(!cluster.kiln(&["get", &handle, "-o", &target, "--timeout", "5s"]).finish().0);
    }
    assert_eq!(fs::read_dir(out).unwrap().count(), 0);
}

#[test]
fn a_get_from_a_stopped_cluster_gives_up_when_it_was_told_to() {
    let cluster = Cluster::start_with("--nodes 1 --slots 1");
    let blob = cluster.put(&cluster.write("large", noise(100_000)));
    cluster.kiln(&["cluster", "down"]).ok();
    let (target, began) = (cluster.path("target"), Instant::now());
    cluster.kiln(&["get", &blob, "-o", &target, "--timeout", "1s"]).fails("store_unavailable");
    assert!(began.elapsed().as_millis() < kiln_store::StoreClient::PATIENCE_MS.into());
}

#[test]
fn a_get_that_is_told_to_stop_leaves_nothing() {
    let cluster = Cluster::start();
    let blob = cluster.put(&cluster.write("large", noise(2 << 20)));
    // The ledger lives on, but the one node that it has lost might have had a good copy.
    let dirs = ["n0", "n1"].map(|name| cluster.node(name).dir.unwrap());
    cluster.kill("n2");
    dirs.iter().for_each(|dir| flip_bytes_in_large_files(&dir.join("store")));
    let out = cluster.path("out");
    fs::create_dir(&out).unwrap();
    let mut get = cluster.kiln(&["get", &blob, "-o", &cluster.path("out/target")]);
    wait_until("it has begun", || fs::read_dir(&out).unwrap().count() > 0);
    get.signal(Signal::TERM);
    assert!(!get.finish().0);
    assert_eq!(fs::read_dir(out).unwrap().count(), 0);
}

#[test]
fn a_file_with_the_name_of_the_table_of_hard_links_is_refused_and_not_dropped() {
    let cluster = Cluster::start();
    fs::create_dir(cluster.path("folder")).unwrap();
    fs::write(cluster.path("folder/.kiln-hard-links"), "mine").unwrap();
    let mut put = cluster.kiln(&["put", &cluster.path("folder")]);
    assert!(!put.finish().0 && put.stderr().contains("rename or remove"), "{}", put.stderr());
}
