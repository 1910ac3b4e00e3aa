//! One step's time on the farm, which may take several tries, and what each try asks for.

use std::time::Duration;

use kiln_ninja::EdgeId;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::{
    accept::Terms,
    command::{Command, Kind},
    memory::MemorySearch,
    mirror::{Mirror, Node},
    paths::{self, Resolver, is_within},
    sharing::{self, PLACEHOLDER, TRIPWIRE},
    variables::{self, Variables},
};
use crate::{project::Step, run::patterns::Patterns};

/// The longest name that a task may have.
const MAX_NAME_BYTES: usize = 128;
/// A script may wait for something that only this machine has. So its replay gets this long, and this many
/// times what the script takes here.
const PATIENCE: Duration = Duration::from_secs(60);
const SLOWDOWN: u32 = 10;
/// The sandbox keeps what is in these only if they are mounted.
const SCRATCH: [&str; 2] = ["/tmp", "/dev/shm"];

pub enum Phase {
    /// It goes in the next batch.
    Queued,
    Sent,
    /// It needs files that this many replays have yet to make.
    Awaiting {
        replay_count: usize,
    },
    /// It missed `place`, as did `scout`, which now runs here. If that step's depfile names the place,
    /// this one goes again. Otherwise it runs here too, for `reason`.
    Held {
        place: String,
        scout: EdgeId,
        until: Instant,
        reason: String,
    },
}

pub struct Trip {
    pub phase: Phase,
    pub kind: Kind,
    /// Whether the step has run here already. See [`super::replay`].
    pub is_replay: bool,
    /// Says when the step has ended here, if its replay began before that.
    pub ended_here: Option<CancellationToken>,
    /// Whether it is a replay that has this machine's tools in place of `--image`.
    pub has_own_tools: bool,
    pub command: Command,
    /// What it runs instead under `--share`, if it can be shared.
    pub shared: Option<Command>,
    pub cost: Duration,
    pub cost_after: Duration,
    pub memory: MemorySearch,
    /// When it was handed over, and how many steps had come to this machine by then.
    pub began_ns: i64,
    pub local_count: u64,
    /// How long a try that was thrown away ran. A later try may reuse its result.
    pub ran_for: Option<Duration>,
    /// How many tries have been thrown away for what they saw.
    pub failed_tries: u32,
    /// The same, for those that lacked some of this machine's tools.
    pub image_tries: u32,
    /// Whether `--map-path` or `--share` may apply to it.
    pub may_map: bool,
    /// Whether it is a compile that is known to go by files' times.
    pub needs_times: bool,
    /// Whether it is a compile that is known to ask for the date, or for a file's.
    pub reads_clock: bool,
}

/// What holds for all the steps of a build.
pub struct Setting<'a> {
    pub build_folder: &'a str,
    pub mirror: &'a Mirror,
    pub variables: &'a Variables,
    pub mapping: Option<&'a (String, String)>,
    pub needs_own_path: bool,
    pub may_reuse: bool,
    pub declared: &'a Patterns,
}

