//! Stores the image and the folders that steps are shown.

use std::{collections::BTreeMap, fs, os::unix::fs::MetadataExt, path::Path, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use kiln_client::Client;
use kiln_driver::Inputs;
use kiln_files::{IGNORE_FILE, LocalFiles, LocalPath, ModeTable};
use kiln_format::{
    hard_links::{TABLE, Table, add_file},
    modes,
    times::row,
};
use kiln_objects::Progress;
use kiln_types::{Handle, Item, NATIVE_LABEL, Object, ObjectKind, TreeEntry};
use rustix::fs::{FileType, Stat};

use super::{
    Shown, Withheld,
    blanks::{Blanks, graft},
};
use crate::{
    disk::{modified_ns, nanoseconds},
    error::{At, Error, Result, from_cluster},
    paths::{self, Mapping},
    stale::LinkedFile,
};

pub(super) const UPLOADS_AT_ONCE: usize = 16;
/// No result that counts has seen this name, since listing its folder disproves the guess.
const UNSENT: &str = ".kiln-unsent";
const NOT_NATIVE: &str = "no node or pool of this cluster runs native programs; \
    start one that does with `kiln cluster up --native`, or ask its operator";

/// `image` is a handle or a folder. Without one, this machine is captured.
pub async fn store_image(
    client: &Client,
    image: Option<&str>,
    progress: impl Fn(u64),
) -> Result<Object> {
    let progress = |it: Progress| progress(it.read_bytes);
    let object = match image.map(|it| it.parse::<Handle>().or(Err(it))) {
        None if lacks_native_nodes(client).await => return Err(Error::Refused(NOT_NATIVE.into())),
        None => client.capture_image(progress).await?.object,
        Some(Ok(handle)) => client.resolve(handle).await?,
        Some(Err(path)) => client.put_image(path.as_ref(), progress).await?.object,
    };
    let is_folder = object.handle.kind == ObjectKind::Tree;
    is_folder.then_some(object).ok_or(Error::Refused("an image must be a folder or a tree".into()))
}

/// A capture takes minutes, and the job would be refused only then.
async fn lacks_native_nodes(client: &Client) -> bool {
    client.status().await.is_ok_and(|status| {
        let pools = status.pools.iter().map(|it| &it.labels);
        !status.nodes.iter().map(|it| &it.labels).chain(pools).any(|it| it.contains(NATIVE_LABEL))
            && status.nodes.iter().all(|it| it.wire_version.is_some())
    })
}

impl Shown {
    pub async fn send(
        self: &Arc<Self>,
        client: &Client,
        image: impl Future<Output = Result<Object>>,
        mapping: &Mapping,
    ) -> Result<Inputs> {
        let send_folders = stream::iter(&self.choice.folders)
            .map(async |place| Ok((place.clone(), self.send_folder(client, place, mapping).await?)))
            .buffer_unordered(UPLOADS_AT_ONCE)
            .try_collect::<BTreeMap<_, _>>();
        let send_loose = stream::iter(&self.choice.loose)
            .map(async |place| Ok((paths::split(place), send_loose(client, place).await?)))
            .buffered(UPLOADS_AT_ONCE)
            .try_collect::<Vec<_>>();
        let (image, mut folders, loose, nothing) =
            tokio::try_join!(image, send_folders, send_loose, put_tree(client, BTreeMap::new()))?;
        let blanks = self.send_blanks(client).await?;
        let loose = loose.into_iter().chain(self.add_blanks(client, &blanks, &mut folders).await?);
        // Which of a step's trees are equal is part of its key, so a guess must not make any so.
        for (place, tree) in folders.iter_mut().filter(|it| it.1.handle == nothing.handle) {
            if self
                .withheld
                .read()
                .iter()
                .any(|it| *it.1 == Withheld::Unexpected && paths::parent(it.0) == place)
            {
                *tree = put_tree(client, [(UNSENT.into(), Item::Symlink(place.clone()))].into())
                    .await?;
            }
        }
        folders.extend(self.stand_ins().map(|it| (it, nothing.clone())));
        let links = self.home_links();
        let links =
            links.iter().map(|it| (paths::split(&it.0), Item::Symlink(mapping.outward(it.1))));
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for ((folder, name), item) in loose.chain(links) {
            groups.entry(folder).or_default().push((name.to_owned(), item));
        }
        for (folder, entries) in groups {
            let mut all = entries_in_image(client, &image, folder).await?;
            all.extend(entries);
            folders.insert(folder.into(), put_tree(client, all).await?);
        }
        let table = self.links_between(mapping);
        if !table.is_empty() {
            folders.insert(format!("/{TABLE}"), put_tree(client, table).await?);
        }
        let image = folders.remove("/").unwrap_or(image);
        let mut folders =
            BTreeMap::from_iter(folders.into_iter().map(|it| (mapping.outward(&it.0), it.1)));
        let (times, modes) =
            tokio::try_join!(self.send_times(client, mapping), self.send_modes(client, mapping))?;
        folders.insert(format!("/{}", modes::TABLE), modes);
        Ok(Inputs { image, folders: folders.into_iter().collect(), times })
    }

    /// Puts blanks in the trees of the folders that are sent. Returns the others, with their folders
    /// and names.
    async fn add_blanks<'a>(
        &self,
        client: &Client,
        blanks: &'a Blanks,
        trees: &mut BTreeMap<String, Object>,
    ) -> Result<Vec<((&'a str, &'a str), Item)>> {
        let (mut inner, mut loose) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (place, item) in blanks {
            match paths::ancestors(place).find(|it| trees.contains_key(*it)) {
                Some(top) => {
                    let path = place[top.len()..].trim_start_matches('/');
                    inner.entry(top).or_default().push((path, item));
                }
                None => loose.push((paths::split(place), item.clone())),
            }
        }
        for (top, tree) in trees {
            if let Some(items) = inner.remove(&**top) {
                *tree = graft(client, tree, items).await?;
            }
        }
        Ok(loose)
    }

    /// The rows for the files that have names in several trees, none of which can say so.
    fn links_between(&self, mapping: &Mapping) -> BTreeMap<String, Item> {
        let mut files = BTreeMap::<_, BTreeMap<_, _>>::new();
        let scanned = self.scanned.linked.lock();
        for place in scanned.iter().chain(&self.choice.loose) {
            let Some(file) = LinkedFile::at(place) else { continue };
            let tree = paths::ancestors(place).find(|it| self.choice.folders.contains(*it));
            files.entry(file).or_default().insert(mapping.outward(place), tree.unwrap_or(place));
        }
        let mut table = Table::new();
        for names in files.values().filter(|it| it.values().min() != it.values().max()) {
            add_file(&mut table, names.keys().map(|it| &it[1..]));
        }
        table.into_iter().map(|(name, to)| (name, Item::Symlink(to))).collect()
    }

    /// Stores the times of the files that were sent, if a step is to see those.
    async fn send_times(&self, client: &Client, mapping: &Mapping) -> Result<Option<Object>> {
        if self.timed.is_empty() {
            return Ok(None);
        }
        let scanned = std::mem::take(&mut *self.times_ns.lock());
        // Kiln's own files keep changing the build folder's.
        let tops = self.choice.folders.iter().filter(|it| **it != self.build_folder);
        let tops =
            tops.chain(&self.choice.loose).filter_map(|it| Some((it.clone(), modified_ns(it)?)));
        let rows = scanned.into_iter().chain(tops).map(|(place, time_ns)| {
            let TreeEntry { name, item } = row(mapping.key(&place), time_ns.into());
            (name, item)
        });
        put_tree(client, rows.collect()).await.map(Some)
    }

    async fn send_modes(&self, client: &Client, mapping: &Mapping) -> Result<Object> {
        for place in &self.choice.loose {
            rustix::fs::lstat(place).iter().for_each(|it| self.note_mode(place, it, mapping));
        }
        let rows = self.mode_table.lock().rows().into_iter().map(|it| (it.name, it.item)).collect();
        put_tree(client, rows).await
    }

    fn note_mode(&self, place: &str, stat: &Stat, mapping: &Mapping) {
        if !ModeTable::is_usual(stat.st_mode) {
            self.mode_table.lock().insert(mapping.key(place), stat.st_mode);
        }
    }

    async fn send_folder(
        self: &Arc<Self>,
        client: &Client,
        place: &str,
        mapping: &Mapping,
    ) -> Result<Object> {
        let Ok(stat) = rustix::fs::stat(place) else {
            return put_tree(client, BTreeMap::new()).await;
        };
        self.scanned.add_folder(place);
        self.note_mode(place, &stat, mapping);
        let (shown, mapping) = (self.clone(), mapping.clone());
        let note = move |place: &str, stat: &Stat| {
            shown.note_mode(place, stat, &mapping);
            if !shown.timed.is_empty() {
                let time_ns = nanoseconds(stat.st_mtime, stat.st_mtime_nsec as i64);
                shown.times_ns.lock().insert(place.into(), time_ns);
            }
            if stat.st_nlink > 1 && FileType::from_raw_mode(stat.st_mode).is_file() {
                shown.scanned.linked.lock().push(place.into());
            }
        };
        let mut local = self.filtered(client.local_path(place.as_ref()), note);
        // A scan replaces its index, so that of the whole folder is kept apart.
        if self.expected.is_some() {
            local.index_prefix.iter_mut().for_each(|it| it.as_mut_os_string().push("part-"));
        }
        put(client, local).await
    }

    /// Has a scan of a folder leave out what is withheld, and `note` all else.
    pub(super) fn filtered(
        self: &Arc<Self>,
        mut local: LocalPath,
        note: impl Fn(&str, &Stat) + Send + Sync + 'static,
    ) -> LocalPath {
        // The rules of a source folder are not meant for a build folder inside it.
        local.honours_ignore_files =
            local.path != Path::new(&self.build_folder) || local.path.join(IGNORE_FILE).exists();
        let shown = self.clone();
        local.filter = Some(Arc::new(move |path: &Path, stat: &Stat, is_ignored| {
            let taken = path.to_str().filter(|it| shown.takes(it, stat, is_ignored));
            taken.inspect(|place| note(place, stat)).is_some()
        }));
        local
    }
}

