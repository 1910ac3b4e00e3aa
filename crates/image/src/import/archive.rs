//! Finds an image's layers and configuration in its archive.

use std::{
    collections::HashMap,
    fs::File,
    io::{BufReader, Read, Seek, SeekFrom, Take},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
};

use serde::{Deserialize, de::DeserializeOwned};

use super::{
    ImportError, invalid,
    stream::{Budget, decompressed, for_each_entry, is_compressed},
};

/// The limit that registries are asked to allow for a manifest.
const MAX_JSON_BYTES: u64 = 4 << 20;
/// How many symlinks, or nested indexes, are followed.
const MAX_HOPS: usize = 8;
/// This machine's architecture, as images name it.
const ARCHITECTURE: &str = if cfg!(target_arch = "x86_64") { "amd64" } else { "arm64" };

pub(super) struct Archive {
    file: File,
    members: HashMap<String, Member>,
}

enum Member {
    Bytes(Range<u64>),
    /// `docker save` stores a layer that is used twice as a symlink.
    Alias(String),
}

pub(super) struct Image {
    /// Each layer's name in the archive and its digest when decompressed, from the lowest up.
    pub(super) layers: Vec<(String, String)>,
    pub(super) env: Vec<String>,
}

/// An OCI index, which has `manifests`, or a manifest, which has the rest.
#[derive(Deserialize)]
struct Document {
    #[serde(default)]
    manifests: Vec<Descriptor>,
    config: Option<Descriptor>,
    #[serde(default)]
    layers: Vec<Descriptor>,
}

#[derive(Deserialize)]
struct Descriptor {
    digest: String,
    platform: Option<Platform>,
}

#[derive(Deserialize)]
struct Platform {
    architecture: String,
    os: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct DockerManifest {
    config: String,
    layers: Vec<String>,
}

#[derive(Deserialize)]
struct Configuration {
    #[serde(flatten)]
    platform: Platform,
    config: Option<Defaults>,
    rootfs: RootFs,
}

#[derive(Deserialize)]
struct Defaults {
    #[serde(rename = "Env")]
    env: Option<Vec<String>>,
}

#[derive(Deserialize)]
struct RootFs {
    diff_ids: Vec<String>,
}

impl Descriptor {
    fn name(&self) -> String {
        format!("blobs/{}", self.digest.replacen(':', "/", 1))
    }
}

impl Platform {
    fn is_ours(&self) -> bool {
        self.os == "linux" && self.architecture == ARCHITECTURE
    }
}

impl Archive {
    /// Its members are read out of order, so a compressed archive or a pipe is first copied.
    pub(super) fn open(
        mut file: File,
        scratch: &Path,
        budget: &Budget,
    ) -> Result<Self, ImportError> {
        let mut start = [0; 4];
        if file.read_exact_at(&mut start, 0).is_err() || is_compressed(&start) {
            let mut copy = tempfile::tempfile_in(scratch)?;
            budget.copy(&mut decompressed(file)?, &mut copy)?;
            file = copy;
        }
        file.rewind()?;
        let mut members = HashMap::new();
        for_each_entry(BufReader::new(&file), budget, |entry, described| {
            let name = String::from_utf8_lossy(&described.path).into_owned();
            let target = described.target.map(|it| String::from_utf8_lossy(&it).into_owned());
            budget.spend_name(name.len() + target.as_ref().map_or(0, String::len))?;
            let at = entry.raw_file_position();
            let member = match target {
                Some(target) if entry.header().entry_type().is_symlink() => {
                    Member::Alias(format!("{name}/../{target}"))
                }
                Some(target) => Member::Alias(target),
                None => Member::Bytes(at..at.saturating_add(entry.size())),
            };
            members.insert(normal(&name), member);
            Ok(())
        })?;
        Ok(Self { file, members })
    }

    /// Only one member can be read at a time.
    pub(super) fn read(&self, name: &str) -> Result<Take<&File>, ImportError> {
        let mut member = self.members.get(&normal(name));
        for _ in 0..MAX_HOPS {
            if let Some(Member::Alias(other)) = member {
                member = self.members.get(&normal(other));
            }
        }
        let Some(Member::Bytes(range)) = member else {
            return Err(invalid(format_args!("it has no {name:?}")));
        };
        (&self.file).seek(SeekFrom::Start(range.start))?;
        Ok((&self.file).take(range.end - range.start))
    }

    pub(super) fn image(&self) -> Result<Image, ImportError> {
        let (configuration, names) = match self.members.contains_key("index.json") {
            true => self.oci_manifest()?,
            false => {
                let manifest: DockerManifest = only_one(self.json("manifest.json")?)?;
                (manifest.config, manifest.layers)
            }
        };
        let Configuration { platform, config, rootfs } = self.json(&configuration)?;
        if !platform.is_ours() {
            let Platform { os, architecture } = platform;
            return Err(invalid(format_args!("it is for {os:?} on {architecture:?}")));
        } else if names.len() != rootfs.diff_ids.len() {
            return Err(invalid("its manifest and its configuration list different layers"));
        }
        let env = config.and_then(|it| it.env).unwrap_or_default();
        Ok(Image { layers: names.into_iter().zip(rootfs.diff_ids).collect(), env })
    }

    /// The names of the configuration and the layers.
    fn oci_manifest(&self) -> Result<(String, Vec<String>), ImportError> {
        let mut document: Document = self.json("index.json")?;
        for _ in 0..MAX_HOPS {
            if let Some(config) = document.config {
                return Ok((config.name(), document.layers.iter().map(Descriptor::name).collect()));
            }
            let is_ours = |it: &&Descriptor| it.platform.as_ref().is_none_or(Platform::is_ours);
            let mut names =
                Vec::from_iter(document.manifests.iter().filter(is_ours).map(Descriptor::name));
            // An image with several tags is listed once for each.
            names.dedup();
            document = self.json(&only_one(names)?)?;
        }
        Err(invalid("its indexes are nested too deeply"))
    }

    fn json<T: DeserializeOwned>(&self, name: &str) -> Result<T, ImportError> {
        let text = BufReader::new(self.read(name)?.take(MAX_JSON_BYTES));
        serde_json::from_reader(text).map_err(|error| invalid(format_args!("{name:?}: {error}")))
    }
}

fn only_one<T>(images: Vec<T>) -> Result<T, ImportError> {
    let count = images.len();
    let only = images.into_iter().next().filter(|_| count == 1);
    only.ok_or_else(|| invalid(format_args!("it has {count} images for {ARCHITECTURE}; save one")))
}

/// A member's name, without `.` or `..`. It is only ever a key of the table.
fn normal(name: &str) -> String {
    let mut names = Vec::new();
    for name in name.split('/') {
        match name {
            "" | "." => {}
            ".." => drop(names.pop()),
            name => names.push(name),
        }
    }
    names.join("/")
}
