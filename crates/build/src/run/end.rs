//! Takes in the end of a step. A result from the farm goes the same way as one from this machine.

use std::{io, os::unix::process::ExitStatusExt, path::Path, process::ExitStatus, time::Duration};

use kiln_ninja::{Deps, EdgeId, PathId};
use rustix::process::Signal;

use super::{
    Run, lists,
    local::{Exit, SHELL},
    queue::{Route, Ticket},
};
use crate::{
    Build, Event, StepReport,
    error::{At, Error, Result},
    farm::{Accepted, Answer, News},
    plan::{Origin, Start, State},
    project::{Project, Step, timed_inputs},
};

/// A command that one of these has killed stops the build as Ctrl-C would, whatever `-k` says.
const STOPPING_SIGNALS: [Signal; 3] = [Signal::INT, Signal::TERM, Signal::HUP];

/// A shell exits with this after Ctrl-C, so it stops the build too.
const STOPPING_CODE: i32 = 130;

/// A step that has ended, and whose files are on disk.
struct End {
    start: Start,
    duration: Duration,
    origin: Origin,
    is_remote: bool,
    messages: Vec<u8>,
    failure: Option<Failure>,
}

struct Failure {
    reason: String,
    /// What the build is to exit with.
    code: u8,
}

impl Failure {
    fn of(status: ExitStatus) -> Option<Self> {
        match (status.code(), status.signal()) {
            (Some(0), _) => None,
            (Some(code), _) => {
                Some(Self { reason: format!("it exited with code {code}"), code: code as u8 })
            }
            (None, signal) => Some(Self {
                reason: format!("it ended with {status}"),
                code: 128 + signal.unwrap_or(0) as u8,
            }),
        }
    }
}

