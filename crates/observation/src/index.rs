//! Finds an earlier task whose result is valid for a spec, because everything that it observed is
//! the same in the spec's arguments.
//!
//! One [identity](Spec::identity) may have millions of records, which ask thousands of different
//! sets of questions. So they are indexed by what they observed, in three steps:
//!
//! 1. The identity leads to a few *selectors*, which are the first questions that its tasks ask.
//! 2. The answers to a selector lead to a few *shapes*: one record for each set of questions.
//! 3. The answers to a shape's questions lead to the task that got those same answers.
//!
//! Only the last step must be right, and its key is a hash of all the questions and all the answers.
//! The index holds no results. It gives the reuse key of an equivalent task, and the digest of the result
//! that was made from those answers. Another run of that task may have read other things, and its
//! result may be the one under that key. So a record never counts for any result but its own.
//!
//! The first two steps are written twice: once for the task's user, and once for everyone. A search
//! tries its own user's entries first, so that other users' records cannot use up its time.

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use kiln_types::{Equivalent, ResultDigest, Spec, SpecHash};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Checker, ObjectReader,
    record::{Digest, EncodedSubtrie, MAX_DEPTH, ObservationRecord, Questions, digest_of, encode},
};

/// The latest shape is nearly always the right one, so it is tried alone. The rest are tried in
/// groups of this size.
const SHAPES_AT_ONCE: usize = 8;
/// A search tries other users' shapes up to this total size. If its own user has none, it tries one
/// of any size.
const MAX_SHARED_BYTES: usize = 512 << 10;
/// The largest value that is decoded. It is larger than any record that Kiln writes.
const MAX_VALUE_BYTES: usize = 4 << 20;
/// A larger record is not kept in a [`Match`].
const MAX_KEPT_BYTES: usize = 128 << 10;
const CHECKSUM_BYTES: usize = 16;

/// A store in which each key has a small set of values. It may lose or damage any of them.
#[async_trait]
pub trait RecordIndex: Sync {
    /// A reservation of memory, which is held for as long as a record is being worked on.
    type Reservation: Send;

    /// Waits until there is room to decode and check a record of this size.
    async fn reserve(&self, size_bytes: usize) -> Self::Reservation;

    /// The key's values, latest first.
    async fn get(&self, key: Digest) -> Vec<Bytes>;
}

/// A value to put in an [`RecordIndex`]. It replaces the key's value that has the same id.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the type's comment covers them")]
pub struct RecordIndexEntry {
    pub key: Digest,
    pub id: u64,
    pub value: Bytes,
}

/// An earlier task whose result is good for a spec.
#[derive(Clone, Debug)]
pub struct Match {
    /// The earlier task, and its result.
    pub equivalent: Equivalent,
    /// What the spec's own task would observe if it ran, unless that record is too large to keep in
    /// memory.
    pub record: Option<ObservationRecord>,
    /// The record whose questions were asked.
    shape: RecordRef,
}

impl Match {
    /// What to put in the index for the spec with this reuse key, as if its task had run. Its result must be
    /// stored under that key too.
    pub fn entry_for(&self, own: SpecHash) -> Option<RecordIndexEntry> {
        let run = RunRecord { result: self.equivalent.result, record: self.record.as_ref()? };
        Some(IndexKey::Record(own).entry(0, &run))
    }

    /// Says where to learn what the spec's task observed, once it has ended with `result`. It may
    /// have run after all, or have taken another result. It then has a record under its `own` key.
    pub fn record_for(found: Option<Self>, own: SpecHash, result: ResultDigest) -> ChildRecord {
        match found.filter(|found| found.equivalent.result == result) {
            Some(Self { record: Some(record), .. }) => ChildRecord::Found(record),
            Some(Self { shape, .. }) => ChildRecord::Stored(shape),
            None => ChildRecord::Stored(RecordRef { key: own, result, fingerprint: None }),
        }
    }
}

/// What a cached child observed in order to give the result that its parent joined.
#[derive(Debug)]
pub enum ChildRecord {
    /// It observed this.
    Found(ObservationRecord),
    /// It asked this record's questions. The record may have yet to be stored.
    Stored(RecordRef),
}

