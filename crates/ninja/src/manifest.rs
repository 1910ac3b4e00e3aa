//! The graph that a build file describes: paths, and the edges that make them.

use indexmap::IndexMap;

use crate::{
    Error, Hasher, Result,
    path::canonical_or_same,
    scope::{Bindings, Name, Names, Rule, Scope},
};

/// The index of `console` in [`Manifest::pools`].
pub const CONSOLE_POOL: usize = 0;
const PHONY_RULE: usize = 0;
/// A target that differs from an unknown one by more edits is not suggested.
const MAX_TYPOS: usize = 3;

/// A path that a [`Manifest`] mentions. They are numbered from zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PathId(pub u32);

/// An [`Edge`], by its index in [`Manifest::edges`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EdgeId(pub u32);

impl PathId {
    /// Its number, for use as an index.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl EdgeId {
    /// Its number, for use as an index.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// A limit on how many of some edges run at once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pool {
    /// Its name.
    pub name: String,
    /// The limit, or zero for none.
    pub depth: u32,
}

/// One `build` statement.
pub struct Edge {
    /// The explicit ones, and then the implicit.
    pub(crate) outputs: Vec<PathId>,
    pub(crate) explicit_outputs: usize,
    /// The explicit ones, the implicit, and then the order-only.
    pub(crate) inputs: Vec<PathId>,
    pub(crate) explicit_inputs: usize,
    pub(crate) first_order_only: usize,
    pub(crate) validations: Vec<PathId>,
    pub(crate) rule: usize,
    pub(crate) scope: usize,
    pub(crate) bindings: Bindings,
    pub(crate) pool: Option<usize>,
    pub(crate) dyndep: Option<PathId>,
    pub(crate) restats_by_dyndep: bool,
    pub(crate) file: usize,
    pub(crate) line: u32,
}

impl Edge {
    /// All its outputs. There is at least one.
    pub fn outputs(&self) -> &[PathId] {
        &self.outputs
    }

    /// The outputs in `$out`.
    pub fn explicit_outputs(&self) -> &[PathId] {
        &self.outputs[..self.explicit_outputs]
    }

    /// All its inputs, the order-only ones too.
    pub fn inputs(&self) -> &[PathId] {
        &self.inputs
    }

    /// The inputs in `$in`.
    pub fn explicit_inputs(&self) -> &[PathId] {
        &self.inputs[..self.explicit_inputs]
    }

    /// The inputs after `|`.
    pub fn implicit_inputs(&self) -> &[PathId] {
        &self.inputs[self.explicit_inputs..self.first_order_only]
    }

    /// The inputs after `||`.
    pub fn order_only_inputs(&self) -> &[PathId] {
        &self.inputs[self.first_order_only..]
    }

    /// The paths after `|@`, which are built whenever this edge is needed, in any order.
    pub fn validations(&self) -> &[PathId] {
        &self.validations
    }

    /// Whether it has no command.
    pub fn is_phony(&self) -> bool {
        self.rule == PHONY_RULE
    }

    /// Its pool's index in [`Manifest::pools`].
    pub fn pool(&self) -> Option<usize> {
        self.pool
    }

    /// Whether it is to have the terminal.
    pub fn is_console(&self) -> bool {
        self.pool == Some(CONSOLE_POOL)
    }

    /// The input that names more of its inputs and outputs.
    pub fn dyndep(&self) -> Option<PathId> {
        self.dyndep
    }
}

/// A build file, with all that it includes.
pub struct Manifest {
    /// Each path, with the edge that makes it.
    pub(crate) paths: IndexMap<Box<str>, Option<EdgeId>, Hasher>,
    pub(crate) edges: Vec<Edge>,
    pub(crate) names: Names,
    pub(crate) scopes: Vec<Scope>,
    pub(crate) rules: Vec<Rule>,
    pub(crate) pools: Vec<Pool>,
    pub(crate) defaults: Vec<PathId>,
    /// The edges that name each dyndep file.
    pub(crate) dyndep_users: IndexMap<PathId, Vec<EdgeId>, Hasher>,
    pub(crate) files: Vec<String>,
    pub(crate) warnings: Vec<String>,
}

impl Manifest {
    pub(crate) fn empty() -> Self {
        let rules = [(Name::PHONY, PHONY_RULE)].into_iter().collect();
        Self {
            paths: IndexMap::default(),
            edges: Vec::new(),
            names: Names::default(),
            scopes: vec![Scope { rules, ..Scope::default() }],
            rules: vec![Rule { name: Name::PHONY, values: Default::default() }],
            pools: vec![Pool { name: "console".into(), depth: 1 }],
            defaults: Vec::new(),
            dyndep_users: IndexMap::default(),
            files: Vec::new(),
            warnings: Vec::new(),
        }
    }

    /// Every edge, in the order in which they were read.
    pub fn edges(&self) -> &[Edge] {
        &self.edges
    }

