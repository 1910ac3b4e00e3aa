//! Analyses one function, to find where its most expensive path has run too long without an epoch
//! check.

use wasmparser::{Operator, Result};

/// An instruction costs 1, unless it can take a page fault or make a system call.
const MEMORY_COST: u32 = 16;
const GROW_COST: u32 = 256;
/// The highest cost allowed between two checks in one function: 4,096 page faults, or about 10 ms.
const MAX_GAP: u32 = 65_536;
/// The highest cost allowed between a call's return and the function's own return. The stack holds
/// some 32,000 frames, so unwinding all of them takes at most about 0.6 s.
const MAX_TAIL: u32 = 128;

/// The highest cost of any path to an instruction.
#[derive(Clone, Copy, Default)]
struct Gap {
    /// The cost since the last check. Every call leads to a check, either in the callee or in the
    /// host.
    since_check: u32,
    /// The cost since a call returned, on a path that has had no check after that call.
    since_return: Option<u32>,
}

#[derive(Default)]
struct ControlBlock {
    is_loop: bool,
    /// The gap at the start of an `if`, which is kept until its `else`.
    if_skipped: Gap,
    /// The largest gap of the branches to the block's end.
    at_end: Gap,
}

pub(super) struct GapAnalysis {
    gap: Gap,
    /// The enclosing blocks. The first is the function itself.
    blocks: Vec<ControlBlock>,
}

impl GapAnalysis {
    pub(super) fn new() -> Self {
        Self { gap: Gap::default(), blocks: vec![ControlBlock::default()] }
    }

    pub(super) fn note_call(&mut self) {
        self.gap = Gap { since_check: 0, since_return: Some(0) };
    }

    /// Processes the next instruction. If this returns true, the caller must insert a check before
    /// it.
    pub(super) fn needs_check_before(
        &mut self,
        operator: &Operator,
        encoding: &[u8],
    ) -> Result<bool> {
        let depths = branch_depths(operator)?;
        let outermost = self.blocks.len().saturating_sub(1);
        let may_return = match operator {
            Operator::Return => true,
            Operator::End => outermost == 0,
            _ => depths.contains(&(outermost as u32)),
        };
        let needs_check =
            self.gap.since_check > MAX_GAP || may_return && self.gap.since_return > Some(MAX_TAIL);
        if needs_check {
            self.gap = Gap::default();
        }
        self.gap = self.gap.plus(cost(encoding));
        for depth in depths {
            if let Some(block) = self.blocks.iter_mut().nth_back(depth as usize)
                && !block.is_loop
            {
                block.at_end = block.at_end.max(self.gap);
            }
        }
        self.follow(operator);
        Ok(needs_check)
    }

    /// Sets the gap for the instruction that comes after `operator` in the text.
    fn follow(&mut self, operator: &Operator) {
        match operator {
            Operator::Block { .. } => self.blocks.push(ControlBlock::default()),
            Operator::If { .. } => {
                self.blocks.push(ControlBlock { if_skipped: self.gap, ..ControlBlock::default() })
            }
            Operator::Loop { .. } => {
                self.blocks.push(ControlBlock { is_loop: true, ..ControlBlock::default() });
                self.gap = Gap::default();
            }
            Operator::Else => {
                let Some(block) = self.blocks.last_mut() else { return };
                block.at_end = block.at_end.max(self.gap);
                self.gap = std::mem::take(&mut block.if_skipped);
            }
            Operator::End => {
                let Some(block) = self.blocks.pop() else { return };
                self.gap = self.gap.max(block.at_end).max(block.if_skipped);
            }
            Operator::Call { .. } | Operator::CallIndirect { .. } => self.note_call(),
            // No path goes straight on from these.
            Operator::Br { .. }
            | Operator::BrTable { .. }
            | Operator::Return
            | Operator::ReturnCall { .. }
            | Operator::ReturnCallIndirect { .. }
            | Operator::Unreachable => self.gap = Gap::default(),
            _ => {}
        }
    }
}

impl Gap {
    fn plus(self, cost: u32) -> Self {
        let since_return = self.since_return.map(|since| since + cost);
        Self { since_check: self.since_check + cost, since_return }
    }

    fn max(self, other: Self) -> Self {
        Self {
            since_check: self.since_check.max(other.since_check),
            since_return: self.since_return.max(other.since_return),
        }
    }
}

fn branch_depths(operator: &Operator) -> Result<Vec<u32>> {
    match operator {
        Operator::Br { relative_depth } | Operator::BrIf { relative_depth } => {
            Ok(vec![*relative_depth])
        }
        Operator::BrTable { targets } => targets.targets().chain([Ok(targets.default())]).collect(),
        _ => Ok(Vec::new()),
    }
}

fn cost(encoding: &[u8]) -> u32 {
    match encoding {
        // Loads and stores, of numbers and of vectors.
        [0x28..=0x3e, ..] | [0xfd, 0..=11 | 84..=93, ..] => MEMORY_COST,
        // Another way to write one of those opcodes, with needless continuation bits.
        [0xfd, 0x80..=0xff, 0 | 0x80, ..] => MEMORY_COST,
        // Bulk operations that are too short for Wasmtime to check before.
        [0xfc, 8..=0xff, ..] => 4 * MEMORY_COST,
        [0x40, ..] => GROW_COST,
        _ => 1,
    }
}
