//! Stores the image and the folders that steps are shown.

use std::{collections::BTreeMap, fs, os::unix::fs::MetadataExt, path::Path, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use kiln_client::Client;
use kiln_files::{IGNORE_FILE, LocalFiles, LocalPath};
use kiln_objects::Progress;
use kiln_types::{Handle, Item, Object, ObjectKind, TreeEntry};

use super::{Shown, Withheld};
use crate::{
    environment::SEARCH_MARKER,
    error::{At, Error, Result, from_cluster},
    paths,
};

const UPLOADS_AT_ONCE: usize = 16;
/// This is shown as an empty folder, so that a step's failed lookup says what it wanted there.
const ADD_ONS: &str = "/opt";
/// No result that counts has seen this name, since listing its folder disproves the guess.
const UNSENT: &str = ".kiln-unsent";

/// `image` is a handle or a folder. Without one, this machine is captured.
pub async fn store_image(
    client: &Client,
    image: Option<&str>,
    progress: impl Fn(u64),
) -> Result<Object> {
    let progress = |it: Progress| progress(it.read_bytes);
    let object = match image.map(|it| it.parse::<Handle>().or(Err(it))) {
        None => client.capture_image(progress).await?.object,
        Some(Ok(handle)) => client.resolve(handle).await?,
        Some(Err(path)) => client.put_image(path.as_ref(), progress).await?.object,
    };
    let is_folder = object.handle.kind == ObjectKind::Tree;
    is_folder.then_some(object).ok_or(Error::Refused("an image must be a folder or a tree".into()))
}

impl Shown {
    /// Returns the image, and each folder with its place.
    pub async fn send(
        self: &Arc<Self>,
        client: &Client,
        image: impl Future<Output = Result<Object>>,
    ) -> Result<(Object, Vec<(String, Object)>)> {
        let empty = [SEARCH_MARKER].into_iter().chain(self.has_own_image.then_some(ADD_ONS));
        let send_folders = stream::iter(&self.choice.folders)
            .map(async |place| Ok((place.clone(), self.send_folder(client, place).await?)))
            .buffer_unordered(UPLOADS_AT_ONCE)
            .try_collect::<BTreeMap<_, _>>();
        let send_loose = stream::iter(&self.choice.loose)
            .map(async |place| Ok((paths::split(place), send_loose(client, place).await?)))
            .buffered(UPLOADS_AT_ONCE)
            .try_collect::<Vec<_>>();
        let (image, mut folders, loose, nothing) =
            tokio::try_join!(image, send_folders, send_loose, put_tree(client, BTreeMap::new()))?;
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
        for place in empty.filter(|it| !self.choice.has(it)) {
            folders.insert(place.into(), nothing.clone());
        }
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for ((folder, name), item) in loose {
            groups.entry(folder).or_default().push((name.to_owned(), item));
        }
        for (folder, entries) in groups {
            let mut all = entries_in_image(client, &image, folder).await?;
            all.extend(entries);
            folders.insert(folder.into(), put_tree(client, all).await?);
        }
        Ok((folders.remove("/").unwrap_or(image), folders.into_iter().collect()))
    }

    async fn send_folder(self: &Arc<Self>, client: &Client, place: &str) -> Result<Object> {
        let Ok(stat) = rustix::fs::stat(place) else {
            return put_tree(client, BTreeMap::new()).await;
        };
        self.scanned.add_folder(place, stat);
        let (mut local, shown) = (client.local_path(place.as_ref()), self.clone());
        // The rules of a source folder are not meant for a build folder inside it.
        local.honours_ignore_files =
            place != self.build_folder || local.path.join(IGNORE_FILE).exists();
        // A scan replaces its index, so that of the whole folder is kept apart.
        if self.expected.is_some() {
            local.index_prefix.iter_mut().for_each(|it| it.as_mut_os_string().push("part-"));
        }
        local.filter = Some(Arc::new(move |path: &Path, stat: &_, is_ignored| {
            path.to_str().is_some_and(|it| shown.takes(it, stat, is_ignored))
        }));
        put(client, local).await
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

async fn put_tree(client: &Client, entries: BTreeMap<String, Item>) -> Result<Object> {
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
