//! What one attempt observed of its arguments: a trie over argument positions and paths.
//!
//! Each node of the trie holds the *questions* that the task asked about one path, and everything
//! that was found there. Only the questions and their answers go into the record's *fingerprint*.
//! The rest is an optimisation: where other arguments have the same handle, every answer below it
//! is the same.
//!
//! A node's subtrie stays encoded until it is opened, so that skipping one costs nothing.

use std::borrow::Cow;

use kiln_types::{Handle, Home, Item, Object, ObjectKind, PackId, TreeEntry};
use serde::{Deserialize, Deserializer, Serialize};

/// A BLAKE3 hash.
pub type Digest = [u8; 32];

/// How many entries one page of a listing has.
pub const PAGE_LEN: usize = 1024;

/// The greatest depth of a node below its argument.
pub(crate) const MAX_DEPTH: usize = 64;

/// All that one attempt observed of its arguments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObservationRecord {
    /// Whether it includes what several children observed.
    pub is_folded: bool,
    /// Its children are the task's object arguments, in order, with empty names.
    #[serde(deserialize_with = "owned_body")]
    pub args: EncodedSubtrie<'static>,
}

fn owned_body<'de, D: Deserializer<'de>>(input: D) -> Result<EncodedSubtrie<'static>, D::Error> {
    let EncodedSubtrie { fingerprint, encoded } = EncodedSubtrie::deserialize(input)?;
    Ok(EncodedSubtrie { fingerprint, encoded: encoded.into_owned().into() })
}

impl ObservationRecord {
    /// A hash that is equal for two records only if they have the same questions and the same
    /// answers.
    pub fn fingerprint(&self) -> Digest {
        self.args.fingerprint
    }
}

/// A node of the trie: an argument, or a path inside one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrieNode<'a> {
    /// The last component of its path.
    pub name: &'a str,
    /// What the task asked about the entry itself.
    pub asked: Questions,
    /// What was there, whether or not the task learned all of that.
    #[serde(borrow)]
    pub found: FoundItem<'a>,
    /// What the task observed inside it, if anything.
    #[serde(borrow)]
    pub body: Option<EncodedSubtrie<'a>>,
}

/// A set of the questions that can be asked about a path without looking inside it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Questions(u8);

impl Questions {
    /// Whether it exists, and its kind, mode and target.
    pub const ENTRY: Self = Self(1);
    /// A blob's length, or the total of a tree's files.
    pub const LENGTH: Self = Self(2);
    /// Its handle, and so all that is in it.
    pub const WHOLE: Self = Self(4);

    /// Whether it includes `question`.
    pub fn has(self, question: Self) -> bool {
        self.0 & question.0 != 0
    }

    /// These questions and the `others`.
    pub fn with(self, others: Self) -> Self {
        Self(self.0 | others.0)
    }

    /// These questions without the `others`.
    pub fn without(self, others: Self) -> Self {
        Self(self.0 & !others.0)
    }
}

/// What is at a path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "as in `Item`")]
pub enum FoundItem<'a> {
    Missing,
    File { handle: Handle, executable: bool },
    Folder(Handle),
    Symlink(#[serde(borrow)] Cow<'a, str>),
}

impl<'a> FoundItem<'a> {
    /// What a lookup gave.
    pub fn of(item: Option<&'a Item>) -> Self {
        match item {
            None => Self::Missing,
            Some(&Item::File { ref object, executable }) => {
                Self::File { handle: object.handle, executable }
            }
            Some(Item::Folder(tree)) => Self::Folder(tree.handle),
            Some(Item::Symlink(target)) => Self::Symlink(target.into()),
        }
    }

    /// The handle of a file or a folder.
    pub fn handle(&self) -> Option<Handle> {
        match *self {
            Self::File { handle, .. } | Self::Folder(handle) => Some(handle),
            Self::Missing | Self::Symlink(_) => None,
        }
    }

