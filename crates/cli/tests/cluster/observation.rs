//! A rebuild runs only the tasks that observed something that has changed.

#[path = "../../../sandbox/tests/sandbox/observation/random.rs"]
mod random;

use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::Path,
    time::Duration,
};

use futures::{StreamExt, stream};
use kiln_client::{Blob, Client, JobRequest, Joined, Tree};
use kiln_types::{Handle, Outcome};
use serde::Serialize;

use self::random::{Folder, Node, Snapshot, Step};
use crate::harness::{Cluster, PROBES, noise, wait_until};

/// How `interpret` takes an object.
#[derive(Serialize)]
enum Held {
    Blob(Blob),
    Tree(Tree),
}

struct Rig {
    cluster: Cluster,
    client: Client,
    module: Handle,
}

impl Rig {
    async fn start() -> Self {
        let cluster = Cluster::start();
        let (client, module) = (cluster.client().await, cluster.put(&PROBES).parse().unwrap());
        Self { cluster, client, module }
    }

    async fn put(&self, tree: &Folder) -> Tree {
        let path = self.cluster.path(&format!("tree-{}", rand::random::<u64>()));
        write(Path::new(&path), tree);
        self.client.put_path(Path::new(&path)).await.unwrap().try_into().unwrap()
    }

    async fn job(&self, steps: &[Step], snapshot: &Snapshot) -> JobRequest {
        let blob = self.client.put_bytes(snapshot.blob.clone()).await.unwrap();
        let args = (steps, [Held::Blob(blob), Held::Tree(self.put(&snapshot.tree).await)]);
        JobRequest::new(self.module, "interpret", &args).unwrap()
    }

    async fn join(&self, job: &JobRequest) -> Joined {
        self.client.join(self.client.submit(job).await.unwrap().root()).await.unwrap()
    }

    /// Runs a job with reuse and without, and says how many tasks it had and how many were reused.
    async fn compare(&self, job: JobRequest) -> [u64; 2] {
        let fresh = JobRequest { reuse: false, key: format!("fresh {}", job.key), ..job.clone() };
        let (reusing, fresh) = (self.join(&job).await, self.join(&fresh).await);
        assert_eq!(plain(&reusing.outcome), plain(&fresh.outcome), "{:?}", job.args);
        assert_eq!(fresh.counts.reused, 0);
        [reusing.counts.tasks, reusing.counts.reused]
    }

    /// The same, and returns once the job's records have been stored.
    async fn build(&self, steps: &[Step], snapshot: &Snapshot) -> [u64; 2] {
        let counts = self.compare(self.job(steps, snapshot).await).await;
        self.await_records().await;
        counts
    }

    async fn await_records(&self) {
        await_records(&self.client).await;
    }
}

/// Returns once every record that the nodes have made is stored.
pub async fn await_records(client: &Client) {
    for &node in client.contacts() {
        while client.node_stats(node, false).await.unwrap().unsaved_record_bytes > 0 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
}

/// An outcome, without the hints of where its objects are.
fn plain(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Succeeded(result) => {
            let handles = Vec::from_iter(result.objects.iter().map(|object| object.handle));
            format!("{:?} {handles:?}", result.value)
        }
        other => format!("{other:?}"),
    }
}

fn write(path: &Path, folder: &Folder) {
    fs::create_dir(path).unwrap();
    for (name, node) in folder {
        let path = path.join(name);
        match node {
            Node::Folder(inner) => write(&path, inner),
            Node::Symlink(target) => symlink(target, path).unwrap(),
            Node::File { bytes, executable } => {
                fs::write(&path, bytes).unwrap();
                let mode = if *executable { 0o755 } else { 0o644 };
                fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
            }
        }
    }
}

fn child(steps: Vec<Step>) -> Step {
    Step::Child { steps, args: vec![1, 0], is_cached: true }
}

