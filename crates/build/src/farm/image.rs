//! The root file system of steps: what `--image` names, or those of this machine's tools that they need.

use std::collections::BTreeSet;

use kiln_client::Client;
use kiln_image::capture;
use kiln_types::{Handle, Object, ObjectKind};

use super::{
    list::is_source,
    paths::{self, is_within},
};
use crate::{project::Project, top::checkout_of};

const OPEN_FOLDER: u32 = 0o040_755;

/// These come from every image, or from the sandbox.
const SYSTEM: &str = "bin dev etc lib lib32 lib64 libx32 proc run sbin sys usr";
/// These come from an image that the user has named.
const ALSO_GIVEN: &str = "opt var";
/// People keep projects in these, although they are among the system's folders.
const NOT_SYSTEM: [&str; 4] = ["/dev/shm", "/run/media", "/usr/local/src", "/usr/src"];

/// No capture has this, and most interpreters read it as they start.
pub const TIME_ZONE: &str = "/etc/localtime";

/// Whether `path` begins in one of the system's folders.
pub fn is_systems(path: &str) -> bool {
    path.strip_prefix('/').is_some_and(|it| paths::has(SYSTEM, it.split('/').next().unwrap_or(it)))
}

/// Says which paths are the image's. Without `--image`, `system` chooses what is sent from those.
#[derive(Clone)]
pub struct Territory {
    /// Whether `--image` was given. Its paths are then not compared with this machine's.
    pub is_given: bool,
    /// The folders that hold the project. See [`homes`].
    pub homes: Vec<String>,
    /// Folders that are the user's wherever they are.
    own: Vec<String>,
}

impl Territory {
    pub fn new(is_given: bool, homes: Vec<String>, dirs: &[String]) -> Self {
        let own = NOT_SYSTEM.into_iter().chain(homes.iter().chain(dirs).map(String::as_str));
        let own = own.chain((!is_given).then_some(TIME_ZONE));
        Self { is_given, own: own.filter(|it| *it != "/").map(String::from).collect(), homes }
    }

    /// Whether `place` is in the project's folders, of which an image may have an old copy.
    pub fn is_projects(&self, place: &str) -> bool {
        self.homes.iter().any(|it| it != "/" && is_within(place, it))
    }

    pub fn is_images(&self, place: &str) -> bool {
        let top = place[1..].split('/').next().unwrap_or_default();
        (is_systems(place) || self.is_given && paths::has(ALSO_GIVEN, top))
            && !self.own.iter().any(|it| is_within(place, it))
    }
}

/// The build folder and the project's top, their checkouts, and the folder that has them both. If no top is
/// recorded, the folders of the build file's sources stand for it.
pub fn homes(project: &Project) -> Vec<String> {
    let manifest = &project.manifest;
    let inputs = project.steps().flat_map(|it| it.edge.explicit_inputs());
    let sources =
        inputs.filter(|&&it| manifest.producer(it).is_none()).map(|&it| manifest.path(it));
    let folder_of = |path: &str| kiln_ninja::canonical(paths::parent(&project.absolute(path)));
    let tops = match &project.top {
        Some(top) => BTreeSet::from([top.clone()]),
        None => sources.filter(|it| is_source(it)).map(folder_of).collect(),
    };
    let shared = |top| paths::ancestors(top).find(|it| is_within(&project.folder, it));
    let around = tops.iter().filter_map(|it| shared(it).filter(|it| is_narrow(it)));
    let apart = tops.iter().map(String::as_str).filter(|it| !shared(it).is_some_and(is_narrow));
    let checkouts = [&*project.folder, project.top_or_folder()].into_iter().filter_map(checkout_of);
    let others = around.chain(apart.chain(checkouts).filter(|it| is_narrow(it)));
    let all = others.chain([&*project.folder, project.top_or_folder()]).map(String::from);
    BTreeSet::from_iter(all).into_iter().collect()
}

/// Whether a folder is deep enough not to hold the system's tools as well.
fn is_narrow(folder: &str) -> bool {
    let is_top_level = paths::parent(folder) == "/";
    let is_shared = is_systems(folder) || paths::has(ALSO_GIVEN, &folder[1..]);
    folder != "/" && folder != "/usr/local" && !(is_top_level && is_shared)
}

/// A folder of the project that would count as the system's, where any file that a step asks for is sent.
pub fn captured_folder(project: &Project) -> Option<String> {
    let is_installed = |path: &str| {
        let name = path.trim_start_matches("/usr/").trim_start_matches("local/").split('/').next();
        name.is_some_and(|it| paths::has("include lib lib64 share", it))
    };
    let inputs = project.steps().flat_map(|it| it.edge.explicit_inputs());
    let sources = inputs.map(|&it| project.manifest.path(it));
    let sources =
        sources.filter(|it| it.starts_with("/usr/") && !is_installed(it) && !it.contains("/bin/"));
    let mut folders = [&*project.folder].into_iter().chain(sources.map(paths::parent));
    folders.find(|it| capture::includes_by_mode(it[1..].as_ref(), OPEN_FOLDER)).map(String::from)
}

/// Stores what `--image` names, which is a handle or a folder.
pub async fn store(
    client: &Client,
    given: Option<&str>,
    progress: impl Fn(u64),
) -> Result<Option<Object>, String> {
    let tree = match given.map(|it| it.parse::<Handle>().or(Err(it))) {
        None => return Ok(None),
        Some(Ok(handle)) => client.resolve(handle).await,
        Some(Err(path)) => {
            client.put_image(path.as_ref(), |it| progress(it.read_bytes)).await.map(|it| it.object)
        }
    };
    let tree = tree.map_err(|error| format!("the image could not be stored: {error}"))?;
    let is_folder = tree.handle.kind == ObjectKind::Tree;
    is_folder.then_some(Some(tree)).ok_or("an image must be a folder or a tree".into())
}

#[test]
fn no_capture_takes_the_folders_where_people_keep_projects() {
    for folder in NOT_SYSTEM {
        assert!(!capture::includes_by_mode(folder[1..].as_ref(), OPEN_FOLDER), "{folder}");
    }
}

#[test]
fn a_project_is_not_the_images_wherever_it_is() {
    let territory = Territory::new(true, vec!["/var/ci/job".into()], &["/opt/sdk".into()]);
    let places = ["/usr/bin/cc", "/var/lib", "/opt/cc", "/var/ci/job/a.c", "/opt/sdk/a.h", "/home"];
    assert_eq!(places.map(|it| territory.is_images(it)), [true, true, true, false, false, false]);
}
