//! Flattens an OCI archive, or the output of `docker save`, into a folder.
//!
//! The archive is not trusted. So its layers are applied to a `tree` in memory, whose files wait on
//! disk under numbers, and no path that the archive gives is ever resolved by this machine.
//! `archive` finds the layers, and `stream` decompresses them within bounds. `sparse` expands files
//! that have holes.

mod archive;
mod records;
mod sparse;
mod stream;
mod tree;

use std::{
    fs::{self, File},
    io::{self, Read},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use tar::EntryType;
use tempfile::TempDir;

use self::{
    archive::Archive,
    records::Description,
    sparse::Sparse,
    stream::{Budget, Hashed, decompressed, for_each_entry},
    tree::{Leaf, Tree, set_time},
};

/// Bounds on an archive, which may be far larger once it is decompressed.
#[derive(Clone, Copy, Debug)]
pub struct ImportLimits {
    /// All that is read, decompressed or written, including files that later layers remove. A hard
    /// link counts as a copy, since whatever stores the image reads it as one.
    pub bytes: u64,
    /// The names in the archive and in all of its layers. Each takes about 200 bytes of memory.
    pub names: u64,
}

impl Default for ImportLimits {
    fn default() -> Self {
        Self { bytes: 256 << 30, names: 5_000_000 }
    }
}

/// Why an archive was not imported.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum ImportError {
    #[error("it is not a usable container image: {0}")]
    Invalid(String),
    #[error("it could not be unpacked: {0}")]
    Io(#[from] io::Error),
}

/// A flattened image. Its folder is removed when this is dropped.
#[derive(Debug)]
pub struct Imported {
    folder: TempDir,
    /// The variables that the image asks for, each as `NAME=VALUE`.
    pub env: Vec<String>,
    /// How many entries no tree could hold: devices, FIFOs, and those that are not in UTF-8.
    pub left_out: u64,
}

impl Imported {
    /// The image's root. Its files have their times, executable bits and hard links, but no owners
    /// or other modes. Its symlinks may be absolute, so they must not be followed.
    pub fn root(&self) -> PathBuf {
        self.folder.path().join("root")
    }
}

/// Flattens the archive's image for this machine's architecture, into a new folder in `scratch`.
pub fn import(
    archive: File,
    scratch: &Path,
    limits: ImportLimits,
) -> Result<Imported, ImportError> {
    let private = fs::Permissions::from_mode(0o700);
    let folder =
        tempfile::Builder::new().prefix("image-").permissions(private).tempdir_in(scratch)?;
    let budget = Budget::new(limits);
    let archive = Archive::open(archive, folder.path(), &budget)?;
    let image = archive.image()?;
    let spool = tempfile::tempdir_in(&folder)?;
    let mut flattener = Flattener {
        tree: Tree::new(&budget),
        budget: &budget,
        spool: spool.path(),
        files: 0,
        left_out: 0,
    };
    for (name, digest) in &image.layers {
        let stored = archive.read(name)?;
        // A layer may be listed many times, and be padded with what decompresses to nothing.
        budget.spend_bytes(stored.limit())?;
        let mut layer = Hashed::new(decompressed(stored)?);
        flattener.tree.begin_layer();
        for_each_entry(&mut layer, &budget, |entry, it| flattener.apply(entry, &it))?;
        budget.copy(&mut layer, &mut io::sink())?;
        if layer.digest() != *digest {
            return Err(invalid(format_args!("the layer {name:?} does not match its digest")));
        }
    }
    let imported = Imported { folder, env: image.env, left_out: flattener.left_out };
    flattener.tree.write(&imported.root())?;
    Ok(imported)
}

struct Flattener<'a> {
    tree: Tree<'a>,
    budget: &'a Budget,
    /// Where files wait, each under its number.
    spool: &'a Path,
    files: u64,
    left_out: u64,
}

impl Flattener<'_> {
    fn apply(
        &mut self,
        entry: &mut tar::Entry<impl Read>,
        described: &Description,
    ) -> Result<(), ImportError> {
        let kind = entry.header().entry_type();
        let text = |bytes: &[u8]| str::from_utf8(bytes).ok().map(str::to_owned);
        let target = text(described.target.as_deref().unwrap_or_default());
        let is_file =
            matches!(kind, EntryType::Regular | EntryType::Continuous | EntryType::GNUSparse);
        let sparse = if is_file { Sparse::of(&described.records)? } else { None };
        let real_name = sparse.as_ref().and_then(|it| it.name.as_deref());
        let path = text(real_name.unwrap_or(&described.path));
        let (Some(path), Some(target)) = (path, target) else {
            self.left_out += 1;
            return Ok(());
        };
        if kind == EntryType::XGlobalHeader || self.tree.apply_whiteout(&path)? {
            return Ok(());
        }
        let time_s = described.time_s(entry.header())?;
        let leaf = match kind {
            EntryType::Directory => return self.tree.make_folder(&path, time_s),
            // The oldest archives have no type for a folder.
            _ if is_file && path.ends_with('/') => return self.tree.make_folder(&path, time_s),
            _ if is_file => Some(Leaf::File(self.spool(entry, sparse, time_s)?)),
            EntryType::Symlink => Some(Leaf::Symlink(target, time_s)),
            EntryType::Link => self.link(&target)?,
            _ => None,
        };
        self.left_out += u64::from(leaf.is_none());
        self.tree.set(&path, leaf)
    }

    fn link(&self, target: &str) -> Result<Option<Leaf>, ImportError> {
        let leaf = self.tree.leaf(target)?;
        if let Some(Leaf::File(spooled)) = &leaf {
            self.budget.spend_bytes(fs::metadata(spooled)?.len())?;
        }
        Ok(leaf)
    }

    fn spool(
        &mut self,
        entry: &mut tar::Entry<impl Read>,
        sparse: Option<Sparse>,
        time_s: i64,
    ) -> io::Result<PathBuf> {
        self.files += 1;
        let path = self.spool.join(self.files.to_string());
        let mut file = File::create_new(&path)?;
        match sparse {
            Some(sparse) => sparse.expand(&mut *entry, &file, self.budget)?,
            None => self.budget.copy(entry, &mut file)?,
        }
        let is_executable = entry.header().mode()? & 0o111 != 0;
        file.set_permissions(fs::Permissions::from_mode(if is_executable {
            0o755
        } else {
            0o644
        }))?;
        set_time(&path, time_s)?;
        Ok(path)
    }
}

fn invalid(why: impl ToString) -> ImportError {
    ImportError::Invalid(why.to_string())
}
