//! Gathers the [`Vocabulary`] of a project: the text from which its generator may have made a file.
//!
//! That is the generator's inputs, as far as they are sources or its own modules, and the names of files and
//! folders. The values of options and variables are left out, since passwords are passed that way.

use std::fs;

use ahash::AHashMap;
use serde_json::Value;

use super::vocabulary::Vocabulary;
use crate::{
    farm::{
        mirror::Stamp,
        paths::{self, Resolver, is_within, names_in},
        variables,
    },
    project::Project,
};

/// A longer file is neither read for its words, nor accounted for.
const MAX_FILE_BYTES: u64 = 16 << 20;
const LIBRARY_FOLDERS: [&str; 2] = ["/usr/lib", "/usr/lib64"];

/// Tells the files and folders whose text may be sent.
pub trait Public {
    fn has_file(&mut self, place: &str) -> bool;
    fn has_folder(&mut self, place: &str) -> bool;
}

pub struct Configured {
    build_folder: String,
    /// The top of the sources.
    top: String,
    /// The places of the generator's inputs, and all paths of the build file, until they have been learnt.
    unlearnt: Option<(Vec<String>, String)>,
    vocabulary: Vocabulary,
    /// The files below `top` by their names up to the first dot, once the inputs have proved too few.
    by_stem: Option<AHashMap<String, Vec<String>>>,
}

impl Configured {
    pub fn new(project: &Project, build_file: &str, top: &str) -> Self {
        let (manifest, mut resolver) = (&project.manifest, Resolver::new(&project.folder));
        let inputs = project.generator_inputs(build_file).map(|it| resolver.route(it).end);
        let edges = manifest.edges().iter();
        let named = edges.flat_map(|it| it.explicit_inputs().iter().chain(it.outputs()));
        let named = named.flat_map(|&it| [manifest.path(it), "\n"]);
        Self {
            build_folder: project.folder.clone(),
            top: top.into(),
            unlearnt: Some((inputs.collect(), named.collect())),
            vocabulary: Vocabulary::new(),
            by_stem: None,
        }
    }

    /// Fails with a clause that says what is not accounted for in the file at `place`.
    pub fn check(
        &mut self,
        place: &str,
        stamp: Stamp,
        public: &mut impl Public,
    ) -> Result<(), String> {
        stamp.settle();
        let text = read(place).filter(|_| Stamp::at(place) == Some(stamp));
        let text = text.ok_or("it is too long to check, or is changing")?;
        self.learn_inputs(public);
        if self.vocabulary.first_new_line(&text).is_none() {
            return Ok(());
        }
        self.learn_namesakes(place, public);
        let line = self.vocabulary.first_new_line(&text);
        line.map_or(Ok(()), |it| {
            Err(format!("its line {it} has text that the project's build files lack"))
        })
    }

    fn learn_inputs(&mut self, public: &mut impl Public) {
        let Some((inputs, named)) = self.unlearnt.take() else { return };
        for text in [
            &named,
            &self.build_folder,
            &self.top,
            &variables::search_path(),
            &self.folder_options(),
        ] {
            self.vocabulary.learn(text.as_bytes());
        }
        // CMake keeps what it has found out about the compiler in a folder that is named after its version.
        let own = paths::join(&self.build_folder, "CMakeFiles/");
        let is_of_compiler = |it: &str| {
            it.strip_prefix(&own).is_some_and(|it| it.starts_with(|it: char| it.is_ascii_digit()))
        };
        for place in inputs {
            // A file elsewhere is no part of the project, whatever Git says of it.
            let is_near = is_within(&place, &self.top) || place.contains("/Modules/");
            self.vocabulary.learn(place.as_bytes());
            if is_of_compiler(&place) || is_near && public.has_file(&place) {
                self.vocabulary.learn(&read(&place).unwrap_or_default());
            }
        }
    }

    /// The options that are folders, such as the prefix of the installation.
    fn folder_options(&self) -> String {
        let read = |name| read(&paths::join(&self.build_folder, name)).unwrap_or_default();
        let cache = String::from_utf8_lossy(&read("CMakeCache.txt")).into_owned();
        let cmakes = cache.lines().filter_map(|it| it.split_once('='));
        let cmakes = cmakes.filter(|it| it.0.ends_with(":PATH") || it.0.ends_with(":FILEPATH"));
        let options =
            serde_json::from_slice::<Vec<Value>>(&read("meson-info/intro-buildoptions.json"));
        let options = options.unwrap_or_default();
        let mesons = options.iter().filter(|it| it["section"] == "directory");
        let mesons = mesons.filter_map(|it| it["value"].as_str());
        Vec::from_iter(cmakes.map(|it| it.1).chain(mesons)).join("\n")
    }

    /// A generator also copies files that are not among its inputs, lists files, and names libraries.
    fn learn_namesakes(&mut self, place: &str, public: &mut impl Public) {
        if self.by_stem.is_none() {
            self.learn_libraries();
            self.by_stem = Some(self.list_sources(public));
        }
        let namesakes = self.by_stem.as_mut().and_then(|it| it.remove(stem(place)));
        for other in namesakes.into_iter().flatten().filter(|it| public.has_file(it)) {
            self.vocabulary.learn(&read(&other).unwrap_or_default());
        }
    }

    fn learn_libraries(&mut self) {
        let for_machine = names_in("/usr/lib").filter(|it| it.contains("-linux-"));
        let folders = for_machine.map(|it| paths::join("/usr/lib", &it));
        for name in folders.chain(LIBRARY_FOLDERS.map(String::from)).flat_map(|it| names_in(&it)) {
            let flag = name.replacen("lib", "l", 1);
            self.vocabulary.learn(format!("{name} {flag}").as_bytes());
        }
    }

    /// Also learns their names.
    fn list_sources(&mut self, public: &mut impl Public) -> AHashMap<String, Vec<String>> {
        let (mut by_stem, mut unlisted) = (AHashMap::<_, Vec<_>>::new(), vec![self.top.clone()]);
        while let Some(folder) = unlisted.pop() {
            for entry in fs::read_dir(&folder).into_iter().flatten().flatten() {
                let (Ok(name), Ok(kind)) = (entry.file_name().into_string(), entry.file_type())
                else {
                    continue;
                };
                let place = paths::join(&folder, &name);
                self.vocabulary.learn(name.as_bytes());
                if kind.is_file() {
                    by_stem.entry(stem(&place).into()).or_default().push(place);
                } else if kind.is_dir() && !name.starts_with('.') && public.has_folder(&place) {
                    unlisted.push(place);
                }
            }
        }
        by_stem
    }
}

fn stem(place: &str) -> &str {
    paths::split(place).1.split('.').next().unwrap_or_default()
}

fn read(place: &str) -> Option<Vec<u8>> {
    fs::metadata(place).ok().filter(|it| it.is_file() && it.len() <= MAX_FILE_BYTES)?;
    fs::read(place).ok()
}
