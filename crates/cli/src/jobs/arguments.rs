//! Turns a module and the command-line arguments after it into a job. Nothing is uploaded until
//! every argument has been checked.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    ffi::{OsStr, OsString},
    path::{Path, PathBuf},
};

use anyhow::Result;
use kiln_client::{Client, Error, JobRequest, json};
use kiln_python::Project;
use kiln_types::{BYTE_ORDER_MARK, Handle, Object, ObjectKind, Param};
use serde_json::Value;

use crate::{
    module::{CargoArgs, ModuleFile},
    objects::upload,
    python::{Script, with_code},
};

#[derive(clap::Args)]
pub struct CallArgs {
    /// A project's folder (which is built first), a .py or .wasm file, or the handle of a stored module.
    project: String,
    /// The function to run. One in another crate of the project is named like `textures::cook`.
    entrypoint: String,
    /// One value for each of the function's parameters: JSON, plain text, a handle, or a path to
    /// upload as a Blob or a Tree.
    #[arg(allow_negative_numbers = true, value_parser = unmark)]
    args: Vec<String>,
    /// Reads every argument as JSON, text too. So an `Option<String>` is given the text null as '"null"'.
    #[arg(long)]
    json_args: bool,
    #[command(flatten)]
    cargo: CargoArgs,
}

/// Put before a number that clap would take for an option. No real argument can have it.
const MARK: char = '\0';

fn unmark(word: &str) -> Result<String, Infallible> {
    Ok(word.trim_start_matches(MARK).into())
}

/// Parses a command line that clap has refused, if that was only for numbers like `-1e-5` and
/// `-inf` among a call's arguments. Clap knows only some ways to write a negative number.
pub fn parse_with_numbers<T: clap::Parser>(words: impl Iterator<Item = OsString>) -> Option<T> {
    let is_number = |word: &str| word.starts_with('-') && word.parse::<f64>().is_ok();
    let mark = |word: OsString| match word.to_str().filter(|it| is_number(it)) {
        Some(number) => format!("{MARK}{number}").into(),
        None => word,
    };
    let is_marked = |word: &&OsStr| word.to_str().is_some_and(|it| it.starts_with(MARK));
    let words = Vec::from_iter(words.map(mark));
    let matches = T::command().try_get_matches_from(&words).ok()?;
    let (_, call) = matches.subcommand().filter(|(name, _)| ["run", "submit"].contains(name))?;
    let marked_count = call.get_raw("args")?.filter(is_marked).count();
    let are_all_arguments = marked_count == words.iter().map(|it| &**it).filter(is_marked).count();
    T::from_arg_matches(&matches).ok().filter(|_| are_all_arguments)
}

/// A call that has been checked as far as it can be without a cluster.
pub struct PreparedCall {
    words: CallArgs,
    source: ModuleSource,
}

enum ModuleSource {
    Here(ModuleFile),
    Stored(Handle),
    Python(Script),
}

impl CallArgs {
    pub fn prepare(mut self) -> Result<PreparedCall> {
        if let Ok(handle) = self.project.parse() {
            self.cargo.check_unused(handle)?;
            return Ok(PreparedCall { words: self, source: ModuleSource::Stored(handle) });
        }
        let path = Path::new(&self.project);
        if path.extension() == Some("py".as_ref()) && !path.is_dir() {
            self.cargo.check_unused(&self.project)?;
            let mut project = Project::read(path)?;
            project.home.add_arguments(&self.args);
            let source = ModuleSource::Python(Script::of(project)?);
            return Ok(PreparedCall { words: self, source });
        }
        let module = ModuleFile::at(self.project.as_ref(), &self.cargo)?;
        let module = self.resolve_entrypoint(&module)?.unwrap_or(module);
        Ok(PreparedCall { words: self, source: ModuleSource::Here(module) })
    }

    /// Checks the call against `module`. If the entrypoint is in an embedded module, this returns
    /// that module, and removes the module's name from the entrypoint.
    fn resolve_entrypoint(&mut self, module: &ModuleFile) -> Result<Option<ModuleFile>> {
        let (inner, name) = module.inner_with(&self.entrypoint)?.unzip();
        self.entrypoint = name.unwrap_or(&self.entrypoint).into();
        let manifest = &inner.as_ref().unwrap_or(module).manifest;
        self.check(&manifest.entrypoint(&self.entrypoint).map_err(Error::from)?.params)?;
        Ok(inner)
    }

