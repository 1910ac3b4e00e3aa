//! Keeps a parent's events in its guest's order on their way to the ledger, and tells when the ends that it has
//! been sent are in the log's order.
//!
//! A child is sent only once its arguments are stored, and the guest goes on meanwhile. Whatever it does next
//! waits here behind that child, so the ledger always has a beginning of the try's history, with no gaps.
//! If that takes long, the child is reserved instead (`ledger/reservations.rs`).

use kiln_protocol::events::{Action, Commands, Spawn};
use kiln_types::{AttemptId, TaskId};

use super::{Awaited, WorkerState};

/// A part of an event history that has not reached the outbox.
#[expect(clippy::large_enum_variant, reason = "nearly every place becomes an event")]
pub(crate) enum Unsent {
    /// The place of a child that has been named, with the commands up to its spawn.
    Spawn {
        child: TaskId,
        entrypoint: String,
        commands: Commands,
    },
    Event(Action),
}

impl WorkerState {
    pub(crate) fn send_in_order(&mut self, id: AttemptId, unsent: Unsent) {
        self.attempts.entry(id).and_modify(|record| record.unsent.push_back(unsent));
        self.send_ready(id);
    }

    /// Sends a child that has been reserved, or else the earliest that the attempt has named, and what was
    /// waiting behind that.
    pub(crate) fn send_spawn(&mut self, id: AttemptId, spawn: Spawn) {
        let (Some(record), child) = (self.attempts.get_mut(&id), spawn.child) else { return };
        if let Some(commands) = record.reserved.remove(&child) {
            return self.send_event(id, Action::Spawn(Spawn { commands, ..spawn }));
        }
        let Some(place @ &mut Unsent::Spawn { commands, .. }) = record.unsent.front_mut() else {
            panic!("{id} spawns a child that it has not named");
        };
        *place = Unsent::Event(Action::Spawn(Spawn { commands, ..spawn }));
        self.await_task(id, child, Awaited::Child);
        self.send_ready(id);
    }

    /// Sends all that waits here, with a reservation in place of each child.
    pub(crate) fn reserve_children(&mut self, id: AttemptId) {
        while let Some(record) = self.attempts.get_mut(&id)
            && let Some(Unsent::Spawn { child, entrypoint, commands }) = record.unsent.pop_front()
        {
            record.reserved.insert(child, commands);
            record.unsent.push_front(Unsent::Event(Action::Reserve {
                child,
                entrypoint,
                commands,
            }));
            self.await_task(id, child, Awaited::Child);
            self.send_ready(id);
        }
    }

    fn send_ready(&mut self, id: AttemptId) {
        let is_ready = |it: &mut Unsent| matches!(it, Unsent::Event(_));
        while let Some(record) = self.attempts.get_mut(&id)
            && let Some(Unsent::Event(action)) = record.unsent.pop_front_if(is_ready)
        {
            let commands = action.commands();
            self.send_event(id, action);
            if let (Some(commands), Some(record)) = (commands, self.attempts.get_mut(&id)) {
                (record.commands, record.last_command) = (commands, record.last_event);
            }
        }
    }

    /// Whether no end that the attempt awaits can yet come before those in its mailbox. A session sends ends
    /// in the log's order, but answers a watch with ends of any age.
    pub(crate) fn has_ends_in_order(&self, id: AttemptId) -> bool {
        let outbox = &self.outboxes[usize::from(self.shard_of(id).0)];
        let is_answered = |last_watch: u64| last_watch.max(outbox.rewatch) <= outbox.watched;
        self.attempts.get(&id).is_none_or(|it| is_answered(it.last_watch))
    }

    /// Whether the attempt has been sent each end that it awaits and that had come before its last command.
    pub(crate) fn has_all_answers(&self, id: AttemptId) -> bool {
        let applied = self.outboxes[usize::from(self.shard_of(id).0)].applied;
        self.has_ends_in_order(id)
            && self
                .attempts
                .get(&id)
                .is_none_or(|it| it.unsent.is_empty() && it.last_command <= applied)
    }
}
