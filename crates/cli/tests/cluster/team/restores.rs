//! A restore brings back all that it can, and says exactly what it could not.

use std::{collections::BTreeMap, fs};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rustix::process::Signal;
use serde_json::{Value, json};

use super::{
    QUICK, User,
    backup::{each, empty, files_in, is_archived},
};
use crate::{
    harness::{Cluster, is_alive, noise, text, wait_until},
    holds::await_epochs,
    local_disk::with_mounts,
};

const NODES: [&str; 3] = ["n0", "n1", "n2"];

/// Every node loses its packs, and keeps its replicas.
fn lose_stores(cluster: &Cluster) {
    cluster.kiln(&["cluster", "down"]).ok();
    for node in fs::read_dir(cluster.dir.join("nodes")).unwrap() {
        _ = fs::remove_dir_all(node.unwrap().path().join("store"));
    }
    cluster.up();
}

/// Damages the place in the backup that has these bytes, which must not compress.
fn damage(cluster: &Cluster, bytes: &[u8]) {
    let (path, mut data, at) = (files_in(cluster.path("backup/data")).into_iter())
        .find_map(|(path, data)| {
            let at = data.windows(32).position(|it| it == &bytes[..32])?;
            Some((path, data, at))
        })
        .unwrap();
    data[at] ^= 1;
    fs::write(path, data).unwrap();
}

#[test]
fn a_restore_mends_the_jobs_of_a_working_cluster_whether_or_not_they_are_still_pinned() {
    for archive_every_ms in [3_600_000, 600] {
        let cluster = Cluster::start_with(&format!(
            "--nodes 1 --slots 2 --set store.hold_ms=2000 --set store.patience_ms=2000 \
             --set history.archive_every_ms={archive_every_ms}"
        ));
        let (operator, ada) = (User::operator(&cluster), User::add(&cluster, "ada"));
        let outputs =
            || ["kept", "dropped"].map(|it| cluster.get(&json!(format!("ada:{it}:result"))));
        for (seed, name) in [(1, "kept"), (2, "dropped")] {
            let job = ada.run(&format!("write_noise {seed} 500000 --name {name}"));
            ada.kiln(&format!("pin {name}")).ok();
            // An archived job's record is lost with the packs.
            wait_until("it is archived", || archive_every_ms > 600 || is_archived(&cluster, &job));
        }
        let before = outputs();
        operator.kiln("cluster backup -o backup").ok();
        ada.kiln("unpin dropped").ok();
        assert_eq!(operator.kiln("cluster restore backup").ok()["jobs"], 2);
        assert_eq!(ada.jobs("--pinned").len(), 2);

        ada.kiln("unpin dropped").ok();
        lose_stores(&cluster);
        assert_eq!(operator.kiln("cluster restore backup").ok()["jobs"], 2);
        await_epochs(&cluster, 3);
        assert_eq!(ada.jobs("--pinned").len(), 2);
        assert!(outputs() == before);
    }
}

#[test]
fn a_job_comes_back_without_the_part_that_is_damaged_and_says_which() {
    let cluster = Cluster::start_with(QUICK);
    let operator = User::operator(&cluster);
    let part = cluster.put(&cluster.write("part", noise(300_000)));
    let job = operator.run(&format!("publish_and_write {part} 200000 --name release"));
    [format!("pin {job}"), format!("unpin {part}")]
        .iter()
        .for_each(|it| _ = operator.kiln(it).ok());
    let result = || cluster.get(&operator.kiln("join release").ok()["result"]);
    let before = result();
    let tree = operator.kiln("join release").ok()["published"]["tree"].take();
    operator.kiln("cluster backup -o backup").ok();
    damage(&cluster, &noise(300_000));

    // The cluster still has what the backup lacks.
    assert_eq!(
        operator.kiln("cluster restore backup").fails("backup_incomplete")["missing"],
        json!([])
    );
    empty(&cluster);
    for flag in ["--check", ""] {
        let report = operator
            .kiln(format!("cluster restore backup {flag}").trim())
            .fails("backup_incomplete");
        assert_eq!(each(&report["missing"], "what"), [job.as_str()]);
        assert_eq!(report["missing"][0]["objects"], json!([tree]));
    }
    assert!(result() == before);
}