    /// Checks the arguments by encoding them, with a placeholder handle for each path.
    fn check(&self, params: &[Param]) -> Result<(), Error> {
        let mut values = self.values(params)?;
        // If the number of arguments is wrong, they may not line up with the parameters. Skip the
        // path checks then, so that the count is what gets reported.
        let checked = if values.len() == params.len() { params } else { &[] };
        for (param, value) in checked.iter().zip(&mut values) {
            for (wanted, path, place) in paths_in(&param.shape, value) {
                let kind = check_path(param, wanted, &path)?;
                *place = Handle { kind, len_bytes: 1, hash: [0; 32] }.to_string().into();
            }
        }
        json::encode_args(params, &values).map(drop)
    }

    fn values(&self, params: &[Param]) -> Result<Vec<Value>, Error> {
        let shape = |index| params.get(index).map_or("", |param: &Param| &param.shape);
        let read = |(index, word): (usize, &String)| match self.json_args {
            true => serde_json::from_str(word.trim_start_matches(BYTE_ORDER_MARK))
                .map_err(|error| not_json(word, &error)),
            false => value(shape(index), word),
        };
        self.args.iter().enumerate().map(read).collect()
    }
}

impl PreparedCall {
    /// Whether it is a Python script that has native tasks.
    pub fn has_images(&self) -> bool {
        matches!(&self.source, ModuleSource::Python(script) if script.has_images())
    }

    /// Stores the module, and each file or folder that is named as an argument. Also gives those.
    pub async fn store(self, client: &Client) -> Result<(JobRequest, Vec<(PathBuf, Object)>)> {
        let Self { mut words, source } = self;
        let (module, manifest) = match source {
            ModuleSource::Here(module) => (module.store(client).await?, module.manifest),
            ModuleSource::Stored(handle) => {
                let outer = ModuleFile::stored(client, handle).await?;
                match words.resolve_entrypoint(&outer)? {
                    Some(inner) => (inner.store(client).await?, inner.manifest),
                    None => (handle, outer.manifest),
                }
            }
            ModuleSource::Python(script) => {
                let script = script.store(client).await?;
                let call = async {
                    let mut task = script.task(client, &words.entrypoint).await?;
                    task.params.truncate(words.args.len().max(task.required_count));
                    words.check(&task.params)?;
                    words.entrypoint = task.declaration;
                    words.job(client, script.interpreter(), &task.params).await
                };
                let ((job, inputs), code) = tokio::try_join!(call, script.code(client))?;
                return Ok((with_code(job, &code), inputs));
            }
        };
        let params = &manifest.entrypoint(&words.entrypoint).map_err(Error::from)?.params;
        words.job(client, module, params).await
    }
}

impl CallArgs {
    /// Stores each file or folder that is named as an argument, and gives those with the job.
    async fn job(
        &self,
        client: &Client,
        module: Handle,
        params: &[Param],
    ) -> Result<(JobRequest, Vec<(PathBuf, Object)>)> {
        let (mut values, mut names, mut inputs) =
            (self.values(params)?, BTreeMap::new(), Vec::new());
        for (param, value) in params.iter().zip(&mut values) {
            for (wanted, path, place) in paths_in(&param.shape, value) {
                let handle = if wanted == Wanted::Script {
                    let script = Script::of(Project::read(&path)?)?.store(client).await?;
                    script.bundle(client).await?.handle
                } else {
                    let object = upload(client, &path).await?.object;
                    inputs.push((path.clone(), object.clone()));
                    object.handle
                };
                names.insert(handle, shown_name(&path));
                *place = match (wanted, handle.kind) {
                    (Wanted::File | Wanted::FileOrTree, ObjectKind::Blob) => {
                        serde_json::json!({ "path": shown_name(&path), "blob": handle.to_string() })
                    }
                    _ => handle.to_string().into(),
                };
            }
        }
        let args = json::encode_args(params, &values)?;
        let job = JobRequest::with_payload(module, &self.entrypoint, args);
        Ok((JobRequest { names, ..job }, inputs))
    }
}

/// The last part of a path. All that is found in a folder is shown under this name, so it is kept short.
fn shown_name(path: &Path) -> String {
    let path = std::path::absolute(path).unwrap_or_default();
    path.file_name().unwrap_or_default().to_string_lossy().into()
}

