//! Looks at a native command's image and mounts as the command will see them, before it is submitted.

use std::{
    collections::{BTreeMap, HashSet},
    path::{Component, Path, PathBuf},
};

use kiln_command::Known;
use kiln_format::image;
use kiln_types::{Item, Object};

use crate::{Client, Error};

type Result<T> = std::result::Result<T, Error>;

/// As many as Linux follows in one path.
const MAX_LINKS: usize = 40;

/// A native command's files.
pub struct Root<'a> {
    client: &'a Client,
    /// By their absolute paths, which lead through no symlink.
    mounts: BTreeMap<PathBuf, Object>,
}

impl<'a> Root<'a> {
    /// Mounts each object, and changes its path to where the image's symlinks lead that. A node would
    /// do so too, but times and outputs go by the path that results.
    pub async fn mount(
        client: &'a Client,
        image: Object,
        mut mounts: Vec<(&mut String, Object)>,
    ) -> Result<Self> {
        let image = Self { client, mounts: [("/".into(), located(client, &image).await?)].into() };
        let mut placed = image.mounts.clone();
        let mut covered = HashSet::<_>::from_iter(mounts.iter().map(|it| PathBuf::from(&it.0)));
        mounts.sort_by_key(|it| it.0.len());
        for (path, object) in mounts {
            let place = image.follow(path.as_ref(), &covered).await?;
            *path = place.to_string_lossy().into();
            covered.insert(place.clone());
            placed.insert(place, object);
        }
        Ok(Self { client, mounts: placed })
    }

    /// The image's variables, each as `NAME=VALUE`.
    pub async fn variables(&self) -> Result<Vec<String>> {
        let path = Path::new("/").join(image::FOLDER).join(image::ENV);
        let list = self.start_of(&path, kiln_command::MAX_LIST_BYTES).await?.unwrap_or_default();
        Ok(String::from_utf8_lossy(&list).split_terminator('\0').map(String::from).collect())
    }

    /// Judges a command by its words, and sees to it that none of its programs is a script, and that
    /// no response file names a plugin.
    pub async fn known(
        &self,
        words: &[String],
        env: &[String],
        cwd: &str,
    ) -> Result<Option<Known>> {
        let Some(known) = Known::command(words) else { return Ok(None) };
        let image_env = self.variables().await?;
        let mut env = image_env.iter().chain(env).rev();
        let search = env.find_map(|it| it.strip_prefix("PATH=")).unwrap_or(image::DEFAULT_PATH);
        for program in &known.programs {
            for folder in if program.contains('/') { "" } else { search }.split(':') {
                let path = Path::new(cwd).join(folder).join(program);
                match self.is_script(&path).await? {
                    Some(false) => break,
                    Some(true) => return Ok(None),
                    None => {}
                }
            }
        }
        for file in &known.files_of_options {
            let text =
                self.start_of(&Path::new(cwd).join(file), u64::MAX).await?.unwrap_or_default();
            if Known::may_load_foreign_code(&text) {
                return Ok(None);
            }
        }
        Ok(Some(known))
    }

    /// Whether the file at `path` is anything but a compiled program. `None` if there is no file.
    pub async fn is_script(&self, path: &Path) -> Result<Option<bool>> {
        let start = self.start_of(path, Known::PROGRAM_START.len() as u64).await?;
        Ok(start.map(|it| it != Known::PROGRAM_START))
    }

    async fn start_of(&self, path: &Path, len_bytes: u64) -> Result<Option<Vec<u8>>> {
        let item = self.item_at(&self.follow(path, &HashSet::new()).await?).await?;
        let Some(Item::File { object, .. }) = item else { return Ok(None) };
        let start = self.client.store().read(&object, 0..len_bytes.min(object.handle.len_bytes));
        Ok(Some(start.await?.into()))
    }

    /// Follows the symlinks in a path, but none at or below a place that is `covered`.
    async fn follow(&self, path: &Path, covered: &HashSet<PathBuf>) -> Result<PathBuf> {
        let (mut place, mut rest, mut link_count) = (PathBuf::new(), path.to_owned(), 0);
        while let Some(step) = rest.components().next() {
            if step == Component::ParentDir {
                _ = place.pop()
            } else {
                place.push(step)
            }
            rest = rest.components().skip(1).collect();
            let is_hidden = place.ancestors().any(|it| covered.contains(it));
            if !is_hidden
                && link_count < MAX_LINKS
                && let Some(Item::Symlink(target)) = self.item_at(&place).await?
            {
                (rest, link_count) = (place.with_file_name(target).join(rest), link_count + 1);
            }
        }
        Ok(place)
    }

    async fn item_at(&self, place: &Path) -> Result<Option<Item>> {
        let Some((top, object)) = place.ancestors().find_map(|it| self.mounts.get_key_value(it))
        else {
            return Ok(None);
        };
        match (
            Item::from(located(self.client, object).await?),
            &*place.strip_prefix(top).unwrap_or(place).to_string_lossy(),
        ) {
            (item, "") => Ok(Some(item)),
            (Item::Folder(tree), path) => {
                let entry = self.client.store().lookup(&tree, path).await?;
                Ok(entry.map(|it| it.item))
            }
            _ => Ok(None),
        }
    }
}

/// A bare handle may be that of a job's output.
async fn located(client: &Client, object: &Object) -> Result<Object> {
    if *object == object.handle.into() {
        client.resolve(object.handle).await
    } else {
        Ok(object.clone())
    }
}
