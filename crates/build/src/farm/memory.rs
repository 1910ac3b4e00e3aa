//! Searches for an amount of memory that is enough for a step, and that some node has.

/// What a step gets at first, unless no node has that much.
pub const FIRST_BYTES: u64 = 2 << 30;
/// The search ends when it has come within this much of what the largest node has.
const PRECISION_BYTES: u64 = 256 << 20;

#[derive(Clone, Copy)]
pub struct MemorySearch {
    /// The amount to try next.
    pub bytes: u64,
    /// The most that the step has run out of.
    pub exceeded_bytes: u64,
    /// The least that no node has.
    refused_bytes: Option<u64>,
}

impl MemorySearch {
    pub fn new(bytes: u64) -> Self {
        Self { bytes, exceeded_bytes: 0, refused_bytes: None }
    }

    /// Notes that the step ran out of memory. Returns whether there is another amount to try.
    pub fn exceeded(&mut self) -> bool {
        self.exceeded_bytes = self.bytes;
        self.advance()
    }

    /// Notes that no node would take the step. Returns whether there is another amount to try.
    pub fn refused(&mut self) -> bool {
        self.refused_bytes = Some(self.bytes);
        self.advance()
    }

    fn advance(&mut self) -> bool {
        let low = self.exceeded_bytes;
        self.bytes = self.refused_bytes.map_or(low.saturating_mul(2), |high| low.midpoint(high));
        // A step that needs much memory tends to take long, so a small gain is not worth another run.
        self.bytes - low >= PRECISION_BYTES.max(low / 8)
    }
}