    /// The ids of [`Self::edges`].
    pub fn edge_ids(&self) -> impl DoubleEndedIterator<Item = EdgeId> + use<> {
        (0..self.edges.len() as u32).map(EdgeId)
    }

    /// One edge.
    pub fn edge(&self, id: EdgeId) -> &Edge {
        &self.edges[id.index()]
    }

    /// A path, in its [`canonical`](crate::canonical) form.
    pub fn path(&self, id: PathId) -> &str {
        self.paths.get_index(id.index()).expect("the id is this manifest's").0
    }

    /// How many paths it mentions.
    pub fn path_count(&self) -> usize {
        self.paths.len()
    }

    /// The id of `path`, however that is spelt.
    pub fn find(&self, path: &str) -> Option<PathId> {
        self.paths.get_index_of(&*canonical_or_same(path)).map(|index| PathId(index as u32))
    }

    /// The id of `path`, which is added if it is new, as a header that only a depfile names is.
    pub fn intern(&mut self, path: &str) -> PathId {
        // Most paths have been seen before, and are spelt as they were then.
        let index = self.paths.get_index_of(path).unwrap_or_else(|| {
            let entry = self.paths.entry(canonical_or_same(path).into());
            let index = entry.index();
            entry.or_default();
            index
        });
        PathId(index as u32)
    }

    /// The edge that makes `path`.
    pub fn producer(&self, path: PathId) -> Option<EdgeId> {
        self.paths[path.index()]
    }

    pub(crate) fn set_producer(&mut self, path: PathId, edge: EdgeId) -> Result<(), String> {
        if let Some(other) = self.producer(path) {
            let (path, place) = (self.path(path), self.place(other));
            return Err(format!("multiple rules generate {path}: see also {place}"));
        }
        self.paths[path.index()] = Some(edge);
        Ok(())
    }

    /// What a target on a command line names. `a.c^` is the first output that is made from `a.c`.
    pub fn target(&self, target: &str) -> Result<PathId> {
        let name = target.strip_suffix('^').unwrap_or(target);
        let found = self.find(name).filter(|_| !name.is_empty());
        let path = found.ok_or_else(|| Error::new(self.unknown_target(name)))?;
        if name == target {
            return Ok(path);
        }
        let reader = self.edges.iter().find(|edge| edge.inputs.contains(&path));
        let output = reader.map(|edge| edge.outputs[0]);
        output.ok_or_else(|| Error::new(format!("nothing is built from '{name}'")))
    }

    pub(crate) fn unknown_target(&self, name: &str) -> String {
        let alike = self.paths.keys().filter(|path| path.len().abs_diff(name.len()) <= MAX_TYPOS);
        // Comparing two paths takes the product of their lengths.
        let alike = alike.filter(|path| path.len() <= 256);
        match alike.map(|path| (strsim::levenshtein(path, name), path)).min() {
            Some((..=MAX_TYPOS, path)) => {
                format!("unknown target '{name}', did you mean '{path}'?")
            }
            _ => format!("unknown target '{name}'"),
        }
    }

    /// What to build if no target is named: the defaults, or else every output that is no input.
    pub fn defaults(&self) -> Result<Vec<PathId>> {
        if !self.defaults.is_empty() {
            return Ok(self.defaults.clone());
        }
        let mut is_input = vec![false; self.paths.len()];
        self.edges.iter().flat_map(Edge::inputs).for_each(|path| is_input[path.index()] = true);
        let outputs = || self.edges.iter().flat_map(Edge::outputs).copied();
        let roots = Vec::from_iter(outputs().filter(|path| !is_input[path.index()]));
        if roots.is_empty() {
            // If there are edges at all, they have a cycle, which this names.
            self.order(&Vec::from_iter(outputs()))?;
        }
        Ok(roots)
    }

    /// The folder for Ninja's own records, if the file names one.
    pub fn builddir(&self) -> Option<&str> {
        let value = self.scopes[0].variables.get(&Name::BUILDDIR)?;
        str::from_utf8(value).ok().filter(|folder| !folder.is_empty())
    }

    /// The files that were read, beginning with the first.
    pub fn files(&self) -> &[String] {
        &self.files
    }

    /// The faults that were passed over.
    pub fn warnings(&self) -> &[String] {
        &self.warnings
    }

    /// Every pool.
    pub fn pools(&self) -> &[Pool] {
        &self.pools
    }

    /// The name of an edge's rule.
    pub fn rule_name(&self, edge: EdgeId) -> &str {
        self.names.text(self.rules[self.edge(edge).rule].name)
    }

    /// Where an edge is declared, such as `build.ninja:12`.
    pub fn place(&self, edge: EdgeId) -> String {
        let edge = self.edge(edge);
        format!("{}:{}", self.files[edge.file], edge.line)
    }
}
