//! Keeps a job's outputs from replacing its own inputs, if those have been edited since they were stored.

use std::{
    collections::HashMap,
    io,
    path::{Path, PathBuf},
};

use kiln_types::Object;

use super::{
    change::{Content, Refusal},
    is_temporary,
    mark::MARK,
    originals::real,
};
use crate::{LocalFiles, Result, StoreError, folder::Folder, local::is_ignored};

impl LocalFiles {
    /// Fails if a file that is in one of `inputs` and in one of `outputs` is not as it was stored.
    pub async fn check_inputs_unchanged(
        &self,
        inputs: &[(PathBuf, Object)],
        outputs: &[PathBuf],
    ) -> Result<()> {
        // An output that is a symlink is replaced, not followed.
        let outputs =
            Vec::from_iter(outputs.iter().filter(|it| !it.is_symlink()).map(|it| real(it)));
        for (input, object) in inputs.iter().map(|it| (real(&it.0), &it.1)) {
            for output in &outputs {
                let shared = if input.starts_with(output) { &input } else { output };
                let Ok(rest) = shared.strip_prefix(&input) else { continue };
                let Some(item) = self.item_in(object, &rest.to_string_lossy()).await? else {
                    continue;
                };
                let stored = self.with_all_below(shared, item).await?.into_iter();
                let (top, stored) =
                    (shared.clone(), stored.map(|it| (it.0, (&it.1).into())).collect());
                let checked = tokio::task::spawn_blocking(move || check(top, &stored)).await?;
                checked.map_err(|error| StoreError::Local(error.to_string()))?;
            }
        }
        Ok(())
    }
}

fn check(top: PathBuf, stored: &HashMap<PathBuf, Content>) -> io::Result<()> {
    let (root, mut unvisited) = (Folder::open(Path::new("/"))?, vec![top]);
    while let Some(path) = unvisited.pop() {
        match (Content::at(&root, &path), stored.get(&path)) {
            (Content::Folder, _) => {
                let names = Folder::open(&path)?.names()?.into_iter();
                let names = names.filter(|it| !is_temporary(it) && it != MARK);
                unvisited.extend(names.map(|it| path.join(it)));
            }
            (Content::Nothing, _) => {}
            (now, Some(then)) if now == *then => {}
            (_, None) if is_ignored(&path)? => {}
            _ => return Err(Refusal::Changed(path).into()),
        }
    }
    Ok(())
}
