//! Fails a task whose module was built with an earlier Rust SDK, before that can let the later end win a race.
//!
//! The code that decides a race is inside the module, and goes wrong only if it has heard of both ends by the
//! time that it polls them. The host sees which ends it reports, and each SDK calls `forbid-reuse` just as one of
//! its timers is found ready. So a race that the guest was waiting in is left to it, and the rest are refused.

use kiln_types::{Failure, OldTimers, Outcome, Refusal};

/// What one guest has been told. Every call succeeds unless its module has [`OldTimers`].
#[derive(Default)]
pub(super) struct OldRaces {
    timers: Option<OldTimers>,
    has_read_clock: bool,
    has_cancelled: bool,
    has_heard_a_task: bool,
    has_heard_a_timer: bool,
    /// Set while a timer's end has been reported and not yet seen, to whether the guest was waiting for it.
    unseen_timer: Option<bool>,
}

impl OldRaces {
    pub(super) fn new(timers: Option<OldTimers>) -> Self {
        Self { timers, ..Self::default() }
    }

    pub(super) fn on_monotonic_reading(&mut self) {
        self.has_read_clock = true;
    }

    pub(super) fn on_cancel(&mut self) {
        self.has_cancelled = true;
    }

    pub(super) fn on_task_end(&mut self, outcome: &Outcome) -> Result<(), Failure> {
        self.has_heard_a_task = true;
        let is_own_cancel = self.has_cancelled && *outcome == Outcome::Cancelled;
        refuse_if(match self.timers {
            None => false,
            // Any reading may have begun a timer, whose deadline the host does not know.
            Some(OldTimers::Format12) => self.has_read_clock && !is_own_cancel,
            Some(OldTimers::Format13 { has_shared }) => {
                self.unseen_timer.is_some()
                    || has_shared && self.has_heard_a_timer && !is_own_cancel
            }
        })
    }

    /// `is_awaited` says that the guest had nothing else to do, so that it had polled all its races.
    pub(super) fn on_timer_end(&mut self, is_awaited: bool) -> Result<(), Failure> {
        self.has_heard_a_timer = true;
        let has_two = self.unseen_timer.replace(is_awaited).is_some();
        refuse_if(self.timers.is_some() && has_two && self.has_heard_a_task)
    }

    /// The timer may have beaten a clone of a task that had ended before it.
    pub(super) fn on_timer_seen(&mut self) -> Result<(), Failure> {
        let was_awaited = self.unseen_timer.take() == Some(true);
        let is_of_format_13 = matches!(self.timers, Some(OldTimers::Format13 { .. }));
        refuse_if(is_of_format_13 && self.has_heard_a_task && !was_awaited)
    }
}

fn refuse_if(is_doubtful: bool) -> Result<(), Failure> {
    let reason = "it was built with an older SDK, which could let a late task beat its timer here, or the \
        reverse; run `kiln new --sdk-only .` in its project, and rebuild it";
    if is_doubtful { Err(Refusal::BadModule { reason: reason.into() }.into()) } else { Ok(()) }
}

#[test]
fn an_old_module_is_refused_only_once_it_may_have_heard_of_both_ends_of_a_race() {
    // A task ends, one that it has cancelled does, a timer fires in a wait or in a poll, the guest sees a
    // timer, or it reads the clock.
    let is_refused = |timers, calls: &str| {
        let mut races = OldRaces::new(timers);
        calls.split(' ').any(|call| {
            races.has_read_clock |= call == "read";
            races.has_cancelled |= call == "cancelled";
            let answer = match call {
                "task" => races.on_task_end(&Outcome::Succeeded(Default::default())),
                "cancelled" => races.on_task_end(&Outcome::Cancelled),
                "waited" | "polled" => races.on_timer_end(call == "waited"),
                "seen" => races.on_timer_seen(),
                _ => Ok(()),
            };
            answer.is_err()
        })
    };
    let [plain, shared] = [false, true].map(|has_shared| Some(OldTimers::Format13 { has_shared }));
    for (timers, calls, must_be_refused) in [
        (plain, "task waited seen task waited seen cancelled", false),
        (plain, "polled seen task", false),
        (plain, "waited waited seen seen", false),
        (plain, "waited task", true),
        (plain, "task polled seen", true),
        (plain, "task waited waited", true),
        (shared, "task waited seen cancelled", false),
        (shared, "waited seen task", true),
        (Some(OldTimers::Format12), "task read seen cancelled", false),
        (Some(OldTimers::Format12), "read task", true),
    ] {
        assert_eq!(
            [timers, None].map(|it| is_refused(it, calls)),
            [must_be_refused, false],
            "{calls}"
        );
    }
}
