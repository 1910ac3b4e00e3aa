//! Sends the stale steps to the cluster as one job, and takes in their results as they end.

mod accept;
mod back;
mod dates;
mod effects;
mod guess;
mod hide;
mod kept_back;
mod later;
mod links;
mod made_up;
mod modes;
mod name;
mod observed;
mod order;
mod plan;
mod recheck;
mod revise;
mod statuses;
mod timestamp;
mod user;

use std::{collections::BTreeSet, sync::Arc};

use ahash::{AHashMap, AHashSet};
use futures::{StreamExt, stream::FuturesOrdered};
use indexmap::IndexMap;
use kiln_client::Client;
use kiln_driver::{Finished, Follower};
use kiln_ninja::EdgeId;

use dates::DerivedTimes;
pub use later::Delays;
use links::NewLinks;
use observed::Sightings;
pub use observed::is_entry;
use order::Order;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Event,
    build::Build,
    error::{At, Error, Result},
    fetch::{Fetched, Fetcher},
    here::Returned,
    logs::Logs,
    memory::FactId,
    paths::Resolver,
    record::InputTimes,
    sent::Sent,
    shown::{Choice, capture},
    stale::Survey,
    write::{Writer, Written, next_tick_ns},
};

/// How many steps' results are downloaded at once.
const FETCHES_AT_ONCE: usize = 64;

struct Job<'a, 'b> {
    build: &'a mut Build<'b>,
    logs: &'a mut Logs,
    survey: &'a Survey,
    /// That of each step of the plan.
    edges: Vec<EdgeId>,
    planned: AHashSet<EdgeId>,
    order: Order,
    /// What each step that has ended has changed, in order.
    replaced: IndexMap<EdgeId, Written>,
    /// The steps that listed a folder while others added to it.
    provisional: AHashSet<EdgeId>,
    /// Those that have failed for want of a file.
    held: AHashSet<EdgeId>,
    /// The files that steps came across in listings, and did not read.
    unread: AHashSet<(EdgeId, FactId)>,
    /// The places that rechecks have changed on the cluster, and not here.
    spared: BTreeSet<String>,
    fetcher: Arc<Fetcher>,
    writer: Writer,
    sightings: Sightings,
    new_links: NewLinks,
    /// The paths that each file spells out, if it is one of the project's scripts.
    script_paths: AHashMap<FactId, Vec<String>>,
    wanted: user::Wanted,
    /// Whether each file has `__TIMESTAMP__`.
    has_timestamp: AHashMap<FactId, bool>,
    /// The steps that must not leave the path of `--map-path` in a file.
    before_local: AHashSet<EdgeId>,
    /// A file that is newer than this was written after the folders began to be read.
    sent_ns: i64,
    input_times: InputTimes,
    derived_times: DerivedTimes,
    resolver: Resolver,
    /// Whether a step has looked at something that a guess left out, or left old.
    is_misguessed: bool,
    /// Whether the image may be the cause of that.
    is_outdated: bool,
}

