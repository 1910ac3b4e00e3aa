//! All of a backup's records: where each is, adding more, and giving back the space of the unneeded.

use std::{
    collections::{BTreeSet, HashMap, hash_map::Entry},
    fs::{self, File},
    sync::Arc,
};

use futures::{StreamExt, stream};
use kiln_format::Hash;
use tokio::task::spawn_blocking;

use crate::{
    Error, Result,
    data_file::{self, Contents, Draft},
    folder::Folder,
    record::{Encoded, Kind, Label, Record},
    walk::Mark,
};

const FILES_AT_ONCE: usize = 4;

pub(crate) struct Records {
    folder: Arc<Folder>,
    files: Vec<DataFile>,
    places: HashMap<Hash, Place>,
    /// The file that will come after the last of `files`.
    draft: Draft,
    last_read: Option<(u32, File)>,
    /// The files that count as damaged only because they could not be opened.
    pub unopened: Vec<String>,
}

struct DataFile {
    name: String,
    len_bytes: u64,
    is_damaged: bool,
}

/// A [`Label`] without its hash, and more. There is one in memory for each record.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    file: u32,
    offset_bytes: u32,
    stored_bytes: u32,
    pub plain_bytes: u32,
    pub kind: Kind,
    pub mark: Mark,
}

impl Records {
    /// The names of the data files that are in the folder.
    pub fn list(folder: &Folder) -> Result<BTreeSet<String>> {
        let data = folder.data();
        let names = fs::read_dir(&data).and_then(|entries| {
            std::io::Result::<Vec<_>>::from_iter(entries.map(|it| Ok(it?.file_name())))
        });
        let names = names.map_err(Error::at(&data))?.into_iter();
        Ok(names
            .filter_map(|it| it.into_string().ok())
            .filter(|it| data_file::is_name(it))
            .collect())
    }

    /// Reads these files. A record that is found damaged is taken to be absent.
    pub async fn open(
        folder: Arc<Folder>,
        names: BTreeSet<String>,
        checks_records: bool,
        progress: &impl Fn(u64),
    ) -> Result<Self> {
        let data = folder.data();
        let read = |name: String| {
            let data = data.clone();
            spawn_blocking(move || (data_file::read(&data, &name, checks_records), name))
        };
        let names = names.into_iter().filter(|it| data_file::is_name(it));
        let mut all = stream::iter(names).map(read).buffered(FILES_AT_ONCE);
        let (files, places, draft, last_read, unopened) = Default::default();
        let mut this = Self { folder, files, places, draft, last_read, unopened };
        while let Some(done) = all.next().await {
            let (contents, name) = done.expect("reading a file does not panic");
            this.unopened.extend(contents.is_err().then(|| name.clone()));
            let Contents { records, len_bytes, is_damaged } =
                contents.unwrap_or(Contents { is_damaged: true, ..Contents::default() });
            for (label, offset_bytes) in records {
                let place = Place::new(label, this.files.len(), offset_bytes);
                this.places.entry(label.hash).or_insert(place);
            }
            this.files.push(DataFile { name, len_bytes, is_damaged });
            progress(len_bytes);
        }
        Ok(this)
    }

    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    pub fn damaged_files(&self) -> Vec<String> {
        self.files.iter().filter(|it| it.is_damaged).map(|it| format!("data/{}", it.name)).collect()
    }

    pub fn stored_bytes(&self) -> u64 {
        self.files.iter().map(|it| it.len_bytes).sum()
    }

    pub fn place(&mut self, hash: &Hash) -> Option<&mut Place> {
        self.places.get_mut(hash)
    }

    pub fn clear_marks(&mut self) {
        self.places.values_mut().for_each(|it| it.mark = Mark::Unseen);
    }

    /// Adds a record, unless it is there. Only [`Self::flush`] makes it durable.
    pub fn add(&mut self, record: Encoded) -> Result<()> {
        if let Entry::Vacant(vacant) = self.places.entry(record.label.hash) {
            vacant.insert(Place::new(
                record.label,
                self.files.len(),
                self.draft.bytes.len() as u32,
            ));
            self.draft.push(record);
        }
        if self.draft.is_full() { self.flush() } else { Ok(()) }
    }

