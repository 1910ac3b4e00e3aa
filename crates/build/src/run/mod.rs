//! The loop of a build. It starts the ready steps, here or on the farm, and waits for the next to end.

pub(crate) mod committed;
mod end;
mod helping;
mod jobserver;
mod lists;
mod local;
pub(crate) mod patterns;
mod placer;
mod queue;

use std::{
    cmp::Reverse,
    io,
    time::{Duration, Instant},
};

use helping::Helping;
use jobserver::Jobserver;
use kiln_driver::Verdict;
use kiln_ninja::{EdgeId, PathId};
use local::{Exit, Process};
pub use placer::Placer;
use queue::{Cause, Queue, Route, Ticket};
use tokio::{
    task::{JoinSet, yield_now},
    time::sleep_until,
};

use crate::{
    Build, Event, Strategy,
    error::{At, Error, Result},
    farm::{News, Placement, Safekeeping},
    logs::Clock,
    plan::{Origin, Plan, Stale, Start, State},
};

/// A canary that fails this soon spares the build from listing its files and connecting.
const CANARY_TIME: Duration = Duration::from_millis(100);

/// The making of some targets.
pub struct Run<'a, 'b, 'c> {
    build: &'a mut Build<'b>,
    plan: Plan,
    queue: Queue,
    /// `None` if every step runs on this machine.
    placer: Option<Placer<'c>>,
    processes: JoinSet<(EdgeId, io::Result<Exit>)>,
    /// While this step runs, and until then, nothing is sent. See [`Queue::divide`].
    canary: Option<(EdgeId, Instant)>,
    helping: Helping,
    safekeeping: Safekeeping,
    jobserver: Option<Jobserver>,
    began: Instant,
    clock: Clock,
    /// The exit code of each step that has failed.
    failures: Vec<u8>,
    /// Why the build cannot go on, if that is not for too many failures.
    error: Option<Error>,
}

/// What the loop has waited for.
enum Wake {
    Interrupted,
    Exited(EdgeId, io::Result<Exit>),
    Farm(News),
    /// It is time to send or start more steps.
    Turn,
}

impl<'a, 'b, 'c> Run<'a, 'b, 'c> {
    pub fn new(
        build: &'a mut Build<'b>,
        targets: &[PathId],
        placer: Option<Placer<'c>>,
    ) -> Result<Self> {
        let options = build.options;
        let plan = Plan::new(&mut build.project, &mut build.logs, targets, options.is_dry_run)?;
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let jobserver = Jobserver::open(&options.makeflags).unwrap_or_else(|error| {
            (build.tell)(Event::Warning(format!("make's jobserver cannot be used: {error}")));
            None
        });
        Ok(Self {
            jobserver,
            queue: Queue::new(&build.project.manifest, core_count.min(options.local_jobs)),
            clock: Clock::new(&build.project),
            build,
            plan,
            placer,
            processes: JoinSet::new(),
            canary: None,
            helping: Helping::default(),
            safekeeping: Safekeeping::default(),
            began: Instant::now(),
            failures: Vec::new(),
            error: None,
        })
    }

    /// Runs steps until the targets are made or the build must stop. No process outlives this.
    pub async fn finish(&mut self) -> Result<()> {
        loop {
            if let Err(error) = self.start_steps() {
                self.error.get_or_insert(error);
            }
            self.jobserver.iter_mut().for_each(|it| it.keep(self.processes.len()));
            // As under Ninja, a build that stops lets the commands on this machine end. The farm may
            // have thousands, which are cancelled instead.
            if self.processes.is_empty() && (self.must_stop() || !self.queue.has_any_on_farm()) {
                break;
            }
            let outcome = match self.wait().await {
                Wake::Interrupted => Err(Error::Interrupted),
                Wake::Exited(id, exit) => self.end_here(id, exit),
                Wake::Farm(news) => self.hear(news),
                Wake::Turn => Ok(()),
            };
            if let Err(error) = outcome {
                self.error.get_or_insert(error);
            }
        }
        let outcome = match (self.error.take(), self.failures.last()) {
            _ if self.is_interrupted() && self.build.is_late() => Err(Error::Late),
            _ if self.is_interrupted() => Err(Error::Interrupted),
            (Some(error), _) => Err(error),
            (None, Some(&code)) => Err(Error::StepsFailed { count: self.failures.len(), code }),
            (None, None) => self.plan.check_all_done(&self.build.project),
        };
        self.close(&outcome).await;
        outcome
    }