/// Names one run's record, which a later run's may replace in the index.
#[derive(Clone, Copy, Debug)]
pub struct RecordRef {
    key: SpecHash,
    result: ResultDigest,
    /// Set if only a record with these very questions will do.
    fingerprint: Option<Digest>,
}

impl RecordRef {
    /// The record, and the memory reservation to hold while working on it.
    pub async fn get<I: RecordIndex>(
        self,
        index: &I,
    ) -> Option<(ObservationRecord, I::Reservation)> {
        let (RunRecord { result, record }, reservation) = run_of(index, self.key).await?;
        let has_questions = self.fingerprint.is_none_or(|it| it == record.fingerprint());
        (result == self.result && has_questions).then_some((record, reservation))
    }
}

/// What one run observed, and what it gave.
#[derive(Serialize, Deserialize)]
struct RunRecord<R = ObservationRecord> {
    result: ResultDigest,
    record: R,
}

impl RunRecord {
    fn reference(&self, key: SpecHash) -> RecordRef {
        RecordRef { key, result: self.result, fingerprint: Some(self.record.fingerprint()) }
    }
}

#[derive(Clone, Copy, Serialize)]
enum IndexKey<'a> {
    /// Maps a task's reuse key to the [`RunRecord`] of its latest run.
    Record(SpecHash),
    /// Maps an identity to its selectors.
    Selectors(Scope<'a>, SpecHash),
    /// Maps an identity and a selector's fingerprint to shapes.
    Shapes(Scope<'a>, SpecHash, Digest),
    /// Holds the place of `Task` as format 9 wrote it, whose records never asked about hard links.
    #[expect(dead_code, reason = "it only gives the next variant its number")]
    Retired,
    /// Maps an identity and a record's fingerprint to an [`Equivalent`].
    Task(SpecHash, Digest),
}

/// Whose records a key leads to.
#[derive(Clone, Copy, Serialize)]
enum Scope<'a> {
    User(&'a str),
    Shared,
}

/// Points to one record that asks a particular set of questions.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct ShapeRef {
    key: SpecHash,
    size_bytes: usize,
}

/// What to put in the index for a task of `user`'s whose `result` was accepted, and not tainted.
pub fn entries(
    user: &str,
    spec: &Spec,
    result: ResultDigest,
    record: &ObservationRecord,
    selector: &ObservationRecord,
) -> Vec<RecordIndexEntry> {
    let exact = spec.reuse_key();
    let identity = spec.identity();
    let mut entries = vec![IndexKey::Record(exact).entry(0, &RunRecord { result, record })];
    let args = record.args.open().unwrap_or_default().children;
    // A task that observed all its arguments whole can match only by its reuse key, so it needs no
    // other entries.
    if !args.iter().all(|arg| arg.asked.has(Questions::WHOLE)) {
        let equivalent = Equivalent { key: exact, result };
        entries.push(IndexKey::Task(identity, record.fingerprint()).entry(0, &equivalent));
        let id = shape_id(record);
        let shape = ShapeRef { key: exact, size_bytes: record.args.size_bytes() };
        for scope in [Scope::User(user), Scope::Shared] {
            entries
                .push(IndexKey::Shapes(scope, identity, selector.fingerprint()).entry(id, &shape));
            entries.push(IndexKey::Selectors(scope, identity).entry(shape_id(selector), selector));
        }
    }
    entries
}

/// The latest record of the task with this reuse key, whatever its result, and the memory
/// reservation to hold while working on it.
pub async fn record_of<I: RecordIndex>(
    index: &I,
    key: SpecHash,
) -> Option<(ObservationRecord, I::Reservation)> {
    run_of(index, key).await.map(|(run, reservation)| (run.record, reservation))
}

