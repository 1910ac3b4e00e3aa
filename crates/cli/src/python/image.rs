//! `kiln image python`, and storing the images that `pyproject.toml` names.

use std::path::PathBuf;

use anyhow::Result;
use kiln_client::{Client, path_label};
use kiln_python::Image;
use kiln_store::Stored;
use kiln_types::Object;

#[derive(clap::Args)]
pub struct PythonImageArgs {
    /// A virtual environment's folder, a uv.lock, or a file of requirements for pip.
    source: PathBuf,
    /// The Python to install a lock file's packages for. Default: python3.
    #[arg(long, value_name = "PROGRAM")]
    python: Option<PathBuf>,
    /// Also puts this program of your PATH in the image. May be repeated.
    #[arg(long = "program", value_name = "NAME")]
    programs: Vec<String>,
}

pub async fn run(client: &Client, args: PythonImageArgs) -> Result<Stored> {
    let PythonImageArgs { source, python, programs } = args;
    let (venv, lock) = if source.is_dir() { (Some(source), None) } else { (None, Some(source)) };
    let folder = std::env::current_dir()?;
    store(client, Image { lock, venv, python, programs, folder, handle: None }).await
}

pub(super) async fn object(client: &Client, image: Image) -> Result<Object> {
    match &image.handle {
        Some(handle) => Ok(client.resolve(handle.parse()?).await?),
        None => Ok(store(client, image).await?.object),
    }
}

async fn store(client: &Client, image: Image) -> Result<Stored> {
    let source = image.folder.join(image.lock.iter().chain(&image.venv).collect::<PathBuf>());
    let root = tokio::task::spawn_blocking(move || image.make()).await??;
    // It goes without its files' times, which no two users would have in common.
    super::store_installed(client, &format!("image of {}", path_label(&source)), &root).await
}
