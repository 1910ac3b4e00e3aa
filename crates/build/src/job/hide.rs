//! Chooses the old outputs that steps are not shown, since a clean build would not have them.

use ahash::AHashSet;
use kiln_ninja::EdgeId;

use crate::{
    build::Build,
    paths::{Resolver, is_within},
    project::Step,
    stale::Survey,
};

impl Build<'_> {
    pub(super) fn outputs_to_hide(&self, survey: &Survey, edges: &[EdgeId]) -> AHashSet<String> {
        let mut resolver = Resolver::new(&self.project.folder);
        let steps = self.stale_steps(survey, edges).filter(|it| !self.retried.contains(&it.id));
        // A `restat` step may mean to leave its outputs alone.
        let steps = steps.filter(|it| !(it.command.restat && self.may_set_times(*it)));
        let files = steps.flat_map(Step::files).map(|it| resolver.place(it));
        let files = files.filter(|it| !std::path::Path::new(it).is_symlink());
        // An output among the sources may be a file that people edit too.
        files.filter(|it| is_within(it, &self.project.folder)).collect()
    }
}
