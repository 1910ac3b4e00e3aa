//! Reads the statements of a build file, and of those that it includes, into a [`Manifest`].

use std::{collections::HashMap, io, mem};

use bytes::Bytes;

use crate::{
    CONSOLE_POOL, Edge, EdgeId, Error, Manifest, PathId, Pool, Result,
    scanner::{Piece, Scanner, leading_number, version},
    scope::{self, Bindings, MAX_VALUE_BYTES, Name, Part, Rule, Scope, VALUE_TOO_LONG},
};

/// The latest Ninja whose format is understood.
const NINJA_VERSION: (u32, u32) = (1, 13);
const MAX_NESTED_FILES: usize = 1000;
/// The limit on all the files that are read, and all that their variables expand to.
const MAX_TOTAL_BYTES: u64 = 4 << 30;
/// What a file counts for besides its text, so that tiny ones cannot be included without end.
const FILE_BYTES: usize = 4096;

type Load<'a> = &'a mut dyn FnMut(&str) -> io::Result<Vec<u8>>;

impl Manifest {
    /// Reads `file`. `load` gives the content of that and of each file that it includes, by a path
    /// that is absolute or relative to the build folder.
    pub fn read(file: &str, load: Load) -> Result<Self> {
        let text = load(file).map_err(|error| Error::new(format!("loading '{file}': {error}")))?;
        let mut reader = Reader {
            manifest: Self { files: vec![file.into()], ..Self::empty() },
            load,
            open: OpenFile { scanner: Scanner::new(file, text.into())?, index: 0, scope: 0 },
            suspended: Vec::new(),
            pools: HashMap::from([("console".into(), CONSOLE_POOL)]),
            total_bytes: 0,
            line: 1,
            pieces: Vec::new(),
        };
        while reader.statement()? {}
        Ok(reader.manifest)
    }
}

struct OpenFile {
    scanner: Scanner,
    /// Its index in [`Manifest::files`].
    index: usize,
    scope: usize,
}

struct Reader<'a> {
    manifest: Manifest,
    load: Load<'a>,
    open: OpenFile,
    /// The files that led to the open one.
    suspended: Vec<OpenFile>,
    pools: HashMap<String, usize>,
    total_bytes: u64,
    /// The line on which the present statement began.
    line: u32,
    /// The latest value. It is kept only so that its memory is used again.
    pieces: Vec<Piece>,
}

/// The paths of one statement. They may use the variables that follow them, so they are expanded last.
#[derive(Default)]
struct Paths {
    pieces: Vec<Piece>,
    /// Where each path's pieces end.
    ends: Vec<usize>,
}

impl Paths {
    /// Scans a list, and returns how many paths there then are in all.
    fn scan(&mut self, scanner: &mut Scanner) -> Result<usize> {
        while scanner.path(&mut self.pieces)? {
            self.ends.push(self.pieces.len());
        }
        Ok(self.ends.len())
    }

    fn scan_after(&mut self, sign: &str, scanner: &mut Scanner) -> Result<usize> {
        if scanner.accept(sign) { self.scan(scanner) } else { Ok(self.ends.len()) }
    }
}

