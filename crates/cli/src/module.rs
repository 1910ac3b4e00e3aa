//! `kiln build`, and the three ways to name a module: a project, a file or a handle.

use std::{
    fmt::Display,
    fs,
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use kiln_client::{Client, Error};
use kiln_sandbox::MAX_MODULE_BYTES;
use kiln_toolchain::{BuildOptions, BuildProfile, CompilerMessages};
use kiln_types::{EmbeddedModule, Entrypoint, Handle, Manifest, ObjectKind, Refusal};
use serde_json::json;

use crate::{
    Context,
    node::compiler,
    output::{name_list, printable, write_file},
};

#[derive(clap::Args)]
pub struct BuildArgs {
    /// The project's folder.
    #[arg(default_value = ".")]
    project: PathBuf,
    /// Builds this binary of the crate into a WASI command, for `kiln exec` and `Command`.
    #[arg(long, value_name = "NAME", requires = "output")]
    bin: Option<String>,
    /// Writes the module to this file.
    #[arg(short, long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    cargo: CargoArgs,
}

/// How a Rust project is built.
#[derive(clap::Args)]
pub struct CargoArgs {
    /// Builds with the project's full release profile, including settings such as `lto`. That is
    /// slower, and gives different modules, which cannot reuse the default build's results.
    #[arg(long)]
    release: bool,
    /// Turns on these features of the project, as Cargo does. May be repeated.
    #[arg(long, short = 'F')]
    features: Vec<String>,
    /// Turns off the project's default features.
    #[arg(long)]
    no_default_features: bool,
}

impl CargoArgs {
    fn options(&self) -> BuildOptions {
        BuildOptions {
            messages: CompilerMessages::Shown,
            profile: if self.release { BuildProfile::Release } else { BuildProfile::Quick },
            features: self.features.clone(),
            no_default_features: self.no_default_features,
        }
    }

    /// Refuses flags that would be ignored, since `module` has been built already.
    pub fn check_unused(&self, module: impl Display) -> Result<()> {
        let is_used = self.release || self.no_default_features || !self.features.is_empty();
        ensure!(!is_used, "{module} is built already; drop --release and the features");
        Ok(())
    }
}

pub fn build(context: &Context, args: BuildArgs) -> Result<()> {
    let BuildArgs { project, bin, output, cargo } = args;
    let module = match bin {
        Some(name) => {
            let program = kiln_toolchain::build_program(&project, &name, &cargo.options())?;
            ModuleFile::inspect(program.wasm.into())?
        }
        None => ModuleFile::at(&project, &cargo)?,
    };
    let mut signatures = module.signatures("");
    let mut modules = serde_json::Map::new();
    for embedded in &module.manifest.modules {
        signatures.extend(module.inner(embedded)?.signatures(&format!("{}::", embedded.name)));
        modules.insert(embedded.name.clone(), embedded.handle.to_string().into());
    }
    if let Some(path) = output {
        write_file(&path, |mut file| file.write_all(&module.wasm))?;
    }
    let json = json!({ "bytes": module.wasm.len(), "entrypoints": signatures, "modules": modules });
    context.print(json, printable(&signatures.join("\n")))
}

/// A module that a cluster would accept.
pub struct ModuleFile {
    pub wasm: Bytes,
    pub manifest: Manifest,
}

impl ModuleFile {
    /// Builds the project, or reads the file, that is at `path`.
    pub fn at(path: &Path, cargo: &CargoArgs) -> Result<Self> {
        if path.is_dir() {
            return Self::inspect(kiln_toolchain::build_with(path, &cargo.options())?.wasm.into());
        }
        let advice = "name a project's folder, a .wasm file or a handle";
        let unreadable = || format!("cannot read the module {}; {advice}", path.display());
        check_size(fs::metadata(path).with_context(unreadable)?.len())?;
        cargo.check_unused(path.display())?;
        Self::inspect(fs::read(path).with_context(unreadable)?.into())
    }

    pub async fn stored(client: &Client, handle: Handle) -> Result<Self> {
        if handle.kind != ObjectKind::Blob {
            return Err(Error::WrongKind(handle).into());
        }
        check_size(handle.len_bytes)?;
        Self::inspect(client.read(&client.resolve(handle).await?).await?)
    }

    fn inspect(wasm: Bytes) -> Result<Self> {
        let inspected = compiler().inspect(&wasm).context("cannot check the module")?;
        Ok(Self { manifest: inspected.map_err(Error::from)?, wasm })
    }

    /// If exactly one embedded module has the entrypoint `name`, returns that module and the
    /// entrypoint's name within it.
    pub fn inner_with<'a>(&self, name: &'a str) -> Result<Option<(Self, &'a str)>> {
        let (candidates, inner_name) = self.manifest.candidates(name);
        let mut found: Vec<_> =
            candidates.iter().map(|it| self.inner(it)).collect::<Result<_>>()?;
        // Keep a module that `name` names explicitly, so that it reports the missing entrypoint
        // itself.
        found.retain(|it| inner_name != name || it.manifest.entrypoint(name).is_ok());
        Ok(found.pop().filter(|_| found.is_empty()).map(|module| (module, inner_name)))
    }

    /// Stores the module, and also each embedded module, which saves a node from extracting them.
    pub async fn store(&self, client: &Client) -> Result<Handle> {
        let put = async |label: String, wasm| client.store().labelled(&label).put_bytes(wasm).await;
        let inner = self.manifest.modules.iter();
        let inner = inner.map(|it| put(format!("module {}", it.name), self.bytes_of(it)));
        let names = Vec::from_iter(self.manifest.entrypoints.iter().map(|it| &*it.name));
        let outer = put(format!("module with {}", name_list(&names)), self.wasm.clone());
        let (outer, _) = tokio::try_join!(outer, try_join_all(inner)).map_err(Error::from)?;
        Ok(outer.object.handle)
    }

    fn inner(&self, embedded: &EmbeddedModule) -> Result<Self> {
        Self::inspect(self.bytes_of(embedded)).with_context(|| format!("in `{}`", embedded.name))
    }

    fn bytes_of(&self, embedded: &EmbeddedModule) -> Bytes {
        self.wasm.slice(embedded.range().start as usize..embedded.range().end as usize)
    }

    fn signatures(&self, prefix: &str) -> Vec<String> {
        let signature = |Entrypoint { name, params, .. }: &Entrypoint| {
            let params: Vec<_> = params.iter().map(ToString::to_string).collect();
            format!("{prefix}{name}({})", params.join(", "))
        };
        if self.manifest.is_command() {
            Vec::new()
        } else {
            self.manifest.entrypoints.iter().map(signature).collect()
        }
    }
}

fn check_size(len_bytes: u64) -> Result<(), Error> {
    let reason = format!("it takes {len_bytes} bytes and the limit is {MAX_MODULE_BYTES}");
    if len_bytes <= MAX_MODULE_BYTES { Ok(()) } else { Err(Refusal::BadModule { reason }.into()) }
}
