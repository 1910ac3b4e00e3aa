//! What a plan knows of each file.

use kiln_ninja::PathId;

use crate::project::Project;

#[derive(Clone, Copy)]
pub struct File {
    pub exists: bool,
    /// Zero if it is missing, except that a phony output takes the time of its newest input.
    pub time_ns: i64,
    /// Whether it makes its readers stale whatever its time: this build has made it or may yet, or
    /// it is a missing source.
    pub is_changed: bool,
}

/// Each file is looked at once, when it is first asked about.
#[derive(Default)]
pub struct Files(Vec<Option<File>>);

impl Files {
    pub fn get(&mut self, project: &Project, path: PathId) -> &mut File {
        // Depfiles and dyndep files add paths as the build goes.
        if self.0.len() <= path.index() {
            self.0.resize(project.manifest.path_count(), None);
        }
        self.0[path.index()].get_or_insert_with(|| {
            let time_ns = project.modified_ns(project.manifest.path(path));
            let exists = time_ns.is_some();
            File { exists, time_ns: time_ns.unwrap_or(0), is_changed: !exists }
        })
    }
}