    /// Whether the steps that have run have changed this file.
    pub fn has_changed(mut self, path: PathId) -> bool {
        self.plan.has_changed(&self.build.project, path)
    }

    fn is_interrupted(&self) -> bool {
        self.build.interrupt.borrow().is_some()
    }

    fn must_stop(&self) -> bool {
        let limit = self.build.options.max_failures as usize;
        self.error.is_some() || self.is_interrupted() || (1..=self.failures.len()).contains(&limit)
    }

    async fn wait(&mut self) -> Wake {
        let (may_send, canary) = (self.queue.has_any_for_farm() && !self.must_stop(), self.canary);
        let turn = async {
            match canary {
                Some((_, until)) => sleep_until(until.into()).await,
                None => yield_now().await,
            }
        };
        let farm = self.placer.as_mut();
        let news = async { Some(farm?.farm.next(&self.build.project).await) };
        let jobserver = self.jobserver.as_mut();
        let slot = async { jobserver?.freed().await };
        // The choice among those that are ready is random, so quick steps here cannot starve the farm.
        tokio::select! {
            // Each process hears of it by itself. This only ends a wait for the farm.
            Ok(_) = self.build.interrupt.wait_for(Option::is_some), if self.error.is_none() => Wake::Interrupted,
            Some(joined) = self.processes.join_next() => {
                let (id, exit) = joined.expect("waiting for a process does not panic");
                Wake::Exited(id, exit)
            }
            Some(news) = news => Wake::Farm(news),
            Some(()) = slot => Wake::Turn,
            () = turn, if may_send => Wake::Turn,
        }
    }

    fn start_steps(&mut self) -> Result<()> {
        while !self.must_stop() {
            self.queue_ready_steps()?;
            if let Some(id) = self.queue.divide() {
                self.canary = Some((id, Instant::now() + CANARY_TIME));
            }
            let running_count = self.processes.len();
            if running_count >= self.build.options.local_jobs
                || self.jobserver.as_mut().is_some_and(|it| !it.take(running_count))
            {
                break;
            }
            match self.queue.take_for_here() {
                Some(ticket) if self.build.options.is_dry_run => self.pretend(ticket.id.0)?,
                Some(ticket) => self.start_here(ticket)?,
                None => break,
            }
        }
        // This comes last, since listing the files to send takes a while.
        let is_running = |id| matches!(self.plan.state(id), State::Here(_));
        self.canary = self.canary.filter(|&(id, until)| is_running(id) && Instant::now() < until);
        if self.canary.is_none() && !self.must_stop() {
            self.take_steps_back();
            self.send_steps()?;
        }
        Ok(())
    }

    fn queue_ready_steps(&mut self) -> Result<()> {
        while let Some((id, stale)) =
            self.plan.next_ready(&mut self.build.project, &mut self.build.logs)?
        {
            let cause = self.cause(id, stale);
            let route = self.route(id, cause);
            let Build { project, tell, .. } = &*self.build;
            let step = project.ready_step(id);
            tell(Event::Stale { step: step.name, reason: &stale.explain(&project.manifest) });
            self.queue.push(Ticket {
                is_urgent: false,
                steps_after: self.plan.distance(id).steps,
                id: Reverse(id),
                pool: step.edge.pool(),
                route,
                cause,
                cost: self.plan.cost(id),
            });
        }
        self.queue.fill_pools();
        Ok(())
    }

    fn cause(&mut self, id: EdgeId, stale: Stale) -> Cause {
        let project = &self.build.project;
        match stale {
            _ if self.plan.follows_a_run(project, id) => Cause::NewInput,
            _ if self.plan.scanned_ns(project, project.manifest.edge(id).outputs()[0]) == 0 => {
                Cause::Missing
            }
            Stale::NewerInput(_) => Cause::Edit,
            _ => Cause::Other,
        }
    }