impl Run<'_, '_, '_> {
    pub(super) fn end_here(&mut self, id: EdgeId, exit: io::Result<Exit>) -> Result<()> {
        let State::Here(start) = self.plan.state(id) else { unreachable!("it had a process") };
        self.safekeeping.end(id).into_iter().for_each(|it| (self.build.tell)(Event::Warning(it)));
        let project = &self.build.project;
        let is_stopped = |it: ExitStatus| {
            it.code() == Some(STOPPING_CODE)
                || STOPPING_SIGNALS.iter().any(|signal| it.signal() == Some(signal.as_raw()))
        };
        match exit.at(SHELL)? {
            Exit::Ended(status, messages) if !is_stopped(status) => {
                self.build.counts.ran_here += 1;
                let (duration, failure) =
                    (self.began.elapsed() - start.elapsed, Failure::of(status));
                let old_ns = self.plan.scanned_ns(project, project.manifest.edge(id).outputs()[0]);
                let is_remade = old_ns == 0 && !self.plan.follows_a_run(project, id);
                self.end(
                    id,
                    End {
                        start,
                        duration,
                        origin: if is_remade { Origin::Remade } else { Origin::Run },
                        is_remote: false,
                        messages,
                        failure,
                    },
                )
            }
            // Ninja leaves the files of a step that was stopped on its own. Its entries stay suspended.
            // A console step may have had Ctrl-C from the terminal before this process heard of it.
            Exit::Ended(..) if !self.build.project.manifest.edge(id).is_console() => {
                self.plan.set_state(id, State::Failed);
                Err(Error::Interrupted)
            }
            _ => self.clean_up(id).and(Err(Error::Interrupted)),
        }
    }

    pub(super) fn hear(&mut self, news: News) -> Result<()> {
        match news {
            News::Sending { read_bytes } => (self.build.tell)(Event::Sending { read_bytes }),
            News::Warning(text) => (self.build.tell)(Event::Warning(text)),
            News::Advice(text) => (self.build.tell)(Event::Advice(text)),
            News::Opened(job) => {
                self.build.counts.job = Some(job);
                self.queue.resume_sending();
                (self.build.tell)(Event::Submitted(job));
            }
            News::Recorded(job) => {
                self.build.counts.is_recorded = true;
                if self.build.counts.job.replace(job) != Some(job) {
                    (self.build.tell)(Event::Submitted(job));
                }
            }
            News::Stopped(error) => return Err(error),
            News::Short(shortage) => self.note_shortage(shortage),
            News::Answer(id, answer) => {
                let ticket = self.queue.take_back(id);
                self.helping.asked.remove(&id);
                match answer {
                    Answer::Accepted(accepted) => self.accept(ticket, accepted)?,
                    Answer::Withdrawn => {
                        self.fall_back(ticket, Route::Here, "the cluster had no free slot", &[])
                    }
                    Answer::Overtaken(reason) => self.fail_on_farm(ticket, &reason, &[]),
                    Answer::Discarded { reason, messages } => {
                        self.fall_back(ticket, Route::Back, &reason, &messages)
                    }
                    Answer::Kept(reason) => self.fall_back(ticket, Route::Here, &reason, &[]),
                    Answer::Unsent(reason) => self.fall_back(ticket, Route::Unsent, &reason, &[]),
                }
            }
        }
        Ok(())
    }

    /// What is known of a step before it ends.
    pub(super) fn report(&self, id: EdgeId) -> StepReport<'_> {
        let step = self.build.project.ready_step(id);
        StepReport {
            number: self.build.counts.ended(),
            total: self.plan.expected_count(),
            description: &step.command.description,
            command: &step.command.line,
            outputs: step.outputs().collect(),
            has_console: step.edge.is_console(),
            messages: &[],
            is_remote: false,
            failure: None,
        }
    }

    fn accept(&mut self, ticket: Ticket, mut accepted: Accepted) -> Result<()> {
        let id = ticket.id.0;
        let State::OnFarm(start) = self.plan.state(id) else { unreachable!("it was sent") };
        let Build { project, logs, counts, .. } = &mut *self.build;
        logs.commands.suspend(project.ready_step(id))?;
        let farm = &mut self.placer.as_mut().expect("it has answered").farm;
        if let Err(reason) = farm.install(&mut accepted) {
            self.fall_back(ticket, Route::Back, &reason, &[]);
            return Ok(());
        }
        let (origin, count) = match accepted.is_reused {
            true => (Origin::Reuse, &mut counts.reused_on_farm),
            false => (Origin::Run, &mut counts.ran_on_farm),
        };
        *count += 1;
        // The log is to say what the step costs. If reuse made it look free, it would next stay here.
        let duration = if accepted.is_reused { ticket.cost } else { accepted.duration };
        let messages = std::mem::take(&mut accepted.messages);
        self.end(id, End { start, duration, origin, is_remote: true, messages, failure: None })
    }

    /// Queues a step for this machine after its result on the farm has been thrown away.
    fn fall_back(&mut self, ticket: Ticket, route: Route, reason: &str, messages: &[u8]) {
        if self.must_stop() {
            return;
        }
        let id = ticket.id.0;
        let step = self.build.project.ready_step(id);
        let placer = self.placer.as_mut().expect("it has answered");
        let uses_toolchain = placer.uses_toolchain(step);
        if self.build.options.image.is_some() && uses_toolchain {
            placer.farm.failed_here(step);
            // An object from this machine's compiler would pass for one from the image's ever after.
            let reason = format!(
                "{reason}. With --image it does not fall back to this machine's tools, unless --local names it"
            );
            self.fail_on_farm(ticket, &reason, messages);
        } else {
            self.tell_why_here(id, reason);
            if let State::OnFarm(sent) = self.plan.state(id)
                && !uses_toolchain
            {
                self.safekeeping.fall_back(id, sent.time_ns, self.began.elapsed() - sent.elapsed);
            }
            self.plan.set_state(id, State::Ready);
            self.queue.admit(Ticket { is_urgent: !messages.is_empty(), route, ..ticket });
        }
    }

    /// Fails a step that has not run here, and must not.
    fn fail_on_farm(&mut self, ticket: Ticket, reason: &str, messages: &[u8]) {
        let id = ticket.id.0;
        self.build.counts.ran_on_farm += 1;
        let report =
            StepReport { messages, is_remote: true, failure: Some(reason), ..self.report(id) };
        (self.build.tell)(Event::Step(report));
        self.queue.leave_pool(ticket.pool);
        self.plan.set_state(id, State::Failed);
        self.failures.push(1);
    }

    fn end(&mut self, id: EdgeId, mut end: End) -> Result<()> {
        let project = &self.build.project;
        let step = project.ready_step(id);
        let deps = lists::take_deps(project, step, &mut end.messages).unwrap_or_else(|error| {
            end.failure.get_or_insert(Failure { reason: error.to_string(), code: 1 });
            Vec::new()
        });
        let failure = end.failure.as_ref().map(|it| &*it.reason);
        if let Some(placer) = self.placer.as_mut().filter(|_| !end.is_remote) {
            placer.farm.report(step, end.duration, failure);
        }
        let report = StepReport {
            messages: &end.messages,
            is_remote: end.is_remote,
            failure,
            ..self.report(id)
        };
        (self.build.tell)(Event::Step(report));
        self.queue.leave_pool(step.edge.pool());
        if let Some(failure) = end.failure {
            self.failures.push(failure.code);
            self.placer.iter_mut().for_each(|it| it.farm.failed_here(step));
            self.plan.set_state(id, State::Failed);
            return self.build.logs.commands.resume(step);
        }
        if let Some(path) = step.response_file() {
            lists::remove(project, path);
        }
        if let Some(placer) = self.placer.as_mut().filter(|_| !end.is_remote) {
            placer.farm.ran_here(step, &Vec::from_iter(deps.iter().map(String::as_str)));
        }
        let untouched = self.log_success(id, &end, &deps)?;
        self.plan.succeed(
            &mut self.build.project,
            &mut self.build.logs,
            (id, end.origin),
            &untouched,
        )
    }

    /// Writes both logs. Returns the outputs that a `restat` step has left as they were.
    fn log_success(&mut self, id: EdgeId, end: &End, deps: &[String]) -> Result<Vec<PathId>> {
        let Build { project, logs, .. } = &mut *self.build;
        let step = project.ready_step(id);
        let (mut untouched, mut newest_ns) = (Vec::new(), end.start.time_ns);
        for (&output, path) in step.edge.outputs().iter().zip(step.outputs()) {
            let time_ns = project.modified_ns(path).unwrap_or(0);
            newest_ns = newest_ns.max(time_ns);
            if step.command.restat && time_ns == self.plan.scanned_ns(project, output) {
                untouched.push(output);
            }
            if step.command.deps != Deps::None {
                logs.deps.add(path, time_ns, deps)?;
            }
        }
        // A step is dated by its start, so that a source that was saved as it ran is newer. Ninja
        // allows for generators and `restat` steps that rewrite their own inputs. On the farm none does.
        let may_rewrite_inputs = (step.command.generator || step.command.restat) && !end.is_remote;
        let time_ns = if may_rewrite_inputs && untouched.is_empty() {
            newest_ns
        } else if logs.commands.is_dated_by_outputs() && !end.is_remote && deps.is_empty() {
            // Ninja 1.11 dates a step by its outputs, or by its newest input if it has left one alone. A
            // compile keeps its start even so: it rewrites no source, and users often save during one.
            let inputs = timed_inputs(step.edge).filter(|_| !untouched.is_empty());
            let times = inputs.filter_map(|it| project.modified_ns(project.manifest.path(it)));
            times.fold(newest_ns, i64::max)
        } else if logs.commands.is_dated_by_outputs() {
            // A side file from the farm is dated before its step's inputs were checked, so it hides no save.
            let own_ns = own_deps_ns(project, step, deps).filter(|&it| it <= newest_ns);
            own_ns.fold(end.start.time_ns, i64::max)
        } else {
            end.start.time_ns
        };
        // This comes last, since it is what makes the step up to date.
        logs.commands.add(step, end.start.elapsed..end.start.elapsed + end.duration, time_ns)?;
        Ok(untouched)
    }

    /// Like Ninja, removes the outputs that an interrupted step had begun to write. If it has a
    /// depfile they all go, since that may already describe outputs that were never written.
    fn clean_up(&mut self, id: EdgeId) -> Result<()> {
        let Build { project, logs, .. } = &mut *self.build;
        let step = project.ready_step(id);
        let depfile = step.command.depfile.as_deref();
        for (&output, path) in step.edge.outputs().iter().zip(step.outputs()) {
            if depfile.is_some()
                || project.modified_ns(path).unwrap_or(0) != self.plan.scanned_ns(project, output)
            {
                lists::remove(project, path);
            }
        }
        depfile.inspect(|it| lists::remove(project, it));
        self.plan.set_state(id, State::Failed);
        logs.commands.resume(step)
    }
}

/// The times of those files in a step's depfile that it may have written itself, such as the object
/// of a command that compiles and links. Ninja 1.11 does not run it again for their sake. A file that
/// is beside the step's sources could be the user's, and a save of that must not be missed.
fn own_deps_ns(project: &Project, step: Step, deps: &[String]) -> impl Iterator<Item = i64> {
    let is_inside = |path: &str| match Path::new(path) {
        path if path.is_absolute() => path.starts_with(&project.folder),
        path => !path.starts_with(".."),
    };
    let manifest = &project.manifest;
    let mut sources = step.edge.inputs().iter().filter(|&&it| manifest.producer(it).is_none());
    let deps = if sources.any(|&it| is_inside(manifest.path(it))) { &[] } else { deps };
    deps.iter().filter(move |it| is_inside(it)).filter_map(|it| project.modified_ns(it))
}
