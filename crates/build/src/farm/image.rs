//! The root file system of steps: a capture of this machine, or what `--image` names.
//!
//! The last capture is kept, since even one that finds no change takes seconds. It may be out of date,
//! so a result counts only if nothing that its step looked at has changed since. Adding, removing or
//! renaming a name changes its folder, which the step also looked at.

use std::{fs, path::PathBuf};

use kiln_client::{Client, Error};
use kiln_image::capture;
use kiln_types::{Handle, Object, ObjectKind};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use super::{
    mirror::nanoseconds,
    paths::{self, is_within},
};

use crate::project::Project;

const OPEN_FOLDER: u32 = 0o040_755;
/// Half of the time for which the cluster keeps an upload.
const KEEP_NS: u64 = 12 * 3600 * 1_000_000_000;
/// A larger step of the clock makes files' times say nothing of what is older than a capture.
const MAX_CLOCK_STEP_NS: i64 = 100_000_000;

/// These come from every image, or from the sandbox.
const SYSTEM: &str = "bin dev etc lib lib32 lib64 libx32 proc run sbin sys usr";
/// These come from an image that the user has named.
const ALSO_GIVEN: &str = "opt var";
/// People keep projects in these, although they are among the system's folders.
const NOT_SYSTEM: [&str; 4] = ["/dev/shm", "/run/media", "/usr/local/src", "/usr/src"];

/// No capture has this, and most interpreters read it as they start.
pub const TIME_ZONE: &str = "/etc/localtime";

/// Says which paths are the image's. Nothing is sent from those.
#[derive(Clone)]
pub struct Territory {
    /// Whether `--image` was given. Its paths are then not compared with this machine's.
    pub is_given: bool,
    /// Folders that are the project's wherever they are.
    own: Vec<String>,
}

impl Territory {
    pub fn new(is_given: bool, build_folder: &str, dirs: &[String]) -> Self {
        // The sources are usually beside the build folder, or above it.
        let above = paths::parent(build_folder);
        let project = if paths::parent(above) == "/" { build_folder } else { above };
        let own = NOT_SYSTEM.into_iter().chain([project]).chain(dirs.iter().map(String::as_str));
        let own = own.chain((!is_given).then_some(TIME_ZONE));
        Self { is_given, own: own.filter(|it| *it != "/").map(String::from).collect() }
    }

    pub fn is_images(&self, place: &str) -> bool {
        let top = place[1..].split('/').next().unwrap_or_default();
        (paths::has(SYSTEM, top) || self.is_given && paths::has(ALSO_GIVEN, top))
            && !self.own.iter().any(|it| is_within(place, it))
    }
}

/// A folder of the project that a capture of this machine would take whole, whatever is private in it.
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

#[derive(Clone)]
pub struct Image {
    pub tree: Object,
    /// When its capture began, if it is one of this machine.
    pub captured: Option<Moment>,
}

impl Image {
    /// `given` is a handle or a folder. Without one, this machine is captured, unless the last capture
    /// is recent and `may_recall`.
    pub async fn store(
        client: &Client,
        given: Option<&str>,
        may_recall: bool,
        progress: impl Fn(u64),
    ) -> Result<Self, String> {
        let stored = async {
            let tree = match given.map(|it| it.parse::<Handle>().or(Err(it))) {
                Some(Ok(handle)) => client.resolve(handle).await?,
                Some(Err(path)) => {
                    client.put_image(path.as_ref(), |it| progress(it.read_bytes)).await?.object
                }
                None => {
                    if may_recall && let Some(image) = recall(client).await {
                        return Ok(image);
                    }
                    let began = Moment::now();
                    let tree = client.capture_image(|it| progress(it.read_bytes)).await?.object;
                    remember(client, tree.handle, began);
                    return Ok(Self { tree, captured: Some(began) });
                }
            };
            Ok::<_, Error>(Self { tree, captured: None })
        };
        let image =
            stored.await.map_err(|error| format!("the image could not be stored: {error}"))?;
        let is_folder = image.tree.handle.kind == ObjectKind::Tree;
        is_folder.then_some(image).ok_or("an image must be a folder or a tree".into())
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    time_ns: i64,
    /// When the machine started, by the same clock. This moves if the clock is set.
    boot_ns: i64,
}

impl Moment {
    fn now() -> Self {
        let [time_ns, up_ns] = [ClockId::Realtime, ClockId::Boottime]
            .map(clock_gettime)
            .map(|it| nanoseconds(it.tv_sec, it.tv_nsec));
        Self { time_ns, boot_ns: time_ns - up_ns }
    }

