//! Blobs and trees of any size that follow from a seed, and edited versions of them.

use std::io::{self, Read};

use kiln_store::Piece;

use crate::units;

const INSERT_BYTES: u64 = 100;

/// What to generate.
#[derive(Clone, Copy, clap::Args)]
pub struct Shape {
    /// Its size. For a tree this is approximate.
    #[arg(long = "bytes", value_parser = units::bytes, value_name = "SIZE")]
    len_bytes: u64,
    /// Makes one folder of this many files, called f0000000 and so on, instead of a blob.
    #[arg(long = "files", value_name = "COUNT", value_parser = clap::value_parser!(u64).range(1..10_000_000))]
    pub file_count: Option<u64>,
    /// Another seed gives other bytes.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Inserts 100 bytes at this many places in the blob.
    #[arg(
        long = "inserts",
        default_value_t = 0,
        conflicts_with = "file_count",
        value_name = "COUNT"
    )]
    insert_count: u16,
    /// Replaces about this share of the tree's files with others.
    #[arg(long, default_value_t = 0, requires = "file_count", value_name = "PERCENT")]
    changed_percent: u8,
}

impl Shape {
    /// The blob, or one of the tree's files.
    pub fn bytes(self, index: u64) -> Box<dyn Read + Send> {
        let Some(file_count) = self.file_count else { return self.blob() };
        let is_changed = self.draw("change", index, 100) < self.changed_percent.into();
        let mean_bytes = self.len_bytes / file_count;
        let len_bytes = mean_bytes / 4 + self.draw("length", index, mean_bytes * 3 / 2);
        Box::new(self.stream(if is_changed { "changed" } else { "file" }, index).take(len_bytes))
    }

    pub fn pieces(self) -> Box<dyn Iterator<Item = Piece> + Send> {
        let file = move |index| Piece::File {
            name: file_name(index),
            executable: false,
            bytes: self.bytes(index),
        };
        let Some(file_count) = self.file_count else { return Box::new([file(0)].into_iter()) };
        let start = [Piece::StartFolder { name: String::new() }].into_iter();
        Box::new(start.chain((0..file_count).map(file)).chain([Piece::EndFolder]))
    }

    fn blob(self) -> Box<dyn Read + Send> {
        let place = |index| self.draw("place", index, self.len_bytes);
        let mut places: Vec<_> = (0..self.insert_count.into()).map(place).collect();
        places.sort_unstable();
        let run = |start: u64, end: u64| {
            let mut stream = self.stream("blob", 0);
            stream.set_position(start);
            stream.take(end - start)
        };
        let (mut blob, mut start): (Box<dyn Read + Send>, _) = (Box::new(io::empty()), 0);
        for end in places {
            blob = Box::new(
                blob.chain(run(start, end)).chain(self.stream("insert", end).take(INSERT_BYTES)),
            );
            start = end;
        }
        Box::new(blob.chain(run(start, self.len_bytes)))
    }

    fn stream(self, purpose: &str, index: u64) -> blake3::OutputReader {
        let key = format!("{purpose} {} {index}", self.seed);
        blake3::Hasher::new().update(key.as_bytes()).finalize_xof()
    }

    fn draw(self, purpose: &str, index: u64, below: u64) -> u64 {
        let mut word = [0; 8];
        self.stream(purpose, index).fill(&mut word);
        u64::from_le_bytes(word) % below.max(1)
    }
}

pub fn file_name(index: u64) -> String {
    format!("f{index:07}")
}