    pub fn flush(&mut self) -> Result<()> {
        if self.draft.labels.is_empty() {
            return Ok(());
        }
        let (name, bytes) = Draft::finish(std::mem::take(&mut self.draft));
        let data = self.folder.data();
        self.folder.write(&data.join(&name), &bytes)?;
        if data_file::read(&data, &name, false).map_err(Error::at(&data))?.is_damaged {
            return Err(Error::Changed(data));
        }
        self.files.push(DataFile { name, len_bytes: bytes.len() as u64, is_damaged: false });
        Ok(())
    }

    /// A record that is there and sound. If it is not sound, it is absent from now on.
    pub fn get(&mut self, hash: &Hash) -> Option<Record> {
        self.read(hash).map(|(record, _)| record)
    }

    fn read(&mut self, hash: &Hash) -> Option<(Record, Encoded)> {
        let place = *self.places.get(hash)?;
        let Place { kind, plain_bytes, stored_bytes, .. } = place;
        let label = Label { hash: *hash, kind, plain_bytes, stored_bytes };
        let stored = self.read_stored(place, label);
        let found =
            stored.and_then(|bytes| Some((label.decode(&bytes)?, Encoded { label, bytes })));
        if found.is_none() {
            self.places.remove(hash);
            self.files.get_mut(place.file as usize).into_iter().for_each(|it| it.is_damaged = true);
        }
        found
    }

    fn read_stored(&mut self, place: Place, label: Label) -> Option<Vec<u8>> {
        let Some(DataFile { name, .. }) = self.files.get(place.file as usize) else {
            let rest = self.draft.bytes.get(place.offset_bytes as usize..)?;
            return rest.get(..place.stored_bytes as usize).map(Vec::from);
        };
        if self.last_read.as_ref().is_none_or(|it| it.0 != place.file) {
            self.last_read = Some((place.file, File::open(self.folder.data().join(name)).ok()?));
        }
        data_file::read_record(&self.last_read.as_ref()?.1, label, place.offset_bytes)
    }

    /// Copies the records that a walk has marked out of each file that is damaged or, if it `frees_space`,
    /// is mostly unmarked. Returns the names of the files that have all marked records, and their size.
    pub fn compact(&mut self, frees_space: bool) -> Result<(BTreeSet<String>, u64)> {
        self.flush()?;
        let mut needed_bytes = vec![0; self.files.len()];
        for place in self.places.values().filter(|it| it.mark != Mark::Unseen) {
            needed_bytes[place.file as usize] +=
                u64::from(place.stored_bytes) + size_of::<Label>() as u64;
        }
        let stays = |(file, needed_bytes): (&DataFile, u64)| {
            !file.is_damaged && 2 * needed_bytes > if frees_space { file.len_bytes } else { 0 }
        };
        let stays = Vec::from_iter(self.files.iter().zip(needed_bytes).map(stays));
        let moves = self
            .places
            .iter()
            .filter(|(_, it)| it.mark != Mark::Unseen && !stays[it.file as usize]);
        let mut moves = Vec::from_iter(moves.map(|(&hash, it)| (it.file, it.offset_bytes, hash)));
        moves.sort_unstable();
        for (.., hash) in moves {
            let (_, record) = self.read(&hash).ok_or_else(|| Error::Changed(self.folder.data()))?;
            self.places.remove(&hash);
            self.add(record)?;
        }
        self.flush()?;
        let kept = self.files.iter().enumerate().filter(|it| stays.get(it.0) != Some(&false));
        let kept = Vec::from_iter(kept.map(|it| it.1));
        Ok((
            kept.iter().map(|it| it.name.clone()).collect(),
            kept.iter().map(|it| it.len_bytes).sum(),
        ))
    }

    /// Call this only for files that the manifest on the disk does not need.
    pub fn delete(folder: &Folder, names: &BTreeSet<String>) -> Result<()> {
        names.iter().try_for_each(|name| {
            let path = folder.data().join(name);
            fs::remove_file(&path).map_err(Error::at(&path))
        })
    }
}

impl Place {
    fn new(
        Label { kind, plain_bytes, stored_bytes, .. }: Label,
        file: usize,
        offset_bytes: u32,
    ) -> Self {
        Self {
            file: file as u32,
            offset_bytes,
            stored_bytes,
            plain_bytes,
            kind,
            mark: Mark::Unseen,
        }
    }
}
