//! Turns a spec into a native command, with what its image says of itself.

use std::{
    collections::HashSet,
    path::{Component, Path, PathBuf},
};

use indexmap::IndexMap;
use kiln_command::{Invocation, MAX_LIST_BYTES, strings_in};
use kiln_format::image;
use kiln_native::{Command, Limits, Mount};
use kiln_observation::{ObjectId, Recorder};
use kiln_sandbox::Host;
use kiln_types::{Failure, FailureKind, Item, ObjectKind, Spec};

use super::{AttemptHost, NoResult, links};

const MAX_PROCESSES: u32 = 4096;
const MAX_NAME_BYTES: usize = 255;
/// As many as Linux follows in one path.
const MAX_LINKS: usize = 40;

pub(super) async fn command(
    host: &AttemptHost,
    spec: &Spec,
    recorder: &mut Recorder,
) -> Result<Command, NoResult> {
    let Invocation { mut args, env, stdin, mut mounts, withholds_stdin, times, settings } =
        Invocation::decode(&spec.args)?;
    for (path, _) in mounts.iter_mut().filter(|it| !it.0.starts_with('/')) {
        *path = followed(Path::new("/").join(&settings.cwd), path).to_string_lossy().into();
    }
    let mut inputs = Inputs { host, recorder };
    let image = mounts.iter().find(|(path, _)| path == "/").map(|&(_, image)| image);
    let about = inputs.find(image, image::FOLDER, ObjectKind::Tree).await?;
    let real_times = inputs.find(times.and(about), image::REAL_TIMES, ObjectKind::Tree).await?;
    let image_times = real_times.or(inputs.find(about, image::TIMES, ObjectKind::Tree).await?);
    let image_env = inputs.find(about, image::ENV, ObjectKind::Blob).await?;
    let given = mounts.clone();
    if let Some(image) = image {
        inputs.resolve_mounts(image, &mut mounts).await?;
    }

    let linked = inputs.strings(settings.hard_links).await?;
    links::mount_table(host, inputs.recorder, &linked, &given, &mut mounts).await?;
    args.extend(inputs.strings(settings.more_args).await?);
    let (first_env, last_env) =
        (inputs.strings(image_env).await?, inputs.strings(settings.more_env).await?);
    let env = [vec![format!("PATH={}", image::DEFAULT_PATH)], first_env, env, last_env]
        .into_iter()
        .flatten();
    let mount = |(path, object): (String, _)| match &*path {
        "/" => Mount { path, object, times: image_times, notes_reads: false },
        _ => Mount { path, object, times, notes_reads: settings.checks_times },
    };
    let stdin_offset =
        settings.stdin_is_file.then(|| inputs.offset_in(settings.whole_stdin, stdin));
    let stdin = settings.whole_stdin.or(stdin);
    let limits = spec.options.limits;
    Ok(Command {
        args,
        env: variables(env)?,
        mounts: mounts.into_iter().map(mount).collect(),
        cwd: settings.cwd,
        stdin,
        withholds_stdin,
        stdin_offset,
        stdin_times: times,
        lists_times: settings.lists_times,
        lists_observed: settings.observes,
        user: host.attempt.user(),
        limits: Limits {
            memory_bytes: limits.memory_bytes,
            cores: settings.cores,
            processes: MAX_PROCESSES,
            stream_bytes: limits.write_bytes,
            time: limits.time,
            processor_time: limits.time.saturating_mul(settings.cores),
        },
    })
}

/// Where `path` leads from the folder `place`, if it meets no symlink.
fn followed(mut place: PathBuf, path: &str) -> PathBuf {
    for step in Path::new(path).components() {
        match step {
            Component::ParentDir => _ = place.pop(),
            Component::CurDir => {}
            _ => place.push(step),
        }
    }
    place
}

/// The last value of each name counts.
fn variables(all: impl Iterator<Item = String>) -> Result<Vec<(String, String)>, Failure> {
    let split = |variable: String| {
        let unnamed = || Failure::new(FailureKind::Misuse, "give each variable as NAME=VALUE");
        variable
            .split_once('=')
            .map(|(name, value)| (name.into(), value.into()))
            .ok_or_else(unnamed)
    };
    Ok(Vec::from_iter(all.map(split).collect::<Result<IndexMap<_, _>, _>>()?))
}

