//! The files that Ninja keeps around a command: its folders, its response file and its depfile.

use std::{fs, path::Path};

use indexmap::IndexSet;
use kiln_ninja::{Deps, canonical};

use crate::{
    error::{At, Error, Result},
    project::{Project, Step},
};

const MSVC_PREFIX: &str = "Note: including file: ";
const MSVC_SOURCES: [&str; 5] = [".c", ".cc", ".cxx", ".cpp", ".c++"];
const MSVC_SYSTEM_FOLDERS: [&str; 2] = ["program files", "microsoft visual studio"];

/// Makes the folders of a step's outputs, and writes its response file.
pub fn prepare(project: &Project, step: Step) -> Result<()> {
    for path in step.outputs().chain(step.command.depfile.as_deref()) {
        let path = project.absolute(path);
        // Like Ninja, this leaves it to the command to complain of a file that is in the way.
        if let Some(folder) = Path::new(&path).parent().filter(|it| !it.exists()) {
            fs::create_dir_all(folder).at(folder)?;
        }
    }
    let Some(path) = step.response_file() else { return Ok(()) };
    fs::write(project.absolute(path), step.response()).at(path)
}

/// Removes a file or an empty folder, if there is one.
pub fn remove(project: &Project, path: &str) {
    let path = project.absolute(path);
    _ = fs::remove_file(&path).or_else(|_| fs::remove_dir(&path));
}

/// Gives the inputs that a compiler has named. A list that belongs in `.ninja_deps` is consumed,
/// even after a failure: the depfile is removed, or the lines are taken out of the messages.
pub fn take_deps(project: &Project, step: Step, messages: &mut Vec<u8>) -> Result<Vec<String>> {
    let depfile = match (step.command.deps, step.command.depfile.as_deref()) {
        (Deps::Msvc, _) => return Ok(take_includes(&step.command.msvc_deps_prefix, messages)),
        (Deps::None, None) => None,
        // A fault in this one is for the next build to report.
        (Deps::None, Some(path)) => project.read_depfile(path).unwrap_or_default(),
        (Deps::Gcc, None) => {
            return Err(Error::Refused("it has deps = gcc, but no depfile".into()));
        }
        (Deps::Gcc, Some(path)) => project.read_depfile(path)?.inspect(|_| remove(project, path)),
    };
    Ok(depfile.iter().flat_map(|it| &it.inputs).map(|it| canonical(it)).collect())
}

fn take_includes(prefix: &str, messages: &mut Vec<u8>) -> Vec<String> {
    let prefix = if prefix.is_empty() { MSVC_PREFIX } else { prefix };
    let mut includes = IndexSet::<_>::new();
    for line in std::mem::take(messages).split_inclusive(|&it| it == b'\n') {
        let text = String::from_utf8_lossy(line);
        let text = text.trim_end_matches(['\r', '\n']);
        // The compiler begins by echoing the name of its source.
        let is_echo =
            includes.is_empty() && MSVC_SOURCES.iter().any(|it| text.to_lowercase().ends_with(it));
        match text.strip_prefix(prefix).map(|it| it.trim_start_matches(' ')) {
            Some(path) if !path.is_empty() => _ = includes.insert(canonical(path)),
            _ if is_echo => {}
            _ => messages.extend(line),
        }
    }
    includes.retain(|path| !MSVC_SYSTEM_FOLDERS.iter().any(|it| path.to_lowercase().contains(it)));
    Vec::from_iter(includes)
}
