//! The audit log. For operators.

use std::cmp::Reverse;

use futures::future::try_join_all;
use kiln_protocol::{
    audit::{AuditAction, AuditRecord, ReadAudit, ReportAction},
    trust::REGISTRY_SHARD,
};
use kiln_types::ShardId;

use crate::{Client, Error};

/// Part of the audit log.
pub struct Audit {
    /// Newest first.
    pub records: Vec<AuditRecord>,
    /// How many old records have been dropped from the log to make room, whether or not they match
    /// the filter.
    pub dropped: u64,
}

impl Client {
    /// The latest `limit` records from all shards for which `is_wanted` holds.
    pub async fn audit(
        &self,
        limit: usize,
        is_wanted: impl Fn(&AuditRecord) -> bool,
    ) -> Result<Audit, Error> {
        if !self.is_operator() {
            return Err(Error::NotOperator);
        }
        let shards = ShardId::all(self.leaders().shard_count());
        let parts = try_join_all(shards.map(|it| self.audit_of(it, limit, &is_wanted))).await?;
        let dropped = parts.iter().map(|part| part.dropped).sum();
        let mut records = Vec::from_iter(parts.into_iter().flat_map(|part| part.records));
        records.sort_by_key(|record| Reverse(record.unix_us));
        records.truncate(limit);
        Ok(Audit { records, dropped })
    }

    /// Whether the log still has the record that a token admitted this node.
    pub async fn has_audited_join(&self, node: &str) -> Result<bool, Error> {
        let is_join = |AuditRecord { event, .. }: &AuditRecord| {
            event.action == AuditAction::RedeemInvitation && event.target == node
        };
        Ok(!self.audit_of(REGISTRY_SHARD, 1, &is_join).await?.records.is_empty())
    }

    async fn audit_of(
        &self,
        shard: ShardId,
        limit: usize,
        is_wanted: &impl Fn(&AuditRecord) -> bool,
    ) -> Result<Audit, Error> {
        let mut records = Vec::new();
        let mut before = u64::MAX;
        loop {
            let page = self.leaders().call(&ReadAudit { shard, before }).await?;
            let last = page.records.last().map(|record| record.sequence);
            records.extend(page.records.into_iter().filter(is_wanted));
            match last.filter(|_| records.len() < limit) {
                Some(sequence) => before = sequence,
                None => return Ok(Audit { records, dropped: page.dropped }),
            }
        }
    }

    /// Adds to the audit log something that this operator has done without going through a shard.
    pub async fn report(
        &self,
        shard: ShardId,
        action: AuditAction,
        target: &str,
        detail: &str,
    ) -> Result<(), Error> {
        let (target, detail) = (target.into(), detail.into());
        let report = ReportAction { shard, action, target, detail, request: rand::random() };
        Ok(self.leaders().call(&report).await?)
    }
}
