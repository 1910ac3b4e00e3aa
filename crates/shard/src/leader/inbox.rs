//! How other tasks send messages and questions to a shard's leader, and wait for its answers.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use kiln_protocol::{NotLeader, audit};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};

use super::{Granter, Leader, Message};
use crate::{
    archive, call_limiter::TimeBudget, log_budget::LogBudget, report_gate::ReportGate,
    state::ShardState,
};

/// A message, and who pays for the time that the leader spends on it.
pub(crate) struct Envelope {
    pub(crate) message: Message,
    /// For a user's message: their budget, and the way to give the message back if that is spent.
    pub(crate) payer: Option<(TimeBudget, oneshot::Sender<Message>)>,
}

/// Sends messages to a replica's leader. They are dropped while the replica does not lead.
#[derive(Clone)]
pub(crate) struct Inbox {
    envelopes: mpsc::Sender<Envelope>,
    /// Renewals go here, and so wait behind no message.
    pub(crate) granter: Arc<Mutex<Weak<Granter>>>,
    pub(crate) log_budget: LogBudget,
    pub(crate) report_gate: ReportGate,
    pub(crate) archive: archive::ArchiveReader,
    pub(crate) summaries: archive::summaries::SummaryCache,
    /// Tells the archive's writer that a user who has heavy recent jobs has submitted another.
    pub(crate) make_way: Arc<Notify>,
    /// See [`kiln_protocol::meters::Meters`]. Only enrolled people can be in it, which bounds it.
    pub(crate) credential_expiries: Arc<Mutex<BTreeMap<Arc<str>, u64>>>,
    /// Pays for the messages that are sent this way, if they are a user's.
    time_budget: Option<TimeBudget>,
}

impl Inbox {
    pub(crate) fn new(envelopes: mpsc::Sender<Envelope>, archive: archive::ArchiveReader) -> Self {
        Self {
            envelopes,
            granter: Arc::default(),
            log_budget: LogBudget::default(),
            report_gate: ReportGate::default(),
            archive,
            summaries: Default::default(),
            make_way: Arc::default(),
            credential_expiries: Arc::default(),
            time_budget: None,
        }
    }

    pub(crate) fn charged_to(self, time_budget: Option<TimeBudget>) -> Self {
        Self { time_budget, ..self }
    }

    /// Sends a message. A user's other messages may spend their budget while this one is queued. It is
    /// then given back, and sent again when the budget allows.
    pub(crate) async fn tell(&self, message: impl Into<Message>) {
        let mut message = message.into();
        let Some(budget) = &self.time_budget else { return self.send(message, None).await };
        loop {
            budget.replenish().await;
            let (give_back, given_back) = oneshot::channel();
            self.send(message, Some((budget.clone(), give_back))).await;
            let Ok(unhandled) = given_back.await else { return };
            message = unhandled;
        }
    }

    async fn send(&self, message: Message, payer: Option<(TimeBudget, oneshot::Sender<Message>)>) {
        // This fails only if the replica has stopped, in which case it does not lead either.
        _ = self.envelopes.send(Envelope { message, payer }).await;
    }

    /// Sends the message that `make` builds around a channel for its reply, and waits for that reply.
    pub(crate) async fn call<T, M: Into<Message>>(
        &self,
        make: impl FnOnce(oneshot::Sender<T>) -> M,
    ) -> Result<T, NotLeader> {
        let (reply, answer) = oneshot::channel();
        self.tell(make(reply)).await;
        answer.await.map_err(|_| NotLeader)
    }

    /// Lets `query` read the leader and the replicated state, and returns its answer.
    pub(crate) async fn ask<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Leader, &ShardState) -> T + Send + 'static,
    ) -> Result<T, NotLeader> {
        self.ask_audited(|leader, state| (query(leader, state), None)).await
    }

    /// Like [`Self::ask`], but `query` may also return an event for the audit log to record.
    pub(crate) async fn ask_audited<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Leader, &ShardState) -> (T, Option<audit::AuditEvent>) + Send + 'static,
    ) -> Result<T, NotLeader> {
        let message = |reply: oneshot::Sender<T>| {
            Message::Query(Box::new(move |leader, state| {
                let (answer, event) = query(leader, state);
                _ = reply.send(answer);
                event
            }))
        };
        self.call(message).await
    }

    /// Like [`Self::ask`], but sees every change that any leader has acknowledged. Use it for an answer
    /// that a later change could make false, such as that a job does not exist.
    pub(crate) async fn ask_confirmed<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Leader, &ShardState) -> T + Send + 'static,
    ) -> Result<T, NotLeader> {
        self.confirm().await?;
        self.ask(query).await
    }

    /// Waits for a quorum to confirm that this replica still leads.
    pub(crate) async fn confirm(&self) -> Result<(), NotLeader> {
        let leadership = self.ask(|leader, _| leader.leadership()).await?;
        leadership.confirm().await.map_err(|_| NotLeader)
    }
}
