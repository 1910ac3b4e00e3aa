//! One run of a plan: a state machine that says what to start, and is told what has ended.

mod end;
mod overtaken;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    rc::Rc,
};

pub use end::{Ending, Exit};
use overtaken::Trials;

use crate::{
    Action, Item, Plan, Report, Result, Store, TreeId,
    changes::{Changes, Stamp},
    folders::{Folders, Found},
    graph::Graph,
    lookups::{Lookups, Paths},
    memory::MemorySearch,
};

/// A plan that is being carried out.
pub struct Run<'a> {
    plan: &'a Plan,
    folders: Folders<'a>,
    graph: Graph,
    steps: Vec<Progress>,
    /// The step that is meant to make each path, by that path from the root.
    producers: BTreeMap<String, usize>,
    /// The first step that made each other path last time, likewise.
    past_producers: HashMap<String, usize>,
    /// The view that follows each set of steps.
    views: HashMap<Vec<usize>, Rc<Changes>>,
    /// One of `views`, with some more folders. Steps that share a view mostly need the same ones.
    prepared: HashMap<(*const Changes, Vec<String>), Rc<Changes>>,
    /// The changes of every result that has been accepted.
    accepted: Rc<Changes>,
    /// The steps of those results, in the order of their stamps.
    stamped: Vec<usize>,
    /// For each path that steps keep changing at the same time, a pool in which they take turns.
    turns: HashMap<String, usize>,
    failures: u32,
    paths: Paths,
    /// The steps that failed for want of a file, until nothing is left that could make it.
    held: Vec<(usize, Exit)>,
    trials: Trials,
    reports: Vec<Report>,
}

/// What is known of one step.
struct Progress {
    /// Its latest view.
    view: Rc<Changes>,
    /// The folders that this view lacks, and that were made for it.
    made_folders: Vec<String>,
    /// What its latest run changed.
    changes: Rc<Changes>,
    /// The [`Exit::effect`] of that run.
    effect: u64,
    lookups: Lookups,
    /// The steps whose changes its trials have seen, and the view of the latest.
    tried_after: BTreeSet<usize>,
    trial_view: Option<Rc<Changes>>,
    also_after: Vec<u32>,
    has_conflicted: bool,
    has_failed: bool,
    /// Whether it has been held in vain.
    is_hopeless: bool,
    may_reuse: bool,
    memory: MemorySearch,
}

/// A command to run. [`Run::end`] must be told how it ends.
pub struct Start<'a> {
    /// Its step's index.
    pub step: usize,
    /// What to run.
    pub action: &'a Action,
    /// The cost of the longest path that follows it.
    pub cost_after: u64,
    /// The absolute path of each folder, and what is to be mounted there.
    pub mounts: Vec<(String, TreeId)>,
    /// Its limit on memory.
    pub memory_bytes: u64,
    /// Whether an earlier result will do.
    pub may_reuse: bool,
}

impl<'a> Run<'a> {
    /// Begins to carry out `plan` in `folders`, which come with their absolute paths.
    pub fn new(plan: &'a Plan, store: &'a dyn Store, folders: &[(String, TreeId)]) -> Result<Self> {
        let sent = folders.iter().map(|(path, tree)| (plan.rooted(path), *tree));
        let mut run = Self {
            plan,
            folders: Folders::new(store, sent.collect()),
            graph: Graph::new(plan)?,
            steps: Vec::with_capacity(plan.steps.len()),
            producers: BTreeMap::new(),
            views: HashMap::new(),
            prepared: HashMap::new(),
            accepted: Rc::default(),
            stamped: Vec::new(),
            turns: HashMap::new(),
            failures: 0,
            past_producers: HashMap::new(),
            paths: Paths::default(),
            held: Vec::new(),
            trials: Trials::default(),
            reports: Vec::new(),
        };
        for (index, step) in plan.steps.iter().enumerate() {
            let action = step.action.as_ref();
            run.producers.extend(step.outputs.iter().map(|path| (plan.rooted(path), index)));
            for path in action.into_iter().flat_map(|it| &it.past_outputs) {
                run.past_producers.entry(plan.rooted(path)).or_insert(index);
            }
            run.steps.push(Progress {
                view: run.accepted.clone(),
                made_folders: Vec::new(),
                changes: run.accepted.clone(),
                also_after: Vec::new(),
                has_conflicted: false,
                has_failed: false,
                is_hopeless: false,
                effect: 0,
                lookups: Lookups::default(),
                tried_after: BTreeSet::new(),
                trial_view: None,
                may_reuse: action.is_some_and(|it| !it.never_reuse),
                memory: MemorySearch::new(action.and_then(|it| it.memory_bytes)),
            });
        }
        run.producers.keys().chain(run.past_producers.keys()).for_each(|it| run.paths.mark(it));
        Ok(run)
    }

