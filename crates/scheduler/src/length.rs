//! The order in which one job's tasks start. Whatever has the longest path to the job's end goes
//! first, so that the job does not end with one long task on an idle farm.

use kiln_types::{Hint, Span};

/// Paths are compared in steps of this length. A finer order would gain little, and would scatter
/// siblings, so that all their parents were left until the end.
const STEP_MS: f64 = 250.0;
/// Sizes within a fifth or so of each other count as equal.
const STEPS_PER_DOUBLING: u32 = 4;

/// An estimate of the time from a task's start to its job's end. Estimates compare by each field in
/// turn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PathEstimate {
    path_steps: u32,
    /// A task of a later stage lies on a longer chain.
    stage: u32,
    input_size: InputSize,
}

/// The size of a task's largest input, which stands in for its duration if it has never run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum InputSize {
    /// The [`size_steps`] of its largest input.
    Sized(u32),
    /// The task has run before, so its path is known. Or it has no input, and is probably a parent
    /// with more work to spawn. Either way it sorts above every size.
    #[default]
    Irrelevant,
}

impl PathEstimate {
    pub(crate) const MAX: Self =
        Self { path_steps: u32::MAX, stage: u32::MAX, input_size: InputSize::Irrelevant };
    /// Size predicts duration poorly, so an input that is this many steps smaller still counts as
    /// close.
    const CLOSE_STEPS: u32 = 4 * STEPS_PER_DOUBLING;

    /// `stage` counts the times that the task's ancestors had waited for all their children.
    pub(crate) fn new(hint: &Hint, stage: u32) -> Self {
        let input_size = match hint.largest_input_bytes {
            0 => InputSize::Irrelevant,
            size_bytes => InputSize::Sized(size_steps(size_bytes)),
        };
        Self { path_steps: (hint.path.ms() / STEP_MS) as u32, stage, input_size }
    }

    /// Returns this estimate with its input size capped at `size_bytes`.
    pub(crate) fn with_size_at_most(self, size_bytes: u64) -> Self {
        let InputSize::Sized(steps) = self.input_size else { return self };
        Self { input_size: InputSize::Sized(steps.min(size_steps(size_bytes))), ..self }
    }

    /// Whether a job would lose little by starting this task before one that is `longer`. `span` is
    /// the part of that one's path that is its own, if it is known.
    pub(crate) fn is_close_to(self, longer: Self, span: Option<Span>) -> bool {
        let has_close_size = match (self.input_size, longer.input_size) {
            (InputSize::Sized(steps), InputSize::Sized(more)) => steps + Self::CLOSE_STEPS >= more,
            _ => true,
        };
        let span_ms = span.map_or(longer.path_ms(), Span::ms);
        let has_close_path = longer.path_ms() - self.path_ms() <= span_ms / 2.0 + STEP_MS;
        has_close_path && self.stage >= longer.stage && has_close_size
    }

    /// Rounded down to a step.
    pub(crate) fn path_ms(self) -> f64 {
        f64::from(self.path_steps) * STEP_MS
    }
}

/// The logarithm of a size, in steps.
fn size_steps(size_bytes: u64) -> u32 {
    ((size_bytes.max(1) as f64).log2() * f64::from(STEPS_PER_DOUBLING)) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_children_go_by_size_even_if_one_parent_resembles_an_earlier_short_one() {
        let seconds = |count| Span::from(std::time::Duration::from_secs(count));
        let root = Hint { path: seconds(30), job_path: seconds(30), ..Hint::default() };
        let (new_parent, matched_parent) =
            (root.of_new_child(0), Hint { path: seconds(5), ..root });
        let estimate = |parent: Hint, bytes| PathEstimate::new(&parent.of_new_child(bytes), 0);
        assert!(estimate(matched_parent, 4_000_000) > estimate(new_parent, 500_000));
        assert!(estimate(matched_parent, 50_000) < estimate(new_parent, 500_000));
    }
}
