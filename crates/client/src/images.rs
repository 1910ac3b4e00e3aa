//! Stores images, which are the root file systems of native commands.

use std::{path::Path, sync::Arc};

use kiln_files::{Filter, ImageAdditions, LocalFiles, LocalPath};
use kiln_image::capture;
use kiln_objects::{Progress, Stored};

use crate::{Client, Error, path_label};

impl Client {
    /// Stores this machine's programs, libraries and headers as an image, with no secrets. Only
    /// the files that have changed since the last capture are read.
    pub async fn capture_image(&self, progress: impl Fn(Progress)) -> Result<Stored, Error> {
        self.capture_image_at("/".as_ref(), progress).await
    }

    /// Like [`Self::capture_image`], for a system whose root is this folder.
    pub async fn capture_image_at(
        &self,
        root: &Path,
        progress: impl Fn(Progress),
    ) -> Result<Stored, Error> {
        let real_root = root.canonicalize().unwrap_or(root.into());
        let filter: Filter = Arc::new(move |path, stat| {
            let inside = path.strip_prefix(&real_root);
            inside.is_ok_and(|it| capture::includes_by_mode(it, stat.st_mode))
                && !capture::holds_private_key(path, stat.st_mode, stat.st_size as u64)
        });
        let local = LocalPath { filter: Some(filter), ..self.image_folder(root) };
        let files = capture::MADE_UP_FILES.map(|(path, text)| (path.into(), text.into())).into();
        let additions = ImageAdditions { env: capture::ENV.map(String::from).into(), files };
        let store = self.store.labelled("a captured image");
        Ok(LocalFiles::new(&store).put_image(local, additions, progress).await?)
    }

    /// Stores a folder as an image, apart from what `.kilnignore` files name.
    pub async fn put_image(
        &self,
        root: &Path,
        progress: impl Fn(Progress),
    ) -> Result<Stored, Error> {
        let (store, local) = (self.store.labelled(&path_label(root)), self.image_folder(root));
        Ok(LocalFiles::new(&store).put_image(local, ImageAdditions::default(), progress).await?)
    }

    fn image_folder(&self, root: &Path) -> LocalPath {
        let mut local = self.local_path(root);
        local.index_prefix.iter_mut().for_each(|it| it.as_mut_os_string().push("image-"));
        // A root file system has devices, and a command is given its own.
        let filter: Filter = Arc::new(|_, stat| kiln_image::can_hold(stat.st_mode));
        LocalPath { filter: Some(filter), is_installed: true, ..local }
    }
}