    /// Whether so many steps have failed that no more will start.
    pub fn is_stopping(&self) -> bool {
        self.plan.max_failures > 0 && self.failures >= self.plan.max_failures
    }

    /// What has become of steps since the last call, in the order in which that is to be applied.
    pub fn take_reports(&mut self) -> Vec<Report> {
        std::mem::take(&mut self.reports)
    }

    /// How many steps have failed.
    pub fn failures(&self) -> u32 {
        self.failures
    }

    /// The most urgent command that can start now. If there is none, and none is under way, it is
    /// time to [`Self::settle`].
    pub fn start(&mut self) -> Result<Option<Start<'a>>> {
        if let Some(step) = self.trials.to_start.pop()
            && let Some(action) = &self.plan.steps[step].action
        {
            let after = self.graph.after(step).iter().chain(&self.steps[step].tried_after);
            let view = self.view(after.copied().collect());
            self.steps[step].trial_view = Some(view.clone());
            return self.command(step, action, &view).map(Some);
        }
        while !self.is_stopping()
            && let Some(step) = self.graph.take()
        {
            // While a step waited to run again, others may have changed its files once more.
            self.order_after_conflicts(step);
            let view = self.view(self.graph.after(step).to_vec());
            self.steps[step].view = view.clone();
            match &self.plan.steps[step].action {
                None => self.graph.succeed(step),
                Some(action) => return self.command(step, action, &view).map(Some),
            }
        }
        Ok(None)
    }

    fn command(
        &mut self,
        step: usize,
        action: &'a Action,
        view: &Rc<Changes>,
    ) -> Result<Start<'a>> {
        let mounts = self.prepare(step, action, view)?;
        let Progress { memory, may_reuse, .. } = self.steps[step];
        let cost_after = self.graph.rank_of(step).saturating_sub(action.cost);
        Ok(Start { step, action, cost_after, mounts, memory_bytes: memory.bytes, may_reuse })
    }

    fn view(&mut self, mut after: Vec<usize>) -> Rc<Changes> {
        after.sort_unstable();
        after.dedup();
        let view = self.views.entry(after).or_insert_with_key(|after| {
            let earlier = after.iter().map(|&earlier| &self.steps[earlier]);
            Changes::merge(earlier.flat_map(|it| [&it.view, &it.changes]).collect())
        });
        view.clone()
    }

    /// A step's view, with its own changes.
    fn view_at_end(&self, step: usize) -> Rc<Changes> {
        Changes::merge(vec![&self.steps[step].view, &self.steps[step].changes])
    }

    /// Stores a step's view, with the folders of its outputs and the files that it is given.
    fn prepare(
        &mut self,
        step: usize,
        action: &Action,
        view: &Rc<Changes>,
    ) -> Result<Vec<(String, TreeId)>> {
        let (plan, folders) = (self.plan, &self.folders);
        let (mut additions, mut made_folders) = (Changes::default(), Vec::new());
        let outputs = plan.steps[step].outputs.iter().chain(&action.side_outputs);
        let given = action.given_files.iter().map(|(path, content)| (path, Some(content)));
        for (path, content) in outputs.map(|path| (path, None)).chain(given) {
            let mut names = plan.names(path);
            let name = names.next_back().unwrap_or_default();
            let (folder, found) = folders.resolve(view, names)?;
            if let Some(content) = content {
                let whole = format!("{folder}/{name}");
                let outside = || format!("{path} is in none of the folders that were sent");
                let blob = folders.store.make_blob(content.as_bytes())?;
                let file = Some(Item::File { blob, executable: false });
                additions.replace(&folders.names(&whole)?.ok_or_else(outside)?, Stamp::MAX, file);
            }
            if let (Found::Nothing, Some(names)) = (found, folders.names(&folder)?) {
                additions.enter(&names, Stamp::MAX);
                made_folders.push(folder);
            }
        }
        made_folders.dedup();
        let merge = || Changes::merge(vec![view, &Rc::new(additions)]);
        let trees = if action.given_files.is_empty() {
            let key = (Rc::as_ptr(view), made_folders.clone());
            folders.trees(self.prepared.entry(key).or_insert_with(merge))
        } else {
            folders.trees(&merge())
        };
        self.steps[step].made_folders = made_folders;
        trees
    }
}
