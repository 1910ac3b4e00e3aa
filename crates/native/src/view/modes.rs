//! Shows mounted files and folders with the permissions that `kiln_format::modes` gives them.

use kiln_command::LeftMode;
use kiln_format::{
    modes::{DEFAULT_UMASK, PERMISSIONS, UMASK, mode_in_row, usual},
    times::PathKey,
};
use rustix::fs::{FileType, Stat};

use super::{Body, Found, Halt, Index, Node, Terms, View};

impl View {
    /// Gives the command's umask. It must be called before the view is served.
    pub(crate) async fn read_umask(&self) -> Result<u32, Halt> {
        let Some(table) = self.modes else { return Ok(DEFAULT_UMASK) };
        let row = self.row(table, UMASK).await?;
        let umask = row.as_deref().and_then(mode_in_row).unwrap_or(DEFAULT_UMASK);
        self.found()?.umask = Some(umask);
        Ok(umask)
    }

    pub(super) async fn give_mode(
        &self,
        node: &mut Node,
        path: PathKey,
        terms: Terms,
    ) -> Result<(), Halt> {
        let has_mode = terms.has_modes && !matches!(node.body, Body::Symlink(_));
        let Some(table) = self.modes.filter(|_| has_mode) else { return Ok(()) };
        let row = self.row(table, &path.name()).await?;
        let (mode, umask) = (node.attributes.mode, self.found()?.umask.unwrap_or(DEFAULT_UMASK));
        let bits = row.as_deref().and_then(mode_in_row).unwrap_or(usual(umask, mode & 0o100 != 0));
        node.attributes.mode = mode & !PERMISSIONS | bits;
        Ok(())
    }
}

impl Found {
    /// Whether something that the command left has another mode than the `input` at its path had.
    pub(crate) fn has_new_mode(&self, stat: &Stat, input: Option<Index>) -> bool {
        let input = input.filter(|_| self.umask.is_some()).and_then(|it| self.node(it).ok());
        input.is_some_and(|it| it.attributes.mode != stat.st_mode)
    }

    /// The mode of something that the command left, unless that goes without saying.
    pub(crate) fn left_mode(&self, stat: &Stat, input: Option<Index>) -> Option<LeftMode> {
        let (kind, bits) = (FileType::from_raw_mode(stat.st_mode), stat.st_mode & PERMISSIONS);
        let usual = usual(self.umask.unwrap_or(DEFAULT_UMASK), kind.is_dir() || bits & 0o100 != 0);
        (!kind.is_symlink() && (bits != usual || self.has_new_mode(stat, input)))
            .then_some(LeftMode { bits, is_exact: self.umask.is_some() })
    }
}