/// Two groups of three units. Each reads its source, and `common.h` from `local` or else from `sdk`.
fn project() -> (Vec<Step>, Snapshot) {
    let read = |path: &str| [Step::Lookup(0, path.into()), Step::Read(0, 0, 99)];
    let unit = |number| {
        let paths = [format!("src/{number}"), format!("local/{number}.h"), "sdk/common.h".into()];
        child(paths.iter().flat_map(|path| read(path)).collect())
    };
    let steps = [0..3, 3..6].map(|numbers| child(numbers.map(unit).collect()));
    let mut snapshot = Snapshot::default().with("sdk/common.h", "0").with("README", "0");
    for number in 0..6 {
        snapshot = snapshot.with(&format!("src/{number}"), "0");
    }
    (steps.into(), snapshot)
}

#[tokio::test]
async fn a_rebuild_runs_only_what_read_a_change_and_the_parents_of_that() {
    let (rig, (steps, first)) = (Rig::start().await, project());
    let edited = |path, text| first.clone().with(path, text);
    assert_eq!(rig.build(&steps, &first).await, [9, 0]);
    assert_eq!(rig.build(&steps, &edited("README", "1")).await, [1, 1]);
    assert_eq!(rig.build(&steps, &edited("src/4", "1")).await, [6, 3]);
    assert_eq!(rig.build(&steps, &edited("src/4", "1").with("src/unread", "")).await, [1, 1]);
    // The groups run because a folder has appeared, but only one unit looked for this name in it.
    assert_eq!(rig.build(&steps, &edited("local/2.h", "1")).await, [9, 5]);
    assert_eq!(rig.build(&steps, &edited("sdk/common.h", "1")).await, [9, 0]);

    rig.cluster.kiln(&["cluster", "down"]).ok();
    rig.cluster.up();
    let is_checked = || rig.cluster.kiln(&["storage"]).ok()["short_packs"] == 0;
    crate::harness::wait_until("the nodes have checked their copies", is_checked);
    let job = rig.job(&steps, &edited("src/0", "1")).await;
    assert_eq!(rig.compare(JobRequest { user: Some("bob".into()), ..job }).await, [6, 3]);
}

#[tokio::test]
async fn an_old_snapshot_with_an_unread_change_runs_no_leaf_after_twenty_other_commits() {
    let (rig, (steps, first)) = (Rig::start().await, project());
    for commit in 0..=20 {
        let snapshot = first.clone().with("sdk/common.h", &commit.to_string());
        assert_eq!(rig.build(&steps, &snapshot).await, [9, 0]);
    }
    assert_eq!(rig.build(&steps, &first.with("README", "1")).await, [1, 1]);
}

#[tokio::test]
async fn ranges_of_a_large_blob_are_compared_by_their_bytes_and_not_by_their_chunks() {
    const STEP: u64 = 500_000;
    let rig = Rig::start().await;
    let part = |number: u64| child(vec![Step::Read(0, number * STEP, number * STEP + 100)]);
    let (steps, first) = (Vec::from_iter((0..20).map(part)), noise(20 * STEP as usize));
    let edited = |change: fn(&mut Vec<u8>)| {
        let mut snapshot = Snapshot { blob: first.clone(), ..Snapshot::default() };
        change(&mut snapshot.blob);
        snapshot
    };
    assert_eq!(rig.build(&steps, &edited(|_| ())).await, [21, 0]);
    assert_eq!(rig.build(&steps, &edited(|it| it[7 * STEP as usize + 100] ^= 1)).await, [1, 1]);
    assert_eq!(rig.build(&steps, &edited(|it| it.push(0))).await, [1, 1]);
    assert_eq!(rig.build(&steps, &edited(|it| it[7 * STEP as usize + 99] ^= 1)).await, [21, 19]);
    // The chunks after an insertion are the same, but they are no longer at the same places.
    assert_eq!(rig.build(&steps, &edited(|it| it.insert(7 * STEP as usize - 1, 0))).await, [21, 7]);
}

