//! Reads what a step did, downloads its files, and puts them in place.
//!
//! A file is downloaded into the folder where it belongs, so that it gets the group, the access list and
//! the umask that the step would have given it here. It has no name until it is whole, so a build that is
//! killed leaves nothing.

use std::{
    fs::{self, File, Permissions},
    io::{self, Write},
    os::{
        fd::AsRawFd,
        unix::fs::{PermissionsExt, symlink},
    },
    path::Path,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use futures::{TryStreamExt, future::try_join_all};
use kiln_client::{Blob, Client, Error};
use kiln_command::LeftMode;
use kiln_driver::Output;
use kiln_files::ModeTable;
use kiln_format::times::LeftTime;
use kiln_types::{Item, Object, TreeEntry};
use rustix::{
    fs::{AtFlags, CWD, Mode, OFlags},
    io::Errno,
};
use tempfile::TempPath;
use tokio::task::spawn_blocking;

use super::{
    accept::{self, Terms},
    command::Kind,
    mirror::{Stamp, list},
    paths, sharing,
};

/// Each file is open until it is put in place. A step that writes more runs here.
pub const MAX_FILES: usize = 128;
/// A replay's files are only compared.
const MAX_REPLAYED_FILES: usize = 1 << 14;
const TOO_MANY: &str = "it changed too many files";
const MAX_PATH_BYTES: usize = 4095;

pub enum Change {
    File {
        object: Object,
        executable: bool,
    },
    Symlink(String),
    /// An empty one.
    Folder,
    /// Nothing took its place.
    Removed,
}

/// All that a step did on the farm, by places on this machine.
pub struct Effects {
    pub code: u32,
    pub messages: Vec<u8>,
    /// What it looked for, as the sandbox lists it.
    pub observed: Bytes,
    pub changes: Vec<(String, Change)>,
    pub removed: Vec<String>,
    pub modes: Vec<(String, LeftMode)>,
    /// Something that it did, and that cannot be done here.
    pub oddity: Option<String>,
    /// What is here at each of the changes, from before the result is judged.
    found: Vec<Option<Stamp>>,
}

impl Effects {
    pub async fn fetch(client: &Client, output: &Output, terms: &Terms) -> Result<Self, Error> {
        let read = async |blob: Option<&Blob>| match blob {
            Some(blob) => client.read(blob.object()).await,
            None => Ok(Bytes::new()),
        };
        let (stdout, stderr, observed, removed, modes, (mut changes, oddity)) = tokio::try_join!(
            read(Some(&output.stdout)),
            read(Some(&output.stderr)),
            read(output.observed.as_ref()),
            read(output.removed.as_ref()),
            read(output.modes.as_ref()),
            flatten(client, output.files.object(), terms),
        )?;
        let place = |path: &str| terms.inward(format!("/{path}"));
        let (removed, modes) = (String::from_utf8_lossy(&removed), String::from_utf8_lossy(&modes));
        let removed = Vec::from_iter(removed.split_terminator('\0').map(place));
        let gone = removed.iter().filter(|&place| changes.iter().all(|it| it.0 != *place));
        let gone = Vec::from_iter(gone.take(MAX_FILES).map(|it| (it.clone(), Change::Removed)));
        let is_large = changes.len() + gone.len() >= MAX_FILES;
        changes.extend(gone);
        let is_untidy = terms.kind == Kind::Named && !output.has_empty_scratch;
        Ok(Self {
            code: output.code,
            messages: with_real_paths([stdout, stderr].concat(), terms, str::to_owned),
            observed,
            found: changes.iter().map(|it| Stamp::at(&it.0)).collect(),
            changes,
            removed,
            modes: LeftMode::in_rows(&modes).map(|(path, mode)| (place(path), mode)).collect(),
            oddity: oddity
                .or(is_large.then(|| TOO_MANY.into()))
                .or(output.fifo.as_ref().map(|it| format!("it left the FIFO {it}")))
                .or(is_untidy.then(|| "it left a file in /dev/shm".into())),
        })
    }
}

/// The files, symlinks and empty folders of a tree that stands for the root, and what is odd about it.
async fn flatten(
    client: &Client,
    root: &Object,
    terms: &Terms,
) -> Result<(Vec<(String, Change)>, Option<String>), Error> {
    let (mut unlisted, mut changes) = (vec![("/".to_owned(), root.clone())], Vec::new());
    while let Some((folder, tree)) = unlisted.pop() {
        let max_count = if terms.is_replay { MAX_REPLAYED_FILES } else { MAX_FILES };
        if changes.len() > max_count || folder.len() > MAX_PATH_BYTES {
            return Ok((changes, Some(TOO_MANY.into())));
        } else if terms.kind == Kind::Named
            && !terms.is_replay
            && !client.files().hard_links(&tree).await?.is_empty()
        {
            return Ok((changes, Some("it made a hard link".into())));
        }
        let entries = list(client, &tree).await?;
        if entries.is_empty() {
            changes.push((terms.inward(folder.clone()), Change::Folder));
        }
        for TreeEntry { name, item } in entries {
            let path = paths::join(&folder, &name);
            match item {
                Item::Folder(tree) => unlisted.push((path, tree)),
                Item::Symlink(target) => {
                    changes.push((terms.inward(path), Change::Symlink(target)))
                }
                Item::File { object, executable } => {
                    changes.push((terms.inward(path), Change::File { object, executable }));
                }
            }
        }
    }
    Ok((changes, None))
}

/// Undoes a mapping in a message or a depfile, in which `spell` says how a path is written.
fn with_real_paths(bytes: Vec<u8>, terms: &Terms, spell: impl Fn(&str) -> String) -> Vec<u8> {
    let Some((here, there)) = &terms.mapping else { return bytes };
    let (here, mut real) = (spell(here), Vec::new());
    for chunk in bytes.utf8_chunks() {
        let undo = |text: String, alias| paths::replace(&text, &spell(alias), &here);
        real.extend(sharing::aliases(there).fold(chunk.valid().into(), undo).as_bytes());
        real.extend(chunk.invalid());
    }
    real
}

fn as_in_make(path: &str) -> String {
    path.replace(' ', "\\ ").replace('#', "\\#").replace('$', "$$")
}

/// The time that a file in `folder` would get now, by the clock of its file system.
pub fn time_in(folder: &str) -> io::Result<SystemTime> {
    tempfile::tempfile_in(folder)?.metadata()?.modified()
}

/// An output that has been downloaded, and has yet to be put in place.
pub struct Staged {
    pub place: String,
    content: Content,
    /// What was there when the result was judged, unless it is a declared output.
    found: Option<Option<Stamp>>,
}

enum Content {
    File {
        file: File,
        /// Its name for now, on a file system whose files must have one.
        name: Option<TempPath>,
        /// The stored blob with the same bytes, if there is one.
        object: Option<Object>,
    },
    Symlink(String),
    Nothing,
}

/// Downloads what a step wrote. It is dated just before `judged`, when the check of its inputs began, so
/// an input that is edited after that check is newer, and Ninja's rules make the step stale again.
pub async fn download(
    client: &Client,
    terms: &Terms,
    effects: &Effects,
    judged: SystemTime,
) -> Result<Vec<Staged>, String> {
    let times = effects.observed.split(|&it| it == 0).filter_map(LeftTime::in_row);
    let times = Vec::from_iter(times);
    let rank = |place: &str| match times.iter().find(|it| it.0 == &place[1..]) {
        Some((_, LeftTime::Written { rank, .. })) => *rank,
        _ => 0,
    };
    let last_rank = effects.changes.iter().map(|it| rank(&it.0)).max().unwrap_or(0);
    let stage = async |index: usize| {
        let ((place, change), found) = (&effects.changes[index], effects.found[index]);
        let content = match change {
            Change::Folder => return Ok::<_, String>(None),
            Change::Removed => Content::Nothing,
            Change::Symlink(target) => Content::Symlink(terms.inward(target.clone())),
            Change::File { object, executable } => {
                let mode = effects.modes.iter().find(|it| it.0 == *place).map(|it| it.1);
                // The files keep the order in which they were written.
                let time = judged - Duration::from_nanos(u64::from(last_rank - rank(place)) + 1);
                let staging =
                    download_file(client, terms, place, (object, *executable), mode, time);
                let content = staging.await.map_err(|error| format!("{place}: {error}"))?;
                if let (Kind::Named, Content::File { file, .. }) = (terms.kind, &content) {
                    let (place, mut file) =
                        (place.clone(), file.try_clone().map_err(|it| it.to_string())?);
                    let check = spawn_blocking(move || accept::check_bytes(&place, &mut file));
                    check.await.map_err(|it| it.to_string())??;
                }
                content
            }
        };
        let found = (!terms.outputs.contains(place)).then_some(found);
        Ok(Some(Staged { place: place.clone(), content, found }))
    };
    let staged = try_join_all(Vec::from_iter((0..effects.changes.len()).map(stage))).await?;
    Ok(staged.into_iter().flatten().collect())
}

async fn download_file(
    client: &Client,
    terms: &Terms,
    place: &str,
    (object, executable): (&Object, bool),
    mode: Option<LeftMode>,
    time: SystemTime,
) -> io::Result<Content> {
    // A side file may be in a folder of its own, which is made only once the result is used.
    let folder = paths::ancestors(paths::parent(place)).find(|it| Path::new(it).is_dir());
    let (mut file, name) = create(folder.unwrap_or("/"), if executable { 0o777 } else { 0o666 })?;
    let mut is_rewritten = terms.mapping.is_some()
        && (terms.depfile.as_deref() == Some(place) || place.ends_with(".d"));
    if is_rewritten {
        let bytes = client.read(object).await.map_err(io::Error::other)?;
        file.write_all(&with_real_paths(bytes.into(), terms, as_in_make))?;
    } else if let Some((top, _)) = terms.mapping.clone().filter(|it| it.1 == sharing::PLACEHOLDER) {
        let mut bytes = Vec::from(client.read(object).await.map_err(io::Error::other)?);
        let write = move || {
            let is_changed = sharing::restore(&mut bytes, &top).map_err(io::Error::other)?;
            file.write_all(&bytes).map(|()| (file, is_changed))
        };
        (file, is_rewritten) = spawn_blocking(write).await??;
    } else {
        let mut pieces = client.store().stream(object, 0..u64::MAX);
        while let Some(piece) = pieces.try_next().await.map_err(io::Error::other)? {
            let write = move || kiln_files::write_with_holes(&mut file, &piece).map(|()| file);
            file = spawn_blocking(write).await??;
        }
    }
    // A program cannot be run while it is open for writing.
    let reader = File::open(by_descriptor(&file))?;
    kiln_files::close(file)?;
    reader.set_modified(time)?;
    if let Some(LeftMode { bits, is_exact }) = mode {
        // A compile has the usual umask, and not the user's.
        let bits = if is_exact { bits } else { bits & ModeTable::usual(true) };
        reader.set_permissions(Permissions::from_mode(bits))?;
    }
    Ok(Content::File { file: reader, name, object: (!is_rewritten).then(|| object.clone()) })
}

fn create(folder: &str, mode: u32) -> io::Result<(File, Option<TempPath>)> {
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    match rustix::fs::open(folder, flags, Mode::from_raw_mode(mode)) {
        Ok(file) => Ok((file.into(), None)),
        // NFS has no files without names.
        Err(Errno::OPNOTSUPP) => {
            let named =
                temporary().permissions(Permissions::from_mode(mode)).tempfile_in(folder)?;
            let (file, name) = named.into_parts();
            Ok((file, Some(name)))
        }
        Err(error) => Err(error.into()),
    }
}

fn temporary() -> tempfile::Builder<'static, 'static> {
    let mut builder = tempfile::Builder::new();
    builder.prefix(".kiln-");
    builder
}

fn by_descriptor(file: &File) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}

