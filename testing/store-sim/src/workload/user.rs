//! One user's uploads and pins.

use std::{io::Cursor, time::Duration};

use kiln_machine::process::now;
use kiln_store::{Piece, StoreClient, StoreError};
use kiln_types::Handle;
use tokio::time::sleep;

use super::Mix;
use crate::{
    count,
    run::{PERIOD, pick, up_to},
    shards::SharedState,
};

/// How long an upload is pinned for.
const DAY: Duration = Duration::from_secs(24 * 3600);

struct User {
    name: &'static str,
    client: StoreClient,
    state: SharedState,
    mix: Mix,
    /// What it may have pinned.
    pinned: Vec<Handle>,
    /// What it has ever uploaded.
    uploaded: Vec<Handle>,
}

pub async fn run_user(name: &'static str, client: StoreClient, state: SharedState, mix: Mix) {
    let mut user = User { name, client, state, mix, pinned: Vec::new(), uploaded: Vec::new() };
    while now() < mix.ends_at {
        sleep(up_to(mix.most_gap * 2)).await;
        let outcome = match rand::random_range(0..5) {
            _ if user.pinned.len() >= mix.most_kept => user.unpin().await,
            0 | 1 => user.put().await,
            2 | 3 => user.pin().await,
            _ => user.unpin().await,
        };
        if let Err(error) = outcome {
            tracing::info!("{name}: {error}");
        }
    }
}

impl User {
    async fn put(&mut self) -> Result<(), StoreError> {
        let file = |number| Piece::File {
            name: format!("{number}"),
            executable: false,
            bytes: Box::new(Cursor::new(self.mix.file())),
        };
        let mut pieces = Vec::from_iter((0..rand::random_range(1..5)).map(file));
        if pieces.len() > 1 {
            if let Some(handle) = self.any_handle().filter(|_| rand::random_ratio(1, 4))
                && let Some(object) = self.client.resolve(handle).await?
            {
                pieces.push(Piece::Stored { name: "stored".into(), executable: false, object });
            }
            pieces.insert(0, Piece::StartFolder { name: String::new() });
            pieces.push(Piece::EndFolder);
        }
        let object = self.client.put_items(pieces.into_iter().map(Ok), |_| {}).await?.object;
        tracing::info!("{} has put {object:?}", self.name);
        count("uploads");
        self.uploaded.push(object.handle);
        self.note_pin(object.handle, DAY);
        Ok(())
    }

    async fn pin(&mut self) -> Result<(), StoreError> {
        let Some(handle) = self.any_handle() else { return Ok(()) };
        let (asked_at, length) = (now(), rand::random::<bool>().then(|| up_to(PERIOD * 10)));
        if self.client.pin(handle, length).await? {
            tracing::info!("{} has pinned {handle} for {length:?}", self.name);
            count("pins");
            self.note_pin(handle, asked_at + length.unwrap_or(DAY));
        }
        Ok(())
    }

    async fn unpin(&mut self) -> Result<(), StoreError> {
        let Some(&handle) = pick(&self.pinned) else { return Ok(()) };
        tracing::info!("{} unpins {handle}", self.name);
        self.state.lock().pins.remove(&(handle, self.name));
        self.client.unpin(handle).await?;
        self.pinned.retain(|&it| it != handle);
        Ok(())
    }

    fn note_pin(&mut self, handle: Handle, until: Duration) {
        let pins = &mut self.state.lock().pins;
        pins.entry((handle, self.name)).and_modify(|it| *it = until.max(*it)).or_insert(until);
        self.pinned.push(handle);
    }

    /// A recent upload or result, which may be about to be collected.
    fn any_handle(&self) -> Option<Handle> {
        let state = self.state.lock();
        let results = state.results.iter().rev().take(6).map(|it| it.handle);
        pick(self.uploaded.iter().rev().take(6).copied().chain(results))
    }
}
