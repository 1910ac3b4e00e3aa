//! What a node does with its store for jobs. Each action makes the calls that `crates/node` does, in
//! the same order, and may stall between any two.

use std::sync::Arc;

use futures::FutureExt;
use kiln_machine::process::now;
use kiln_store::{Durability, Item, Lender, Scratch, Shards, Store, StoreError, TreeEntry};
use kiln_types::{HoldEpoch, Object, ObjectKind, Receipt, ShardId};
use tokio::time::sleep;

use super::{Mix, USERS, children};
use crate::{
    count,
    jobs::{Job, JobId},
    run::{PERIOD, pick, up_to},
    shards::{Link, State},
};

type Result<T> = std::result::Result<T, StoreError>;

#[derive(Clone)]
struct Worker {
    store: Store,
    link: Link,
    mix: Mix,
}

pub async fn run_jobs(store: Store, link: Link, mix: Mix) {
    let worker = Worker { store, link, mix };
    while now() < mix.ends_at {
        tokio::spawn(worker.clone().act());
        sleep(up_to(mix.most_gap)).await;
    }
    // The store runs for as long as this has it.
    std::future::pending().await
}

async fn stall() {
    if rand::random_ratio(1, 8) {
        sleep(up_to(PERIOD * if rand::random() { 2 } else { 16 })).await;
    }
}

impl Worker {
    async fn act(self) {
        let jobs = self.link.state.lock().jobs.clone();
        let live = pick(jobs.iter().filter(|it| !it.1.is_finished));
        let outcome = match (rand::random_range(0..14), live) {
            (0..=3, Some((&id, job))) => self.attempt(id, job, Durability::Result).await,
            (4, Some((&id, job))) => self.attempt(id, job, Durability::Arguments).await,
            (5, Some((&id, job))) => self.attempt(id, job, Durability::Output).await,
            (6 | 7, Some((&id, job))) => self.reuse(id, job).await,
            (8, _) => self.name().await,
            (12 | 13, _) => match self.any_returned() {
                None => self.lend_briefly().await,
                returned => self.submit(returned, async {}).await.map(drop),
            },
            (choice, _) => match self.any_to_delete() {
                Some(id) if choice == 9 || jobs.len() >= self.mix.most_kept => {
                    self.delete(id).await
                }
                _ => self.submit(self.any_argument(), stall()).await.map(drop),
            },
        };
        if let Err(error) = outcome {
            tracing::info!("{error}");
        }
    }

    async fn submit(
        &self,
        wanted: Option<Object>,
        stall: impl Future<Output = ()>,
    ) -> Result<JobId> {
        let user = USERS[rand::random_range(0..USERS.len())];
        let epoch = self.store.date_holds().await.epoch;
        let mut job = Job { user: user.into(), ..Job::default() };
        if let Some(wanted) = wanted {
            job.needed.extend(self.store.admit(user, &wanted).await?);
            job.arguments.clone_from(&job.needed);
        }
        stall.await;
        let id = (ShardId(rand::random_range(0..self.link.count())), rand::random::<u32>() / 2);
        let submit = move |state: &mut State| {
            if state.accepts(id.0, epoch, &[]) {
                tracing::info!("job {id:?} is accepted, with {:?} of {epoch:?}", job.needed);
                state.jobs.entry(id).or_insert(job.clone());
            }
        };
        self.link.call(id.0, submit).await.map(|()| id)
    }

    /// A job that may live between two of the compactor's scans. It is deleted as soon as it has
    /// confirmed its loan of a file that nothing else may keep.
    async fn lend_briefly(&self) -> Result<()> {
        let part = pick(self.link.state.lock().parts.iter().rev().take(20)).cloned();
        let id = self.submit(part, async { sleep(up_to(PERIOD)).await }).await?;
        let job = self.link.state.lock().jobs.get(&id).cloned();
        let Some(Job { user, arguments, .. }) = job else { return Ok(()) };
        let (scratch, link) = (self.store.scratch_for(user), self.link.clone());
        let ask = move |link: Link| async move {
            let delete =
                move |state: &mut State| state.jobs.remove(&id).is_some_and(|it| !it.is_finished);
            let was_live = link.call(id.0, delete).await == Ok(true);
            sleep(up_to(PERIOD)).await;
            was_live
        };
        scratch.set_lender(Lender::Job(Arc::new(move || ask(link.clone()).boxed())));
        if !arguments.is_empty() {
            _ = scratch
                .persist(&[make_folder(&scratch, arguments).await?], Durability::Result)
                .await;
        }
        self.delete(id).await
    }

    async fn delete(&self, id: JobId) -> Result<()> {
        let delete = move |state: &mut State| {
            tracing::info!("job {id:?} is deleted");
            state.jobs.remove(&id);
        };
        self.link.call(id.0, delete).await
    }

    async fn attempt(&self, id: JobId, job: &Job, durability: Durability) -> Result<()> {
        let (scratch, link) = (self.store.scratch_for(job.user.clone()), self.link.clone());
        let is_live =
            move |state: &mut State| state.jobs.get(&id).is_some_and(|it| !it.is_finished);
        let ask = move |link: Link| async move { link.call(id.0, is_live).await == Ok(true) };
        scratch.set_lender(Lender::Job(Arc::new(move || ask(link.clone()).boxed())));
        let began = now();
        let made = self.compute(&scratch, job).await?;
        stall().await;
        let epoch = self.store.date_holds().await.epoch;
        let (made, receipts) = scratch.persist(&made, durability).await?;
        self.link.state.lock().note_receipts(began, &receipts);
        self.commit(id, made, durability, epoch, receipts).await
    }