    fn route(&mut self, id: EdgeId, cause: Cause) -> Route {
        let Build { project, options, .. } = &*self.build;
        let may_send = !options.is_dry_run && options.strategy != Strategy::Local;
        let Some(placer) = self.placer.as_mut().filter(|_| may_send) else {
            return Route::Here;
        };
        match placer.placement(project.ready_step(id)) {
            Placement::Here => Route::Here,
            Placement::Kept(reason) => {
                self.tell_why_here(id, &reason);
                Route::Here
            }
            // An image has other compilers than this machine, so speed has no say.
            Placement::Anywhere if options.image.is_some() => Route::Farm,
            Placement::Anywhere if options.strategy == Strategy::Remote => Route::Farm,
            Placement::Anywhere if self.plan.follows_only_reuse(project, id) => Route::Farm,
            // They become ready a few at a time, and each few would seem too little to send.
            Placement::Anywhere
                if cause == Cause::Missing
                    && self.queue.may_gain_by_reuse(self.plan.missing_cost()) =>
            {
                Route::Farm
            }
            Placement::Anywhere => Route::Either,
        }
    }

    fn tell_why_here(&self, id: EdgeId, reason: &str) {
        let step = self.build.project.ready_step(id).name;
        (self.build.tell)(match self.build.options.image {
            Some(_) => {
                Event::Warning(format!("{step} runs on this machine, not in the image: {reason}"))
            }
            None => Event::RunsHere { step, reason },
        });
    }

    fn send_steps(&mut self) -> Result<()> {
        let tickets = self.queue.take_for_farm();
        if tickets.is_empty() {
            return Ok(());
        }
        // The farm reads the inputs after this moment, so a save that it misses has a later time.
        let start = self.now()?;
        let (project, placer) = (&self.build.project, self.placer.as_mut());
        let farm = &mut placer.expect("only a placer routes steps to the farm").farm;
        for Ticket { id: Reverse(id), cost, .. } in tickets {
            let step = project.ready_step(id);
            lists::prepare(project, step)?;
            farm.send(project, placer::ready(project, &self.plan, step, cost));
            self.plan.set_state(id, State::OnFarm(start));
        }
        Ok(())
    }

    fn start_here(&mut self, Ticket { id: Reverse(id), route, .. }: Ticket) -> Result<()> {
        self.safekeeping.start(&self.build.project, id)?;
        let start = self.now()?;
        let Build { project, logs, options, interrupt, counts, .. } = &mut *self.build;
        let step = project.ready_step(id);
        lists::prepare(project, step)?;
        logs.commands.suspend(step)?;
        counts.fell_back += usize::from(matches!(route, Route::Back | Route::Unsent));
        let (is_console, interrupt, options) =
            (step.edge.is_console(), interrupt.clone(), *options);
        if is_console {
            (self.build.tell)(Event::ConsoleTaken(self.report(id)));
        }
        let project = &self.build.project;
        let line = &project.ready_step(id).command.line;
        let process =
            Process::start(line, &project.folder, is_console, options).at(local::SHELL)?;
        self.processes.spawn(async move { (id, process.wait(interrupt).await) });
        self.plan.set_state(id, State::Here(start));
        self.placer.iter_mut().for_each(|it| it.farm.starts_here(project, project.ready_step(id)));
        Ok(())
    }

    fn pretend(&mut self, id: EdgeId) -> Result<()> {
        self.plan.set_state(id, State::Here(Start { elapsed: self.began.elapsed(), time_ns: 0 }));
        self.build.counts.ran_here += 1;
        (self.build.tell)(Event::Step(self.report(id)));
        self.queue.leave_pool(self.build.project.manifest.edge(id).pool());
        self.plan.succeed(&mut self.build.project, &mut self.build.logs, (id, Origin::Run), &[])
    }

    fn now(&mut self) -> Result<Start> {
        Ok(Start { elapsed: self.began.elapsed(), time_ns: self.clock.now_ns()? })
    }

    async fn close(&mut self, outcome: &Result<()>) {
        if let Some(placer) = self.placer.take() {
            let verdict = match outcome {
                Ok(()) => Verdict::Succeeded,
                Err(Error::Interrupted) => Verdict::Cancelled,
                Err(Error::Late) => Verdict::Late,
                Err(error) => Verdict::Failed(error.to_string()),
            };
            for news in placer.farm.close(&self.build.project, verdict).await {
                _ = self.hear(news);
            }
        }
        let Build { project, counts, .. } = &mut *self.build;
        for (step, state) in self.plan.steps(project) {
            counts.steps += 1;
            match (state, step.response_file()) {
                (State::Done(Origin::Disk), _) => counts.up_to_date += 1,
                // It never ran, as far as this machine can tell.
                (State::OnFarm(_), Some(path)) => lists::remove(project, path),
                _ => {}
            }
        }
    }
}
