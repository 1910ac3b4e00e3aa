//! Turns a module and the words after it into a job. Nothing is stored until every word fits.

use std::path::Path;

use anyhow::Result;
use kiln_client::{Client, Error, Job, json};
use kiln_types::{Handle, Kind, Manifest, Param};
use serde_json::Value;

use crate::{module::Module, objects::upload};

#[derive(clap::Args)]
pub struct CallArgs {
    /// A project's folder, which is built; or a .wasm file; or the handle of a stored one.
    project: String,
    /// The function to run.
    entrypoint: String,
    /// One for each of its parameters: JSON, plain text, a handle, or a path to store as a Blob or
    /// a Tree.
    #[arg(allow_negative_numbers = true)]
    args: Vec<String>,
}

/// A call that has been checked as far as it can be without a cluster.
pub struct Call {
    words: CallArgs,
    source: Source,
}

enum Source {
    Here(Module),
    Stored(Handle),
}

impl CallArgs {
    pub fn prepare(self) -> Result<Call> {
        if let Ok(handle) = self.project.parse() {
            return Ok(Call { words: self, source: Source::Stored(handle) });
        }
        let module = Module::at(self.project.as_ref())?;
        self.check(&module.manifest)?;
        Ok(Call { words: self, source: Source::Here(module) })
    }

    /// Encodes the arguments, with a made-up handle in place of each path.
    fn check(&self, manifest: &Manifest) -> Result<(), Error> {
        let params = &manifest.entrypoint(&self.entrypoint)?.params;
        let mut values = self.values(params);
        // With a word too many or too few, the rest may be out of place, so that is said first.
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

impl Call {
    /// Stores the module, and each file or folder that is named as an argument.
    pub async fn store(self, client: &Client) -> Result<Job> {
        let Self { words, source } = self;
        let (module, manifest) = match source {
            Source::Here(Module { wasm, manifest }) => {
                (client.put_bytes(wasm).await?.handle(), manifest)
            }
            Source::Stored(handle) => {
                let manifest = Module::stored(client, handle).await?.manifest;
                words.check(&manifest)?;
                (handle, manifest)
            }
        };
        let params = &manifest.entrypoint(&words.entrypoint).map_err(Error::from)?.params;
        let mut values = words.values(params);
        for (param, value) in params.iter().zip(&mut values) {
            for (_, path) in paths_in(&param.shape, value) {
                *path = upload(client, path.as_ref()).await?.object.handle.to_string();
            }
        }
        Ok(Job::with_payload(module, &words.entrypoint, json::encode_args(params, &values)?))
    }
}

/// A word is JSON if it parses, and otherwise a string, so that handles and names need no quotes.
fn value(shape: &str, word: &str) -> Value {
    let parsed = serde_json::from_str::<Value>(word).ok();
    match json::split_shape(shape) {
        ("Option", inner) if word != "null" => value(inner, word),
        ("Blob" | "Tree" | "String", _) => parsed.filter(Value::is_string).unwrap_or(word.into()),
        _ => parsed.unwrap_or(word.into()),
    }
}

/// The strings that stand where `shape` wants a handle, and are not one.
fn paths_in<'a>(shape: &str, value: &'a mut Value) -> Vec<(Kind, &'a mut String)> {
    let (outer, inner) = json::split_shape(shape);
    if outer == "Option" {
        return paths_in(inner, value);
    }
    match value {
        Value::String(path) if path.parse::<Handle>().is_err() => match outer {
            "Blob" => vec![(Kind::Blob, path)],
            "Tree" => vec![(Kind::Tree, path)],
            _ => Vec::new(),
        },
        Value::Array(all) if outer == "Vec" => {
            all.iter_mut().flat_map(|one| paths_in(inner, one)).collect()
        }
        _ => Vec::new(),
    }
}

fn check_path(param: &Param, kind: Kind, path: &Path) -> Result<(), Error> {
    let (wanted, shown) = (if kind == Kind::Tree { "a folder" } else { "a file" }, path.display());
    let problem = match path.metadata().map(|metadata| metadata.is_dir()) {
        Ok(is_folder) if is_folder == (kind == Kind::Tree) => return Ok(()),
        Ok(true) => format!("{shown} is a folder"),
        Ok(false) => format!("{shown} is a file"),
        Err(error) => format!("{shown} cannot be read: {error}"),
    };
    Err(Error::BadArguments(format!("`{param}` needs {wanted} or a handle, and {problem}")))
}
