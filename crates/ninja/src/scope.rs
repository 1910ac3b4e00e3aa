//! Variables and rules, and the nested scopes that hold them.

use std::{collections::HashMap, iter};

use bytes::Bytes;
use indexmap::IndexSet;

use crate::Hasher;

/// A few lines that each double a variable would otherwise fill the memory.
pub(crate) const MAX_VALUE_BYTES: usize = 64 << 20;
pub(crate) const VALUE_TOO_LONG: &str = "a value expands to more than 64 MiB";

/// The name of a variable or a rule, as an index in [`Names`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Name(u32);

/// The names that have a meaning. A rule may set those before `in`.
const KNOWN_NAMES: [&str; 16] = [
    "command",
    "depfile",
    "deps",
    "description",
    "dyndep",
    "generator",
    "msvc_deps_prefix",
    "pool",
    "restat",
    "rspfile",
    "rspfile_content",
    "in",
    "in_newline",
    "out",
    "builddir",
    "phony",
];

impl Name {
    pub(crate) const COMMAND: Self = Self(0);
    pub(crate) const DEPFILE: Self = Self(1);
    pub(crate) const DEPS: Self = Self(2);
    pub(crate) const DESCRIPTION: Self = Self(3);
    pub(crate) const DYNDEP: Self = Self(4);
    pub(crate) const GENERATOR: Self = Self(5);
    pub(crate) const MSVC_DEPS_PREFIX: Self = Self(6);
    pub(crate) const POOL: Self = Self(7);
    pub(crate) const RESTAT: Self = Self(8);
    pub(crate) const RSPFILE: Self = Self(9);
    pub(crate) const RSPFILE_CONTENT: Self = Self(10);
    pub(crate) const IN: Self = Self(11);
    pub(crate) const IN_NEWLINE: Self = Self(12);
    pub(crate) const OUT: Self = Self(13);
    pub(crate) const BUILDDIR: Self = Self(14);
    pub(crate) const PHONY: Self = Self(15);

    pub(crate) fn may_be_set_by_a_rule(self) -> bool {
        self < Self::IN
    }
}

pub(crate) struct Names(IndexSet<Box<[u8]>, Hasher>);

impl Default for Names {
    fn default() -> Self {
        Self(KNOWN_NAMES.iter().map(|name| name.as_bytes().into()).collect())
    }
}

impl Names {
    pub(crate) fn find(&self, name: &[u8]) -> Option<Name> {
        self.0.get_index_of(name).map(|index| Name(index as u32))
    }

    pub(crate) fn intern(&mut self, name: &[u8]) -> Name {
        self.find(name).unwrap_or_else(|| Name(self.0.insert_full(name.into()).0 as u32))
    }

    pub(crate) fn text(&self, name: Name) -> &str {
        str::from_utf8(&self.0[name.0 as usize]).expect("the scanner allows only ASCII in a name")
    }
}

/// A part of a rule's value, which is expanded anew for each edge.
pub(crate) enum Part {
    Text(Bytes),
    Variable(Name),
}

pub(crate) struct Rule {
    pub(crate) name: Name,
    pub(crate) values: HashMap<Name, Vec<Part>, Hasher>,
}

/// The first file has a scope, and so has each that a `subninja` reads.
#[derive(Default)]
pub(crate) struct Scope {
    pub(crate) parent: Option<usize>,
    pub(crate) variables: HashMap<Name, Bytes, Hasher>,
    pub(crate) rules: HashMap<Name, usize, Hasher>,
}

/// The scope at `index`, and then those around it.
pub(crate) fn outwards(scopes: &[Scope], index: usize) -> impl Iterator<Item = &Scope> {
    iter::successors(scopes.get(index), |scope| scopes.get(scope.parent?))
}

pub(crate) fn variable(scopes: &[Scope], index: usize, name: Name) -> Option<&Bytes> {
    outwards(scopes, index).find_map(|scope| scope.variables.get(&name))
}

/// The variables that one edge sets, sorted by name.
#[derive(Default)]
pub(crate) struct Bindings(Box<[(Name, Bytes)]>);

impl Bindings {
    pub(crate) fn new(mut all: Vec<(Name, Bytes)>) -> Self {
        all.sort_by_key(|&(name, _)| name);
        Self(all.into())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The last value that `name` was given.
    pub(crate) fn get(&self, name: Name) -> Option<&Bytes> {
        let (last, value) = self.0[..self.0.partition_point(|it| it.0 <= name)].last()?;
        (*last == name).then_some(value)
    }
}