    /// Whether a capture that began then may differ from this machine at `place`.
    pub fn is_outdated_at(self, place: &str) -> bool {
        let changed_ns = |it: rustix::fs::Stat| nanoseconds(it.st_ctime, it.st_ctime_nsec as i64);
        !rustix::fs::lstat(place).is_ok_and(|it| changed_ns(it) <= self.time_ns - MAX_CLOCK_STEP_NS)
    }

    /// Whether another folder may have taken the name `place` since then. A rename changes the folder
    /// and the one above it, but nothing inside.
    pub fn may_be_swapped(self, place: &str) -> bool {
        self.is_outdated_at(place) && self.is_outdated_at(paths::parent(place))
    }
}

/// Each cluster has one, and so does each container that shares the cache.
fn path(client: &Client) -> Option<PathBuf> {
    let mounts = fs::read_to_string("/proc/self/mountinfo").ok()?;
    let whose = format!("{:?}", (client.contacts(), client.user(), kiln_files::boot_id()?, mounts));
    Some(
        kiln_client::cache_dir()?
            .join(format!("builds/capture-{}", blake3::hash(whose.as_bytes()))),
    )
}

/// The last capture, if it is recent and the cluster still has it.
async fn recall(client: &Client) -> Option<Image> {
    let (handle, then): (Handle, Moment) =
        postcard::from_bytes(&fs::read(path(client)?).ok()?).ok()?;
    let now = Moment::now();
    let is_recent = now.time_ns.abs_diff(then.time_ns) < KEEP_NS;
    (is_recent && now.boot_ns.abs_diff(then.boot_ns) < MAX_CLOCK_STEP_NS as u64).then_some(())?;
    Some(Image { tree: client.store().resolve(handle).await.ok()??, captured: Some(then) })
}

/// If this fails, the next build only takes longer.
fn remember(client: &Client, image: Handle, began: Moment) {
    let save = |path: PathBuf| {
        fs::create_dir_all(path.parent()?).ok()?;
        let file = tempfile::NamedTempFile::new_in(path.parent()?).ok()?;
        postcard::to_io(&(image, began), file).ok()?.persist(path).ok()
    };
    path(client).and_then(save);
}

#[test]
fn a_capture_is_outdated_by_what_has_changed_or_gone_since() {
    let (now, long_ago) = (Moment::now(), Moment { time_ns: 0, boot_ns: 0 });
    assert!(long_ago.is_outdated_at("/usr") && !now.is_outdated_at("/usr"));
    assert!(now.is_outdated_at("/usr/no such file"));
}

#[test]
fn no_capture_takes_the_folders_where_people_keep_projects() {
    for folder in NOT_SYSTEM {
        assert!(!capture::includes_by_mode(folder[1..].as_ref(), OPEN_FOLDER), "{folder}");
    }
}

#[test]
fn a_project_is_not_the_images_wherever_it_is() {
    let territory = Territory::new(true, "/var/ci/job/build", &["/opt/sdk".into()]);
    let places = ["/usr/bin/cc", "/var/lib", "/opt/cc", "/var/ci/job/a.c", "/opt/sdk/a.h", "/home"];
    assert_eq!(places.map(|it| territory.is_images(it)), [true, true, true, false, false, false]);
}