/// The record that best foretells what a task will observe: its own, or else that of its user's latest
/// task of the same identity.
pub async fn latest_like<I: RecordIndex>(
    user: &str,
    spec: &Spec,
    index: &I,
) -> Option<(ObservationRecord, I::Reservation)> {
    let (scope, identity) = (Scope::User(user), spec.identity());
    let (own, selectors) = futures::join!(
        record_of(index, spec.reuse_key()),
        IndexKey::Selectors(scope, identity).get(index),
    );
    if own.is_some() {
        return own;
    }
    let selector: ObservationRecord = selectors.into_iter().next()?.open(index).await?.0;
    let shapes: Vec<ShapeRef> =
        IndexKey::Shapes(scope, identity, selector.fingerprint()).decoded(index).await;
    record_of(index, shapes.first()?.key).await
}

async fn run_of<I: RecordIndex>(index: &I, key: SpecHash) -> Option<(RunRecord, I::Reservation)> {
    IndexKey::Record(key).get(index).await.pop()?.open(index).await
}

/// Looks for the spec's own record, and failing that for an equivalent task's.
pub async fn find<O: ObjectReader>(
    user: &str,
    spec: &Spec,
    index: &impl RecordIndex,
    checker: &Checker<O>,
) -> Option<Match> {
    let exact = spec.reuse_key();
    let identity = spec.identity();
    let (mut own, users, shared) = futures::join!(
        IndexKey::Record(exact).get(index),
        IndexKey::Selectors(Scope::User(user), identity).get(index),
        IndexKey::Selectors(Scope::Shared, identity).get(index),
    );
    if let Some(own) = own.pop() {
        let is_kept = own.size_bytes <= MAX_KEPT_BYTES;
        let run: RunRecord = if is_kept { own.decode()? } else { own.open(index).await?.0 };
        let (equivalent, shape) =
            (Equivalent { key: exact, result: run.result }, run.reference(exact));
        return Some(Match { equivalent, record: is_kept.then_some(run.record), shape });
    }
    let search = IndexSearch { spec, identity, index, checker };
    let mut tried = Vec::new();
    for selector in users {
        let shapes = search.shapes(Scope::User(user), selector).await;
        if let Some(found) = search.try_shapes(&shapes).await {
            return Some(found);
        }
        tried.extend(shapes.iter().map(|shape| shape.key));
    }
    let mut shared_bytes = 0;
    for selector in shared {
        let mut shapes = search.shapes(Scope::Shared, selector).await;
        // Try small shapes first. The sort is stable, so shapes of similar size stay latest first.
        shapes.sort_by_key(|shape| shape.size_bytes.max(1).ilog(4));
        shapes.retain(|shape| !tried.contains(&shape.key));
        shapes.retain(|shape| {
            let is_first = shared_bytes == 0 && tried.is_empty();
            shared_bytes = shape.size_bytes.saturating_add(shared_bytes);
            is_first || shared_bytes <= MAX_SHARED_BYTES
        });
        if let Some(found) = search.try_shapes(&shapes).await {
            return Some(found);
        }
    }
    None
}

struct IndexSearch<'a, I, O> {
    spec: &'a Spec,
    identity: SpecHash,
    index: &'a I,
    checker: &'a Checker<O>,
}

impl<I: RecordIndex, O: ObjectReader> IndexSearch<'_, I, O> {
    /// The shapes of the tasks that got the same answers to a selector as the spec does.
    async fn shapes(&self, scope: Scope<'_>, selector: StoredValue) -> Vec<ShapeRef> {
        let Some(answers) = self.answer(selector).await else { return Vec::new() };
        IndexKey::Shapes(scope, self.identity, answers).decoded(self.index).await
    }

    /// The fingerprint of a selector's questions, with the spec's answers.
    async fn answer(&self, selector: StoredValue) -> Option<Digest> {
        let (selector, _reservation) = selector.open(self.index).await?;
        Some(self.replay(&selector).await?.fingerprint())
    }

    async fn try_shapes(&self, shapes: &[ShapeRef]) -> Option<Match> {
        let (latest, older) = shapes.split_at(shapes.len().min(1));
        for shapes in std::iter::once(latest).chain(older.chunks(SHAPES_AT_ONCE)) {
            let tries: Vec<_> = shapes.iter().map(|shape| self.try_shape(shape.key)).collect();
            if let Some(found) = join_all(tries).await.into_iter().flatten().next() {
                return Some(found);
            }
        }
        None
    }

    async fn try_shape(&self, shape: SpecHash) -> Option<Match> {
        let (earlier, _reservation) = run_of(self.index, shape).await?;
        let record = self.replay(&earlier.record).await?;
        let equivalent = match record.fingerprint() {
            answers if answers == earlier.record.fingerprint() => {
                Equivalent { key: shape, result: earlier.result }
            }
            answers => IndexKey::Task(self.identity, answers).decoded(self.index).await.pop()?,
        };
        let record = (record.args.size_bytes() <= MAX_KEPT_BYTES).then_some(record);
        Some(Match { equivalent, record, shape: earlier.reference(shape) })
    }

    async fn replay(&self, record: &ObservationRecord) -> Option<ObservationRecord> {
        self.checker
            .replay(record, self.spec.args.objects.iter().cloned().enumerate().collect())
            .await
            .ok()
    }
}