    /// The answer to [`Questions::ENTRY`].
    fn entry(&self) -> (u8, &str) {
        match self {
            Self::Missing => (0, ""),
            Self::File { executable: false, .. } => (1, ""),
            Self::File { executable: true, .. } => (2, ""),
            Self::Folder(_) => (3, ""),
            Self::Symlink(target) => (4, target),
        }
    }
}

impl TrieNode<'_> {
    /// The answers about its entry, its length and its whole, each if it was asked.
    pub fn answers(&self) -> (Option<(u8, &str)>, Option<u64>, Option<Handle>) {
        let asked = self.asked;
        let handle = self.found.handle();
        (
            asked.has(Questions::ENTRY).then(|| self.found.entry()),
            handle.filter(|_| asked.has(Questions::LENGTH)).map(|handle| handle.len_bytes),
            handle.filter(|_| asked.has(Questions::WHOLE)),
        )
    }
}

/// A question about part of an object. Its answer is a digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum PartQuestion<'a> {
    /// These bytes of a blob, which is at least `end` long. The range may be empty.
    Range { start: u64, end: u64 },
    /// The names, kinds, modes and targets of a folder's next [`PAGE_LEN`] entries after this name.
    Page { after: &'a str },
}

/// What was observed inside a file or a folder.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subtrie<'a> {
    /// The pack that held a blob's root, so that its chunks can be compared with another blob's.
    pub pack: Option<PackId>,
    /// The questions about parts of it, and their answers.
    #[serde(borrow)]
    pub parts: Vec<(PartQuestion<'a>, Digest)>,
    /// The names that were observed in it, in order. A node that is not a folder can have children
    /// too, because a failed lookup does not reveal which component of its path was missing.
    #[serde(borrow)]
    pub children: Vec<TrieNode<'a>>,
}

/// Encoded [`Subtrie`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedSubtrie<'a> {
    /// Covers the questions and answers in it, at every depth.
    pub fingerprint: Digest,
    #[serde(borrow, with = "serde_bytes")]
    encoded: Cow<'a, [u8]>,
}

impl Subtrie<'_> {
    /// Encodes the subtrie, and computes its fingerprint.
    pub fn close(&self) -> EncodedSubtrie<'static> {
        let answers = self.children.iter().map(|child| {
            let inside = child.body.as_ref().map(|body| body.fingerprint);
            (child.name, child.asked, child.answers(), inside)
        });
        let fingerprint = digest_of(&(&self.parts, answers.collect::<Vec<_>>()));
        EncodedSubtrie { fingerprint, encoded: encode(self).into() }
    }
}

impl EncodedSubtrie<'_> {
    /// Decodes one level of it. `None` if it is damaged.
    pub fn open(&self) -> Option<Subtrie<'_>> {
        postcard::from_bytes(&self.encoded).ok()
    }

    /// The memory that it takes.
    pub fn size_bytes(&self) -> usize {
        size_of::<Self>() + self.encoded.len()
    }
}

/// The answer to a [`PartQuestion::Page`].
pub(crate) fn page_digest(page: &[TreeEntry]) -> Digest {
    let found: Vec<_> = page.iter().map(|entry| FoundItem::of(Some(&entry.item))).collect();
    let shown = page.iter().zip(&found).map(|(entry, found)| (&entry.name, found.entry()));
    digest_of(&shown.collect::<Vec<_>>())
}

/// The object that a file or a folder stands for.
pub(crate) fn object_of(item: &Item) -> Option<&Object> {
    match item {
        Item::File { object, .. } | Item::Folder(object) => Some(object),
        Item::Symlink(_) => None,
    }
}

/// An argument, as if it had been found in a folder.
pub(crate) fn item_of(object: Object) -> Item {
    match object.handle.kind {
        ObjectKind::Blob => Item::File { object, executable: false },
        ObjectKind::Tree => Item::Folder(object),
    }
}

pub(crate) fn pack_of(object: &Object) -> Option<PackId> {
    match object.home {
        Home::Pack { pack, .. } => Some(pack),
        Home::Unknown | Home::Inline(_) => None,
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}

pub(crate) fn digest_of(value: &impl Serialize) -> Digest {
    blake3::hash(&encode(value)).into()
}
