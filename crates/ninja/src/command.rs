//! Expands a rule's variables for one edge.

use crate::{
    Edge, EdgeId, Error, Manifest, PathId, Result,
    scope::{self, MAX_VALUE_BYTES, Name, Part, VALUE_TOO_LONG},
};

/// What an edge runs, and how.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Command {
    /// What `/bin/sh -c` is given.
    pub line: String,
    /// What to show in its place. It may be empty.
    pub description: String,
    /// The file in which it lists the files that it read.
    pub depfile: Option<String>,
    /// How it reports those files for `.ninja_deps`.
    pub deps: Deps,
    /// How such a line of its output begins, under [`Deps::Msvc`]. It is empty if it is not set.
    pub msvc_deps_prefix: String,
    /// The path and the content of a file to write before it runs.
    pub response_file: Option<(String, String)>,
    /// Whether an output that it leaves untouched counts as unchanged.
    pub restat: bool,
    /// Whether it makes build files.
    pub generator: bool,
}

/// How a command reports the files that it read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Deps {
    /// It does not, or its depfile stays where it is.
    #[default]
    None,
    /// In its depfile, which is then deleted.
    Gcc,
    /// In lines of its output.
    Msvc,
}

impl Manifest {
    /// Expands an edge's rule.
    pub fn command(&self, edge: EdgeId) -> Result<Command> {
        let is_set = |name| Ok::<_, Error>(!self.expand(edge, name)?.is_empty());
        let deps = match self.text(edge, Name::DEPS)?.as_deref() {
            None => Deps::None,
            Some("gcc") => Deps::Gcc,
            Some("msvc") => Deps::Msvc,
            Some(other) => {
                let message = format!("unknown deps type '{other}': use gcc or msvc");
                return Err(Error::at(self.place(edge), message));
            }
        };
        let response_file = match self.text(edge, Name::RSPFILE)? {
            Some(path) => Some((path, self.text(edge, Name::RSPFILE_CONTENT)?.unwrap_or_default())),
            None => None,
        };
        Ok(Command {
            line: self.text(edge, Name::COMMAND)?.unwrap_or_default(),
            description: String::from_utf8_lossy(&self.expand(edge, Name::DESCRIPTION)?).into(),
            depfile: self.text(edge, Name::DEPFILE)?,
            deps,
            msvc_deps_prefix: self.text(edge, Name::MSVC_DEPS_PREFIX)?.unwrap_or_default(),
            response_file,
            restat: self.edge(edge).restats_by_dyndep || is_set(Name::RESTAT)?,
            generator: is_set(Name::GENERATOR)?,
        })
    }

    /// The value that a variable has for an edge, unless that is empty.
    pub(crate) fn text(&self, edge: EdgeId, name: Name) -> Result<Option<String>> {
        let text = String::from_utf8(self.expand(edge, name)?).map_err(|_| {
            let message = format!("its {} is not UTF-8: save the file so", self.names.text(name));
            Error::at(self.place(edge), message)
        })?;
        Ok(Some(text).filter(|text| !text.is_empty()))
    }

    fn expand(&self, edge: EdgeId, name: Name) -> Result<Vec<u8>> {
        let mut expansion = Expansion {
            manifest: self,
            edge: self.edge(edge),
            quotes_paths: !matches!(name, Name::DEPFILE | Name::DYNDEP | Name::RSPFILE),
            open: Vec::new(),
            lookups: 0,
            text: Vec::new(),
        };
        expansion.add_variable(name).map_err(|message| Error::at(self.place(edge), message))?;
        Ok(expansion.text)
    }
}

struct Expansion<'a> {
    manifest: &'a Manifest,
    edge: &'a Edge,
    /// Whether the text is for a shell.
    quotes_paths: bool,
    /// The rule's variables that are being expanded. A rule has few, which bounds the recursion.
    open: Vec<Name>,
    /// They count towards the text's length, so that empty variables cannot take for ever either.
    lookups: usize,
    text: Vec<u8>,
}

impl Expansion<'_> {
    fn add_variable(&mut self, name: Name) -> Result<(), String> {
        let Self { manifest: Manifest { scopes, rules, .. }, edge, .. } = *self;
        // Ninja gives an edge that sets nothing its file's scope as its own, which then hides the rule.
        let own = match edge.bindings.is_empty() {
            true => scopes[edge.scope].variables.get(&name),
            false => edge.bindings.get(name),
        };
        match (name, own, rules[edge.rule].values.get(&name)) {
            (Name::IN, ..) => self.add_paths(edge.explicit_inputs(), b' '),
            (Name::IN_NEWLINE, ..) => self.add_paths(edge.explicit_inputs(), b'\n'),
            (Name::OUT, ..) => self.add_paths(edge.explicit_outputs(), b' '),
            (_, Some(value), _) => self.text.extend_from_slice(value),
            (_, None, Some(parts)) => self.add_parts(name, parts)?,
            (_, None, None) => {
                let value = scope::variable(scopes, edge.scope, name);
                self.text.extend_from_slice(value.map_or(&[], |value| value));
            }
        }
        self.lookups += 1;
        if self.text.len() + self.lookups > MAX_VALUE_BYTES {
            return Err(VALUE_TOO_LONG.into());
        }
        Ok(())
    }

    fn add_parts(&mut self, name: Name, parts: &[Part]) -> Result<(), String> {
        let start = self.open.iter().position(|&open| open == name);
        self.open.push(name);
        if let Some(start) = start {
            let names = self.open[start..].iter().map(|&name| self.manifest.names.text(name));
            return Err(format!("cycle in rule variables: {}", Vec::from_iter(names).join(" -> ")));
        }
        for part in parts {
            match part {
                Part::Text(text) => self.text.extend_from_slice(text),
                Part::Variable(name) => self.add_variable(*name)?,
            }
        }
        self.open.pop();
        Ok(())
    }

    fn add_paths(&mut self, paths: &[PathId], separator: u8) {
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"_+-./".contains(&byte);
        for (index, &path) in paths.iter().enumerate() {
            self.text.extend((index > 0).then_some(separator));
            let path = self.manifest.path(path);
            if self.quotes_paths && !path.bytes().all(is_plain) {
                self.text.extend(format!("'{}'", path.replace('\'', r"'\''")).bytes());
            } else {
                self.text.extend_from_slice(path.as_bytes());
            }
        }
    }
}
