//! Says what a command looked at, by the paths that it knows.

use bytes::Bytes;

use super::{
    Dated, Found, Halt,
    found::{Body, Index},
};

impl Found {
    /// A letter, a path and a NUL for each name that was looked up, as `kiln-command`
    /// describes, and then the times of `dated`. The list may take `room_bytes`.
    pub(crate) fn observed(
        &self,
        dated: &[Dated],
        lists_unread: bool,
        room_bytes: u64,
    ) -> Result<Bytes, Halt> {
        let (mut rows, mut size_bytes) = (Vec::new(), 0);
        let mut add = |letter: char, path: &str| {
            rows.push(format!("{letter}{path}\0"));
            size_bytes += (size_of::<String>() + 2 * path.len()) as u64;
            if size_bytes > room_bytes { Err(Halt::Memory) } else { Ok(()) }
        };
        let mut to_visit = Vec::from_iter(self.root().map(|root| (root, String::new())));
        if let Some(root) = self.root() {
            add(self.letter(root)?, "")?;
        }
        while let Some((index, prefix)) = to_visit.pop() {
            let node = self.node(index)?;
            for name in &node.missing_names {
                add('m', &format!("{prefix}{name}"))?;
            }
            for (name, &child) in node.names.iter().filter(|it| !self.is_all_scratch(*it.1)) {
                let letter = match self.node(child)?.was_read {
                    // An overlay itself looks up every name that it lists, so that shows no interest in a file.
                    Some(false) if node.listing.is_some() => 'u',
                    Some(false) if lists_unread => 'n',
                    _ => self.letter(child)?,
                };
                add(letter, &format!("{prefix}{name}"))?;
                to_visit.push((child, format!("{prefix}{name}/")));
            }
        }
        rows.sort_unstable_by(|a, b| a[1..].cmp(&b[1..]));
        for row in self.time_rows(dated) {
            size_bytes += (size_of::<String>() + 2 * row.len()) as u64;
            if size_bytes > room_bytes {
                return Err(Halt::Memory);
            }
            rows.push(row + "\0");
        }
        Ok(rows.concat().into())
    }

    fn letter(&self, index: Index) -> Result<char, Halt> {
        let node = self.node(index)?;
        Ok(match node.body {
            Body::File(..) | Body::WithheldStdin => 'f',
            Body::Symlink(_) => 's',
            Body::Folder(_) if node.listing.is_some() => 'l',
            Body::Folder(_) => 'd',
        })
    }

    /// The folder and name of each file and symlink outside the image that the command may have read.
    pub(crate) fn possibly_read(&self) -> impl Iterator<Item = (&str, &str)> {
        let entries = self.entries().filter(|(.., node)| {
            let is_entry = matches!(node.body, Body::File(..) | Body::Symlink(_));
            is_entry && node.is_mounted && node.was_read != Some(false)
        });
        entries.map(|(prefix, name, _)| (prefix, name))
    }

    /// The paths outside the image whose extended attributes were asked for, in order.
    pub(super) fn attributes_listed(&self) -> Vec<String> {
        let listed = self.entries().filter(|(.., it)| it.is_mounted && it.had_attributes_listed);
        let mut paths = Vec::from_iter(listed.map(|(prefix, name, _)| [prefix, name].concat()));
        paths.sort_unstable();
        paths
    }

    /// Whether the command found any file in the mounts whose reads are noted.
    pub(crate) fn may_have_seen_times(&self) -> bool {
        self.nodes.iter().any(|it| it.was_read.is_some())
    }
}
