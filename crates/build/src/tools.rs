//! Those of Ninja's `-t` tools that CMake and Meson call. None needs a cluster.

use std::{collections::BTreeSet, fs, io};

use serde_json::json;

use crate::{
    Options,
    error::{At, Result},
    logs::Logs,
    project::{Project, Step},
};

/// Runs a tool, and returns what it prints. `None` means that only Ninja has this tool or flag.
pub fn run(options: &Options, tool: &str, args: &[String]) -> Result<Option<String>> {
    let (flags, names): (Vec<_>, Vec<_>) = args.iter().cloned().partition(|it| it.starts_with('-'));
    let project = || Project::read(&Project::place_of(&options.folder)?, &options.file);
    let printed = match (tool, &*flags.concat()) {
        // Ninja's tools differ on what `a.c^` means, and its `clean` refuses that.
        ("clean" | "commands", _) if names.iter().any(|it| it.ends_with('^')) => return Ok(None),
        ("clean", flags @ ("" | "-g")) => {
            clean(&with_dyndeps(project()?), options, &names, flags == "-g")
        }
        ("cleandead", "") => clean_dead(&with_dyndeps(project()?), options),
        ("commands", "") => commands(&project()?, &names),
        ("compdb", flags @ ("" | "-x")) => Ok(database(&project()?, &names, flags == "-x")),
        ("recompact", "") => recompact(&project()?),
        ("restat", "") => restat(&project()?, &names),
        _ => return Ok(None),
    };
    printed.map(Some)
}

/// Adds what the dyndep files that exist say. Like Ninja's tools, it passes over their faults.
fn with_dyndeps(mut project: Project) -> Project {
    for file in BTreeSet::from_iter(project.manifest.edges().iter().filter_map(|it| it.dyndep())) {
        _ = project.apply_dyndep(file);
    }
    project
}

fn needed<'a>(project: &'a Project, targets: &[String]) -> Result<Vec<Step<'a>>> {
    let order = project.manifest.order_without_validations(&project.targets(targets)?)?;
    Ok(order.into_iter().filter_map(|it| project.step(it)).collect())
}

fn clean(
    project: &Project,
    options: &Options,
    targets: &[String],
    with_generated: bool,
) -> Result<String> {
    if targets.is_empty() {
        let steps = project.steps().filter(|it| with_generated || !it.command.generator);
        return remove(project, options, steps.flat_map(Step::files).collect());
    }
    // Of a step's outputs, Ninja removes only those that the targets are made from.
    let (manifest, targets) = (&project.manifest, project.targets(targets)?);
    let edges = manifest.order_without_validations(&targets)?;
    let used = targets.iter().chain(edges.iter().flat_map(|&it| manifest.edge(it).inputs()));
    let made =
        used.filter_map(|&it| Some((manifest.path(it), project.step(manifest.producer(it)?)?)));
    let files = made.flat_map(|(path, step)| {
        [Some(path), step.command.depfile.as_deref(), step.response_file()]
    });
    remove(project, options, files.flatten().collect())
}

/// Removes the outputs that the build file no longer names.
fn clean_dead(project: &Project, options: &Options) -> Result<String> {
    let (logs, manifest) = (Logs::open(project, options.is_dry_run)?, &project.manifest);
    // An output that has become a header would look dead.
    let headers = BTreeSet::from_iter(logs.deps.paths());
    let is_header = |it: &str| headers.contains(it) && logs.deps.get(it).is_none();
    let is_dead = |it: &&str| manifest.find(it).is_none() && !is_header(it);
    remove(project, options, logs.commands.outputs().filter(is_dead).collect())
}

fn remove(project: &Project, options: &Options, paths: BTreeSet<&str>) -> Result<String> {
    let mut count = 0;
    for path in paths.iter().rev().map(|it| project.absolute(it)) {
        let removed = match fs::symlink_metadata(&path) {
            Err(_) => continue,
            Ok(_) if options.is_dry_run => Ok(()),
            Ok(it) if it.is_dir() => fs::remove_dir(&path),
            Ok(_) => fs::remove_file(&path),
        };
        match removed {
            Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => {}
            removed => removed.map(|()| count += 1).at(&path)?,
        }
    }
    Ok(format!("Cleaning... {count} files.\n"))
}

fn commands(project: &Project, targets: &[String]) -> Result<String> {
    Ok(needed(project, targets)?.iter().flat_map(|it| [&*it.command.line, "\n"]).collect())
}

/// The steps of these rules, or of all, in the format of `compile_commands.json`.
fn database(project: &Project, rules: &[String], expands: bool) -> String {
    let steps =
        project.steps().filter(|step| rules.is_empty() || rules.iter().any(|it| it == step.rule()));
    let entries = steps.filter_map(|step| {
        let (file, line) = (project.manifest.path(*step.edge.inputs().first()?), &step.command.line);
        let command = match step.response_file().filter(|_| expands) {
            Some(path) => line.replacen(&format!("@{path}"), &step.response().replace('\n', " "), 1),
            None => line.clone(),
        };
        Some(json!({ "directory": project.folder, "command": command, "file": file, "output": step.name }))
    });
    format!("{:#}\n", serde_json::Value::from_iter(entries))
}

fn recompact(project: &Project) -> Result<String> {
    Logs::load(&project.log_folder())?.recompact(project).map(|()| String::new())
}

/// Logs the present times of these outputs, or of all.
fn restat(project: &Project, outputs: &[String]) -> Result<String> {
    Logs::load(&project.log_folder())?.commands.rewrite(|output, entry| {
        let is_named = outputs.is_empty() || outputs.iter().any(|it| it == output);
        if is_named {
            entry.time_ns = project.modified_ns(output).unwrap_or(0);
        }
        true
    })?;
    Ok(String::new())
}
