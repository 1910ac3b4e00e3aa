//! Downloads objects into a staging folder, and makes them durable there.

use std::{
    collections::HashMap,
    ffi::OsString,
    fs::File,
    io::{self, Read, Seek, SeekFrom, Write},
    os::fd::IntoRawFd,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use futures::{Stream, StreamExt, TryStreamExt, stream};
use kiln_format::hard_links::TABLE;
use kiln_objects::{Piece, StoreClient, StoreError};
use kiln_types::{Handle, Item, Object};
use parking_lot::Mutex;
use rustix::{
    fs::{AtFlags, Mode, OFlags, chmodat, linkat, mkdirat, openat, statat, symlinkat},
    io::Errno,
};

use super::{
    Originals, Wanted, check_not_temporary,
    hard_links::{LinkedFile, LinkedPaths},
    staging::{NEW, Site, Staging},
};
use crate::{
    LocalFiles, Result,
    folder::{Folder, MAX_PATH_BYTES},
};

const FILES_AT_ONCE: usize = 32;
pub const PAGE_LEN: usize = 1024;

/// Where something is built, and where it is to go.
#[derive(Clone)]
pub struct Place {
    /// Relative to the staging folder.
    pub staged: PathBuf,
    /// Relative to the target.
    pub path: PathBuf,
}

impl Place {
    /// The place of a write's `index`th item.
    pub fn new(index: usize, path: impl Into<PathBuf>) -> Self {
        Self { staged: Path::new(NEW).join(index.to_string()), path: path.into() }
    }

    pub fn join(&self, name: impl AsRef<Path>) -> Self {
        Self { staged: self.staged.join(&name), path: self.path.join(&name) }
    }
}

/// A folder whose entries after some name have yet to be listed.
type Unlisted = (Place, Object, Option<String>);

/// A file's place, its bytes and its executable bit.
type Unwritten = (Place, Object, bool);

pub struct Download<'a> {
    /// Only stored objects need it.
    client: Option<&'a StoreClient>,
    staging: &'a Staging,
    originals: Arc<Originals>,
    /// How many files and folders have been made.
    made_count: AtomicUsize,
    /// The folders among them, which are synced once they are full.
    folders: Mutex<Vec<Place>>,
    linked: Mutex<LinkedPaths>,
    /// Where each symlink that has several names was first staged.
    symlinks: Mutex<HashMap<(LinkedFile, String), PathBuf>>,
    /// All that has been staged, if that is to be noted.
    noted: Option<&'a Mutex<Vec<(Place, Item)>>>,
}

impl<'a> Download<'a> {
    pub fn new(
        client: impl Into<Option<&'a StoreClient>>,
        staging: &'a Staging,
        originals: Originals,
    ) -> Self {
        let (made_count, folders, linked, symlinks) = Default::default();
        Self {
            client: client.into(),
            staging,
            originals: originals.into(),
            made_count,
            folders,
            linked,
            symlinks,
            noted: None,
        }
    }

    /// Has it add each stored item that it stages to `noted`.
    pub fn noting(self, noted: &'a Mutex<Vec<(Place, Item)>>) -> Self {
        Self { noted: Some(noted), ..self }
    }

    /// Says what the tables of the folders above the items have.
    pub fn with_links(self, linked: LinkedPaths) -> Self {
        Self { linked: linked.into(), ..self }
    }

    /// Builds each item at its place, durably. `progress` is given the bytes written so far.
    pub async fn run(self, items: Vec<(Place, Wanted)>, progress: impl Fn(u64)) -> Result<()> {
        let written_bytes = AtomicU64::new(0);
        let wrote = |len_bytes| progress(written_bytes.fetch_add(len_bytes, Relaxed) + len_bytes);
        let is_one_file = matches!(items[..], [(_, Wanted::Item(Item::File { .. }))]);
        let write = |file| self.write_file(file, if is_one_file { 12 } else { 2 }, &wrote);
        let (mut firsts, mut others) = (HashMap::new(), Vec::new());
        let files = self.files(items).try_filter(|file| {
            let first = self.earlier_name(&mut firsts, file);
            let is_first = first.is_none();
            others.extend(first.map(|first| (first, file.clone())));
            std::future::ready(is_first)
        });
        files.try_for_each_concurrent(FILES_AT_ONCE, write).await?;
        for (first, file) in others {
            // Where the file system has no hard links, or no more for this file, it is a copy.
            if self.link(first, &file).await.is_err() {
                write(file).await?;
            }
        }
        self.sync().await
    }

