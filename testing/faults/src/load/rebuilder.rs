//! A user who edits a tree at random, and builds each version both with reuse and without.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::Path,
    time::Duration,
};

use kiln_client::{Blob, JobRequest, Tree};
use rand::{
    Rng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};
use tokio::{sync::watch, time::sleep};

use super::{Caller, caller::through_outages};
use crate::record::{Answer, Built, Event, now_s};

const LIBRARIES: [&str; 3] = ["src/a", "src/b", "src/c"];
const FOLDERS: [&str; 7] = ["src/a", "src/b", "src/c", "sdk", "sdk", "local", "unread"];
/// Few enough that an edit often brings an earlier state back.
const LETTERS: &[u8] = b"abcdef";
const PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone)]
enum File {
    Plain { text: String, executable: bool },
    Symlink(String),
}

type Snapshot = BTreeMap<String, File>;

pub async fn run(caller: Caller, user: &str, mut rng: StdRng, stopping: watch::Receiver<bool>) {
    let rng = &mut rng;
    let mut snapshots = vec![Snapshot::from_iter((0..30).map(|_| (any_path(rng), any_file(rng))))];
    while !*stopping.borrow() {
        // One commit in four starts from an older one, whose results may be in archives by now.
        let base = if rng.random_ratio(1, 4) { snapshots.choose(rng) } else { snapshots.last() };
        let mut snapshot = base.cloned().unwrap_or_default();
        edit(&mut snapshot, rng);
        build_twice(&caller, user, &snapshot).await;
        snapshots.push(snapshot);
        sleep(PAUSE).await;
    }
}

fn any_text(rng: &mut StdRng, len: usize) -> String {
    (0..len).map(|_| char::from(LETTERS[rng.random_range(..LETTERS.len())])).collect()
}

fn any_path(rng: &mut StdRng) -> String {
    format!("{}/{}", FOLDERS[rng.random_range(..FOLDERS.len())], any_text(rng, 1))
}

fn any_file(rng: &mut StdRng) -> File {
    let len = rng.random_range(1..4);
    File::Plain { text: any_text(rng, len), executable: false }
}

/// Adds or shadows, deletes, renames, or changes a mode, a kind, or bytes but not their number.
fn edit(snapshot: &mut Snapshot, rng: &mut StdRng) {
    let old = snapshot.keys().choose(rng).cloned().unwrap_or_else(|| any_path(rng));
    let (path, file) = match (rng.random_range(0..8), snapshot.get(&old).cloned()) {
        (0, _) => return drop(snapshot.remove(&old)),
        (1, Some(_)) => (any_path(rng), snapshot.remove(&old).unwrap_or_else(|| any_file(rng))),
        (2, _) => (old, File::Symlink(any_text(rng, 1))),
        (3, Some(File::Plain { text, executable })) => {
            (old, File::Plain { text, executable: !executable })
        }
        (4 | 5, Some(File::Plain { text, executable })) => {
            (old, File::Plain { text: any_text(rng, text.len()), executable })
        }
        _ => (any_path(rng), any_file(rng)),
    };
    snapshot.insert(path, file);
}

fn write(dir: &Path, snapshot: &Snapshot) -> std::io::Result<()> {
    for (path, file) in snapshot {
        let path = dir.join(path);
        fs::create_dir_all(path.with_file_name(""))?;
        match file {
            File::Symlink(target) => symlink(target, path)?,
            File::Plain { text, executable } => {
                fs::write(&path, text)?;
                let mode = if *executable { 0o755 } else { 0o644 };
                fs::set_permissions(path, fs::Permissions::from_mode(mode))?;
            }
        }
    }
    Ok(())
}

async fn build_twice(caller: &Caller, user: &str, snapshot: &Snapshot) {
    let (from_s, dir) = (now_s(), tempfile::tempdir().expect("the harness needs its disk"));
    write(dir.path(), snapshot).expect("the harness needs its disk");
    // An upload may fail while nodes are down, and then there is nothing to build.
    let Ok(Ok(tree)) = caller.client.put_path(dir.path()).await.map(Tree::try_from) else { return };
    let job = |reuse| {
        let job = JobRequest {
            user: Some(user.into()),
            reuse,
            ..caller.job("rebuild", &(&tree, LIBRARIES))
        };
        (caller.client.new_id(&job), job)
    };
    let (reusing, fresh) = (job(true), job(false));
    let jobs = [reusing.0, fresh.0].map(|id| id.to_string());
    let (with_reuse, without) = (build(caller, reusing).await, build(caller, fresh).await);
    caller.recorder.note(from_s, Event::Rebuild { jobs, with_reuse, without });
}

/// Reads every object of the result, and then deletes the job, so that only reuse keeps them.
async fn build(caller: &Caller, (id, job): (kiln_types::JobId, JobRequest)) -> Answer<Built> {
    let client = &caller.client;
    through_outages(|| client.submit_as(&job, id)).await?;
    let joined = through_outages(|| client.join(id.root())).await?;
    let mut digest = blake3::Hasher::new();
    for blob in joined.value::<Vec<Blob>>()? {
        digest.update(&through_outages(|| client.read(blob.object())).await?);
    }
    through_outages(|| client.delete(id)).await?;
    Ok(Built { digest: digest.finalize().to_string(), reused: joined.counts.reused })
}