impl Trip {
    /// What to ask of the farm, and what to hold the result to.
    pub fn order(
        &self,
        step: Step,
        setting: &Setting,
        resolver: &mut Resolver,
    ) -> (kiln_driver::Command, Terms) {
        let Self { kind, reads_clock, .. } = self;
        let reads_variables = *kind == Kind::Named || self.command.sources_read_variables();
        let mut env =
            setting.variables.of(*kind, setting.needs_own_path, *reads_clock, reads_variables);
        let mapping = setting.mapping.filter(|_| !env.iter().any(|it| it.0 == "PWD"));
        let mapped = mapping.and_then(|it| self.mapped(step, setting.build_folder, it, resolver));
        let (command, mapping) = (mapped.unwrap_or(&self.command), mapped.and(mapping));
        let sees_metadata = self.sees_metadata(command);
        let outward = |text: &str| match mapping {
            Some((here, there)) => paths::replace(text, here, there),
            None => text.to_owned(),
        };

        // Only mounts have the real times and modes. A compile has as few as it can, since a result is
        // reused only by a command that has the same.
        let tops = setting.mirror.tops().filter(|it| sees_metadata && !paths::has("/dev /tmp", it));
        let is_sent = |it: &&str| matches!(setting.mirror.get(it), Some(Node::Folder(_)));
        let mounts = tops.chain(SCRATCH.into_iter().filter(is_sent).map(String::from));
        let mapped = mapping.map(|(here, there)| (there.clone(), here.clone()));
        let is_shared = *kind == Kind::Named && setting.declared.name(step);
        // A replay's files are compared, so an old result cannot mislead.
        let is_repeatable = is_shared
            || self.is_scripts_replay()
            || command.known.as_ref().is_some_and(|it| it.is_repeatable())
                && (*kind == Kind::Compile || command.is_plain());
        env.retain(|(name, _)| !(is_shared && setting.variables.is_personal(name)));
        if *kind == Kind::Named && !is_repeatable {
            env.push(variables::identity());
            env.extend(std::env::var("OLDPWD").map(|it| ("OLDPWD".into(), it)));
        }
        // GCC or the shell adds to the files that these name.
        let appends = [">>", "<>", "DEPENDENCIES_OUTPUT", "SUNPRO_DEPENDENCIES", "-fopt-info"]
            .iter()
            .any(|&name| command.line.contains(name) || env.iter().any(|it| it.0 == name));
        let label = if self.is_scripts_replay() { " (replay)" } else { "" };
        let order = kiln_driver::Command {
            name: task_name(&(outward(step.name) + label)),
            line: outward(&command.line),
            cwd: outward(setting.build_folder),
            env,
            mounts: mounts.map(|it| (it.clone(), it)).chain(mapped).collect(),
            sees_modes: sees_metadata,
            // Plain tools go by no time, and real ones would keep their results from being reused.
            sees_times: sees_metadata && !(*kind == Kind::Named && is_repeatable),
            may_reuse: setting.may_reuse && is_repeatable && !reads_clock,
            is_shared,
            cores: 1,
            memory_bytes: self.memory.bytes,
            time_limit_ms: self.time_limit_ms(),
            cost_ms: self.cost.as_millis() as u64,
            cost_after_ms: self.cost_after.as_millis() as u64,
        };

        let depfile = step.command.depfile.as_deref().map(|it| resolver.place(it));
        let outputs =
            Vec::from_iter(step.outputs().map(|it| resolver.place(it)).chain(depfile.clone()));
        let header_folders = command.header_folders();
        let terms = Terms {
            kind: *kind,
            build_folder: setting.build_folder.into(),
            began_ns: self.began_ns,
            line: command.line.clone(),
            outputs,
            depfile,
            sees_metadata,
            sees_owners: *kind == Kind::Named && !is_repeatable,
            mapping: mapping.cloned(),
            header_folders: header_folders.iter().map(|it| resolver.route(it).end).collect(),
            updates_outputs: appends || command.updates_archive(),
            sources_read_variables: command.sources_read_variables(),
            shares_paths: mapping.is_some_and(|(top, there)| {
                there == PLACEHOLDER && sharing::has_paths(command, top)
            }),
            is_replay: self.is_replay,
            ended_here: self.ended_here.clone(),
        };
        (order, terms)
    }

    /// What it runs if it may see the folder `here` at `there`.
    fn mapped(
        &self,
        step: Step,
        build_folder: &str,
        (here, there): &(String, String),
        resolver: &mut Resolver,
    ) -> Option<&Command> {
        let command = if there == PLACEHOLDER { self.shared.as_ref()? } else { &self.command };
        let may_map = self.may_map
            && !self.sees_metadata(command)
            && is_within(build_folder, here)
            && command.may_move(here, step.response());
        (may_map && stays_inside(command, here, resolver)).then_some(command)
    }

    fn time_limit_ms(&self) -> Option<u64> {
        self.is_scripts_replay().then(|| (PATIENCE + self.cost * SLOWDOWN).as_millis() as u64)
    }

    pub fn is_scripts_replay(&self) -> bool {
        self.is_replay && self.kind == Kind::Named
    }

    /// Whether it may have had a macro whose use looks like one of the date.
    pub fn has_tripwire(&self) -> bool {
        self.may_map && self.shared.as_ref().is_some_and(|it| it.line.contains(TRIPWIRE))
    }

    fn sees_metadata(&self, command: &Command) -> bool {
        self.kind == Kind::Named && !self.is_replay
            || self.reads_clock
            || self.needs_times
            || command.has_dated_header()
    }
}

/// What is outside a mapped folder keeps its path, so `..` would not lead there.
fn stays_inside(command: &Command, folder: &str, resolver: &mut Resolver) -> bool {
    let named = command.named();
    let paths = named.searched.iter().chain(&named.library_folders).chain(&named.files);
    paths.filter(|it| is_within(it, folder)).all(|it| is_within(&resolver.place(it), folder))
}

/// The end of a long path says most, and a hash keeps it apart from the others.
pub fn task_name(output: &str) -> String {
    if output.len() <= MAX_NAME_BYTES {
        return output.into();
    }
    let hash = &blake3::hash(output.as_bytes()).to_hex()[..16];
    let start = output.ceil_char_boundary(output.len() + hash.len() - MAX_NAME_BYTES);
    [hash, &output[start..]].concat()
}
