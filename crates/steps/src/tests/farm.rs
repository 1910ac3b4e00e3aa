//! A store in memory, and commands in a tiny language that run against it.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
};

use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{
    BlobId, Ending, Exit, Item, News, Plan, Report, Result, Run, Start, Store, TreeId, digest,
};

/// Each path under the working folder, with its content, or `None` for a folder.
pub(super) type Disk = BTreeMap<String, Option<String>>;

/// The most memory that a node has.
const NODE_BYTES: u64 = 15 << 30;

#[derive(Default)]
pub(super) struct Farm {
    blobs: RefCell<Vec<String>>,
    trees: RefCell<Vec<Vec<(String, Item)>>>,
    /// How many entries the run has put in trees.
    pub(super) written_entries: Cell<usize>,
}

impl Store for Farm {
    fn list(&self, tree: TreeId) -> Result<Vec<(String, Item)>> {
        Ok(self.trees.borrow()[tree.0].clone())
    }

    fn make_tree(&self, entries: Vec<(&str, Item)>) -> Result<TreeId> {
        self.written_entries.update(|count| count + entries.len());
        Ok(self.add_tree(entries.into_iter().map(|(name, item)| (name.into(), item)).collect()))
    }

    fn make_blob(&self, bytes: &[u8]) -> Result<BlobId> {
        self.blobs.borrow_mut().push(String::from_utf8(bytes.into()).unwrap());
        Ok(BlobId(self.blobs.borrow().len() - 1))
    }
}

/// What a client has after a build.
#[derive(Debug, Default)]
pub(super) struct Built {
    pub(super) disk: Disk,
    pub(super) reports: Vec<Report>,
    pub(super) failures: u32,
    /// Each command's step, and whether it might have been reused.
    pub(super) runs: Vec<(usize, bool)>,
    pub(super) most_at_once: usize,
}

impl Farm {
    fn add_tree(&self, mut entries: Vec<(String, Item)>) -> TreeId {
        entries.sort_by(|a, b| a.0.cmp(&b.0));
        assert!(entries.is_sorted_by(|a, b| a.0 < b.0), "a name is there twice");
        self.trees.borrow_mut().push(entries);
        TreeId(self.trees.borrow().len() - 1)
    }

    /// Stores what is under `prefix`. Content that begins with `->` is a symlink.
    pub(super) fn put(&self, disk: &Disk, prefix: &str) -> TreeId {
        let mut entries = BTreeMap::new();
        for (path, content) in disk {
            let Some(rest) = path.strip_prefix(prefix) else { continue };
            let name = rest.split('/').next().unwrap();
            entries.entry(name.to_owned()).or_insert_with(|| match content {
                Some(text) if name == rest => match text.strip_prefix("->") {
                    Some(target) => Item::Symlink(target.into()),
                    None => Item::File {
                        blob: self.make_blob(text.as_bytes()).unwrap(),
                        executable: false,
                    },
                },
                _ => Item::Folder(self.put(disk, &format!("{prefix}{name}/"))),
            });
        }
        self.add_tree(Vec::from_iter(entries))
    }

    fn get(&self, tree: TreeId, prefix: &str, disk: &mut Disk) {
        for (name, item) in self.list(tree).unwrap() {
            let content = match item {
                Item::File { blob, .. } => Some(self.blobs.borrow()[blob.0].clone()),
                Item::Symlink(target) => Some(format!("->{target}")),
                Item::Folder(inner) => {
                    self.get(inner, &format!("{prefix}{name}/"), disk);
                    None
                }
            };
            disk.insert([prefix, &name].concat(), content);
        }
    }

    /// The result of a command that changed `files`, and did nothing else.
    pub(super) fn exit(&self, files: &Disk) -> Exit {
        let files = self.add_tree(vec![("b".into(), Item::Folder(self.put(files, "")))]);
        Exit {
            is_success: true,
            digest: 0,
            files,
            effect: 0,
            removed: Vec::new(),
            observed: String::new(),
            complaint: String::new(),
        }
    }

    fn execute(&self, start: &Start) -> (Ending, Effects) {
        let mut disk = Disk::new();
        self.get(start.mounts[0].1, "", &mut disk);
        let effects = interpret(&start.action.args[0], &mut disk);
        let rooted =
            |paths: &[String]| Vec::from_iter(paths.iter().map(|path| format!("b/{path}")));
        let ending = if start.memory_bytes > NODE_BYTES {
            Ending::NoNode("no node".into())
        } else if effects.memory_bytes > start.memory_bytes {
            Ending::OutOfMemory
        } else {
            Ending::Exited(Exit {
                is_success: effects.complaint.is_none(),
                effect: digest(0, [format!("{:?}", (&effects.files, &effects.removed))]),
                removed: rooted(&effects.removed),
                observed: effects.observed.clone(),
                complaint: effects.complaint.clone().unwrap_or_default(),
                ..self.exit(&effects.files)
            })
        };
        (ending, effects)
    }