/// Reads for the command before it starts. Its result depends on that as on its own reads.
struct Inputs<'a> {
    host: &'a AttemptHost,
    recorder: &'a mut Recorder,
}

impl Inputs<'_> {
    /// Where `end` begins in the `whole` file.
    fn offset_in(&mut self, whole: Option<ObjectId>, end: Option<ObjectId>) -> u64 {
        let most_bytes = i64::MAX as u64;
        let [whole, end] =
            [whole, end].map(|id| id.map_or(0, |id| self.recorder.observe_length(id, most_bytes)));
        whole.saturating_sub(end)
    }

    /// What `folder` has under `name`, if that is of this kind.
    async fn find(
        &mut self,
        folder: Option<ObjectId>,
        name: &str,
        kind: ObjectKind,
    ) -> Result<Option<ObjectId>, NoResult> {
        let found = self.lookup(folder, name).await?;
        Ok(found.filter(|&id| self.recorder.granted(id).is_some_and(|it| it.handle.kind == kind)))
    }

    /// Gives the row for `name`, unless `folder` is not a folder.
    async fn lookup(
        &mut self,
        folder: Option<ObjectId>,
        name: &str,
    ) -> Result<Option<ObjectId>, NoResult> {
        let tree = folder.and_then(|id| Some((id, self.recorder.granted(id)?)));
        let tree = tree.filter(|it| it.1.handle.kind == ObjectKind::Tree);
        let may_exist = name.len() <= MAX_NAME_BYTES && name != ".." && !name.contains('\0');
        let Some((folder, tree)) = tree.filter(|_| may_exist) else {
            return Ok(None);
        };
        let item = self.host.lookup(tree, name).await?.map(|entry| entry.item);
        let id = self.recorder.add_child(folder, name, item);
        self.recorder.observe_entry(id);
        Ok(Some(id))
    }

    /// Follows the image's symlinks on the way to each mount, as `mount` would. So on Debian,
    /// `/lib/game` becomes `/usr/lib/game`.
    async fn resolve_mounts(
        &mut self,
        image: ObjectId,
        mounts: &mut [(String, ObjectId)],
    ) -> Result<(), NoResult> {
        for _ in 0..MAX_LINKS {
            let covered = HashSet::from_iter(mounts.iter().map(|it| PathBuf::from(&it.0)));
            let mut has_followed = false;
            for (path, _) in mounts.iter_mut().filter(|it| it.0.starts_with('/')) {
                if let Some(followed) = self.follow_first_link(image, path, &covered).await? {
                    (*path, has_followed) = (followed, true);
                }
            }
            if !has_followed {
                break;
            }
        }
        Ok(())
    }

    /// The image's links do not count at or under a path that is `covered` by a mount.
    async fn follow_first_link(
        &mut self,
        image: ObjectId,
        path: &str,
        covered: &HashSet<PathBuf>,
    ) -> Result<Option<String>, NoResult> {
        let mut names = path.split('/').filter(|name| !["", "."].contains(name));
        let (mut row, mut place) = (Some(image), PathBuf::from("/"));
        while let Some(name) = names.next().filter(|_| row.is_some()) {
            if covered.contains(&place.join(name)) {
                break;
            }
            row = self.lookup(row, name).await?;
            if let Some(Item::Symlink(target)) = row.and_then(|id| self.recorder.item(id)) {
                place = followed(place, target);
                place.extend(names);
                return Ok(Some(place.to_string_lossy().into()));
            }
            place.push(name);
        }
        Ok(None)
    }

    async fn strings(&mut self, blob: Option<ObjectId>) -> Result<Vec<String>, NoResult> {
        blob.into_iter().for_each(|id| self.recorder.observe_whole(id));
        let blob = blob.and_then(|id| self.recorder.granted(id));
        let Some(blob) = blob.filter(|it| it.handle.len_bytes > 0) else { return Ok(Vec::new()) };
        // That much of a longer one is refused, since each string counts for more than its bytes.
        let pieces = self.host.read(blob, 0..blob.handle.len_bytes.min(MAX_LIST_BYTES)).await?;
        Ok(strings_in(&pieces.concat())?)
    }
}
