//! Finds the private files that a build's steps are likely to have within reach: all those of the
//! project, and the keys in the folders above it and in the user's home folder.

use std::{collections::BTreeSet, fs, os::unix::fs::MetadataExt, path::Path};

use kiln_files::{IGNORE_FILE, ModeTable};
use kiln_image::capture::is_named_like_a_secret;
use rayon::prelude::*;

use super::{
    rules::{FolderRules, OTHERS_MAY_READ, Rules},
    spreads,
};
use crate::{
    farm::{
        image::Territory,
        list::{PYTHON_CACHE, is_broad},
        paths::{self, HOME, Resolver, is_within},
    },
    project::{Project, real_path},
};

/// Places of private files, folders and symlinks. Nothing below a private folder is listed.
pub struct Survey {
    pub in_project: Vec<String>,
    pub around: Vec<String>,
}

impl Survey {
    pub fn of(
        project: &Project,
        build_file: &str,
        rules: &mut Rules,
        territory: &Territory,
    ) -> Self {
        let tops = top_folders(project, build_file, territory);
        let mut in_project = Vec::new();
        for top in &tops {
            match rules.folder(top) {
                Ok(inside) => in_project.extend(Walk { project, rules }.folder(&inside, top)),
                Err(_) => in_project.push(top.clone()),
            }
        }
        in_project.sort_unstable();
        let above = tops.iter().flat_map(|it| paths::ancestors(it).skip(1));
        let above = BTreeSet::from_iter(above.filter(|it| !is_broad(it)).chain(HOME.as_deref()));
        let entries = above.into_iter().flat_map(|folder| {
            let is_key = |name: &String| {
                is_named_like_a_secret(name, false)
                    && is_named_like_a_secret(name, Path::new(folder).join(name).is_dir())
            };
            Vec::from_iter(
                paths::names_in(folder).filter(is_key).map(|it| paths::join(folder, &it)),
            )
        });
        let is_meant = |it: &String| {
            spreads(it)
                && !rules.is_kilns_own(it)
                && !rules.requested.iter().any(|dir| is_within(dir, it))
        };
        Self { in_project, around: entries.filter(is_meant).collect() }
    }
}

/// The folders that hold the project. None is within another.
fn top_folders(project: &Project, build_file: &str, territory: &Territory) -> Vec<String> {
    let mut resolver = Resolver::new(&project.folder);
    let mut tops = BTreeSet::from([project.folder.clone()]);
    match project.top_folder(build_file) {
        Some(top) => _ = tops.insert(resolver.route(&top).end),
        None => {
            let inputs = project.steps().flat_map(|it| it.edge.inputs());
            let folders = inputs.filter_map(|&it| project.manifest.path(it).rsplit_once('/'));
            for folder in BTreeSet::from_iter(folders.map(|it| it.0)) {
                let place = resolver.route(folder).end;
                let shared = paths::ancestors(&place).find(|it| is_within(&project.folder, it));
                let top = shared.filter(|it| !is_broad(it)).unwrap_or(&place);
                tops.extend((!is_broad(top) && !territory.is_images(top)).then(|| top.to_owned()));
            }
        }
    }
    // A `.kilnignore` marks the top of a project too.
    let has_rules = |it: &&str| !is_broad(it) && Path::new(it).join(IGNORE_FILE).exists();
    let tops = tops.iter().map(|it| paths::ancestors(it).filter(has_rules).last().unwrap_or(it));
    let tops = BTreeSet::from_iter(tops);
    let is_outermost = |top: &&&str| !paths::ancestors(top).skip(1).any(|it| tops.contains(it));
    tops.iter().filter(is_outermost).map(|it| it.to_string()).collect()
}

struct Walk<'a> {
    project: &'a Project,
    rules: &'a Rules,
}

impl Walk<'_> {
    fn folder(&self, inside: &FolderRules, folder: &str) -> Vec<String> {
        let entries =
            Vec::from_iter(fs::read_dir(real_path(folder)).into_iter().flatten().flatten());
        entries.into_par_iter().flat_map_iter(|it| self.entry(inside, folder, &it)).collect()
    }

    fn entry(&self, around: &FolderRules, folder: &str, entry: &fs::DirEntry) -> Vec<String> {
        let Ok(metadata) = entry.metadata() else { return Vec::new() };
        let name = entry.file_name();
        let name = kiln_ninja::path_from_bytes(name.as_encoded_bytes());
        let (place, mode) = (paths::join(folder, &name), metadata.mode());
        // Kiln reads the first itself, and Python's caches hold nothing that its sources do not.
        if [IGNORE_FILE, PYTHON_CACHE].contains(&&*name)
            || !spreads(&place)
            || self.rules.is_kilns_own(&place)
        {
            return Vec::new();
        }
        // Under a umask of 077, a build closes its files without meaning anything by it.
        let is_by_umask = mode & OTHERS_MAY_READ == 0
            && ModeTable::is_usual(mode)
            && is_within(&place, &self.project.folder);
        let shown_mode = if is_by_umask { mode | OTHERS_MAY_READ } else { mode };
        let is_another_build = || {
            !is_within(&self.project.folder, &place)
                && !is_within(&place, &self.project.folder)
                && entry.path().join("build.ninja").exists()
        };
        if metadata.is_dir() && is_another_build() {
            Vec::new()
        } else if self.rules.check_in(around, &place, shown_mode).is_err() {
            vec![place]
        } else if metadata.is_symlink() {
            let target = fs::canonicalize(entry.path()).ok();
            let name = target.as_deref().and_then(|it| it.file_name()?.to_str());
            let is_key = name.is_some_and(|it| is_named_like_a_secret(it, entry.path().is_dir()));
            Vec::from_iter(is_key.then_some(place))
        } else if metadata.is_dir() {
            match self.rules.enter(around, &place, mode) {
                Ok(inside) => self.folder(&inside, &place),
                Err(_) => vec![place],
            }
        } else {
            Vec::new()
        }
    }
}