#[test]
fn neither_a_vast_output_nor_a_full_node_nor_a_pin_that_does_not_fit_stops_the_rest() {
    let old = Cluster::start_with(QUICK);
    let operator = User::operator(&old);
    let job = operator.run("publish_repeating 63");
    operator.kiln(&format!("pin {job}")).ok();
    let [small, large] = [50_000, 60_000_000].map(|it| old.put(&old.write("file", noise(it))));
    operator.kiln("cluster backup -o backup").ok();

    let new = Cluster::start_with(
        "--nodes 3 --slots 1 --set disk_bytes=40000000 --set n2:disk_bytes=1 --set store.patience_ms=2000",
    );
    let report = new.kiln(&["cluster", "restore", &old.path("backup"), "--timeout", "5s"]);
    assert_eq!(each(&report.fails("backup_incomplete")["missing"], "what"), [large.as_str()]);
    assert!(new.get(&json!(small)) == noise(50_000));
    assert_eq!(new.kiln(&["join", &job]).ok(), old.kiln(&["join", &job]).ok());
}

#[test]
fn a_key_finds_its_restored_job_among_more_shards_until_that_is_deleted() {
    let (old, new) = (Cluster::start_with(QUICK), Cluster::unmade());
    let run_all = |cluster| {
        Vec::from_iter(
            (0..8).map(|it| User::operator(cluster).run(&format!("add 1 2 --key k{it}"))),
        )
    };
    let (jobs, operator) = (run_all(&old), User::operator(&new));
    jobs.iter().for_each(|it| _ = old.kiln(&["pin", it]).ok());
    old.kiln(&["cluster", "backup", "-o", &new.path("backup")]).ok();
    operator.kiln(&format!("cluster up {QUICK} --shards 7 --disk-budget 8GiB --memory 1GiB")).ok();
    operator.kiln("cluster restore backup").ok();
    assert_eq!(run_all(&new), jobs);

    for line in jobs.iter().flat_map(|it| [format!("unpin {it}"), format!("delete {it}")]) {
        operator.kiln(&line).ok();
    }
    let later = run_all(&new);
    assert!(later.iter().all(|it| !jobs.contains(it)) && run_all(&new) == later);
}

#[test]
fn a_restore_puts_back_no_quota_that_has_been_lifted() {
    let cluster = Cluster::start_with(QUICK);
    let (operator, ada) = (User::operator(&cluster), User::add(&cluster, "ada"));
    let is_default = || ada.kiln("usage").ok()["users"][0]["quota_is_default"] == true;
    let run = |lines: &[&str]| lines.iter().for_each(|it| _ = operator.kiln(it).ok());
    run(&[
        "quota ada 1MiB",
        "cluster backup -o backup",
        "quota ada default",
        "cluster restore backup",
    ]);
    assert!(is_default());
    empty(&cluster);
    run(&["cluster restore backup --keep-credentials"]);
    assert!(!is_default());
    run(&["quota ada default", "cluster restore backup"]);
    assert!(is_default());
}

#[test]
fn a_backup_that_fills_its_disk_leaves_room_for_the_next() {
    let cluster = Cluster::start_with(QUICK);
    cluster.put(&cluster.write("first", noise(1_000_000)));
    cluster.write("large", noise(80_000_000));
    cluster.write("later", noise(20_000_000));
    let script = r#"mount -t tmpfs -o size=48m none at
        "$@" cluster backup -o at > /dev/null
        large=$("$@" put large | sed -n 's/.*"handle": *"\([^"]*\)".*/\1/p')
        if "$@" cluster backup -o at > /dev/null; then exit 1; fi
        "$@" unpin "$large" > /dev/null; "$@" put later > /dev/null
        "$@" cluster backup -o at; "$@" cluster restore --check at"#;
    for report in with_mounts(&cluster, script, &["--json"]).into_iter().flatten() {
        assert_eq!(report["pins"], 2, "{report}");
    }
}

#[test]
fn a_backup_after_a_forced_recovery_does_not_drop_the_only_copy_of_a_pin() {
    let cluster = Cluster::start();
    let operator = User::operator(&cluster);
    cluster.kill("n0");
    let handle = cluster.put(&cluster.write("file", noise(50_000)));
    operator.kiln("cluster backup -o backup").ok();
    lose_all_but_n0(&cluster);
    operator.kiln("cluster force-recover n0 --accept-loss n1,n2").ok();
    cluster.up();
    operator.kiln("cluster backup -o backup").fails("folder_in_use");
    operator.kiln("cluster restore backup").ok();
    assert_eq!(operator.kiln("cluster backup -o backup").ok()["pins"], 1);
    assert!(cluster.get(&json!(handle)) == noise(50_000));
}

