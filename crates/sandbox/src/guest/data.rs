//! The calls that read, write and publish blobs.

use std::ops::Range;

use bytes::Bytes;
use kiln_types::{Failure, Kind, Object};
use wasmtime::Result;

use super::{Guest, Reply, failure::misuse, handles::forged, reply, trees::check_path, wit};
use crate::{HostError, MAX_TRANSFER_BYTES, MAX_WRITERS, Writer};

const MAX_PUBLISHED: usize = 1024;

impl Guest {
    pub(super) async fn describe(&mut self, object: u32) -> Result<String> {
        Ok(self.handles.object(object)?.handle.to_string())
    }

    pub(super) async fn read(&mut self, blob: u32, start: u64, end: u64) -> Reply<Vec<Bytes>> {
        let (blob, range) = self.range_of(blob, start..end)?;
        if range.is_empty() {
            return Ok(Ok(Vec::new()));
        }
        check_transfer(range.end - range.start)?;
        let mut pieces = self.host.read(&blob, range).await;
        if let Ok(pieces) = &mut pieces {
            pieces.retain(|piece| !piece.is_empty());
        }
        reply(pieces)
    }

    pub(super) async fn prefetch(&mut self, blob: u32, start: u64, end: u64) -> Result<()> {
        let (blob, range) = self.range_of(blob, start..end)?;
        if !range.is_empty() {
            self.host.prefetch(&blob, range);
        }
        Ok(())
    }

    fn range_of(&self, blob: u32, range: Range<u64>) -> Result<(Object, Range<u64>), Failure> {
        let blob = self.handles.object_of(Kind::Blob, blob)?;
        let end = range.end.min(blob.handle.len_bytes);
        Ok((blob, range.start..end))
    }

    pub(super) async fn create(&mut self) -> Reply<u32> {
        let Some(free) = self.writers.iter().position(Option::is_none) else {
            return Ok(Err(format!("{MAX_WRITERS} blobs are open already; finish one first")));
        };
        reply(self.host.create().await.map(|writer| {
            self.writers[free] = Some(writer);
            free as u32
        }))
    }

    pub(super) async fn write(&mut self, id: u32, bytes: Vec<u8>) -> Reply<()> {
        let mut writer = self.take_writer(id)?;
        check_transfer(bytes.len() as u64)?;
        // A writer that has missed some bytes stays closed, so that it cannot make a wrong blob.
        reply(writer.write(bytes.into()).await.map(|()| self.writers[id as usize] = Some(writer)))
    }

    pub(super) async fn finish(&mut self, writer: u32) -> Reply<wit::Object> {
        let blob = self.take_writer(writer)?.finish().await;
        self.made(blob)
    }

    pub(super) async fn discard(&mut self, writer: u32) -> Result<()> {
        self.take_writer(writer)?;
        Ok(())
    }

    fn take_writer(&mut self, id: u32) -> Result<Box<dyn Writer>, Failure> {
        self.writers.get_mut(id as usize).and_then(Option::take).ok_or_else(|| forged("writer", id))
    }

    pub(super) fn made(&mut self, object: Result<Object, HostError>) -> Reply<wit::Object> {
        Ok(match reply(object)? {
            Ok(object) => Ok(self.handles.grant(object)?),
            Err(message) => Err(message),
        })
    }

    pub(super) async fn publish(&mut self, name: String, object: u32) -> Reply<()> {
        let object = self.handles.object(object)?;
        if let Err(message) = check_path(&name) {
            return Ok(Err(message));
        }
        if self.published.len() >= MAX_PUBLISHED {
            return Ok(Err(format!("a task may publish {MAX_PUBLISHED} names; publish a tree")));
        }
        if !self.published.insert(name.clone()) {
            return Ok(Err(format!("the task has published `{name}` already")));
        }
        self.host.publish(name, object);
        Ok(Ok(()))
    }
}

fn check_transfer(len_bytes: u64) -> Result<(), Failure> {
    match len_bytes > MAX_TRANSFER_BYTES as u64 {
        true => Err(misuse(format!("one read or write may move {MAX_TRANSFER_BYTES} bytes"))),
        false => Ok(()),
    }
}
