//! Stores all that a workload's jobs refer to: objects, plans that go by handle, and the module.
//! It only writes, so it warms no cache.

use std::{collections::HashMap, str::FromStr, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use indexmap::IndexSet;
use kiln_client::{Blob, Client, Tree};
use kiln_replay_plan::{Inputs, MAX_LISTED_INPUTS, input_name};
use kiln_store::Stored;
use kiln_types::{Object, ObjectKind, TreeEntry};

use crate::{
    Error, memo,
    recipe::Recipe,
    task::{Input, Task},
    workload::{Content, Workload},
};

const MODULE: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/replay.wasm"));
const PUTS_AT_ONCE: usize = 6;
/// A put of less than this mostly waits for round trips, so far more of them can be under way.
const SMALL_BYTES: u64 = 1 << 20;
const SMALL_PUTS_AT_ONCE: usize = 96;
/// As long as a put pins what it stores. Nothing else keeps a late job's inputs until its submit.
const PIN_FOR: Duration = Duration::from_secs(24 * 3600);

/// A workload's data, stored.
pub struct Ingested {
    pub module: Blob,
    pub sent_bytes: u64,
    objects: HashMap<Input, Object>,
    /// For roots that have too many inputs to list.
    folders: HashMap<Vec<Input>, Tree>,
}

impl Ingested {
    pub async fn put(client: &Client, workload: &Workload) -> Result<Self, Error> {
        let Stored { object, sent_bytes, .. } =
            client.store().put_bytes(Bytes::from(MODULE)).await?;
        let mut ingested = Self {
            module: object.try_into()?,
            sent_bytes,
            objects: HashMap::new(),
            folders: HashMap::new(),
        };

        let roots = || workload.jobs.iter().map(|job| &job.root);
        let objects = |are_original| {
            let chosen =
                workload.objects.iter().filter(move |it| it.1.is_original() == are_original);
            chosen.map(|(id, _)| Input::Object(id.clone()))
        };
        let rests = roots().flat_map(|root| &root.inputs).filter(|it| matches!(it, Input::Rest(_)));
        let first: IndexSet<_> = objects(true).chain(rests.cloned()).collect();
        ingested.put_all(client, workload, first).await?;
        // Edited objects come second, to find most of their chunks stored already.
        ingested.put_all(client, workload, objects(false)).await?;
        for root in roots().filter(|root| root.inputs.len() > MAX_LISTED_INPUTS) {
            ingested.put_folder(client, &root.inputs).await?;
        }
        Ok(ingested)
    }

    /// The arguments' handles, for the root of one of the workload's jobs.
    pub fn inputs_of(&self, root: &Task) -> Result<Inputs<Blob, Tree>, Error> {
        if root.inputs.len() > MAX_LISTED_INPUTS {
            return Ok(Inputs::Folder(self.folders[&root.inputs].clone()));
        }
        let typed = |input| {
            let object = self.objects[input].clone();
            Ok(match object.handle.kind {
                ObjectKind::Blob => kiln_replay_plan::Input::Blob(object.try_into()?),
                ObjectKind::Tree => kiln_replay_plan::Input::Tree(object.try_into()?),
            })
        };
        root.inputs.iter().map(typed).collect::<Result<_, _>>().map(Inputs::Listed)
    }

    async fn put_all(
        &mut self,
        client: &Client,
        workload: &Workload,
        inputs: impl IntoIterator<Item = Input>,
    ) -> Result<(), Error> {
        let put = async |input| {
            let stored = match &input {
                Input::Object(id) => match &workload.objects[id] {
                    Content::Blob(recipe) => put_blob(client, recipe).await?,
                    Content::Tree(tree) => client.store().put_items(tree.pieces(), |_| ()).await?,
                },
                Input::Rest(rest) => client.store().put_bytes(rest.bytes.clone()).await?,
            };
            Ok::<_, Error>((input, stored))
        };
        let (small, large): (Vec<_>, _) = inputs.into_iter().partition(|input| match input {
            Input::Object(id) => {
                matches!(&workload.objects[id], Content::Blob(it) if it.len_bytes < SMALL_BYTES)
            }
            Input::Rest(rest) => (rest.bytes.len() as u64) < SMALL_BYTES,
        });
        let mut puts = stream::select(
            stream::iter(small).map(put).buffer_unordered(SMALL_PUTS_AT_ONCE),
            stream::iter(large).map(put).buffer_unordered(PUTS_AT_ONCE),
        );
        while let Some((input, Stored { object, sent_bytes, .. })) = puts.try_next().await? {
            self.sent_bytes += sent_bytes;
            self.objects.insert(input, object);
        }
        Ok(())
    }

    async fn put_folder(&mut self, client: &Client, inputs: &[Input]) -> Result<(), Error> {
        if self.folders.contains_key(inputs) {
            return Ok(());
        }
        let entry = |(place, input)| TreeEntry {
            name: input_name(place),
            item: self.objects[input].clone().into(),
        };
        let entries = inputs.iter().enumerate().map(entry).collect();
        let Stored { object, sent_bytes, .. } = client.store().put_tree(entries).await?;
        self.sent_bytes += sent_bytes;
        self.folders.insert(inputs.into(), object.try_into()?);
        Ok(())
    }
}

async fn put_blob(client: &Client, recipe: &Arc<Recipe>) -> Result<Stored, Error> {
    if let Some(handle) = memo::recall(recipe)
        && client.store().pin(handle, Some(PIN_FOR)).await?
        && let Some(object) = client.store().resolve(handle).await?
    {
        return Ok(Stored { object, read_bytes: 0, sent_bytes: 0 });
    }
    let stored = client.store().put_stream(recipe.stream(0..recipe.len_bytes), |_| ()).await?;
    memo::note(recipe, stored.object.handle);
    Ok(stored)
}

/// One machine's share of an ingest.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    index: u32,
    count: u32,
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let part = text.split_once('/').and_then(|(index, count)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        });
        part.filter(|part| part.index < part.count).ok_or("use K/N, with K from 0 to N-1")
    }
}

/// Stores a slice of each blob as a blob of its own. Chunks are cut by content, so a later put
/// of the whole object finds them. Returns the bytes sent.
pub async fn put_part(client: &Client, workload: &Workload, part: Part) -> Result<u64, Error> {
    let put = async |recipe: &Arc<Recipe>| {
        let at = |index| u128::from(recipe.len_bytes) * u128::from(index) / u128::from(part.count);
        let slice = recipe.stream(at(part.index) as u64..at(part.index + 1) as u64);
        Ok(client.store().put_stream(slice, |_| ()).await?.sent_bytes)
    };
    let originals = workload.objects.values().filter_map(|content| match content {
        Content::Blob(recipe) if recipe.is_original() => Some(recipe),
        _ => None,
    });
    let puts = stream::iter(originals).map(put).buffer_unordered(PUTS_AT_ONCE);
    puts.try_fold(0, async |total, sent_bytes| Ok(total + sent_bytes)).await
}