    /// Builds at `root` what `pieces` describe, durably. Names that are one file become copies,
    /// except inside a stored tree.
    pub async fn run_pieces(self, root: Place, pieces: Vec<Piece>) -> Result<()> {
        let (mut open, mut stored) = (Vec::<Place>::new(), Vec::new());
        let mut pieces = pieces.into_iter();
        while let Some(piece) = pieces.next() {
            let place = |name: &str| match open.last() {
                Some(_) if name.contains('/') || matches!(name, "" | "." | "..") => {
                    Err(StoreError::Invalid(format!("{name:?} cannot be a name in a tree")))
                }
                folder => Ok(folder.map_or(root.clone(), |it| it.join(name))),
            };
            match piece {
                Piece::StartFolder { name } if name == TABLE && !open.is_empty() => {
                    pieces.find(|it| matches!(it, Piece::EndFolder));
                }
                Piece::StartFolder { name } => {
                    let folder = place(&name)?;
                    self.make_folder(&folder).await?;
                    open.push(folder);
                }
                Piece::EndFolder => _ = open.pop(),
                Piece::Symlink { name, to } => self.make_symlink(&place(&name)?, to).await?,
                Piece::File { name, executable, bytes } => {
                    self.copy_file(place(&name)?, executable, bytes).await?;
                }
                Piece::Stored { name, executable, object } => {
                    let item = match object.into() {
                        Item::File { object, .. } => Item::File { object, executable },
                        folder => folder,
                    };
                    stored.push((place(&name)?, Wanted::Item(item)));
                }
            }
        }
        self.run(stored, |_| ()).await
    }

