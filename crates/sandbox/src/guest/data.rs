//! The calls that write and publish blobs.

use kiln_types::{Failure, Object};
use wasmtime::Result;

use super::{
    CallResult, Guest, handles::forged, objects::check_transfer, reply, trees::check_path,
};
use crate::{BlobSink, HostError, MAX_WRITERS};

const MAX_PUBLISHED: usize = 1024;
/// A task's published names enter its shard's log as one command, which delays other users'
/// commands.
const MAX_PUBLISHED_BYTES: usize = 256 << 10;

impl Guest {
    pub(super) async fn create(&mut self) -> CallResult<u32> {
        let Some(free) = self.writers.iter().position(Option::is_none) else {
            return Ok(Err(format!("{MAX_WRITERS} blobs are open already; finish one first")));
        };
        reply(self.host.create().await.map(|writer| {
            self.writers[free] = Some(writer);
            free as u32
        }))
    }

    pub(super) async fn write(&mut self, id: u32, bytes: Vec<u8>) -> CallResult<()> {
        let mut writer = self.take_writer(id)?;
        check_transfer(bytes.len() as u64)?;
        self.charge_write(bytes.len())?;
        // A writer whose write failed is not put back, so it cannot go on to make a blob with bytes
        // missing.
        reply(writer.write(bytes.into()).await.map(|()| self.writers[id as usize] = Some(writer)))
    }

    pub(super) async fn finish(&mut self, writer: u32) -> CallResult<u32> {
        let blob = self.take_writer(writer)?.finish().await;
        self.made(blob).await
    }

    pub(super) async fn discard(&mut self, writer: u32) -> Result<()> {
        self.take_writer(writer)?;
        Ok(())
    }

    fn take_writer(&mut self, id: u32) -> Result<Box<dyn BlobSink>, Failure> {
        self.writers.get_mut(id as usize).and_then(Option::take).ok_or_else(|| forged("writer", id))
    }

    pub(super) async fn made(&mut self, object: Result<Object, HostError>) -> CallResult<u32> {
        Ok(match reply(object)? {
            Ok(object) => Ok(self.hold(object).await?),
            Err(message) => Err(message),
        })
    }

    /// Grants an object. A guest can never give up a handle, so only so many small blobs are kept
    /// in theirs, and the rest go to the store.
    pub(super) async fn hold(&mut self, mut object: Object) -> Result<u32> {
        if self.handles.should_spill(&object) {
            match self.host.spill(object.clone()).await? {
                Ok(spilled) => object = spilled,
                // It takes the guest's memory instead.
                Err(why) => self.handles.memory.note_refused(object.handle.len_bytes, why),
            }
        }
        Ok(self.handles.hold(object)?)
    }

    pub(super) async fn publish(&mut self, name: String, object: u32) -> CallResult<()> {
        let object = self.handles.observe_whole(object)?;
        if let Err(message) = check_path(&name) {
            return Ok(Err(message));
        }
        if self.published.len() >= MAX_PUBLISHED {
            return Ok(Err(format!("a task may publish {MAX_PUBLISHED} names; publish a tree")));
        }
        if self.published.iter().chain([&name]).map(String::len).sum::<usize>()
            > MAX_PUBLISHED_BYTES
        {
            return Ok(Err(format!(
                "a task's published names may take {MAX_PUBLISHED_BYTES} bytes; publish a tree"
            )));
        }
        if !self.published.insert(name.clone()) {
            return Ok(Err(format!("the task has published `{name}` already")));
        }
        self.host.publish(name, object);
        Ok(Ok(()))
    }
}