/// Takes text and paths as they are. Parses the rest as JSON, or failing that takes it as a string, so
/// that handles and names need no quotes. What begins as JSON must be JSON.
fn value(shape: &str, word: &str) -> Result<Value, Error> {
    let unmarked = word.trim_start_matches(BYTE_ORDER_MARK);
    Ok(match (json::split_shape(shape), serde_json::from_str::<Value>(unmarked)) {
        (("Option", inner), _) if unmarked != "null" => value(inner, word)?,
        _ if json::is_text(shape) => word.into(),
        _ if Wanted::by(shape).is_some() => word.into(),
        // A Python task gets a number as it is sent, and a word has no type of its own.
        (("float", _), Ok(parsed)) if parsed.is_number() => parsed.as_f64().into(),
        // JSON would round an integer of over 64 bits.
        (("u128" | "i128", _), Ok(parsed)) if parsed.is_f64() => unmarked.into(),
        (_, Ok(parsed)) => parsed,
        (_, Err(error)) if unmarked.trim_start().starts_with(['{', '[', '"']) => {
            return Err(not_json(word, &error));
        }
        (_, Err(_)) => word.into(),
    })
}

fn not_json(word: &str, error: &serde_json::Error) -> Error {
    Error::BadArguments(format!(
        "`{word}` is not valid JSON: {error}; for text, write it as a JSON string"
    ))
}

/// What a path is stored as.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Wanted {
    Blob,
    Tree,
    /// A blob with its name, which is `kiln.File` in Python.
    File,
    FileOrTree,
    /// The Rust SDK's `PythonScript`.
    Script,
}

impl Wanted {
    fn by(shape: &str) -> Option<Self> {
        match json::split_shape(shape) {
            ("Blob", "") => Some(Self::Blob),
            ("Tree", "") => Some(Self::Tree),
            ("kiln.File", "") => Some(Self::File),
            ("kiln.Path", "") => Some(Self::FileOrTree),
            ("PythonScript", "") => Some(Self::Script),
            _ => None,
        }
    }
}

/// Finds the strings in `value` that are paths: those where `shape` expects a handle, and that do
/// not parse as one.
fn paths_in<'a>(shape: &str, value: &'a mut Value) -> Vec<(Wanted, PathBuf, &'a mut Value)> {
    let (outer, inner) = json::split_shape(shape);
    if outer == "Option" {
        return paths_in(inner, value);
    }
    match value {
        Value::String(path) if path.parse::<Handle>().is_err() => {
            let path = PathBuf::from(&path);
            Vec::from_iter(Wanted::by(shape).map(|wanted| (wanted, path, value)))
        }
        Value::Array(all) if outer == "Vec" => {
            all.iter_mut().flat_map(|one| paths_in(inner, one)).collect()
        }
        _ => Vec::new(),
    }
}

fn check_path(param: &Param, wanted: Wanted, path: &Path) -> Result<ObjectKind, Error> {
    let shown = path.display();
    let problem = match path.metadata().map(|metadata| metadata.is_dir()) {
        Ok(true) if matches!(wanted, Wanted::Tree | Wanted::FileOrTree) => {
            return Ok(ObjectKind::Tree);
        }
        Ok(false) if wanted != Wanted::Tree => return Ok(ObjectKind::Blob),
        Ok(true) => format!("{shown} is a folder"),
        Ok(false) => format!("{shown} is a file"),
        Err(error) => format!("{shown} cannot be read: {error}"),
    };
    let wanted = if wanted == Wanted::Tree { "a folder" } else { "a file" };
    Err(Error::BadArguments(format!("`{param}` needs {wanted} or a handle, and {problem}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_reaches_a_task_as_it_was_given() {
        for shape in ["String", "Option<String>", "PathBuf", "Blob"] {
            for word in [r#""Hello""#, r#""C:\temp\new""#, "12", "[1]"] {
                assert_eq!(value(shape, word).unwrap(), word);
            }
        }
    }

    #[test]
    fn numbers_reach_a_task_as_they_were_given() {
        for number in (0..10_000).map(|_| rand::random::<f64>() * 1000.0) {
            assert_eq!(value("f64", &number.to_string()).unwrap(), number);
        }
        assert_eq!(value("u128", &u128::MAX.to_string()).unwrap(), u128::MAX.to_string());
    }

    #[test]
    fn json_with_a_typing_error_is_not_taken_for_a_string() {
        for word in [r#"{"level": 9,}"#, " [1, 2", r#""open"#] {
            assert!(value("Option<Value>", word).is_err(), "{word}");
        }
        assert_eq!(value("Profile", "Release").unwrap(), "Release");
    }

    #[test]
    fn a_generic_type_called_tree_is_not_a_folder() {
        assert!(value("Tree<u32>", r#"{"value": 1}"#).unwrap().is_object());
        assert!(paths_in("Tree<u32>", &mut "Leaf".into()).is_empty());
    }
}
