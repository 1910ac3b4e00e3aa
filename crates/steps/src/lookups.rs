//! The paths that steps have looked at. Most are common to many steps, so each is kept once.

use std::{collections::HashMap, iter, rc::Rc};

/// What a command learned of a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sight {
    /// It is a file or a symlink.
    Read,
    /// It is a file in a folder that was listed, and none of its bytes were read.
    Unread,
    Listed,
    Missed,
}

pub(crate) const SIGHTS: [Sight; 4] = [Sight::Read, Sight::Unread, Sight::Listed, Sight::Missed];

/// All that one command looked at, as the gaps between sorted numbers. Most take one byte.
#[derive(Default)]
pub(crate) struct Lookups(Box<[u8]>);

#[derive(Default)]
pub(crate) struct Paths {
    indexes: HashMap<Rc<str>, usize>,
    /// Each path, and whether a step has changed anything at or below it, or is expected to.
    paths: Vec<(Rc<str>, bool)>,
}

impl Paths {
    fn index_of(&mut self, path: &str) -> usize {
        self.indexes.get(path).copied().unwrap_or_else(|| {
            let path = Rc::<str>::from(path);
            self.indexes.insert(path.clone(), self.paths.len());
            self.paths.push((path, false));
            self.paths.len() - 1
        })
    }

    /// Notes that a step changes `path`.
    pub(crate) fn mark(&mut self, path: &str) {
        let ends = iter::once(path.len()).chain(path.rmatch_indices('/').map(|(at, _)| at));
        for end in ends {
            let index = self.index_of(&path[..end]);
            if std::mem::replace(&mut self.paths[index].1, true) {
                return;
            }
        }
    }

    /// Reads an [`Exit::observed`](crate::Exit::observed).
    pub(crate) fn read(&mut self, observed: &str) -> Lookups {
        let number_of = |(letter, path)| {
            let sight = match letter {
                "f" | "s" => Sight::Read,
                "u" => Sight::Unread,
                "l" => Sight::Listed,
                "m" => Sight::Missed,
                _ => return None,
            };
            Some(self.index_of(path) * SIGHTS.len() + sight as usize)
        };
        let mut numbers = Vec::from_iter(rows(observed).filter_map(number_of));
        numbers.sort_unstable();
        let (mut bytes, mut last) = (Vec::new(), 0);
        for number in numbers {
            bytes = postcard::to_extend(&(number - last), bytes).expect("a number always encodes");
            last = number;
        }
        Lookups(bytes.into())
    }

    /// Those of `lookups` whose paths are marked.
    pub(crate) fn marked(&self, lookups: &Lookups) -> impl Iterator<Item = (Sight, &str)> {
        let (mut rest, mut number) = (&*lookups.0, 0);
        let numbers = iter::from_fn(move || {
            let gap: usize;
            (gap, rest) = postcard::take_from_bytes(rest).ok()?;
            number += gap;
            Some(number)
        });
        numbers.filter_map(|number| {
            let (path, is_marked) = &self.paths[number / SIGHTS.len()];
            is_marked.then(|| (SIGHTS[number % SIGHTS.len()], &**path))
        })
    }
}

/// The letter and the path of each row.
pub(crate) fn rows(observed: &str) -> impl Iterator<Item = (&str, &str)> + Clone {
    observed.split('\0').filter_map(|row| row.split_at_checked(1))
}