impl Staged {
    /// Whether it is a side file that another step, or the user, has written since the check.
    pub fn is_overtaken(&self) -> bool {
        self.found.is_some_and(|it| it != Stamp::at(&self.place))
    }

    pub fn set_modified(&self, time: SystemTime) -> io::Result<()> {
        let Content::File { file, .. } = &self.content else { return Ok(()) };
        file.set_modified(time)
    }

    /// Replaces what is at its place, in one step. Returns the new file's stamp, and its stored bytes.
    pub fn install(self) -> io::Result<Option<(Stamp, Option<Object>)>> {
        let put = |make: &dyn Fn(&Path) -> io::Result<()>| match make(self.place.as_ref()) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                let named = temporary().make_in(paths::parent(&self.place), make)?;
                Ok(named.persist(&self.place).map_err(|it| it.error)?)
            }
            made => made,
        };
        fs::create_dir_all(paths::parent(&self.place))?;
        match &self.content {
            Content::Nothing => fs::remove_file(&self.place).map(|()| None),
            Content::Symlink(target) => put(&|path| symlink(target, path)).map(|()| None),
            Content::File { file, name, object } => {
                let from = by_descriptor(file);
                match name {
                    Some(name) => fs::rename(name, &self.place)?,
                    None => put(&|to| {
                        Ok(rustix::fs::linkat(CWD, &from, CWD, to, AtFlags::SYMLINK_FOLLOW)?)
                    })?,
                }
                let stamp = Stamp::of(&rustix::fs::fstat(file)?);
                Ok(Some((stamp, object.clone())))
            }
        }
    }
}
