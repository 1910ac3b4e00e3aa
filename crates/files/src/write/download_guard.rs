//! Keeps a download from destroying a file that nobody has looked at.
//!
//! `kiln get` and `kiln exec -o` write into any folder, which has no mark. So their receipts are kept
//! elsewhere, in one file for each target. A [`Guard`] saves whatever is replaced and has no receipt.
//! A lost receipt therefore costs a needless copy or a refusal, and never the user's file.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    fs::{DirBuilder, File},
    io::{self, Read},
    os::unix::fs::{DirBuilderExt, FileExt},
    path::{Path, PathBuf},
};

use super::{
    change::{Change, Content, Found, Refusal, stat_at},
    guard::{Guard, Save},
    mark::{Receipt, short_hash},
    originals::real,
    staging::Site,
};
use crate::{folder::file_type, local::delete_unused};

/// A target's receipts take at most 16 MiB. The oldest are forgotten.
const MAX_RECEIPTS: usize = 1 << 20;
/// One in this many new targets looks for the receipts of those that are no longer used.
const SWEEP_PERIOD: u32 = 256;

/// The hash of a path, and its [`Receipt::file`].
type Row = [u64; 2];

/// Judges each file that a download displaces without having been shown it.
pub struct DownloadGuard {
    pub(super) guard: Guard,
    receipts_folder: Option<PathBuf>,
    /// What the download brings.
    arrivals: Vec<Row>,
}

impl DownloadGuard {
    /// Without a `receipts_folder`, what earlier downloads wrote is saved too.
    pub fn new(save: Save, receipts_folder: Option<PathBuf>) -> Self {
        Self { guard: Guard::new(save), receipts_folder, arrivals: Vec::new() }
    }

    /// Finds out what may go unsaved at these paths: what an earlier download left, what is to come,
    /// and an empty file.
    pub(super) fn expect<'a>(
        &mut self,
        site: &Site,
        arrivals: impl IntoIterator<Item = (&'a Path, &'a Content)>,
    ) {
        let empty = kiln_format::blob_handle(&[]).map_or(Content::Nothing, Content::File);
        let mut tops = HashMap::new();
        for (path, left) in arrivals {
            let Some(receipt) = Receipt::of(path, left) else { continue };
            let key = short_hash(path.as_os_str().as_encoded_bytes());
            tops.insert(key, receipt.top);
            self.arrivals.push([key, receipt.file]);
            self.guard.receipts.extend(Receipt::of(path, &empty).into_iter().chain([receipt]));
        }
        let read = |path| {
            let file = File::open(path)?;
            file.lock_shared().and_then(|()| rows_in(&file))
        };
        let rows = self.receipts_path(site).and_then(|it| read(it).ok()).unwrap_or_default();
        let earlier = |[key, file]: Row| Some(Receipt { top: *tops.get(&key)?, file });
        self.guard.receipts.extend(rows.into_iter().filter_map(earlier));
    }

    /// Whether nothing would be lost with this content, at a path that was given to [`Self::expect`].
    pub(super) fn is_spare(&self, path: &Path, content: &Content) -> bool {
        Receipt::of(path, content).is_some_and(|it| self.guard.receipts.contains(&it))
    }

    /// Makes the changes. All that one displaces as [`Found::AnyFile`] is spare, or has been saved.
    pub(super) fn apply(
        &mut self,
        site: &Site,
        changes: &BTreeMap<PathBuf, Change>,
    ) -> Result<(), Refusal> {
        let is_blind = |it: &Change| it.found == Found::AnyFile && it.staged.is_some();
        for (path, _) in changes.iter().filter(|it| is_blind(it.1)) {
            // A folder is never replaced.
            if stat_at(&site.target, path)?.is_some_and(|it| !file_type(&it).is_dir()) {
                self.guard.release(site, path, path)?;
            }
        }
        let applied = site.apply(changes)?;
        // The user may have saved a file between its check and its move.
        let mut displaced = applied.displaced().filter(|it| is_blind(&changes[it.0]));
        let released = displaced.try_for_each(|(path, now)| self.guard.release(site, path, now));
        released.inspect_err(|_| _ = site.undo(&applied))?;
        if let Err(error) = self.record(site) {
            tracing::debug!(%error, "cannot keep the receipts of a download");
        }
        Ok(())
    }

    fn record(&self, site: &Site) -> io::Result<()> {
        let Some((folder, path)) = self.receipts_folder.as_ref().zip(self.receipts_path(site))
        else {
            return Ok(());
        };
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.lock()?;
        let mut rows = rows_in(&file)?;
        let is_new = rows.is_empty();
        let keys = HashSet::<u64>::from_iter(self.arrivals.iter().map(|it| it[0]));
        rows.retain(|it| !keys.contains(&it[0]));
        rows.extend(&self.arrivals);
        let numbers = rows[rows.len().saturating_sub(MAX_RECEIPTS)..].as_flattened();
        let bytes = Vec::from_iter(numbers.iter().flat_map(|it| it.to_le_bytes()));
        file.write_all_at(&bytes, 0)?;
        file.set_len(bytes.len() as u64)?;
        if is_new && rand::random_ratio(1, SWEEP_PERIOD) { delete_unused(folder) } else { Ok(()) }
    }

    /// `None` if this download has no use for receipts.
    fn receipts_path(&self, site: &Site) -> Option<PathBuf> {
        let folder = self.receipts_folder.as_ref().filter(|_| !self.arrivals.is_empty())?;
        let name = blake3::hash(real(&site.path).as_os_str().as_encoded_bytes()).to_hex();
        Some(folder.join(name.as_str()))
    }
}

fn rows_in(mut file: &File) -> io::Result<Vec<Row>> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    let (numbers, _) = bytes.as_chunks();
    Ok(numbers.as_chunks().0.iter().map(|it| it.map(u64::from_le_bytes)).collect())
}