#[test]
fn a_backup_after_a_forced_recovery_does_not_shorten_a_pin() {
    let cluster = Cluster::start();
    let operator = User::operator(&cluster);
    let handle = cluster.put(&cluster.write("file", noise(50_000)));
    cluster.kill("n0");
    operator.kiln(&format!("pin {handle}")).ok();
    operator.kiln("cluster backup -o backup").ok();
    lose_all_but_n0(&cluster);
    operator.kiln("cluster force-recover n0 --accept-loss n1,n2").ok();
    cluster.up();
    operator.kiln("cluster backup -o backup").fails("folder_in_use");
    operator.kiln("cluster restore backup").ok();
    operator.kiln("cluster backup -o backup").ok();
    assert_eq!(operator.kiln("pins").ok()["pins"][0].get("left_ms"), Some(&Value::Null));
}

#[test]
fn a_backup_after_a_forced_recovery_lets_go_of_a_job_that_was_deleted() {
    let cluster = Cluster::start();
    let operator = User::operator(&cluster);
    let job = operator.run("add 1 2");
    operator.kiln(&format!("pin {job}")).ok();
    assert_eq!(operator.kiln("cluster backup -o backup").ok()["jobs"], 1);
    // So nothing more is committed without `n0`.
    cluster.kill("n2");
    operator.kiln(&format!("unpin {job}")).ok();
    operator.kiln(&format!("delete {job}")).ok();
    cluster.kill("n0");
    lose_all_but_n0(&cluster);
    operator.kiln("cluster force-recover n0 --accept-loss n1,n2").ok();
    cluster.up();
    assert_eq!(operator.kiln("cluster backup -o backup").ok()["jobs"], 0);
}

#[test]
fn a_backup_lets_go_of_what_was_unpinned_before_a_forcing_that_kept_all_that_the_last_one_saw() {
    let cluster = Cluster::start();
    let operator = User::operator(&cluster);
    let handle = cluster.put(&cluster.write("file", noise(100_000)));
    operator.kiln(&format!("pin {handle}")).ok();
    assert_eq!(operator.kiln("cluster backup -o backup").ok()["pins"], 1);
    operator.kiln(&format!("unpin {handle}")).ok();
    operator.kiln("cluster down").ok();
    // The cluster is also moved, as to a new disk. It must still force the recovery by itself.
    let record = cluster.dir.join("name-changes.jsonl");
    fs::write(cluster.path("copy"), fs::read(&record).unwrap_or_default()).unwrap();
    fs::rename(cluster.path("copy"), record).unwrap();
    fs::remove_dir_all(cluster.dir.join("nodes/n2")).unwrap();
    cluster.up();
    assert_eq!(operator.kiln("cluster backup -o backup").ok()["pins"], 0);
}

/// `n1` and `n2` lose all that they have, and `n0`, which was down, runs until the cluster is next stopped.
pub(super) fn lose_all_but_n0(cluster: &Cluster) {
    for name in ["n1", "n2"] {
        if cluster.node(name).pid.is_some_and(is_alive) {
            cluster.kill(name);
        }
        fs::remove_dir_all(cluster.dir.join("nodes").join(name)).unwrap();
        super::backup::forget_lists(cluster, name);
    }
    // It cannot become ready.
    cluster.kiln(&["cluster", "up", "--timeout", "3s"]).finish();
    ["n1", "n2"].iter().for_each(|name| cluster.kill(name));
}

/// All that two users have pinned, by what a user would ask for.
struct Model<'a> {
    users: [User<'a>; 2],
    rng: StdRng,
    /// Each pin's or job's user, the name of its bytes, and those.
    kept: BTreeMap<String, (usize, String, Vec<u8>)>,
}

