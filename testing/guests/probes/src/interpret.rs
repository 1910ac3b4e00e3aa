//! Runs any program of observations, and returns all that it saw.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{Read, Write},
    path::Path,
};

use kiln::{__private::raw, Blob, Content, Object, Result, Tree};
use serde::{Deserialize, Serialize};

use crate::program::{FileCall, Pick, Step};

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Held {
    Blob(Blob),
    Tree(Tree),
}

#[derive(Default)]
struct Machine {
    held: Vec<Held>,
    seen: Vec<String>,
    returned: Vec<Held>,
}

#[kiln::task(caps(spawn, read, write), cache)]
async fn interpret(steps: Vec<Step>, args: Vec<Held>) -> Result<(Vec<String>, Vec<Held>)> {
    let mut machine = Machine { held: args, ..Machine::default() };
    for step in steps {
        if let Step::Fail = step {
            kiln::bail!("{:?}", machine.seen);
        }
        let seen = machine.run(step).await;
        machine.seen.extend(seen);
    }
    Ok((machine.seen, machine.returned))
}

impl Machine {
    /// Gives what the step saw.
    async fn run(&mut self, step: Step) -> Option<String> {
        Some(match step {
            Step::Lookup(tree, path) => self.hold(self.tree(tree)?.get(&path).await.ok()??),
            Step::Follow { blob, tree } => {
                let name = String::from_utf8(self.blob(blob)?.read(..1).await.ok()?).ok()?;
                self.hold(self.tree(tree)?.get(&name).await.ok()??)
            }
            Step::List(tree) => {
                let entries = self.tree(tree)?.entries().await.ok()?;
                entries.into_iter().map(|it| it.name + &self.hold(it.content)).collect()
            }
            Step::Length(pick) => match self.any(pick)? {
                Held::Blob(blob) => blob.len().to_string(),
                Held::Tree(tree) => tree.size_bytes().to_string(),
            },
            Step::IsEmpty(blob) => self.blob(blob)?.is_empty().to_string(),
            Step::Read(blob, start, end) => {
                format!("{:?}", self.blob(blob)?.read(start..end).await)
            }
            Step::RawReads(blob, ranges) => {
                let id = self.blob(blob)?.id();
                let read = |(start, end)| raw::read(id, start, end).map(|pieces| pieces.concat());
                format!("{:?}", Vec::from_iter(ranges.into_iter().map(read)))
            }
            Step::Text(pick) => raw::describe(self.any(pick)?.id()),
            Step::Equal(a, b) => (self.any(a)? == self.any(b)?).to_string(),
            Step::Distinct(a, b) => HashSet::from([self.any(a)?, self.any(b)?]).len().to_string(),
            Step::Make(bytes) => self.hold(Blob::from_bytes(&bytes).ok()?.into()),
            Step::Wrap(pick) => self.hold(Tree::from_paths([("a", self.any(pick)?)]).ok()?.into()),
            Step::Return(pick) => {
                self.returned.push(self.any(pick)?);
                return None;
            }
            Step::Guess(pick) => raw::length(self.any(pick)?.id() + 1, 0).to_string(),
            Step::Child { steps, args, is_cached } => {
                let args = args.into_iter().filter_map(|pick| self.any(pick)).collect();
                match interpret(steps, args).cache(is_cached).await {
                    Ok((seen, held)) => {
                        self.held.extend(held);
                        format!("{seen:?}")
                    }
                    Err(error) => error.to_string(),
                }
            }
            Step::Files(tree, calls) => {
                let root = kiln::fs::mount(&self.tree(tree)?).ok()?;
                let seen = calls.into_iter().map(|(call, path)| use_file(&root, call, &path));
                format!("{:?}", Vec::from_iter(seen))
            }
            Step::Fail => return None,
        })
    }

    /// What it sees includes the id, which must tell it nothing that has not been recorded.
    fn hold(&mut self, content: Content) -> String {
        let (held, kind) = match content {
            Content::File { blob, executable: false } => (Held::Blob(blob), "file"),
            Content::File { blob, executable: true } => (Held::Blob(blob), "executable"),
            Content::Folder(tree) => (Held::Tree(tree), "folder"),
            Content::Symlink(target) => return format!("-> {target}"),
        };
        self.held.push(held);
        format!("{kind} {}", held.id())
    }

    fn pick<T>(&self, pick: Pick, suits: impl Fn(Held) -> Option<T> + Clone) -> Option<T> {
        self.held.iter().rev().copied().filter_map(suits).cycle().nth(pick.into())
    }

    fn any(&self, pick: Pick) -> Option<Held> {
        self.pick(pick, Some)
    }

    fn blob(&self, pick: Pick) -> Option<Blob> {
        self.pick(pick, |held| if let Held::Blob(blob) = held { Some(blob) } else { None })
    }

    fn tree(&self, pick: Pick) -> Option<Tree> {
        self.pick(pick, |held| if let Held::Tree(tree) = held { Some(tree) } else { None })
    }
}

fn use_file(root: &Path, call: FileCall, path: &str) -> Result<String> {
    let path = root.join(path);
    Ok(match call {
        FileCall::Read => fs::read_to_string(path)?,
        FileCall::ReadOneByte => {
            let mut byte = [0];
            format!("{} {byte:?}", File::open(path)?.read(&mut byte)?)
        }
        FileCall::Metadata => {
            let found = fs::metadata(path)?;
            format!("{} {} {:?}", found.is_dir(), found.len(), found.modified()?)
        }
        FileCall::ReadDir => {
            let show = |it: fs::DirEntry| Ok(format!("{:?} {:?}", it.path(), it.file_type()?));
            fs::read_dir(path)?.map(|entry| show(entry?)).collect::<Result<_>>()?
        }
        FileCall::ReadLink => fs::read_link(path)?.display().to_string(),
        FileCall::Append => {
            File::options().append(true).create(true).open(path)?.write(b"+")?.to_string()
        }
        FileCall::RemoveDir => fs::remove_dir(path).map(|()| String::new())?,
        FileCall::RenameTo(to) => fs::rename(path, root.join(to)).map(|()| String::new())?,
        FileCall::Store => kiln::fs::store_folder(path)?.to_string(),
    })
}

impl Held {
    fn id(self) -> u32 {
        match self {
            Self::Blob(blob) => blob.id(),
            Self::Tree(tree) => tree.id(),
        }
    }
}

impl From<Held> for Content {
    fn from(held: Held) -> Self {
        match held {
            Held::Blob(blob) => blob.into(),
            Held::Tree(tree) => tree.into(),
        }
    }
}
