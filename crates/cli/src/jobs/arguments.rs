//! Turns a module and the command-line arguments after it into a job. Nothing is uploaded until
//! every argument has been checked.

use std::{collections::BTreeMap, path::Path};

use anyhow::Result;
use kiln_client::{Client, Error, JobRequest, json};
use kiln_types::{Handle, Manifest, ObjectKind, Param};
use serde_json::Value;

use crate::{
    module::{CargoArgs, ModuleFile},
    objects::upload,
};

#[derive(clap::Args)]
pub struct CallArgs {
    /// A project's folder (which is built first), a .wasm file, or the handle of a stored module.
    project: String,
    /// The function to run. One in another crate of the project is named like `textures::cook`.
    entrypoint: String,
    /// One value for each of the function's parameters: JSON, plain text, a handle, or a path to
    /// upload as a Blob or a Tree.
    #[arg(allow_negative_numbers = true)]
    args: Vec<String>,
    #[command(flatten)]
    cargo: CargoArgs,
}

/// A call that has been checked as far as it can be without a cluster.
pub struct PreparedCall {
    words: CallArgs,
    source: ModuleSource,
}

enum ModuleSource {
    Here(ModuleFile),
    Stored(Handle),
}

impl CallArgs {
    pub fn prepare(mut self) -> Result<PreparedCall> {
        if let Ok(handle) = self.project.parse() {
            self.cargo.check_unused(handle)?;
            return Ok(PreparedCall { words: self, source: ModuleSource::Stored(handle) });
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
        self.check(&inner.as_ref().unwrap_or(module).manifest)?;
        Ok(inner)
    }

    /// Checks the arguments by encoding them, with a placeholder handle for each path.
    fn check(&self, manifest: &Manifest) -> Result<(), Error> {
        let params = &manifest.entrypoint(&self.entrypoint)?.params;
        let mut values = self.values(params);
        // If the number of arguments is wrong, they may not line up with the parameters. Skip the
        // path checks then, so that the count is what gets reported.
        let checked = if values.len() == params.len() { &params[..] } else { &[] };
        for (param, value) in checked.iter().zip(&mut values) {
            for (kind, path) in paths_in(&param.shape, value) {
                check_path(param, kind, path.as_ref())?;
                *path = Handle { kind, len_bytes: 1, hash: [0; 32] }.to_string();
            }
        }
        json::encode_args(params, &values).map(drop)
    }

    fn values(&self, params: &[Param]) -> Vec<Value> {
        let shape = |index| params.get(index).map_or("", |param: &Param| &param.shape);
        self.args.iter().enumerate().map(|(index, word)| value(shape(index), word)).collect()
    }
}

impl PreparedCall {
    /// Stores the module, and each file or folder that is named as an argument.
    pub async fn store(self, client: &Client) -> Result<JobRequest> {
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
        };
        let params = &manifest.entrypoint(&words.entrypoint).map_err(Error::from)?.params;
        let (mut values, mut names) = (words.values(params), BTreeMap::new());
        for (param, value) in params.iter().zip(&mut values) {
            for (_, path) in paths_in(&param.shape, value) {
                let handle = upload(client, path.as_ref()).await?.object.handle;
                names.insert(handle, shown_name(path.as_ref()));
                *path = handle.to_string();
            }
        }
        let args = json::encode_args(params, &values)?;
        Ok(JobRequest { names, ..JobRequest::with_payload(module, &words.entrypoint, args) })
    }
}

/// The last part of a path. All that is found in a folder is shown under this name, so it is kept short.
fn shown_name(path: &Path) -> String {
    let path = std::path::absolute(path).unwrap_or_default();
    path.file_name().unwrap_or_default().to_string_lossy().into()
}

/// Takes text and paths as they are. Parses the rest as JSON, or failing that takes it as a string, so
/// that handles and names need no quotes.
fn value(shape: &str, word: &str) -> Value {
    let parsed = serde_json::from_str::<Value>(word).ok();
    match json::split_shape(shape) {
        ("Option", inner) if word != "null" => value(inner, word),
        _ if json::is_text(shape) => word.into(),
        ("Blob" | "Tree", _) => word.into(),
        // JSON would round an integer of over 64 bits.
        ("u128" | "i128", _) => parsed.filter(|it| !it.is_f64()).unwrap_or(word.into()),
        _ => parsed.unwrap_or(word.into()),
    }
}

/// Finds the strings in `value` that are paths: those where `shape` expects a handle, and that do
/// not parse as one.
fn paths_in<'a>(shape: &str, value: &'a mut Value) -> Vec<(ObjectKind, &'a mut String)> {
    let (outer, inner) = json::split_shape(shape);
    if outer == "Option" {
        return paths_in(inner, value);
    }
    match value {
        Value::String(path) if path.parse::<Handle>().is_err() => match outer {
            "Blob" => vec![(ObjectKind::Blob, path)],
            "Tree" => vec![(ObjectKind::Tree, path)],
            _ => Vec::new(),
        },
        Value::Array(all) if outer == "Vec" => {
            all.iter_mut().flat_map(|one| paths_in(inner, one)).collect()
        }
        _ => Vec::new(),
    }
}

fn check_path(param: &Param, kind: ObjectKind, path: &Path) -> Result<(), Error> {
    let wanted = if kind == ObjectKind::Tree { "a folder" } else { "a file" };
    let shown = path.display();
    let problem = match path.metadata().map(|metadata| metadata.is_dir()) {
        Ok(is_folder) if is_folder == (kind == ObjectKind::Tree) => return Ok(()),
        Ok(true) => format!("{shown} is a folder"),
        Ok(false) => format!("{shown} is a file"),
        Err(error) => format!("{shown} cannot be read: {error}"),
    };
    Err(Error::BadArguments(format!("`{param}` needs {wanted} or a handle, and {problem}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_reaches_a_task_as_it_was_given() {
        for shape in ["String", "Option<String>", "PathBuf", "Blob"] {
            for word in [r#""Hello""#, r#""C:\temp\new""#, "12", "[1]"] {
                assert_eq!(value(shape, word), word);
            }
        }
    }

    #[test]
    fn numbers_reach_a_task_as_they_were_given() {
        for number in (0..10_000).map(|_| rand::random::<f64>() * 1000.0) {
            assert_eq!(value("f64", &number.to_string()), number);
        }
        assert_eq!(value("u128", &u128::MAX.to_string()), u128::MAX.to_string());
    }
}
