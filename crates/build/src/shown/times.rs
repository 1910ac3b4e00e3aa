//! Which times a step sees on files.
//!
//! A step that runs only [`Known`] programs sees times that derive from bytes, so that checkouts
//! share its result. Any other sees this machine's. It first waits until all that it follows is
//! here, so that each time is known.

use std::{fs::File, io::Read};

use kiln_command::Known;
use kiln_steps::Times;

use super::is_system;
use crate::{
    build::Build,
    environment::local_path,
    paths::{self, Resolver},
    project::Step,
};

impl Build<'_> {
    pub(crate) fn times_for(&self, step: Step) -> Times {
        match self.known(step) {
            _ if self.memory.habits.needs_real_times.contains(step.name) => Times::Real,
            Some(known) if known.is_compile() => Times::Derived,
            Some(_) => Times::Checked,
            None => Times::Real,
        }
    }

    pub(crate) fn goes_by_times(&self, step: Step) -> bool {
        self.times_for(step) == Times::Real
    }

    /// Whether an earlier result will do. Any other step may make a key, or print the date.
    pub(crate) fn is_repeatable(&self, step: Step) -> bool {
        self.known(step).is_some_and(|it| it.is_repeatable())
    }

    /// Whether it does nothing but compile, link or archive.
    pub(crate) fn is_compile(&self, step: Step) -> bool {
        self.known(step).is_some_and(|it| it.is_compile())
    }

    pub(crate) fn known(&self, step: Step) -> Option<Known> {
        let known = Known::line(&step.command.line)?;
        known.programs.iter().all(|it| self.is_script(it) == Some(false)).then_some(known)
    }

    /// `None` if the program has yet to be made.
    fn is_script(&self, program: &str) -> Option<bool> {
        let mut scripts = self.memory.habits.scripts.lock();
        if let Some(&is_script) = scripts.get(program) {
            return Some(is_script);
        }
        let folders = match self.variables.get("PATH") {
            _ if program.contains('/') => vec![".".into()],
            Some(path) => path.split(':').map(String::from).collect(),
            None => local_path(),
        };
        let mut resolver = Resolver::new(&self.project.folder);
        let places = folders.iter().map(|it| resolver.place(&paths::join(it, program)));
        let places = Vec::from_iter(places);
        // The programs of an image that is given by its handle are taken for what they are called.
        let in_image = || places.iter().any(|it| is_system(it)).then_some(false);
        let is_script = places.iter().find_map(|it| self.has_script_at(it)).or_else(in_image)?;
        Some(*scripts.entry(program.into()).or_insert(is_script))
    }

    fn has_script_at(&self, place: &str) -> Option<bool> {
        let root = self.options.image.as_deref().filter(|_| is_system(place)).unwrap_or_default();
        let mut start = Vec::new();
        File::open([root, place].concat()).ok()?.take(4).read_to_end(&mut start).ok()?;
        Some(start != Known::PROGRAM_START)
    }
}