async fn put(client: &Client, local: LocalPath) -> Result<Object> {
    let store = client.store().labelled(&local.path.to_string_lossy());
    Ok(LocalFiles::new(&store).put_path(local, |_| ()).await.map_err(from_cluster)?.object)
}

async fn send_loose(client: &Client, place: &str) -> Result<Item> {
    if let Ok(target) = fs::read_link(place) {
        return Ok(Item::Symlink(target.to_string_lossy().into()));
    }
    let executable = fs::metadata(place).at(place)?.mode() & 0o100 != 0;
    Ok(Item::File { object: put(client, client.local_path(place.as_ref())).await?, executable })
}

pub(super) async fn put_tree(client: &Client, entries: BTreeMap<String, Item>) -> Result<Object> {
    let entries = entries.into_iter().map(|(name, item)| TreeEntry { name, item }).collect();
    let store = client.store().labelled("a build's single files");
    Ok(store.put_tree(entries).await.map_err(from_cluster)?.object)
}

async fn entries_in_image(
    client: &Client,
    image: &Object,
    folder: &str,
) -> Result<BTreeMap<String, Item>> {
    let item = match &folder[1..] {
        "" => Some(image.clone().into()),
        path => client.store().lookup(image, path).await.map_err(from_cluster)?.map(|it| it.item),
    };
    let Some(Item::Folder(tree)) = item else { return Ok(BTreeMap::new()) };
    let entries = crate::fetch::list(client, &tree).await?;
    Ok(entries.into_iter().map(|it| (it.name, it.item)).collect())
}
