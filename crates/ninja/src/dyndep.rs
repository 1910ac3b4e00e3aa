//! Dyndep files, by which one edge names more inputs and outputs of later ones.

use std::collections::HashSet;

use bytes::Bytes;

use crate::{
    EdgeId, Error, Manifest, PathId, Result, canonical,
    scanner::{Piece, Scanner, version},
};

/// What a dyndep file adds to one edge. Its paths are [`canonical`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Dyndep {
    /// An output that the edge has already.
    pub output: String,
    /// More implicit outputs.
    pub outputs: Vec<String>,
    /// More implicit inputs.
    pub inputs: Vec<String>,
    /// Whether it turns on [`Command::restat`](crate::Command::restat).
    pub restat: bool,
    /// The line on which the statement begins.
    pub line: u32,
}

impl Dyndep {
    /// Reads the statements in `text`. Errors call it `file`.
    pub fn parse(file: &str, text: &[u8]) -> Result<Vec<Self>> {
        let scanner = &mut Scanner::new(file, Bytes::copy_from_slice(text))?;
        if scanner.statement()?.is_none_or(|word| scanner.bytes(word) != b"ninja_dyndep_version") {
            return Err(scanner.error("expected 'ninja_dyndep_version = 1'"));
        }
        let line = scanner.line();
        if version(value(scanner)?.as_bytes()) != (1, 0) {
            return Err(scanner.error_in(line, "ninja_dyndep_version must be 1"));
        }
        let mut all = Vec::new();
        while let Some(word) = scanner.statement()? {
            if scanner.bytes(word) != b"build" {
                return Err(scanner.error("a dyndep file may have only build statements"));
            }
            all.push(Self::statement(scanner)?);
        }
        Ok(all)
    }

    fn statement(scanner: &mut Scanner) -> Result<Self> {
        let line = scanner.line();
        let Ok([output]) = <[_; 1]>::try_from(paths(scanner)?) else {
            return Err(scanner.error("expected one explicit output"));
        };
        let outputs = if scanner.accept("|") { paths(scanner)? } else { Vec::new() };
        scanner.expect(":")?;
        let rule = scanner.name("'dyndep'")?;
        if scanner.bytes(rule) != b"dyndep" {
            return Err(scanner.error("the rule must be 'dyndep'"));
        }
        let inputs = if scanner.accept("|") { paths(scanner)? } else { Vec::new() };
        scanner.end_line()?;
        let mut restat = false;
        if scanner.indent() {
            let name = scanner.name("'restat'")?;
            if scanner.bytes(name) != b"restat" {
                return Err(scanner.error("a dyndep file can set only 'restat'"));
            }
            restat = !value(scanner)?.is_empty();
        }
        Ok(Self { output, outputs, inputs, restat, line })
    }
}

/// A dyndep file has no variables, so any that it mentions is empty.
fn plain_text(scanner: &Scanner, pieces: &[Piece]) -> Result<String> {
    let plain = pieces.iter().filter(|piece| !piece.is_variable);
    let bytes = plain.flat_map(|&piece| scanner.bytes(piece)).copied().collect();
    String::from_utf8(bytes).map_err(|_| scanner.error("the text is not UTF-8"))
}

fn value(scanner: &mut Scanner) -> Result<String> {
    let mut pieces = Vec::new();
    scanner.value(&mut pieces)?;
    plain_text(scanner, &pieces)
}

fn paths(scanner: &mut Scanner) -> Result<Vec<String>> {
    let (mut paths, mut pieces) = (Vec::new(), Vec::new());
    while scanner.path(&mut pieces)? {
        match &*plain_text(scanner, &pieces)? {
            "" => return Err(scanner.error("a path is empty")),
            path => paths.push(canonical(path)),
        }
        pieces.clear();
    }
    Ok(paths)
}

impl Manifest {
    /// Adds what the dyndep file `file` says to the edges that name it. Doing so twice changes
    /// nothing more. After an error, some of it may have been added.
    pub fn apply_dyndep(&mut self, file: PathId, text: &[u8]) -> Result<()> {
        let name = self.path(file).to_owned();
        let mut amended = HashSet::new();
        for dyndep in Dyndep::parse(&name, text)? {
            let error = |message| Error::at(format!("{name}:{}", dyndep.line), message);
            let output = &dyndep.output;
            let edge = self.find(output).and_then(|path| self.producer(path));
            let Some(edge) = edge.filter(|&edge| self.edge(edge).dyndep == Some(file)) else {
                return Err(error(format!("no edge that makes '{output}' has this dyndep file")));
            };
            if !amended.insert(edge) {
                return Err(error(format!("multiple statements for '{output}'")));
            }
            self.amend(edge, &dyndep).map_err(error)?;
        }
        let mut users = self.dyndep_users(file).iter();
        let Some(&omitted) = users.find(|edge| !amended.contains(edge)) else { return Ok(()) };
        let output = self.path(self.edge(omitted).outputs[0]);
        let message = format!("'{output}' not mentioned in its dyndep file '{name}'");
        Err(Error::at(self.place(omitted), message))
    }

    fn amend(&mut self, id: EdgeId, dyndep: &Dyndep) -> Result<(), String> {
        for output in &dyndep.outputs {
            let output = self.intern(output);
            if self.producer(output) != Some(id) {
                self.set_producer(output, id)?;
                self.edges[id.index()].outputs.push(output);
            }
        }
        let inputs = Vec::from_iter(dyndep.inputs.iter().map(|input| self.intern(input)));
        self.add_implicit_inputs(id, inputs);
        self.edges[id.index()].restats_by_dyndep |= dyndep.restat;
        Ok(())
    }

    /// The edges that name `file` as their dyndep file.
    pub fn dyndep_users(&self, file: PathId) -> &[EdgeId] {
        self.dyndep_users.get(&file).map_or(&[], Vec::as_slice)
    }

    /// Gives an edge the inputs that a dyndep file or a depfile names. Returns whether any is new.
    pub fn add_implicit_inputs(&mut self, id: EdgeId, mut inputs: Vec<PathId>) -> bool {
        let edge = &mut self.edges[id.index()];
        let end = edge.first_order_only;
        let mut known = HashSet::<_>::from_iter(edge.inputs[..end].iter().copied());
        inputs.retain(|&input| known.insert(input));
        edge.first_order_only += inputs.len();
        edge.inputs.splice(end..end, inputs);
        edge.first_order_only > end
    }
}
