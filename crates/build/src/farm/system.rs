//! The part of the allow-list that is in the system's folders, for builds with no `--image`.
//!
//! It has what `toolchain` predicts, what earlier builds in the folder sent, and what a step has missed. Only
//! what [`capture`] allows is sent. These files have stamps like any other, so a changed compiler is noticed.

use std::fs;

use kiln_files::ProvedStamp;
use kiln_image::capture;
use rustix::fs::FileType;

use super::{
    accept::Difference,
    list::List,
    mirror::{Node, Stamp, now_ns},
    paths::{self, names_in},
    remembered::{Remembered, SentFile},
};

/// A step that misses one of a package's files will want others. So a folder of this size goes whole.
const SMALL_FOLDER_BYTES: u64 = 16 << 20;
const SMALL_FOLDER_ENTRIES: usize = 2_000;
/// A step that lists a folder must see all of it. One that lists more than this runs here.
const MAX_LISTED_BYTES: i64 = 64 << 20;

/// These describe a machine, and no file in them is sent. The names of their folders are, as steps ask for
/// them, so that a result shows exactly which file its step has missed.
const MACHINE: &str = "/etc/OpenCL /etc/crypto-policies /etc/gcrypt /etc/gnutls /etc/pki /etc/selinux \
    /etc/ssl /etc/terminfo /run /sys";
const OPEN_FOLDER: u32 = 0o040_005;

fn is_of_machine(place: &str) -> bool {
    MACHINE.split(' ').any(|it| paths::is_within(place, it))
}

impl List {
    /// Adds all that the toolchain predicts from the files that are new on the list.
    pub(super) fn add_predicted(&mut self) {
        while let Some(toolchain) = &mut self.toolchain {
            self.unread.drain(..).for_each(|it| toolchain.add_file(&it));
            let paths = toolchain.take_paths();
            if paths.is_empty() {
                return;
            }
            paths.iter().for_each(|it| self.add_tool(it));
        }
    }

    /// Adds as much of the way to `path` as exists, since a step must find that much.
    fn add_tool(&mut self, path: &str) {
        if !self.territory.is_images(path) || !self.predicted.insert(path.into()) {
            return;
        }
        let route = self.resolver.route(path);
        for place in route.left.iter().chain(&route.links).chain([&route.end]) {
            let is_there = |it: &&str| self.mirror.get(it).is_some() || Stamp::at(it).is_some();
            let found = paths::ancestors(place).find(is_there).unwrap_or("/");
            if self.mirror.get(found).is_none() && self.territory.is_images(found) {
                _ = self.update(found);
            }
        }
    }

    /// Brings up to date the system's places that a step has missed, or found changed. It fails with one
    /// that is not sent.
    pub fn mend_tools(&mut self, all: &[Difference]) -> Result<(), String> {
        let listed = all.iter().filter(|it| it.is_only_listed);
        let sizes = listed.clone().filter_map(|it| Stamp::at(&it.place)).map(|it| it.len_bytes);
        if sizes.sum::<i64>() > MAX_LISTED_BYTES {
            let first = listed.map(|it| paths::parent(&it.place)).next();
            return Err(format!("all of {}", first.unwrap_or_default()));
        }
        let mut outcome = Ok(());
        for Difference { place, is_only_listed } in all {
            let is_new = self.mirror.get(place).is_none();
            // A symlink or a folder on the way may be what has changed.
            self.resolver.forget();
            if self.update(place).is_err() {
                outcome = outcome.and(Err(place.clone()));
                continue;
            }
            _ = self.add(place);
            match self.mirror.get(place) {
                _ if is_of_machine(place) => {}
                Some(Node::Folder(_)) if is_new && !is_only_listed => self.add_small(place),
                Some(_) if is_new => self.add_small(paths::parent(place)),
                _ => {}
            }
        }
        self.add_predicted();
        outcome
    }

    /// Adds all that is below `folder` if that is little, and otherwise the names of its folders.
    fn add_small(&mut self, folder: &str) {
        if !self.predicted.insert(format!("{folder}/*")) {
            return;
        }
        let (mut places, mut unlisted, mut size_bytes) = (Vec::new(), vec![folder.to_owned()], 0);
        while let Some(listed) = unlisted.pop() {
            for place in names_in(&listed).map(|it| paths::join(&listed, &it)) {
                let Ok(metadata) = fs::symlink_metadata(&place) else { continue };
                size_bytes += metadata.len();
                unlisted.extend(metadata.is_dir().then(|| place.clone()));
                places.push(place);
            }
            if size_bytes > SMALL_FOLDER_BYTES || places.len() > SMALL_FOLDER_ENTRIES {
                let is_folder = |it: &str| fs::symlink_metadata(it).is_ok_and(|it| it.is_dir());
                places.retain(|it| paths::parent(it) == folder && is_folder(it));
                break;
            }
        }
        // What these name in turn is left until a step asks for it.
        let unread = std::mem::take(&mut self.unread);
        places.iter().for_each(|it| _ = self.update(it));
        self.unread = unread;
    }

    /// Whether what is at `place`, in the system's folders, may be sent as far as an image's rules go.
    pub(super) fn may_be_in_image(&self, place: &str, stamp: Stamp) -> bool {
        let is_included = |place: &str, mode| {
            capture::includes_by_mode(place[1..].as_ref(), mode)
                || mode & 0o170_005 == OPEN_FOLDER && is_of_machine(place)
        };
        let unsent = paths::ancestors(paths::parent(place));
        let mut unsent = unsent.take_while(|it| self.mirror.get(it).is_none());
        is_included(place, stamp.mode)
            && unsent.all(|it| {
                let stamp = Stamp::at(it).filter(|it| FileType::from_raw_mode(it.mode).is_dir());
                stamp.is_some_and(|stamp| is_included(it, stamp.mode))
            })
            && (self.stored.get(place).is_some_and(|it| it.stamp == stamp)
                || !capture::holds_private_key(place.as_ref(), stamp.mode, stamp.len_bytes as u64))
    }

    /// Keeps what has been sent, for the next build in this folder.
    pub fn remember(mut self) {
        let (mut tools, sent_ns) = (Vec::new(), now_ns());
        self.mirror.walk(|place, node| {
            tools.extend(self.territory.is_images(place).then(|| place.to_owned()));
            // A file that changed as it was opened was sent empty.
            if let Node::File { stamp, stored, proof } = node
                && let Some(object) = stored.lock().clone()
                && object.handle.len_bytes == stamp.len_bytes as u64
                && proof.get().is_none_or(Option::is_some)
            {
                let proof = proof.get().copied().flatten();
                self.stored
                    .insert(place.into(), SentFile { stamp: *stamp, proof, object, sent_ns });
            }
        });
        // What came from the farm was new, so any mapping of it has moved its times.
        self.stored.retain(|place, sent| {
            let is_same = || Stamp::at(place) == Some(sent.stamp);
            if sent.proof.is_none() && is_same() {
                sent.proof = fs::File::open(place).ok().and_then(|it| ProvedStamp::of(&it, false));
                return sent.proof.is_some() && is_same();
            }
            sent.proof.is_some()
        });
        if let Some(toolchain) = self.toolchain {
            let granted = self.granted.into_iter().collect();
            Remembered::save(&self.build_folder, (tools, granted, toolchain.answers), self.stored);
        }
    }
}
