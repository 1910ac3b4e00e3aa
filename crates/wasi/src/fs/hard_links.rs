//! Makes one file of mounted files that were one on the user's disk.

use super::{FileSystem, FileType, FinalSymlink, PathBase, node::NameBinding};
use crate::{Error, Result, WasiHost};

impl FileSystem {
    /// Makes each of `paths` that leads to a file lead to the first such file.
    pub(crate) async fn join(&mut self, host: &mut impl WasiHost, paths: &[String]) -> Result<()> {
        let mut first = None;
        for path in paths {
            host.checkpoint().await?;
            let path = format!("./{path}");
            let found = match self.resolve(host, PathBase::ROOT, &path, FinalSymlink::Keep).await {
                Err(Error::Errno(_)) => continue,
                found => found?,
            };
            let file = found.node.filter(|&id| self[id].kind() == FileType::File);
            if let Some((id, name)) = file.zip(found.name) {
                let binding = NameBinding::Stored(*first.get_or_insert(id));
                self.set_name(host, found.folder, &name, binding)?;
            }
        }
        Ok(())
    }
}
