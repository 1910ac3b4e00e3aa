//! A user who edits a tree over and over and keeps few versions, so that its packs are pruned while in use.
//!
//! They also take up what is about to be pruned, in each way that a client can. Whatever the cluster
//! confirms of that must stay readable, by the hints that it had at the time.

use std::{io::Cursor, time::Duration};

use kiln_audit_plan::{Content, Known, Plan, Work};
use kiln_store::{Item, Piece, StoreError};
use kiln_types::Object;
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use tokio::{sync::watch, task::JoinSet, time::sleep};

use super::Caller;

const FILE_COUNT: usize = 32;
/// Within one chunk, and over several.
const FILE_BYTES: [u64; 4] = [9_000, 40_000, 90_000, 300_000];
const EDIT_GAP: Duration = Duration::from_millis(400);
/// Unused records are condemned and pruned within about this many edits.
const RECENT_VERSIONS: usize = 50;
/// Longer than it takes to prune what no pin keeps.
const JOB_TIME: Duration = Duration::from_secs(16);

/// A tree that the cluster has confirmed. Its files are named by their places.
#[derive(Clone)]
pub struct Version {
    tree: Object,
    /// Each with the hint that it had when the tree was new.
    files: Vec<(Object, Content)>,
}

/// Where an upload gets a file from.
enum Source {
    Bytes(Content),
    Stored(Object, Content),
}

struct Editor {
    caller: Caller,
    rng: StdRng,
    /// Only the last is pinned, but for those that have been kept.
    versions: Vec<Version>,
    jobs: JoinSet<()>,
}

pub async fn run(caller: Caller, rng: StdRng, stopping: watch::Receiver<bool>) {
    let mut editor = Editor { caller, rng, versions: Vec::new(), jobs: JoinSet::new() };
    while !*stopping.borrow() {
        editor.edit().await;
        match editor.rng.random_range(0..24) {
            0 => editor.pin_old_version().await,
            1 => editor.link_to_old_file().await,
            2 => editor.start_job().await,
            3 => editor.caller.kept_versions.lock().extend(editor.versions.last().cloned()),
            _ => editor.read_one().await,
        }
        sleep(EDIT_GAP).await;
    }
    editor.jobs.join_all().await;
}

impl Editor {
    fn new_content(&mut self) -> Source {
        let len_bytes = FILE_BYTES[self.rng.random_range(0..FILE_BYTES.len())];
        Source::Bytes(Content { seed: rand::random(), len_bytes })
    }

    /// Changes one file and sometimes takes another back to what it was, and unpins the last version.
    async fn edit(&mut self) {
        let (last, links_to_last) = (self.versions.last().cloned(), self.rng.random());
        let unchanged = |(object, content): &(Object, Content)| match links_to_last {
            true => Source::Stored(object.clone(), *content),
            false => Source::Bytes(*content),
        };
        let mut sources = match &last {
            Some(last) => Vec::from_iter(last.files.iter().map(unchanged)),
            None => Vec::from_iter((0..FILE_COUNT).map(|_| self.new_content())),
        };
        let [reverted, changed] = [(); 2].map(|()| self.rng.random_range(0..FILE_COUNT));
        if let Some(old) = self.versions.choose(&mut self.rng) {
            sources[reverted] = Source::Bytes(old.files[reverted].1);
        }
        sources[changed] = self.new_content();
        let Ok(version) = upload(&self.caller, sources).await else { return };
        self.versions.push(version);
        self.versions.drain(..self.versions.len().saturating_sub(RECENT_VERSIONS));
        let is_kept = |last: &Version| {
            self.caller.kept_versions.lock().iter().any(|it| it.tree.handle == last.tree.handle)
        };
        if let Some(last) = last.filter(|last| !is_kept(last)) {
            _ = self.caller.client.store().unpin(last.tree.handle).await;
        }
    }