    fn client(&self) -> Result<&'a StoreClient> {
        self.client.ok_or_else(|| StoreError::Local("a stored object needs a cluster".into()))
    }

    /// Where the same file is staged already, if this is not its first name.
    fn earlier_name(
        &self,
        firsts: &mut HashMap<(LinkedFile, Handle, bool), PathBuf>,
        (place, blob, executable): &Unwritten,
    ) -> Option<PathBuf> {
        let file = self.linked.lock().file_at(&place.path)?;
        let first = firsts.entry((file, blob.handle, *executable)).or_insert(place.staged.clone());
        (*first != place.staged).then(|| first.clone())
    }

    async fn locate(&self, staged: PathBuf) -> Result<(Folder, OsString)> {
        self.staging
            .run(move |site| site.staging.locate(&staged).map(|(at, it)| (at, it.into())))
            .await
    }

    async fn link(&self, first: PathBuf, (place, _, executable): &Unwritten) -> Result<()> {
        let (from, old) = self.locate(first).await?;
        let link = move |at: Folder, name: &Path, mode: Mode| {
            // No name may make the file more public than its original was.
            let had = Mode::from_raw_mode(statat(&from, &old, AtFlags::empty())?.st_mode);
            chmodat(&from, &old, had & (mode | Mode::RWXU), AtFlags::empty())?;
            linkat(&from, &old, at, name, AtFlags::empty())
        };
        self.make(place, default_mode(*executable), link).await
    }

    /// Makes the folders and symlinks among and inside `items`, and yields the files.
    fn files(&self, items: Vec<(Place, Wanted)>) -> impl Stream<Item = Result<Unwritten>> + '_ {
        let next_page = move |(mut items, mut unlisted): (Vec<_>, Vec<Unlisted>)| async move {
            if items.is_empty() {
                let Some((place, tree, after)) = unlisted.pop() else {
                    return Ok::<_, StoreError>(None);
                };
                let page = self.client()?.list(&tree, after.as_deref(), PAGE_LEN).await?;
                if after.is_none() {
                    let linked = LocalFiles::new(self.client()?).hard_links(&tree).await?;
                    self.linked.lock().add(&place.path, linked);
                }
                if let Some(last) = page.get(PAGE_LEN - 1) {
                    unlisted.push((place.clone(), tree, Some(last.name.clone())));
                }
                items.extend(
                    page.into_iter().map(|it| (place.join(it.name), Wanted::Item(it.item))),
                );
            }
            let (mut files, mut inner) = (Vec::new(), Vec::new());
            for (place, wanted) in items {
                if let (Some(noted), Wanted::Item(item)) = (self.noted, &wanted) {
                    noted.lock().push((place.clone(), item.clone()));
                }
                match wanted {
                    Wanted::Item(Item::File { object, executable }) => {
                        files.push(Ok((place, object, executable)));
                    }
                    Wanted::Item(Item::Folder(tree)) => {
                        self.make_folder(&place).await?;
                        unlisted.push((place, tree, None));
                    }
                    Wanted::Item(Item::Symlink(to)) => self.make_symlink(&place, to).await?,
                    Wanted::Folder(entries) => {
                        self.make_folder(&place).await?;
                        inner.extend(entries.into_iter().map(|(name, it)| (place.join(name), it)));
                    }
                }
            }
            Ok(Some((stream::iter(files), (inner, unlisted))))
        };
        stream::try_unfold((items, Vec::new()), next_page).try_flatten()
    }

    async fn make_symlink(&self, place: &Place, to: String) -> Result<()> {
        let file = self.linked.lock().file_at(&place.path);
        let first = file.map(|it| {
            self.symlinks.lock().entry((it, to.clone())).or_insert(place.staged.clone()).clone()
        });
        if let Some(first) = first.filter(|it| *it != place.staged) {
            let (from, old) = self.locate(first).await?;
            let link =
                move |at: Folder, name: &Path, _| linkat(&from, &old, at, name, AtFlags::empty());
            if self.make(place, 0, link).await.is_ok() {
                return Ok(());
            }
        }
        self.make(place, 0, |at, name, _| symlinkat(to, at, name)).await
    }

    async fn make_folder(&self, place: &Place) -> Result<()> {
        self.make(place, 0o777, |at, name, mode| mkdirat(at, name, mode | Mode::RWXU)).await?;
        self.made_count.fetch_add(1, Relaxed);
        self.folders.lock().push(place.clone());
        Ok(())
    }

    async fn write_file(
        &self,
        (place, blob, executable): Unwritten,
        pieces_at_once: usize,
        wrote: &impl Fn(u64),
    ) -> Result<()> {
        if blob.handle.len_bytes == 0 && blob.handle != kiln_format::blob_handle(&[])? {
            return Err(StoreError::Invalid(format!("{} cannot exist", blob.handle)));
        }
        let mut file = self.create_file(&place, executable).await?;
        let mut pieces = self.client()?.stream_ahead(&blob, 0..u64::MAX, pieces_at_once);
        while let Some(piece) = pieces.try_next().await? {
            let len_bytes = piece.len() as u64;
            file = self
                .at(&place, move |_, _| write_with_holes(&mut file, &piece).map(|()| file))
                .await?;
            wrote(len_bytes);
        }
        self.finish_file(&place, file).await
    }

    async fn copy_file(
        &self,
        place: Place,
        executable: bool,
        mut bytes: Box<dyn Read + Send>,
    ) -> Result<()> {
        let mut file = self.create_file(&place, executable).await?;
        let copy = move |_: &Site, _: &Place| io::copy(&mut bytes, &mut file).map(|_| file);
        self.finish_file(&place, self.at(&place, copy).await?).await
    }

    async fn create_file(&self, place: &Place, executable: bool) -> Result<File> {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let create = move |at, name: &Path, mode| openat(at, name, flags, mode);
        Ok(self.make(place, default_mode(executable), create).await?.into())
    }

    async fn finish_file(&self, place: &Place, file: File) -> Result<()> {
        let made_count = self.made_count.fetch_add(1, Relaxed) + 1;
        // A file server reports a failed write only to the descriptor that wrote.
        let finish = move |site: &Site, _: &Place| {
            if !site.is_synced_as_a_whole(made_count) {
                file.sync_all()?;
            }
            close(file)
        };
        self.at(place, finish).await
    }

    /// Makes durable the folders, and the files that were not synced one by one.
    async fn sync(&self) -> Result<()> {
        let made_count = self.made_count.load(Relaxed);
        let sync_all = move |site: &Site| {
            site.is_synced_as_a_whole(made_count).then(|| site.sync_all()).transpose()
        };
        if self.staging.run(sync_all).await?.is_some() {
            return Ok(());
        }
        let folders = std::mem::take(&mut *self.folders.lock());
        let sync = |place| self.at(place, |site, it| site.staging.descend(&it.staged)?.sync());
        stream::iter(&folders).map(Ok).try_for_each_concurrent(FILES_AT_ONCE, sync).await
    }

    /// `create` is given the parent, the name and the mode. It must fail if the name is taken.
    async fn make<T: Send + 'static>(
        &self,
        place: &Place,
        mode: u32,
        create: impl FnOnce(Folder, &Path, Mode) -> Result<T, Errno> + Send + 'static,
    ) -> Result<T> {
        let originals = self.originals.clone();
        let make = move |site: &Site, Place { staged, path }: &Place| {
            let mut below_first = path.iter();
            below_first.next();
            if below_first.as_path().as_os_str().len() > MAX_PATH_BYTES {
                return Err(Errno::NAMETOOLONG.into());
            }
            path.file_name().map_or(Ok(()), check_not_temporary)?;
            let (parent, name) = site.staging.locate(staged)?;
            let mode = Mode::from_raw_mode(originals.mode_for_copy(path, mode));
            create(parent, name.as_ref(), mode).map_err(super::moves::explain_clash)
        };
        self.at(place, make).await
    }

    /// Does blocking work, whose errors name the place.
    fn at<T, W>(&self, place: &Place, work: W) -> impl Future<Output = Result<T>> + use<'_, T, W>
    where
        T: Send + 'static,
        W: FnOnce(&Site, &Place) -> io::Result<T> + Send + 'static,
    {
        let place = place.clone();
        self.staging
            .run(move |site| work(site, &place).map_err(|it| site.error_at(&place.path, it)))
    }
}