    /// Writes a few files, borrows parts of what the job has, and may put them in a folder.
    async fn compute(&self, scratch: &Scratch, job: &Job) -> Result<Vec<Object>> {
        let mut objects = Vec::new();
        for _ in 0..rand::random_range(1..=4) {
            match pick(&job.needed).filter(|_| rand::random_ratio(2, 5)) {
                Some(lent) => {
                    let parts = children(&self.store, lent).await?;
                    self.link.state.lock().parts.extend(pick(&parts).cloned());
                    let part = pick(parts);
                    scratch.hold_stand_in(lent).await?;
                    objects.push(part.filter(|_| rand::random_ratio(4, 5)).unwrap_or(lent.clone()));
                }
                None => {
                    let mut writer = scratch.writer();
                    writer.write(&self.mix.file()).await?;
                    objects
                        .extend(Some(writer.finish().await?).filter(|_| rand::random_ratio(4, 5)));
                }
            }
        }
        if rand::random_ratio(1, 5) {
            // As for a spawn that was never committed, so that later packs refer to earlier ones.
            scratch.persist(&objects, Durability::Arguments).await?;
            stall().await;
        }
        if objects.is_empty() || rand::random_ratio(1, 3) {
            return Ok(objects);
        }
        Ok(vec![make_folder(scratch, objects).await?])
    }

    async fn reuse(&self, id: JobId, job: &Job) -> Result<()> {
        let Some(result) = self.any_result() else { return Ok(()) };
        let epoch = self.store.date_holds().await.epoch;
        let Some(adopted) = self.store.adopt(&job.user, &[result]).await.remove(0) else {
            return Ok(());
        };
        count("results adopted");
        if rand::random_ratio(4, 5) {
            return self.commit(id, vec![adopted], Durability::Result, epoch, Vec::new()).await;
        }
        let output = self.make_output(adopted, epoch).await?;
        self.commit(id, output, Durability::Output, epoch, Vec::new()).await
    }

    /// As when a user asks for an inner task's result by its handle.
    async fn name(&self) -> Result<()> {
        let Some(result) = self.any_result() else { return Ok(()) };
        let epoch = self.store.date_holds().await.epoch;
        let Some(admitted) = self.store.admit(USERS[0], &result).await? else { return Ok(()) };
        self.make_output(admitted, epoch).await.map(drop)
    }

    async fn make_output(&self, held: Object, epoch: HoldEpoch) -> Result<Vec<Object>> {
        stall().await;
        let scratch = self.store.scratch();
        scratch.set_lender(Lender::Holds(epoch));
        Ok(scratch.persist(&[held], Durability::Output).await?.0)
    }

    async fn commit(
        &self,
        id: JobId,
        objects: Vec<Object>,
        durability: Durability,
        epoch: HoldEpoch,
        receipts: Vec<Receipt>,
    ) -> Result<()> {
        stall().await;
        let commit = move |state: &mut State| {
            let is_accepted = state.accepts(id.0, epoch, &receipts);
            let Some(job) = state.jobs.get_mut(&id).filter(|it| is_accepted && !it.is_finished)
            else {
                return;
            };
            tracing::info!("job {id:?} gets {objects:?} of {epoch:?}, as {durability:?}");
            count(&format!("commits: {durability:?}"));
            match durability {
                Durability::Output => job.finish(objects.clone()),
                _ => job.needed.extend(objects.clone()),
            }
            if durability == Durability::Arguments {
                job.arguments.extend(objects.clone());
            } else {
                job.reusable.extend(objects.iter().filter(|_| rand::random()).cloned());
                state.results.extend(objects.clone());
            }
        };
        self.link.call(id.0, commit).await
    }

    /// Something that is pinned, or an earlier result with its old hint.
    fn any_argument(&self) -> Option<Object> {
        let pinned = pick(self.link.state.lock().pins.keys().map(|it| Object::from(it.0)));
        pick(pinned.into_iter().chain(self.any_result()))
    }

    /// It favours the recent ones.
    fn any_result(&self) -> Option<Object> {
        let count = if rand::random() { 10 } else { 100 };
        let returned = self.any_returned().filter(|_| rand::random());
        returned.or_else(|| pick(self.link.state.lock().results.iter().rev().take(count)).cloned())
    }

    /// An object whose pack has just come back after its collection, and that no job has yet.
    fn any_returned(&self) -> Option<Object> {
        let state = self.link.state.lock();
        let returned =
            state.results.iter().chain(&state.parts).filter(|it| state.has_returned(it, 3));
        pick(returned.filter(|object| state.jobs.values().all(|it| !it.needed.contains(object))))
            .cloned()
    }

    /// A job that has such an object is spared until the compactor has been round a few times.
    fn any_to_delete(&self) -> Option<JobId> {
        let state = self.link.state.lock();
        let is_spared = |job: &Job| job.needed.iter().any(|it| state.has_returned(it, 12));
        pick(state.jobs.iter().filter(|it| !is_spared(it.1)).map(|it| *it.0))
    }
}

async fn make_folder(scratch: &Scratch, objects: Vec<Object>) -> Result<Object> {
    let item = |object: Object| match object.handle.kind {
        ObjectKind::Blob => Item::File { object, executable: false },
        ObjectKind::Tree => Item::Folder(object),
    };
    let entries =
        (0..).zip(objects).map(|(name, it)| TreeEntry { name: format!("{name}"), item: item(it) });
    scratch.make_tree(entries.collect()).await
}
