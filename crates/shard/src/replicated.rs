//! A shard's state, in whichever format its log has reached.
//!
//! No entry is applied under other rules than it was written under. So a state of format 7 stays in that
//! format's frozen state machine until a later format's first entry is due, or this replica leads. Those
//! are the same place in the log, since all that earlier leaders committed comes before a leadership.

use std::io::{self, BufWriter, Write};

use kiln_consensus::LazyBytes;
use kiln_upgrade::{ReadError, Stored};

use crate::state::ShardState;

pub(crate) const STATE: Stored<ShardState> = Stored::new("state");
const SNAPSHOT_BUFFER_BYTES: usize = 256 << 10;

#[derive(Clone, Default)]
pub(crate) struct Replicated {
    /// It is empty while there is a `format7`.
    pub(crate) state: ShardState,
    format7: Option<Box<kiln_format7::State>>,
}

impl Replicated {
    pub(crate) fn restore(snapshot: &[u8]) -> Result<Self, ReadError> {
        Ok(match kiln_upgrade::split(snapshot)? {
            (7, bytes) => Self { format7: Some(postcard::from_bytes(bytes)?), ..Self::default() },
            (format, bytes) => Self { state: STATE.read_in(format, bytes)?, format7: None },
        })
    }

    /// This costs only a copy, which shares nearly all its memory with the state.
    pub(crate) fn snapshot(&self) -> LazyBytes {
        let Self { state, format7 } = self.clone();
        LazyBytes::new(move |out| {
            let mut buffered = BufWriter::with_capacity(SNAPSHOT_BUFFER_BYTES, out);
            let encoded = match &format7 {
                Some(old) => {
                    postcard::to_io(old, &mut buffered).map(drop).map_err(io::Error::other)
                }
                None => STATE.write(&state, &mut buffered),
            };
            // Postcard hides why a write failed, and the flush does not.
            buffered.flush().and(encoded)
        })
    }

    /// The format whose rules applied the last entry, or zero before the first.
    pub(crate) fn format(&self) -> u32 {
        if self.format7.is_some() { 7 } else { self.state.format }
    }

    pub(crate) fn apply_format7(&mut self, entry: kiln_format7::Entry) -> Result<(), ReadError> {
        self.check_order(7)?;
        self.format7.get_or_insert_default().apply(entry);
        Ok(())
    }

    /// Makes `state` ready for entries of `format`. This takes several times as long as restoring a snapshot.
    pub(crate) fn into_format(mut self, format: u32) -> Result<Self, ReadError> {
        self.check_order(format)?;
        if let Some(old) = self.format7.take() {
            let bytes = postcard::to_stdvec(&old)?;
            drop(old);
            self.state = STATE.read_in(7, &bytes)?;
            self.state.format = 7;
        }
        self.state.enter_format(format);
        Ok(self)
    }

    fn check_order(&self, next: u32) -> Result<(), ReadError> {
        let now = self.format();
        let error =
            || ReadError::Conversion(format!("format {next} follows format {now} in the log"));
        (now <= next).then_some(()).ok_or_else(error)
    }
}

#[test]
fn fuzz_snapshots() {
    use rand::{SeedableRng, rngs::StdRng};

    let bytes_of = |it: &Replicated| it.snapshot().to_vec().unwrap();
    let wild = (0..200).map(|seed| match &mut StdRng::seed_from_u64(seed) {
        rng if seed % 2 == 0 => Replicated { state: kiln_fuzz::wild(rng), format7: None },
        rng => Replicated { format7: Some(kiln_fuzz::wild(rng)), ..Replicated::default() },
    });
    let sound = Vec::from_iter(wild.chain([Replicated::default()]).map(|it| bytes_of(&it)));
    let damaged = (0..4_000).zip(sound.iter().cycle()).map(|(at, it)| kiln_fuzz::damaged(it, at));
    let seeds = sound.iter().cloned().chain(damaged);
    kiln_fuzz::fuzz("snapshots", seeds, &["restored", "refused"], |input| {
        // Archived jobs are converted with no frozen type to check them first.
        _ = STATE.read(input);
        let Ok(state) = Replicated::restore(input) else { return "refused" };
        assert!(Replicated::restore(&bytes_of(&state)).is_ok(), "its next snapshot is unreadable");
        "restored"
    });
}