    /// Runs `plan`, with its commands ending in an order that `seed` picks.
    pub(super) fn build(&self, plan: &Plan, disk: Disk, seed: u64) -> Result<Built> {
        let mut run = Run::new(plan, self, &[("/b".into(), self.put(&disk, ""))])?;
        let (mut built, mut latest) = (Built { disk, ..Built::default() }, BTreeMap::new());
        let mut applied = Vec::<(u32, Effects)>::new();
        let (mut running, mut random) = (Vec::new(), StdRng::seed_from_u64(seed));
        loop {
            while let Some(start) = run.start()? {
                built.runs.push((start.step, start.may_reuse));
                running.push((start.step, self.execute(&start)));
            }
            built.most_at_once = built.most_at_once.max(running.len());
            let is_over = running.is_empty() && !run.settle()?;
            if !running.is_empty() {
                let (step, (ending, effects)) =
                    running.remove(random.random_range(0..running.len()));
                run.end(step, ending)?;
                latest.insert(step as u32, effects);
            }
            for report in run.take_reports() {
                assert_eq!(report.to_string().parse(), Ok(report.clone()));
                if report.news == News::Retracted {
                    applied.retain(|it| it.0 != report.step);
                    built.reports.retain(|it| it.step != report.step);
                } else if matches!(report.news, News::Ended | News::Provisional) {
                    applied.push((report.step, latest.remove(&report.step).unwrap()));
                    built.reports.push(report);
                }
            }
            if is_over {
                break;
            }
        }
        for (_, effects) in applied {
            effects.removed.iter().for_each(|path| remove(&mut built.disk, path));
            built.disk.extend(effects.files);
        }
        Ok(Built { failures: run.failures(), ..built })
    }
}

#[derive(Default)]
pub(super) struct Effects {
    files: Disk,
    removed: Vec<String>,
    observed: String,
    memory_bytes: u64,
    complaint: Option<String>,
}

fn remove(disk: &mut Disk, path: &str) {
    disk.retain(|other, _| other != path && !other.starts_with(&format!("{path}/")));
}

/// Each word of a script is a sign and its operand. A script gathers text as it goes.
///
/// `=TEXT` adds to that, `<PATH` adds a file or fails, and `?PATH` adds it if it exists. `>PATH`
/// writes the text, and `+PATH` appends it. `-PATH` removes, and `*N` takes N GiB of memory.
/// `@PREFIX` adds the files of the working folder whose names begin so, and `%PREFIX` fails
/// without any. `#PREFIX` adds only their names. `!` fails.
pub(super) fn interpret(script: &str, disk: &mut Disk) -> Effects {
    let (mut effects, mut text) = (Effects::default(), String::new());
    for (sign, operand) in script.split_whitespace().map(|word| word.split_at(1)) {
        let content = disk.get(operand).cloned().flatten().unwrap_or_default();
        match sign {
            "=" => text += operand,
            "<" | "?" if disk.contains_key(operand) => {
                text += &content;
                effects.observed += &format!("fb/{operand}\0");
            }
            "!" => return Effects { complaint: Some("error".into()), ..effects },
            "@" | "%" | "#" => {
                effects.observed += "lb\0";
                effects.observed.extend(disk.keys().map(|name| format!("ub/{name}\0")));
                if sign == "%" && !disk.keys().any(|it| it.starts_with(operand)) {
                    effects.observed += &format!("mb/{operand}*\0");
                    return Effects { complaint: Some(format!("no {operand}*")), ..effects };
                }
                for (name, content) in disk.iter().filter(|it| it.0.starts_with(operand)) {
                    if sign == "#" {
                        text += name;
                        continue;
                    }
                    text += content.as_deref().unwrap_or_default();
                    effects.observed += &format!("fb/{name}\0");
                }
            }
            "<" | "?" => {
                let mut folders = operand.match_indices('/').map(|(at, _)| &operand[..at]);
                let first = folders.find(|&folder| !disk.contains_key(folder));
                effects.observed += &format!("mb/{}\0", first.unwrap_or(operand));
                if sign == "<" {
                    return Effects { complaint: Some(format!("no {operand}")), ..effects };
                }
            }
            ">" | "+" => {
                let content = if sign == "+" { content + &text } else { text.clone() };
                disk.insert(operand.into(), Some(content.clone()));
                effects.files.insert(operand.into(), Some(content));
            }
            "-" => {
                remove(disk, operand);
                remove(&mut effects.files, operand);
                effects.removed.push(operand.into());
            }
            _ => effects.memory_bytes = operand.parse::<u64>().unwrap() << 30,
        }
    }
    effects
}