impl Build<'_> {
    /// Notes the steps whose programs or outputs would not be sent.
    fn keeps_any_here(&mut self, survey: &Survey, edges: &[EdgeId], choice: &Choice) -> bool {
        let mut resolver = Resolver::new(&self.project.folder);
        let steps = self.stale_steps(survey, edges);
        let staying = steps.filter(|step| {
            choice.lacks_program_of(&step.command.line)
                || !step.files().all(|it| choice.has(&resolver.place(it)))
        });
        let staying = Vec::from_iter(staying.map(|it| (it.id, Returned::for_good())));
        let has_any = !staying.is_empty();
        self.returned.extend(staying);
        has_any
    }

    async fn recall_capture(&mut self, client: &Client) {
        if self.may_guess && self.image.is_none() && self.options.image.is_none() {
            (self.image, self.old_capture) = capture::recall(client).await.unzip();
        }
    }

    fn forget_old_capture(&mut self, client: &Client) {
        if self.old_capture.take().is_some() {
            capture::forget(client);
            self.image = None;
        }
    }

    pub(crate) async fn run_job(
        &mut self,
        client: &Client,
        survey: &Survey,
        edges: Vec<EdgeId>,
        logs: &mut Logs,
    ) -> Result<()> {
        let choice = Choice::make(&self.project, &self.options.dirs)?;
        if self.keeps_any_here(survey, &edges, &choice) {
            return Ok(());
        }
        self.recall_capture(client).await;
        let shown = Arc::new(self.show(choice, survey, &edges, logs));
        if self.keeps_secret_commands_here(survey, &edges, &shown) {
            return Ok(());
        }
        let plan = self.plan(survey, &edges, &shown, logs);
        let sent_ns = next_tick_ns().await;
        (self.tell)(Event::Sending { read_bytes: 0 });
        let (interrupt, mapping) = (self.interrupt.clone(), self.mapping.clone());
        let request = interrupt.run_until_cancelled(async {
            let inputs = shown.send(client, self.image(client), &mapping).await?;
            let sent = Arc::new(Sent::new(client, &inputs, &mapping));
            let wanted = self.wanted(client).await?;
            Ok::<_, Error>((self.named_request(client, &plan, inputs).await?, sent, wanted))
        });
        let (request, sent, wanted) = request.await.ok_or(Error::Interrupted)??;
        let writer = Writer::new(shown.clone(), sent.clone(), self.disk.clone())?;
        // A submit is never abandoned, since it could then arrive after the cancel.
        let id = client.submit(&request).await?;
        self.counts.job = Some(id);
        (self.tell)(Event::Submitted(id));
        let (disk, staging, staged_count) = (self.disk.clone(), writer.staging(), 0.into());
        let fetcher =
            Fetcher { client: client.clone(), shown, sent, disk, mapping, staging, staged_count };
        let mut job = Job {
            planned: edges.iter().copied().collect(),
            before_local: self.before_local(survey),
            resolver: Resolver::new(&self.project.folder),
            build: self,
            logs,
            survey,
            edges,
            order: Order::of(&plan),
            replaced: IndexMap::new(),
            provisional: AHashSet::new(),
            held: AHashSet::new(),
            new_links: NewLinks::default(),
            unread: AHashSet::new(),
            spared: BTreeSet::new(),
            fetcher: fetcher.into(),
            sent_ns,
            writer,
            sightings: Sightings::default(),
            script_paths: AHashMap::new(),
            wanted,
            has_timestamp: AHashMap::new(),
            input_times: InputTimes::default(),
            derived_times: DerivedTimes::default(),
            is_misguessed: false,
            is_outdated: false,
        };
        let has_ended = job.follow(Follower::new(client.clone(), id, &plan)).await;
        let has_ended = job.conclude(matches!(has_ended, Ok(true))).and(has_ended);
        let (is_misguessed, is_outdated) = (job.is_misguessed, job.is_outdated);
        drop(job);
        self.may_guess &= !is_misguessed;
        // The cluster may have lost a part of an old capture.
        if is_outdated || has_ended.is_err() {
            self.forget_old_capture(client);
        }
        if !matches!(has_ended, Ok(true)) {
            let cancelled = client.cancel(id.root()).await;
            has_ended?;
            cancelled?;
        }
        Ok(())
    }
}

impl Job<'_, '_> {
    /// Returns false if it stopped before the job ended.
    async fn follow(&mut self, mut follower: Follower) -> Result<bool> {
        let (mut fetches, mut has_ended) = (FuturesOrdered::new(), false);
        let (interrupt, mut has_any) = (self.build.interrupt.clone(), false);
        let runs_on = self.build.doubts_failures;
        while !(has_ended && fetches.is_empty() || self.is_misguessed) {
            tokio::select! {
                biased;
                () = interrupt.cancelled() => return Ok(has_ended),
                next = follower.next(), if !has_ended && fetches.len() < FETCHES_AT_ONCE => match next? {
                    Some(finished) => fetches.push_back(self.fetch(finished)),
                    None => has_ended = true,
                },
                Some(fetched) = fetches.next() => {
                    let (finished, fetched) = fetched.at(&self.build.project.folder)??;
                    self.take_in(finished, fetched).await?;
                    has_any = true;
                    if runs_on && self.build.failures_left() == Some(0) {
                        return Ok(false);
                    }
                }
            }
        }
        has_any
            .then_some(has_ended)
            .ok_or(Error::Refused("the job ended without running a step".into()))
    }

    fn fetch(&self, finished: Finished) -> AbortOnDropHandle<Result<(Finished, Fetched)>> {
        let fetcher = self.fetcher.clone();
        AbortOnDropHandle::new(tokio::spawn(async move {
            let fetched = match &finished.outcome {
                Ok(output) => fetcher.fetch(output).await?,
                Err(_) => Fetched::default(),
            };
            Ok((finished, fetched))
        }))
    }
}