fn default_mode(executable: bool) -> u32 {
    if executable { 0o777 } else { 0o666 }
}

/// Closes a file. Dropping it throws away the error of closing it, which is where a file server that is full
/// may say so.
#[allow(unsafe_code, reason = "the standard library cannot report that error")]
pub fn close(file: File) -> io::Result<()> {
    // SAFETY: the descriptor was `file`'s alone, and is not used again.
    let is_closed = unsafe { libc::close(file.into_raw_fd()) == 0 };
    if is_closed { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Appends to a new file, and leaves a hole for each long run of zeros.
pub fn write_with_holes(file: &mut File, bytes: &[u8]) -> io::Result<()> {
    static ZEROS: [u8; 32 << 10] = [0; 32 << 10];
    let is_hole = Vec::from_iter(bytes.chunks(ZEROS.len()).map(|block| block == ZEROS));
    let mut rest = bytes;
    for run in is_hole.chunk_by(PartialEq::eq) {
        let (blocks, after) = rest.split_at(rest.len().min(run.len() * ZEROS.len()));
        rest = after;
        if run[0] {
            let end = file.seek(SeekFrom::Current(blocks.len() as i64))?;
            file.set_len(end)?;
        } else {
            file.write_all(blocks)?;
        }
    }
    Ok(())
}