impl Model<'_> {
    fn change(&mut self) {
        let at = self.rng.random_range(0..2);
        let (user, cluster) = (&self.users[at], self.users[at].cluster);
        let len_bytes = *[10, 5_000, 300_000, 6_000_000].choose(&mut self.rng).unwrap()
            + self.rng.random_range(0..5_000);
        let (what, name) = match self.rng.random_range(0..5) {
            0 if !self.kept.is_empty() => {
                let (what, (at, ..)) = self.kept.pop_first().unwrap();
                self.users[at].kiln(&format!("unpin {what}")).ok();
                return;
            }
            0..=2 => {
                cluster.write("file", noise(len_bytes));
                let handle = text(&user.kiln("put file").ok()["handle"]);
                (handle.clone(), handle)
            }
            _ => {
                let job =
                    user.run(&format!("write_noise {} {len_bytes}", self.rng.random::<u32>()));
                (job.clone(), format!("{job}:result"))
            }
        };
        user.kiln(&format!("pin {what}")).ok();
        let bytes = cluster.get(&json!(name));
        self.kept.insert(what, (at, name, bytes));
    }

    /// Runs a command while a node or the command itself is killed, and then to its end.
    fn run_through_a_fault(&mut self, line: &str) -> (bool, Value) {
        let cluster = self.users[0].cluster;
        let mut first = User::operator(cluster).kiln(line);
        // The seed chooses the moment, and any moment must do.
        std::thread::sleep(std::time::Duration::from_millis(self.rng.random_range(0..600)));
        match self.rng.random_range(0..=NODES.len()) {
            0 if !first.has_ended() => first.signal(Signal::KILL),
            0 => {}
            node => cluster.kill(NODES[node - 1]),
        }
        let (succeeded, report) = first.finish();
        cluster.up();
        let (succeeded, report) =
            if succeeded { (true, report) } else { User::operator(cluster).kiln(line).finish() };
        (succeeded, serde_json::from_str(&report).unwrap())
    }

    /// What is not named as missing is pinned for its user, and has its bytes.
    fn compare(&self, report: &Value, damaged: Option<&String>) {
        let missing = Vec::from_iter(each(&report["missing"], "what").iter().map(text));
        assert_eq!(missing, Vec::from_iter(damaged.cloned()), "{report}");
        for (what, (at, name, bytes)) in self.kept.iter().filter(|it| Some(it.0) != damaged) {
            let user = &self.users[*at];
            let pins = each(&user.kiln("pins").ok()["pins"], "handle");
            assert!(pins.contains(&json!(what)) || user.jobs("--pinned").contains(what), "{what}");
            assert!(user.cluster.get(&json!(name)) == *bytes, "{name}");
        }
    }
}

/// `KILN_BACKUP_SEED` chooses another history.
#[test]
fn all_that_a_restore_counts_is_whole_through_seeded_faults() {
    let seed = std::env::var("KILN_BACKUP_SEED").map_or(1, |it| it.parse().unwrap());
    let cluster = Cluster::start_with(
        "--nodes 3 --slots 2 --set store.hold_ms=3000 --set history.archive_every_ms=600",
    );
    let users = ["ada", "bob"].map(|it| User::add(&cluster, it));
    let mut model = Model { users, rng: StdRng::seed_from_u64(seed), kept: BTreeMap::new() };
    for _ in 0..3 {
        (0..6).for_each(|_| model.change());
        let (succeeded, report) = model.run_through_a_fault("cluster backup -o backup");
        assert!(succeeded, "{report}");
    }

    lose_stores(&cluster);
    let (succeeded, report) =
        model.run_through_a_fault("cluster restore backup --keep-credentials");
    assert!(succeeded, "{report}");
    await_epochs(&cluster, 2);
    model.compare(&report, None);

    let large = Vec::from_iter(model.kept.iter().filter(|it| it.1.2.len() >= 300_000));
    let (damaged, (.., bytes)) = large.choose(&mut model.rng).unwrap();
    let damaged = String::clone(damaged);
    damage(&cluster, bytes);
    empty(&cluster);
    // Only a restore can make the shards, so the first is left alone until it has.
    let mut first = User::operator(&cluster).kiln("cluster restore backup --keep-credentials");
    wait_until("the shards exist", || {
        cluster.kiln(&["cluster", "users", "--timeout", "1s"]).finish().0
    });
    if !first.has_ended() {
        first.signal(Signal::KILL);
    }
    first.finish();
    User::operator(&cluster)
        .kiln("cluster restore backup --keep-credentials")
        .fails("backup_incomplete");
    // The restore that was killed had started the nodes, and had yet to note their process ids.
    cluster.up();
    let (_, report) = model.run_through_a_fault("cluster restore backup --keep-credentials");
    await_epochs(&cluster, 2);
    model.compare(&report, Some(&damaged));
    let checked = User::operator(&cluster).kiln("cluster restore backup --check");
    assert_eq!(checked.fails("backup_incomplete")["missing"], report["missing"]);
}
