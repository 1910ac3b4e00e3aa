//! Uploads a file or a folder, reading only what has changed since it was last uploaded.

use std::{
    ffi::OsStr,
    fs::File,
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use kiln_format::Link;
use kiln_types::{Home, Object};
use tokio::{sync::mpsc, task::spawn_blocking};

use super::{
    Piece, Progress, StoreClient, Stored,
    local::{EntryKind, KnownObject, LocalPath, ScannedEntry, in_path},
};
use crate::{StoreError, error::Result};

/// Up to three times this many files are open at once.
const FILES_AHEAD: usize = 48;
/// How long to wait for parts that an earlier upload stored. It is short, since they can simply be
/// sent again.
const PATIENCE_WITH_OLD_PARTS: Duration = Duration::from_secs(5);

impl StoreClient {
    /// Stores a file or a folder. If it is interrupted, doing it again sends only what is missing.
    pub async fn put_path(
        &self,
        local: impl Into<LocalPath>,
        progress: impl Fn(Progress),
    ) -> Result<Stored> {
        let local = Arc::new(local.into());
        let mut root = Arc::new(super::scan(&local).await?);
        if root.has_stored_parts() {
            let patience = PATIENCE_WITH_OLD_PARTS.min(self.cluster().tuning.patience());
            match self.put_scanned(&local, &mut root, patience, &progress).await {
                // The cluster has collected or lost some of what the index remembers.
                Err(
                    StoreError::Lost { .. }
                    | StoreError::Unavailable(_)
                    | StoreError::UploadStalled
                    | StoreError::Invalid(_),
                ) => {
                    Arc::make_mut(&mut root).forget_contents();
                }
                outcome => return outcome,
            }
        }
        self.put_scanned(&local, &mut root, self.cluster().tuning.patience(), &progress).await
    }

    /// Uploads what has changed in `root`. However little that is, a node verifies that the whole
    /// object is stored before this returns.
    async fn put_scanned(
        &self,
        local: &Arc<LocalPath>,
        root: &mut Arc<ScannedEntry>,
        patience: Duration,
        progress: impl Fn(Progress),
    ) -> Result<Stored> {
        let pieces = walk_ahead(local.path.clone(), root.clone());
        let (stored, links) = self.upload(pieces, patience, progress).await?;
        if root.stored().is_none() {
            let (local, mut root) =
                (local.clone(), std::mem::replace(root, Arc::new(ScannedEntry::EMPTY)));
            let remember = move || {
                note_links(Arc::make_mut(&mut root), &mut links.into_iter());
                local.remember(&root);
            };
            spawn_blocking(remember).await?;
        }
        Ok(stored)
    }
}

/// `links` has one for each file and folder that [`walk`] gave, in the order in which they ended.
fn note_links(scanned: &mut ScannedEntry, links: &mut impl Iterator<Item = Link>) {
    if scanned.stored().is_none() {
        scanned.children_mut().iter_mut().for_each(|child| note_links(child, links));
    }
    if !matches!(scanned.kind, EntryKind::Symlink(_)) {
        scanned.content =
            links.next().map(|it| KnownObject { handle: it.handle(), pack: Some(it.pack) });
    }
}

/// Walks on a thread of its own, so that opening files does not hold up reading them.
fn walk_ahead(path: PathBuf, root: Arc<ScannedEntry>) -> impl Iterator<Item = io::Result<Piece>> {
    let (groups, mut receiver) = mpsc::channel(1);
    spawn_blocking(move || {
        let mut pieces = walk(path, &root).peekable();
        while pieces.peek().is_some()
            && groups.blocking_send(Vec::from_iter(pieces.by_ref().take(FILES_AHEAD))).is_ok()
        {
        }
    });
    std::iter::from_fn(move || receiver.blocking_recv()).flatten()
}

/// Opens the files that have changed, and does not enter the folders that have not.
fn walk(path: PathBuf, root: &ScannedEntry) -> impl Iterator<Item = io::Result<Piece>> {
    // `None` ends a folder.
    let mut stack = vec![Some((path, root))];
    std::iter::from_fn(move || {
        let Some((path, scanned)) = stack.pop()? else { return Some(Ok(Piece::EndFolder)) };
        let piece = piece(&path, scanned).map_err(|error| in_path(&path, error));
        if let Ok(Piece::StartFolder { .. }) = piece {
            stack.push(None);
            stack.extend(scanned.children().iter().rev().map(|it| Some((path.join(&it.name), it))));
        }
        Some(piece)
    })
}

fn piece(path: &Path, scanned: &ScannedEntry) -> io::Result<Piece> {
    let text = |text: &OsStr| {
        text.to_str().map(String::from).ok_or_else(|| io::Error::other("not UTF-8; rename it"))
    };
    // The root's name appears only in errors.
    let is_root = scanned.name.is_empty();
    let name = if is_root { path.display().to_string() } else { text(&scanned.name)? };
    let executable = matches!(scanned.kind, EntryKind::File { executable: true, .. });
    if let Some((handle, pack)) = scanned.stored() {
        let object = Object { handle, home: Home::Pack { pack, holders: Vec::new() } };
        return Ok(Piece::Stored { name, executable, object });
    }
    match &scanned.kind {
        EntryKind::File { .. } => {
            Ok(Piece::File { name, executable, bytes: Box::new(File::open(path)?) })
        }
        EntryKind::Symlink(to) => Ok(Piece::Symlink { name, to: text(to)? }),
        EntryKind::Folder(_) => Ok(Piece::StartFolder { name }),
        EntryKind::Special => Err(io::Error::other(
            "not a file, a folder or a symlink; remove it, or name it in .kilnignore",
        )),
    }
}