    async fn pin_old_version(&mut self) {
        let Some(old) = self.versions.choose(&mut self.rng) else { return };
        if self.caller.client.store().pin(old.tree.handle, None).await == Ok(true) {
            self.caller.kept_versions.lock().push(old.clone());
        }
    }

    /// The upload may be refused, if the file has gone.
    async fn link_to_old_file(&mut self) {
        let old = self.versions.choose(&mut self.rng).and_then(|it| it.files.choose(&mut self.rng));
        let Some((object, content)) = old.cloned() else { return };
        let (caller, sources) =
            (self.caller.clone(), vec![Source::Stored(object, content), self.new_content()]);
        self.jobs.spawn(async move {
            if let Ok(Ok(version)) = tokio::time::timeout(JOB_TIME, upload(&caller, sources)).await
            {
                caller.kept_versions.lock().push(version);
            }
        });
    }

    /// Once the file has been edited, only the job keeps it.
    async fn start_job(&mut self) {
        let file = self.versions.last().and_then(|last| last.files.choose(&mut self.rng));
        let Some((object, content)) = file.cloned() else { return };
        let Ok(blob) = object.try_into() else { return };
        let (caller, input) = (self.caller.clone(), Known { blob, content });
        let plan =
            Plan { work: Work::Timer, leaf_ms: JOB_TIME.as_millis() as _, ..Plan::default() };
        let top = caller.submit(&caller.steps(&plan, &input), false).await;
        self.jobs.spawn(async move {
            sleep(JOB_TIME.mul_f64(0.9)).await;
            caller.read(&input, 0..content.len_bytes).await;
            caller.join(top).await;
        });
    }

    async fn read_one(&mut self) {
        let kept = self.caller.kept_versions.lock().choose(&mut self.rng).cloned();
        for version in kept.iter().chain(self.versions.last()) {
            version.read(&self.caller, self.rng.random_range(0..version.files.len())).await;
        }
    }
}

impl Version {
    /// Reads one file by its old hint, and then through the tree as its handle alone finds it.
    pub async fn read(&self, caller: &Caller, place: usize) {
        let ((object, content), tree) = (self.files[place].clone(), self.tree.handle);
        let what = format!("{} in {tree}", name(place));
        let by_hint = async { Ok(object) };
        caller.read_found(format!("{what}, by hint"), by_hint, content, 0..content.len_bytes).await;
        let by_handle =
            async { Ok(file(caller, &caller.client.resolve(tree).await?, place).await?) };
        caller.read_found(what, by_handle, content, 0..content.len_bytes).await;
    }

    pub fn file_count(&self) -> usize {
        self.files.len()
    }
}

fn name(place: usize) -> String {
    format!("{place:03}")
}

async fn file(caller: &Caller, tree: &Object, place: usize) -> Result<Object, StoreError> {
    match caller.client.store().lookup(tree, &name(place)).await?.map(|entry| entry.item) {
        Some(Item::File { object, .. }) => Ok(object),
        _ => Err(StoreError::Invalid("the tree lacks that file".into())),
    }
}

async fn upload(caller: &Caller, sources: Vec<Source>) -> Result<Version, StoreError> {
    let (mut contents, mut pieces) = (Vec::new(), vec![Piece::StartFolder { name: String::new() }]);
    for (place, source) in sources.into_iter().enumerate() {
        let (name, executable) = (name(place), false);
        let (piece, content) = match source {
            Source::Stored(object, content) => {
                (Piece::Stored { name, executable, object }, content)
            }
            Source::Bytes(content) => {
                let bytes = Box::new(Cursor::new(content.bytes()));
                (Piece::File { name, executable, bytes }, content)
            }
        };
        pieces.push(piece);
        contents.push(content);
    }
    pieces.push(Piece::EndFolder);
    let tree = caller.client.store().put_items(pieces.into_iter().map(Ok), |_| {}).await?.object;
    let mut files = Vec::new();
    for (place, content) in contents.into_iter().enumerate() {
        files.push((file(caller, &tree, place).await?, content));
    }
    Ok(Version { tree, files })
}
