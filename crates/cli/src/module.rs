//! `kiln build`, and the three ways to name a module: a project, a file or a handle.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result};
use kiln_client::{Client, Error};
use kiln_sandbox::{MAX_MODULE_BYTES, Sandbox};
use kiln_toolchain::Messages;
use kiln_types::{Entrypoint, Handle, Kind, Manifest, Refusal};
use serde_json::json;

use crate::{Context, output::printable};

#[derive(clap::Args)]
pub struct BuildArgs {
    /// The project's folder.
    #[arg(default_value = ".")]
    project: PathBuf,
    /// Writes the module to this file.
    #[arg(short, long, value_name = "FILE")]
    output: Option<PathBuf>,
}

pub fn build(context: &Context, BuildArgs { project, output }: BuildArgs) -> Result<()> {
    let Module { wasm, manifest } = Module::at(&project)?;
    if let Some(path) = output {
        fs::write(&path, &wasm).with_context(|| format!("cannot write {}", path.display()))?;
    }
    let signatures: Vec<_> = manifest.entrypoints.iter().map(signature).collect();
    let json = json!({ "bytes": wasm.len(), "entrypoints": signatures });
    context.print(json, printable(&signatures.join("\n")))
}

fn signature(Entrypoint { name, params, .. }: &Entrypoint) -> String {
    let params: Vec<_> = params.iter().map(ToString::to_string).collect();
    format!("{name}({})", params.join(", "))
}

/// A module that a cluster would accept.
pub struct Module {
    pub wasm: Vec<u8>,
    pub manifest: Manifest,
}

impl Module {
    /// Builds the project, or reads the file, that is at `path`.
    pub fn at(path: &Path) -> Result<Self> {
        if path.is_dir() {
            return Self::inspect(kiln_toolchain::build_with(path, Messages::Shown)?.wasm);
        }
        let advice = "name a project's folder, a .wasm file or a handle";
        let unreadable = || format!("cannot read the module {}; {advice}", path.display());
        check_size(fs::metadata(path).with_context(unreadable)?.len())?;
        Self::inspect(fs::read(path).with_context(unreadable)?)
    }

    pub async fn stored(client: &Client, handle: Handle) -> Result<Self> {
        if handle.kind != Kind::Blob {
            return Err(Error::WrongKind(handle).into());
        }
        check_size(handle.len_bytes)?;
        Self::inspect(client.read(&client.resolve(handle).await?).await?.into())
    }

    fn inspect(wasm: Vec<u8>) -> Result<Self> {
        Ok(Self { manifest: Sandbox::inspect(&wasm).map_err(Error::from)?, wasm })
    }
}

fn check_size(len_bytes: u64) -> Result<(), Error> {
    let reason = format!("it takes {len_bytes} bytes and the limit is {MAX_MODULE_BYTES}");
    if len_bytes <= MAX_MODULE_BYTES { Ok(()) } else { Err(Refusal::BadModule { reason }.into()) }
}