impl Reader<'_> {
    fn error(&self, message: impl Into<String>) -> Error {
        self.open.scanner.error_in(self.line, message)
    }

    /// Reads one statement. Returns false once there are no more.
    fn statement(&mut self) -> Result<bool> {
        let Some(word) = self.open.scanner.statement()? else {
            return Ok(self.suspended.pop().map(|outer| self.open = outer).is_some());
        };
        self.line = self.open.scanner.line();
        match self.open.scanner.bytes(word) {
            b"build" => self.edge()?,
            b"rule" => self.rule()?,
            b"pool" => self.pool()?,
            b"default" => self.defaults()?,
            b"include" => self.include(self.open.scope)?,
            b"subninja" => {
                let parent = Some(self.open.scope);
                self.manifest.scopes.push(Scope { parent, ..Scope::default() });
                self.include(self.manifest.scopes.len() - 1)?
            }
            _ => self.variable(word)?,
        }
        Ok(true)
    }

    fn variable(&mut self, name: Piece) -> Result<()> {
        let value = self.value()?;
        let name = self.open.scanner.bytes(name);
        if name == b"ninja_required_version" && version(&value) > NINJA_VERSION {
            let (needed, (major, minor)) = (String::from_utf8_lossy(&value), NINJA_VERSION);
            return Err(self.error(format!(
                "ninja_required_version is {needed}, and Kiln reads files up to {major}.{minor}"
            )));
        }
        let name = self.manifest.names.intern(name);
        self.manifest.scopes[self.open.scope].variables.insert(name, value);
        Ok(())
    }

    /// The variable that the next line sets, if that line belongs to the present statement.
    fn indented_name(&mut self) -> Result<Option<Name>> {
        let scanner = &mut self.open.scanner;
        if !scanner.indent() {
            return Ok(None);
        }
        let name = scanner.name("a variable's name")?;
        Ok(Some(self.manifest.names.intern(scanner.bytes(name))))
    }

    /// Reads `= value`, and expands it in the file's scope.
    fn value(&mut self) -> Result<Bytes> {
        let mut pieces = mem::take(&mut self.pieces);
        self.open.scanner.value(&mut pieces)?;
        let value = self.expand(&pieces, &Bindings::default());
        self.pieces = pieces;
        value
    }

    fn expand(&mut self, pieces: &[Piece], own: &Bindings) -> Result<Bytes> {
        let (Manifest { names, scopes, .. }, scanner) = (&self.manifest, &self.open.scanner);
        let value_of = |piece| {
            let name = names.find(scanner.bytes(piece))?;
            own.get(name).or_else(|| scope::variable(scopes, self.open.scope, name))
        };
        match *pieces {
            [only] if only.is_variable => return Ok(value_of(only).cloned().unwrap_or_default()),
            [only] => return Ok(scanner.shared(only)),
            _ => {}
        }
        let mut text = Vec::new();
        for &piece in pieces {
            text.extend_from_slice(match piece.is_variable {
                true => value_of(piece).map_or(&[], |value| value),
                false => scanner.bytes(piece),
            });
            if text.len() > MAX_VALUE_BYTES {
                return Err(self.error(VALUE_TOO_LONG));
            }
        }
        self.charge(text.len())?;
        Ok(text.into_boxed_slice().into())
    }

    fn charge(&mut self, len_bytes: usize) -> Result<()> {
        self.total_bytes += len_bytes as u64;
        if self.total_bytes > MAX_TOTAL_BYTES {
            return Err(self.error("the build files expand to more than 4 GiB"));
        }
        Ok(())
    }

    fn as_path<'a>(&self, path: &'a [u8]) -> Result<&'a str> {
        match str::from_utf8(path) {
            Ok("") => Err(self.error("a path is empty")),
            Ok(path) => Ok(path),
            Err(_) => Err(self.error(format!("the path '{}' is not UTF-8", path.escape_ascii()))),
        }
    }

    fn intern(&mut self, paths: &Paths, own: &Bindings) -> Result<Vec<PathId>> {
        let (mut ids, mut start) = (Vec::with_capacity(paths.ends.len()), 0);
        for &end in &paths.ends {
            let path = self.expand(&paths.pieces[mem::replace(&mut start, end)..end], own)?;
            let path = self.as_path(&path)?;
            ids.push(self.manifest.intern(path));
        }
        Ok(ids)
    }

    fn rule(&mut self) -> Result<()> {
        let word = self.open.scanner.name("the rule's name")?;
        self.open.scanner.end_line()?;
        let name = self.manifest.names.intern(self.open.scanner.bytes(word));
        let index = self.manifest.rules.len();
        if self.manifest.scopes[self.open.scope].rules.insert(name, index).is_some() {
            return Err(self.error(format!("duplicate rule '{}'", self.open.scanner.shown(word))));
        }
        let mut rule = Rule { name, values: Default::default() };
        while let Some(name) = self.indented_name()? {
            let (scanner, names) = (&mut self.open.scanner, &mut self.manifest.names);
            if !name.may_be_set_by_a_rule() {
                return Err(scanner.error(format!("a rule cannot set '{}'", names.text(name))));
            }
            scanner.value(&mut self.pieces)?;
            let parts = self.pieces.iter().map(|&piece| match piece.is_variable {
                true => Part::Variable(names.intern(scanner.bytes(piece))),
                false => Part::Text(scanner.shared(piece)),
            });
            rule.values.insert(name, parts.collect());
        }
        let has = |name| rule.values.get(&name).is_some_and(|parts| !parts.is_empty());
        if !has(Name::COMMAND) {
            return Err(self.error("the rule needs a line 'command = ...', indented with spaces"));
        }
        if has(Name::RSPFILE) != has(Name::RSPFILE_CONTENT) {
            return Err(self.error("the rule needs both rspfile and rspfile_content, or neither"));
        }
        // In Ninja every rule sets these two, if only to nothing, which hides a file's own.
        for name in [Name::RSPFILE, Name::RSPFILE_CONTENT] {
            rule.values.entry(name).or_default();
        }
        self.manifest.rules.push(rule);
        Ok(())
    }

    fn pool(&mut self) -> Result<()> {
        let word = self.open.scanner.name("the pool's name")?;
        self.open.scanner.end_line()?;
        let name = self.open.scanner.shown(word);
        if self.pools.insert(name.clone(), self.manifest.pools.len()).is_some() {
            return Err(self.error(format!("duplicate pool '{name}'")));
        }
        let mut depth = None;
        while let Some(name) = self.indented_name()? {
            if self.manifest.names.text(name) != "depth" {
                return Err(self.open.scanner.error("a pool can set only 'depth'"));
            }
            let value = self.value()?;
            if value.strip_prefix(b"-").is_some_and(|digits| leading_number(digits) > 0) {
                return Err(self.error("the pool's depth is negative"));
            }
            depth = Some(leading_number(&value));
        }
        let missing = || self.error("the pool needs a line 'depth = ...', indented with spaces");
        let depth = depth.ok_or_else(missing)?;
        self.manifest.pools.push(Pool { name, depth });
        Ok(())
    }

    fn defaults(&mut self) -> Result<()> {
        let mut paths = Paths::default();
        if paths.scan(&mut self.open.scanner)? == 0 {
            return Err(self.error("'default' needs a target"));
        }
        self.open.scanner.end_line()?;
        let known_count = self.manifest.path_count();
        let targets = self.intern(&paths, &Bindings::default())?;
        if let Some((unknown, _)) = self.manifest.paths.split_off(known_count).first() {
            return Err(self.error(self.manifest.unknown_target(unknown)));
        }
        self.manifest.defaults.extend(targets);
        Ok(())
    }

    /// Opens the file that the statement names, to be read in `scope`.
    fn include(&mut self, scope: usize) -> Result<()> {
        let mut pieces = Vec::new();
        self.open.scanner.path(&mut pieces)?;
        self.open.scanner.end_line()?;
        let path = self.expand(&pieces, &Bindings::default())?;
        let path = self.as_path(&path)?;
        let is_it = |file: &OpenFile| self.manifest.files[file.index] == path;
        if is_it(&self.open) || self.suspended.iter().any(is_it) {
            return Err(self.error(format!("'{path}' includes itself")));
        }
        if self.suspended.len() == MAX_NESTED_FILES {
            return Err(self.error(format!("files are nested more than {MAX_NESTED_FILES} deep")));
        }
        let text = (self.load)(path);
        let text = text.map_err(|error| self.error(format!("loading '{path}': {error}")))?;
        self.charge(text.len() + FILE_BYTES)?;
        let (scanner, index) = (Scanner::new(path, text.into())?, self.manifest.files.len());
        self.manifest.files.push(path.into());
        self.suspended.push(mem::replace(&mut self.open, OpenFile { scanner, index, scope }));
        Ok(())
    }

    fn rule_of_edge(&mut self) -> Result<usize> {
        let word = self.open.scanner.name("a rule's name")?;
        let name = self.manifest.names.find(self.open.scanner.bytes(word));
        let mut scopes = scope::outwards(&self.manifest.scopes, self.open.scope);
        let rule = scopes.find_map(|scope| scope.rules.get(&name?).copied());
        rule.ok_or_else(|| {
            self.error(format!("unknown build rule '{}'", self.open.scanner.shown(word)))
        })
    }

    fn edge(&mut self) -> Result<()> {
        let mut paths = Paths::default();
        let explicit_outputs = paths.scan(&mut self.open.scanner)?;
        let outputs_end = paths.scan_after("|", &mut self.open.scanner)?;
        if outputs_end == 0 {
            return Err(self.error("'build' needs an output"));
        }
        self.open.scanner.expect(":")?;
        let rule = self.rule_of_edge()?;
        let scanner = &mut self.open.scanner;
        let explicit_end = paths.scan(scanner)?;
        let implicit_end = paths.scan_after("|", scanner)?;
        let inputs_end = paths.scan_after("||", scanner)?;
        paths.scan_after("|@", scanner)?;
        scanner.end_line()?;

        let mut bindings = Vec::new();
        while let Some(name) = self.indented_name()? {
            bindings.push((name, self.value()?));
        }
        let bindings = Bindings::new(bindings);
        let ids = self.intern(&paths, &bindings)?;
        self.manifest.edges.push(Edge {
            outputs: ids[..outputs_end].into(),
            explicit_outputs,
            inputs: ids[outputs_end..inputs_end].into(),
            explicit_inputs: explicit_end - outputs_end,
            first_order_only: implicit_end - outputs_end,
            validations: ids[inputs_end..].into(),
            rule,
            scope: self.open.scope,
            bindings,
            pool: None,
            dyndep: None,
            restats_by_dyndep: false,
            file: self.open.index,
            line: self.line,
        });
        let id = EdgeId(self.manifest.edges.len() as u32 - 1);
        for &output in &ids[..outputs_end] {
            self.manifest.set_producer(output, id).map_err(|message| self.error(message))?;
        }
        self.forgive_self_reference(id);
        self.find_pool_and_dyndep(id)
    }

    /// Old versions of CMake wrote `build a: phony a`.
    fn forgive_self_reference(&mut self, id: EdgeId) {
        let edge = &mut self.manifest.edges[id.index()];
        let output = edge.outputs[0];
        let is_plain = (edge.outputs.len(), edge.explicit_outputs) == (1, 1)
            && edge.implicit_inputs().is_empty();
        if edge.is_phony() && is_plain && edge.inputs.contains(&output) {
            let kept = edge.explicit_inputs().iter().filter(|&&input| input != output).count();
            (edge.explicit_inputs, edge.first_order_only) = (kept, kept);
            edge.inputs.retain(|&input| input != output);
            let path = self.manifest.path(output);
            let warning = self.error(format!("phony target '{path}' names itself as an input"));
            self.manifest.warnings.push(warning.to_string());
        }
    }

    fn find_pool_and_dyndep(&mut self, id: EdgeId) -> Result<()> {
        if let Some(name) = self.manifest.text(id, Name::POOL)? {
            let unknown = || self.error(format!("unknown pool name '{name}'"));
            let pool = *self.pools.get(&name).ok_or_else(unknown)?;
            self.manifest.edges[id.index()].pool = Some(pool);
        }
        if let Some(path) = self.manifest.text(id, Name::DYNDEP)? {
            let inputs = self.manifest.edge(id).inputs();
            let file = self.manifest.find(&path).filter(|file| inputs.contains(file));
            let file =
                file.ok_or_else(|| self.error(format!("dyndep '{path}' is not an input")))?;
            self.manifest.edges[id.index()].dyndep = Some(file);
            self.manifest.dyndep_users.entry(file).or_default().push(id);
        }
        Ok(())
    }
}
