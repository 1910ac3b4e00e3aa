//! `kiln image`, which makes root file systems for native commands.

use std::{
    fs::File,
    io::{self, Seek},
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result};
use kiln_client::{Client, Error, path_label};
use kiln_files::{ImageAdditions, LocalFiles};
use kiln_image::{ImportLimits, Imported};
use kiln_store::Stored;

use super::{print_stored, upload_progress};
use crate::{Context, output, python, signals::Signals};

#[derive(clap::Subcommand)]
pub enum ImageCommand {
    /// Stores this machine's programs, libraries and headers, with no secrets, and prints the
    /// image's handle.
    Capture {
        /// Captures the system whose root is this folder, such as a chroot.
        #[arg(long, value_name = "DIR", default_value = "/")]
        root: PathBuf,
    },
    /// Stores a container image, and prints its handle. It is unpacked in $TMPDIR on the way.
    Import {
        /// An OCI archive or the output of `docker save`, or `-` for standard input.
        file: PathBuf,
    },
    /// Stores a Python with the packages of a lock file or a virtual environment, and prints the
    /// image's handle.
    Python(python::image::PythonImageArgs),
}

impl ImageCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.connect().await?;
        let stored = match self {
            Self::Capture { root } => {
                let captured = client.capture_image_at(&root, upload_progress()).await;
                captured.context("cannot capture an image")?
            }
            Self::Python(args) => python::image::run(&client, args).await?,
            Self::Import { file } => {
                let imported = import(&client, &file).await;
                imported.with_context(|| format!("cannot import {}", file.display()))?
            }
        };
        print_stored(context, stored)
    }
}

async fn import(client: &Client, archive: &Path) -> Result<Stored> {
    // Signals are caught so that the scratch folder, which may be large, is removed.
    let (mut signals, scratch) = (Signals::catch()?, tempfile::TempDir::with_prefix("kiln-")?);
    let unpack_and_store = async {
        let (from, to) = (archive.to_owned(), scratch.path().join("work"));
        let image = tokio::task::spawn_blocking(move || unpack(&from, &to)).await??;
        if image.left_out > 0 {
            let what = "devices, pipes and names that are not UTF-8";
            output::note(format!("note: {what} were left out: {}", image.left_out));
        }
        let files = LocalFiles::new(&client.store().labelled(&path_label(archive)));
        let additions = ImageAdditions { env: image.env.clone(), files: Vec::new() };
        let stored = files.put_image((&image.root()).into(), additions, upload_progress()).await;
        Ok(stored.map_err(Error::from)?)
    };
    tokio::select! {
        stored = unpack_and_store => stored,
        reason = signals.next() => {
            // This stops the thread that unpacks, which would otherwise keep the folder from emptying.
            _ = std::fs::rename(scratch.path().join("work"), scratch.path().join("abandoned"));
            Err(reason)
        }
    }
}

fn unpack(archive: &Path, scratch: &Path) -> Result<Imported> {
    std::fs::create_dir(scratch)?;
    let mut file = match archive == Path::new("-") {
        true => File::from(rustix::io::dup(io::stdin())?),
        false => File::open(archive)?,
    };
    // Layers are read in the order that the manifest gives, which a pipe does not allow.
    if !file.metadata()?.is_file() {
        let pipe = std::mem::replace(&mut file, tempfile::tempfile_in(scratch)?);
        io::copy(&mut output::Blocking(pipe), &mut file)?;
        file.rewind()?;
    }
    Ok(kiln_image::import(file, scratch, ImportLimits::default())?)
}
