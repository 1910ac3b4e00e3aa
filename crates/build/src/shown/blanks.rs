//! Completes the folders that steps list, with a blank in place of each thing that is not sent.
//!
//! A listing that lacks a name can change a result, but Python lists its script's folder only to
//! find modules. A blank tells the two apart: it is an empty folder, or a file of as many zeros as
//! the real one has bytes. A step that leaves it alone has seen just what it would see here.

use std::{collections::BTreeMap, fs, os::unix::fs::MetadataExt};

use futures::{StreamExt, TryStreamExt, stream};
use kiln_client::Client;
use kiln_format::hard_links::TABLE;
use kiln_types::{Item, Object};

use super::{
    Shown, Withheld,
    choose::is_broad,
    is_system,
    send::{UPLOADS_AT_ONCE, put_tree},
};
use crate::{
    disk::nanoseconds,
    error::{Result, from_cluster},
    fetch, paths,
};

/// A larger file gets no blank, so a step that lists its folder runs on this machine.
const MAX_BLANK_BYTES: u64 = 16 << 20;

/// By their places.
pub type Blanks = BTreeMap<String, Item>;

impl Shown {
    /// Whether blanks could complete a folder that has none yet. The names in a home folder and the
    /// like are never sent.
    pub fn could_complete(&self, folder: &str) -> bool {
        let is_projects = || self.leads_to_sent(folder) && !is_broad(folder) && !is_system(folder);
        !self.listed.contains(folder)
            && self.blank_at(folder).is_none()
            && (self.choice.has(folder) || is_projects())
    }

    /// The blank that is at `place`, or above it.
    pub fn blank_at<'a>(&self, place: &'a str) -> Option<&'a str> {
        let blanks = self.blanks.read();
        paths::ancestors(place).find(|it| blanks.contains(*it))
    }

    /// To be called once the folders have been scanned.
    pub(super) async fn send_blanks(&self, client: &Client) -> Result<Blanks> {
        let (mut shapes, mut blanks) = (BTreeMap::<_, Vec<_>>::new(), Blanks::new());
        for place in self.left_out_of_listings() {
            let Ok(metadata) = fs::symlink_metadata(&place) else { continue };
            let len_bytes = metadata.is_file().then_some(metadata.len());
            if metadata.is_dir() || len_bytes.is_some_and(|it| it <= MAX_BLANK_BYTES) {
                let time_ns = nanoseconds(metadata.mtime(), metadata.mtime_nsec());
                self.times_ns.lock().insert(place.clone(), time_ns);
                shapes.entry((len_bytes, metadata.mode() & 0o100 != 0)).or_default().push(place);
            }
        }
        let mut stored = stream::iter(shapes)
            .map(async |(shape, places)| put_blank(client, shape).await.map(|it| (it, places)))
            .buffer_unordered(UPLOADS_AT_ONCE);
        while let Some((item, places)) = stored.try_next().await? {
            blanks.extend(places.into_iter().map(|it| (it, item.clone())));
        }
        self.blanks.write().extend(blanks.keys().cloned());
        Ok(blanks)
    }

    fn left_out_of_listings(&self) -> Vec<String> {
        let withheld = self.withheld.read();
        let is_in_view = |folder: &&String| {
            (self.choice.has(folder) || self.leads_to_sent(folder))
                && !paths::ancestors(folder).any(|it| withheld.contains_key(it))
        };
        let is_left_out = |place: &String| match withheld.get(place) {
            _ if self.leads_to_sent(place) => false,
            Some(&why) => why != Withheld::Unexpected,
            None => !self.choice.has(place),
        };
        let entries = self.listed.iter().filter(is_in_view).flat_map(fs::read_dir).flatten();
        let places = entries.filter_map(|it| it.ok()?.path().into_os_string().into_string().ok());
        places.filter(is_left_out).collect()
    }
}

/// A folder has no length.
async fn put_blank(client: &Client, (len_bytes, executable): (Option<u64>, bool)) -> Result<Item> {
    let Some(len_bytes) = len_bytes else {
        return put_tree(client, BTreeMap::new()).await.map(Item::Folder);
    };
    let store = client.store().labelled("a build's blanks");
    let stored = store.put_bytes(vec![0; len_bytes as usize].into()).await;
    Ok(Item::File { object: stored.map_err(from_cluster)?.object, executable })
}

/// Adds items to a tree, each at its path from there.
pub async fn graft(client: &Client, tree: &Object, items: Vec<(&str, &Item)>) -> Result<Object> {
    let table = client.store().lookup(tree, TABLE).await.map_err(from_cluster)?;
    let entries = fetch::list(client, tree).await?.into_iter().chain(table);
    let mut entries = BTreeMap::from_iter(entries.map(|it| (it.name, it.item)));
    let mut deeper = BTreeMap::<_, Vec<_>>::new();
    for (path, item) in items {
        match path.split_once('/') {
            Some((name, rest)) => deeper.entry(name).or_default().push((rest, item)),
            None => _ = entries.insert(path.into(), item.clone()),
        }
    }
    for (name, items) in deeper {
        if let Some(Item::Folder(inner)) = entries.get_mut(name) {
            *inner = Box::pin(graft(client, inner, items)).await?;
        }
    }
    put_tree(client, entries).await
}
