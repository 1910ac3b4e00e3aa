//! Does what `bench/replay/guest` does, in native code, and gives the same digests.
//!
//! It always sleeps for a task's time. It neither compiles sources nor hints at its reads.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use anyhow::{Context, Result, bail};
use blake3::Hasher;
use kiln_client::{Blob, Tree, decode, decode_args, encode_args};
use kiln_protocol::events::{AttemptReport, Spawn};
use kiln_replay_plan::{Child, Input, Inputs, Manner, Place, Plan, Rest};
use kiln_store::{Durability, Lender, Store, StoreError};
use kiln_types::{Failure, FailureKind, Outcome, Spec, Stopped, TaskId};
use kiln_worker::{Attempt, Runner};
use serde_bytes::{ByteArray, ByteBuf};

/// A task's digest and its output.
type Done = (ByteArray<32>, Blob);

pub struct ReplayRunner(pub Store);

impl Runner for ReplayRunner {
    fn run(&self, attempt: Attempt) {
        let task = Task { store: self.0.clone(), attempt };
        tokio::spawn(async move {
            match task.attempt.unless_stopped(task.run()).await {
                Ok(Ok(report)) => task.attempt.finish(report),
                Ok(Err(error)) if is_final(&error) => {
                    let failure = Failure::new(FailureKind::Error, format!("{error:#}"));
                    task.attempt.finish(Outcome::from(failure).into());
                }
                // Dropping the attempt hands it back to its leader.
                _ => {}
            }
        });
    }
}

fn is_final(error: &anyhow::Error) -> bool {
    !error.is::<Stopped>() && !error.downcast_ref().is_some_and(StoreError::is_transient)
}

struct Task {
    store: Store,
    attempt: Attempt,
}

impl Task {
    async fn run(&self) -> Result<AttemptReport> {
        self.attempt.start().await?;
        let (plan, inputs, manner): (ByteBuf, Inputs<Blob, Tree>, Manner) =
            decode_args(&self.attempt.spec().args)?;
        let Inputs::Listed(inputs) = inputs else { bail!("a stand-in cannot list a folder") };
        let plan: Plan = postcard::from_bytes(&plan)?;
        let rest = match plan.rest {
            Place::Inline(bytes) => bytes.into(),
            Place::Input(place) => self.read(blob_at(&inputs, place)?, 0..u64::MAX).await?,
        };
        let rest: Rest = postcard::from_bytes(&rest)?;
        anyhow::ensure!(rest.compiles.is_none(), "a stand-in cannot compile");

        let mut hasher = Hasher::new();
        hasher.update(&plan.salt.to_le_bytes());
        for read in plan.reads.iter().chain(&rest.reads) {
            hasher.update(&self.read(blob_at(&inputs, read.input)?, read.range.clone()).await?);
        }
        for stage in &rest.stages {
            for (digest, output) in self.run_stage(stage, &inputs, manner).await? {
                hasher.update(&*digest);
                if plan.reads_children {
                    hasher.update(&self.read(&output, 0..u64::MAX).await?);
                }
            }
        }
        self.attempt.sleep(plan.cpu).await?;
        self.attempt.done_computing();
        self.report(hasher.finalize().into(), plan.out_bytes).await
    }

    async fn read(&self, blob: &Blob, range: Range<u64>) -> Result<Vec<u8>> {
        Ok(self.attempt.without_slot(self.store.read(blob.object(), range)).await??.into())
    }

    async fn run_stage(
        &self,
        stage: &[Child<'_>],
        inputs: &[Input<Blob, Tree>],
        manner: Manner,
    ) -> Result<Vec<Done>> {
        let mut children = Vec::new();
        for child in stage {
            children.push(self.spawn(child, inputs, manner).await?);
        }
        let mut ended = BTreeMap::new();
        while ended.len() < children.len() {
            ended.extend(self.attempt.wait(None).await?);
        }
        let result = |child| match &ended[child] {
            Outcome::Succeeded(payload) => Ok(decode(payload)?),
            other => bail!("a child ended with {other:?}"),
        };
        children.iter().map(result).collect()
    }

    async fn spawn(
        &self,
        child: &Child<'_>,
        inputs: &[Input<Blob, Tree>],
        manner: Manner,
    ) -> Result<TaskId> {
        let given = child.inputs.iter().map(|&place| inputs.get(place as usize).cloned());
        let given = given.collect::<Option<_>>().context("a child's input was not given")?;
        let args = encode_args(&(ByteBuf::from(child.plan), Inputs::Listed(given), manner))?;
        let spec = Spec { args, paths: Vec::new(), ..Spec::clone(self.attempt.spec()) };
        self.attempt.await_room_to_spawn().await?;
        let id = self.attempt.name_child(&spec);
        self.attempt.spawn(Spawn::of(id, spec.into()))?;
        // A real guest has a thread of its own, so its spawns leave while it makes more.
        tokio::task::coop::consume_budget().await;
        Ok(id)
    }

    /// Writes the task's output, and puts it on two nodes unless it is small enough to go inline.
    async fn report(&self, digest: [u8; 32], out_bytes: u64) -> Result<AttemptReport> {
        let scratch = self.store.scratch_for(self.attempt.owner().clone());
        scratch.set_lender(Lender::Job(Arc::new(self.attempt.liveness_check())));
        let mut output = vec![0; out_bytes as usize];
        Hasher::new().update(&digest).finalize_xof().fill(&mut output);
        let mut writer = scratch.writer();
        writer.write(&output).await?;
        let written = [writer.finish().await?];
        let is_root = self.attempt.id().task.is_root();
        let durability = if is_root { Durability::Output } else { Durability::Result };
        let date = self.store.date_holds().await;
        let (mut stored, receipts) = scratch.persist(&written, durability).await?;
        let done: Done = (digest.into(), stored.remove(0).try_into()?);
        let outcome = Outcome::Succeeded(encode_args(&done)?.into());
        let held = (!receipts.is_empty()).then_some(date.epoch);
        Ok(AttemptReport { receipts, held, ..outcome.into() })
    }
}

fn blob_at(inputs: &[Input<Blob, Tree>], place: u32) -> Result<&Blob> {
    match inputs.get(place as usize) {
        Some(Input::Blob(blob)) => Ok(blob),
        _ => bail!("the plan reads input {place}, which is not a blob"),
    }
}