impl IndexKey<'_> {
    fn hash(self) -> Digest {
        blake3::derive_key("kiln 2027-01 observation index", &encode(&self))
    }

    /// Encodes a value for this key. The checksum covers the key too, so a value that turns up
    /// under another key is rejected.
    fn entry(self, id: u64, value: &impl Serialize) -> RecordIndexEntry {
        let key = self.hash();
        let mut value = lz4_flex::compress_prepend_size(&encode(value));
        value.extend_from_slice(&checksum(&key, &value));
        RecordIndexEntry { key, id, value: value.into() }
    }

    /// The values that are intact.
    async fn get(self, index: &impl RecordIndex) -> Vec<StoredValue> {
        let key = self.hash();
        index.get(key).await.iter().filter_map(|stored| StoredValue::verify(&key, stored)).collect()
    }

    async fn decoded<T: DeserializeOwned>(self, index: &impl RecordIndex) -> Vec<T> {
        self.get(index).await.iter().filter_map(StoredValue::decode).collect()
    }
}

/// A value that has passed its checksum.
struct StoredValue {
    compressed: Bytes,
    size_bytes: usize,
}

impl StoredValue {
    fn verify(key: &Digest, stored: &Bytes) -> Option<Self> {
        let (value, _) =
            stored.split_last_chunk().filter(|(it, sum)| **sum == checksum(key, it))?;
        let sized = lz4_flex::block::uncompressed_size(value).ok();
        let (size_bytes, compressed) = sized.filter(|it| it.0 <= MAX_VALUE_BYTES)?;
        Some(Self { compressed: stored.slice_ref(compressed), size_bytes })
    }

    async fn open<T: DeserializeOwned, I: RecordIndex>(
        self,
        index: &I,
    ) -> Option<(T, I::Reservation)> {
        let reservation = index.reserve(self.size_bytes).await;
        Some((self.decode()?, reservation))
    }

    fn decode<T: DeserializeOwned>(&self) -> Option<T> {
        postcard::from_bytes(&lz4_flex::decompress(&self.compressed, self.size_bytes).ok()?).ok()
    }
}

fn checksum(key: &Digest, value: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let hash = blake3::keyed_hash(key, value);
    std::array::from_fn(|index| hash.as_bytes()[index])
}

/// A hash of a record's questions, which ignores their answers.
pub(crate) fn shape_id(record: &ObservationRecord) -> u64 {
    fn questions(body: &EncodedSubtrie, depth: usize) -> Digest {
        let contents = body.open().filter(|_| depth <= MAX_DEPTH).unwrap_or_default();
        let parts: Vec<_> = contents.parts.iter().map(|(part, _)| part).collect();
        let children = contents.children.iter().map(|child| {
            (child.name, child.asked, child.body.as_ref().map(|body| questions(body, depth + 1)))
        });
        digest_of(&(parts, children.collect::<Vec<_>>()))
    }
    let digest = questions(&record.args, 0);
    u64::from_le_bytes(std::array::from_fn(|index| digest[index]))
}
