//! Downloads all that a step did. Many steps' downloads run at once, and change nothing yet.

use std::{
    fs::File,
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use kiln_client::Client;
use kiln_command::{LeftInScratch, LeftMode, NETWORK_MARKER};
use kiln_driver::Output;
use kiln_types::{Item, Object, TreeEntry};
use tokio::task::spawn_blocking;

use crate::{
    disk::{Disk, State},
    error::{At, Error, Result, from_cluster},
    job::is_entry,
    paths::{self, Mapping},
    sent::Sent,
    shown::{Shown, in_users_home},
};

const PAGE_LEN: usize = 1024;
const FILES_AT_ONCE: usize = 8;
const LOOKUPS_AT_ONCE: usize = 64;
const MAX_PATH_BYTES: usize = 4095;

pub enum Change {
    /// With all that is below it.
    Removed,
    Folder,
    Symlink(String),
    /// The permissions of something that an earlier change has made.
    Mode(LeftMode),
    /// The other names of a file. Earlier changes have made each of them.
    HardLinks(Vec<String>),
    /// It is not downloaded if the file here seems to be the same.
    File {
        object: Object,
        executable: bool,
        staged: Option<PathBuf>,
    },
}

#[derive(Default)]
pub struct Fetched {
    pub messages: Vec<u8>,
    /// What the step looked for, as the sandbox lists it.
    pub observed: Bytes,
    /// Those in the folders that were sent, in the order in which to make them.
    pub changes: Vec<(String, Change)>,
    /// All that was sent at and below the places that it removed.
    pub removed: Vec<String>,
    /// A place outside those folders that the step changed. The network counts as one.
    pub elsewhere: Option<String>,
    /// Whether it left a file in a cache or the like, which is not written here.
    pub has_dropped_any: bool,
    pub in_scratch: LeftInScratch,
    /// Whether it left a FIFO, which no result can hold.
    pub has_fifo: bool,
}

pub struct Fetcher {
    pub client: Client,
    pub shown: Arc<Shown>,
    pub sent: Arc<Sent>,
    pub disk: Arc<Disk>,
    pub mapping: Mapping,
    pub staging: PathBuf,
    pub staged_count: AtomicU64,
}

impl Fetcher {
    pub async fn fetch(&self, output: &Output) -> Result<Fetched> {
        let (stdout, stderr, observed, sources, fetched) = tokio::try_join!(
            self.read(Some(&output.stdout)),
            self.read(Some(&output.stderr)),
            self.read(output.observed.as_ref()),
            self.read(output.scratch_sources.as_ref()),
            self.changes(output),
        )?;
        let removed = self.look_up_sent(&observed, &fetched.changes).await?;
        let sources = output.scratch_sources.as_ref().map(|_| String::from_utf8_lossy(&sources));
        let is_network = |row: &[u8]| row.get(1..) == Some(&NETWORK_MARKER.as_bytes()[1..]);
        let network = observed.split(|&it| it == 0).any(is_network).then(|| NETWORK_MARKER.into());
        Ok(Fetched {
            elsewhere: fetched.elsewhere.clone().or(network),
            messages: [stdout, stderr].concat(),
            observed,
            removed,
            in_scratch: LeftInScratch::new(output.has_empty_scratch, sources.as_deref()),
            has_fifo: output.fifo.is_some(),
            ..fetched
        })
    }

    /// Finds what was sent at each place that a step read or changed. Returns those that it removed.
    async fn look_up_sent(
        &self,
        observed: &[u8],
        changes: &[(String, Change)],
    ) -> Result<Vec<String>> {
        let rows = observed.split(|&it| it == 0).filter_map(<[u8]>::split_first);
        let read = rows.filter(|it| is_entry(*it.0));
        let read =
            read.map(|it| self.mapping.inward(&format!("/{}", String::from_utf8_lossy(it.1))));
        let changed = changes.iter().map(|it| (it.0.clone(), matches!(it.1, Change::Removed)));
        let mut places = Vec::from_iter(read.map(|it| (it, false)).chain(changed));
        places.retain(|(it, is_removed)| {
            *is_removed || !self.sent.knows(it) && self.shown.choice.has(it)
        });
        let look_up = |(place, is_removed): (String, bool)| async move {
            match is_removed {
                true => self.sent.look_up_all(&place).await,
                false => self.sent.look_up(&place).await.map(|_| Vec::new()),
            }
        };
        stream::iter(places).map(look_up).buffer_unordered(LOOKUPS_AT_ONCE).try_concat().await
    }

    async fn read(&self, blob: Option<&Object>) -> Result<Bytes> {
        let Some(blob) = blob else { return Ok(Bytes::new()) };
        Ok(self.client.read(blob).await?)
    }

    async fn changes(&self, output: &Output) -> Result<Fetched> {
        let (modes, removed, written) = tokio::try_join!(
            self.read(output.modes.as_ref()),
            self.read(output.removed.as_ref()),
            self.flatten(&output.files)
        )?;
        let removed = String::from_utf8_lossy(&removed);
        let removed = removed.split_terminator('\0').map(|it| (format!("/{it}"), Change::Removed));
        let modes = String::from_utf8_lossy(&modes);
        let modes = LeftMode::in_rows(&modes).map(|it| (format!("/{}", it.0), Change::Mode(it.1)));
        let modes = Vec::from_iter(modes);
        let (mut changes, mut fetched) = (Vec::new(), Fetched::default());
        for (path, mut change) in removed.chain(written).chain(modes) {
            if !is_plain(&path[1..]) {
                return Err(Error::Refused(format!("a node sent the bad path {path:?}")));
            }
            let place = self.mapping.inward(&path);
            if let Change::HardLinks(others) = &mut change {
                others.iter_mut().for_each(|it| *it = self.mapping.inward(it));
            }
            if self.shown.choice.has(&place) {
                changes.push(self.download(place, change));
            } else if self.shown.is_elsewhere(&place) {
                fetched.elsewhere.get_or_insert(in_users_home(&place).unwrap_or(place));
            } else {
                fetched.has_dropped_any |=
                    matches!(change, Change::File { .. } | Change::Symlink(_));
            }
        }
        fetched.changes = stream::iter(changes).buffered(FILES_AT_ONCE).try_collect().await?;
        Ok(fetched)
    }

    /// The files, symlinks, empty folders and hard links of a tree that stands for the root.
    async fn flatten(&self, root: &Object) -> Result<Vec<(String, Change)>> {
        let (mut unlisted, mut changes) = (vec![("/".to_owned(), root.clone())], Vec::new());
        let mut links = Vec::new();
        while let Some((folder, tree)) = unlisted.pop() {
            if folder.len() > MAX_PATH_BYTES {
                return Err(rustix::io::Errno::NAMETOOLONG).at(folder);
            }
            let entries = list(&self.client, &tree).await?;
            for names in self.client.files().hard_links(&tree).await.map_err(from_cluster)? {
                let names = names.iter().map(|it| paths::join(&folder, it));
                let mut names = names.filter(|it| self.shown.choice.has(&self.mapping.inward(it)));
                links.extend(names.next().map(|first| (first, Change::HardLinks(names.collect()))));
            }
            if entries.is_empty() && folder != "/" {
                changes.push((folder.clone(), Change::Folder));
            }
            for TreeEntry { name, item } in entries {
                let path = paths::join(&folder, &name);
                match item {
                    Item::Folder(tree) => unlisted.push((path, tree)),
                    Item::Symlink(target) => changes.push((path, Change::Symlink(target))),
                    Item::File { object, executable, .. } => {
                        changes.push((path, Change::File { object, executable, staged: None }));
                    }
                }
            }
        }
        changes.extend(links);
        Ok(changes)
    }

    async fn download(&self, place: String, mut change: Change) -> Result<(String, Change)> {
        if let Change::File { object, executable, staged } = &mut change {
            let (disk, path) = (self.disk.clone(), place.clone());
            let state = spawn_blocking(move || disk.state(&path)).await.at(&place)?;
            if state != (State::File { handle: object.handle, executable: *executable }) {
                *staged = Some(self.stage(&place, object, *executable).await?);
            }
        }
        Ok((place, change))
    }

    /// Downloads the file that is meant for `place`.
    pub async fn stage(&self, place: &str, blob: &Object, executable: bool) -> Result<PathBuf> {
        let path = self.staging.join(self.staged_count.fetch_add(1, Relaxed).to_string());
        let mode = if executable { 0o777 } else { 0o666 };
        let mut file =
            File::options().write(true).create_new(true).mode(mode).open(&path).at(place)?;
        let mut pieces = self.client.store().stream(blob, 0..u64::MAX);
        while let Some(piece) = pieces.try_next().await.map_err(from_cluster)? {
            let write = move || kiln_files::write_with_holes(&mut file, &piece).map(|()| file);
            file = spawn_blocking(write).await.at(place)?.at(place)?;
        }
        kiln_files::close(file).at(place).map(|()| path)
    }
}

/// Whether a path that a node gave, without its first `/`, has only names.
pub fn is_plain(path: &str) -> bool {
    !path.split('/').any(|it| matches!(it, "" | "." | ".."))
}

pub async fn list(client: &Client, tree: &Object) -> Result<Vec<TreeEntry>> {
    let mut entries = Vec::<TreeEntry>::new();
    loop {
        let after = entries.last().map(|it| it.name.as_str());
        let page = client.store().list(tree, after, PAGE_LEN).await.map_err(from_cluster)?;
        let is_last = page.len() < PAGE_LEN;
        entries.extend(page);
        if is_last {
            return Ok(entries);
        }
    }
}
