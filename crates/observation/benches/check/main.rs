//! Ways to check the records of 20,000 compiles against an edited snapshot, on one thread.
//! `journal/observation.md` has the results.
#![allow(clippy::unwrap_used, reason = "a benchmark")]

mod project;

use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed, time::Instant};

use futures::executor::block_on;
use kiln_observation::{Checker, ObservationRecord};
use kiln_types::{Item, Object};

use self::project::Folders;

fn main() {
    let ((mut files, compiles), mut folders) = (project::generate(), Folders::default());
    let before = folders.put(&files);
    let sources = files.iter_mut().filter(|(path, _)| path.ends_with(".cpp"));
    sources.step_by(100).for_each(|(_, version)| *version += 1);
    files.insert("modules/m300/include/m300/h7.h".into(), 1);
    files.insert("modules/m200/include/std/h7.h".into(), 1);
    let (after, folders) = (folders.put(&files), &folders);

    let began = Instant::now();
    let records = Vec::from_iter(compiles.iter().map(|paths| folders.record(&before, paths)));
    let (count, took) = (records.len(), began.elapsed());
    let paths = compiles.iter().map(BTreeSet::len).sum::<usize>() / count;
    let size_bytes = records.iter().map(|it| it.args.size_bytes()).sum::<usize>() / count;
    println!("{count} records of {paths} paths and {size_bytes} bytes each, made in {took:.2?}");

    let [old, new] = [&before, &after].map(|root| Item::Folder(root.clone()));
    let answers = |root, paths: &BTreeSet<String>| {
        let find = |path: &String| path.split('/').try_fold(root, |it, name| folders.get(it, name));
        Vec::from_iter(paths.iter().map(find))
    };
    let earlier = Vec::from_iter(compiles.iter().map(|paths| answers(&old, paths)));
    measure("every path, one at a time", folders, || {
        compiles.iter().zip(&earlier).filter(|(paths, it)| answers(&new, paths) != **it).count()
    });
    measure("the snapshots' difference, against each record", folders, || {
        let mut changed = Vec::new();
        differ(folders, "", Some(&old), Some(&new), &mut changed);
        compiles.iter().filter(|paths| changed.iter().any(|path| paths.contains(path))).count()
    });
    measure("where handles differ, each record alone", folders, || {
        records.iter().filter(|it| has_changed(&Checker::new(folders), it, &after)).count()
    });
    measure("where handles differ, with one memo", folders, || {
        let checker = Checker::new(folders);
        records.iter().filter(|it| has_changed(&checker, it, &after)).count()
    });
}

fn measure(way: &str, folders: &Folders, count_changed: impl Fn() -> usize) {
    let mut times = Vec::new();
    let mut run = || {
        let (began, lookups) = (Instant::now(), folders.lookups.load(Relaxed));
        let changed = count_changed();
        times.push(began.elapsed());
        (changed, folders.lookups.load(Relaxed) - lookups)
    };
    let [.., (changed, lookups)] = [run(), run(), run()];
    println!("{way}: {changed} must run, {lookups} lookups, {times:.0?}");
}

fn has_changed(checker: &Checker<&Folders>, record: &ObservationRecord, root: &Object) -> bool {
    let now = block_on(checker.replay(record, vec![(0, root.clone())])).unwrap();
    now.fingerprint() != record.fingerprint()
}

/// Lists the paths at which two snapshots differ.
fn differ(
    folders: &Folders,
    path: &str,
    a: Option<&Item>,
    b: Option<&Item>,
    out: &mut Vec<String>,
) {
    if a == b {
        return;
    }
    out.push(path.into());
    let names = [a, b].into_iter().flat_map(|item| match item {
        Some(Item::Folder(folder)) => Some(folders.by_handle[&folder.handle].keys()),
        _ => None,
    });
    for name in BTreeSet::from_iter(names.flatten()) {
        let [a, b] = [a, b].map(|item| folders.get(item?, name));
        differ(folders, format!("{path}/{name}").trim_start_matches('/'), a, b, out);
    }
}
