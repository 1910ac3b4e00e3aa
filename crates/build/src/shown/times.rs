//! Which times a step sees on files.
//!
//! A step that runs only [`Known`] programs sees times that derive from bytes, so that checkouts
//! share its result. Any other sees this machine's. It first waits until all that it follows is
//! here, so that each time is known.

use std::{collections::BTreeSet, fs::File, io::Read};

use kiln_client::{Client, Root};
use kiln_command::Known;
use kiln_steps::Times;
use kiln_types::Handle;

use super::{is_system, without_launcher};
use crate::{
    build::Build,
    environment::local_path,
    error::{Error, Result},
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
        let known = Known::line(&without_launcher(&step.command.line))?;
        known.programs.iter().all(|it| self.is_script(it) == Some(false)).then_some(known)
    }

    /// `None` if the program has yet to be made.
    fn is_script(&self, program: &str) -> Option<bool> {
        let mut scripts = self.memory.habits.scripts.lock();
        if let Some(&is_script) = scripts.get(program) {
            return Some(is_script);
        }
        let is_script = self.places_of(program).iter().find_map(|it| self.has_script_at(it))?;
        Some(*scripts.entry(program.into()).or_insert(is_script))
    }

    /// Where a step would look for a program.
    fn places_of(&self, program: &str) -> Vec<String> {
        let folders = match self.variables.get("PATH") {
            _ if program.contains('/') => vec![".".into()],
            Some(path) => path.split(':').map(String::from).collect(),
            None => local_path(),
        };
        let mut resolver = Resolver::new(&self.project.folder);
        let paths = folders.iter().map(|it| paths::join(it, program));
        // An image has symlinks of its own.
        paths.map(|it| if is_system(&it) { it } else { resolver.place(&it) }).collect()
    }

    /// Learns which of the steps' programs are scripts in an image that is not this machine's.
    pub(crate) async fn inspect_image<E: From<Error>>(
        &mut self,
        image: Handle,
        connect: impl AsyncFn() -> Result<Client, E>,
    ) -> Result<(), E> {
        let known =
            self.project.steps().filter_map(|it| Known::line(&without_launcher(&it.command.line)));
        let programs = BTreeSet::from_iter(known.flat_map(|it| it.programs));
        let mut places = BTreeSet::from_iter(programs.iter().flat_map(|it| self.places_of(it)));
        let learnt = self.memory.habits.image_scripts.take().filter(|it| it.0 == image);
        let mut scripts = learnt.map(|it| it.1).unwrap_or_default();
        places.retain(|it| is_system(it) && !scripts.contains_key(it));
        if !places.is_empty() && !self.options.is_dry_run && !self.is_all_here {
            let client = connect().await?;
            let root = Root::mount(&client, self.image(&client).await?, Vec::new());
            let root = root.await.map_err(Error::from)?;
            for place in places {
                let is_script = root.is_script(place.as_ref()).await.map_err(Error::from)?;
                scripts.insert(place, is_script);
            }
        }
        self.memory.habits.image_scripts = Some((image, scripts));
        self.memory.habits.scripts.get_mut().clear();
        Ok(())
    }

    fn has_script_at(&self, place: &str) -> Option<bool> {
        if self.options.image.is_some() && is_system(place) {
            return *self.memory.habits.image_scripts.as_ref()?.1.get(place)?;
        }
        let mut start = Vec::new();
        File::open(place).ok()?.take(4).read_to_end(&mut start).ok()?;
        Some(start != Known::PROGRAM_START)
    }
}