#[tokio::test]
async fn random_programs_give_the_same_results_with_reuse_as_without() {
    let rig = Rig::start().await;
    let trial = async |seed| {
        let (steps, snapshots) = random::trial(seed, 6);
        let compare = async |snapshot| rig.build(&steps, snapshot).await[1];
        stream::iter(&snapshots).then(compare).fold(0, async |sum, reused| sum + reused).await
    };
    let count = std::env::var("KILN_TRIALS").map_or(60, |count| count.parse().unwrap());
    let reused: Vec<_> = stream::iter(0..count).map(trial).buffer_unordered(8).collect().await;
    assert!(reused.iter().sum::<u64>() > count, "{reused:?}");
}

/// Its record would lead to the result of a later, untainted run, which observed more.
#[tokio::test]
async fn a_tainted_attempt_leaves_no_record() {
    let rig = Rig::start().await;
    for (entrypoint, text) in [("poison_measure", "a"), ("measure", "a"), ("measure", "abc")] {
        let tree = rig.put(&Snapshot::default().with("file", text).tree).await;
        let length: u64 = rig
            .client
            .run(&JobRequest::new(rig.module, entrypoint, &(tree,)).unwrap())
            .await
            .unwrap();
        assert_eq!(length, if entrypoint == "measure" { text.len() as u64 } else { 0 });
        rig.await_records().await;
    }
}

/// Runs `job`, and checks that `kiln why` gives `expected`: each cause of work and its number of tasks.
async fn check_causes(rig: &Rig, job: JobRequest, expected: &[&str]) {
    let id = rig.client.submit(&job).await.unwrap();
    rig.client.join(id.root()).await.unwrap();
    rig.await_records().await;
    let line =
        |it: &serde_json::Value| format!("{}: {}", it["tasks"], it["detail"].as_str().unwrap());
    // Nothing waits for the calls of the jobs before it to be noted.
    let mut misses = serde_json::Value::Null;
    wait_until("every miss is explained", || {
        std::thread::sleep(Duration::from_millis(500));
        misses = rig.cluster.kiln(&["why", &id.to_string()]).ok()["misses"].take();
        misses["unexplained"] == 0
    });
    let mut lines = Vec::from_iter(misses["costliest"].as_array().unwrap().iter().map(line));
    lines.sort();
    assert_eq!(lines, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn why_names_the_path_or_argument_that_made_tasks_run_and_nothing_of_another_users() {
    const FIRST: &str = "none of its owner's latest jobs made a similar call";
    let (rig, (steps, first)) = (Rig::start().await, project());
    let why = async |snapshot: &Snapshot, expected: &[&str]| {
        check_causes(&rig, rig.job(&steps, snapshot).await, expected).await
    };
    why(&first, &[&format!("9: {FIRST}")]).await;
    let second = first.with("README", "1");
    why(&second, &[]).await;
    let third = second.with("src/4", "longer");
    why(&third, &["3: src/4 changed"]).await;
    // The first group's units were last seen in the first job, since later ones reused their parents.
    let fourth = third.with("sdk/common.h", "1").with("local/2.h", "");
    let expected = ["1: local/2.h was added", "3: local was added", "9: sdk/common.h changed"];
    why(&fourth, &expected).await;

    let listing = [child(vec![Step::List(0)])];
    let job = async |snapshot| rig.job(&listing, snapshot).await;
    check_causes(&rig, job(&fourth).await, &["2: argument `steps` of interpret changed"]).await;
    let fifth = fourth.clone().with("secret", "");
    check_causes(&rig, job(&fifth).await, &["2: the listing of the top folder changed"]).await;
    let sixth = fourth.clone().with("other", "");
    let bobs = JobRequest { user: Some("bob".into()), ..job(&sixth).await };
    check_causes(&rig, bobs, &[&format!("2: {FIRST}")]).await;

    // A custom section named "x" makes another module of the same code.
    let changed = [fs::read(&*PROBES).unwrap(), vec![0, 2, 1, b'x']].concat();
    let module = rig.client.put_bytes(changed).await.unwrap().handle();
    let changed = JobRequest { module, ..job(&fifth).await };
    check_causes(&rig, changed, &["2: its module changed"]).await;
}
