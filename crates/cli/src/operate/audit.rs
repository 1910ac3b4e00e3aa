//! `kiln audit`: who did what to credentials, quotas, nodes and other users' jobs.

use std::{
    path::Path,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Result;
use kiln_client::{Audit, AuditAction, AuditRecord, Settings};
use kiln_net::Role;
use kiln_types::ShardId;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::{
    Context,
    output::{note, printable, table, utc},
    units,
};

/// How long to try to record a forced recovery. It is longer than several elections take.
const REPORT_WITHIN: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct AuditArgs {
    /// Lists only actions by this user.
    #[arg(long, value_name = "NAME")]
    by: Option<String>,
    /// Lists only actions on this user or node, or on the job or object whose id starts with this.
    #[arg(long, value_name = "NAME")]
    about: Option<String>,
    /// Lists only actions within this time, such as 7d.
    #[arg(long, value_parser = units::duration, value_name = "TIME")]
    since: Option<Duration>,
    /// How many records to list, newest first.
    #[arg(short = 'n', long, default_value = "100", value_name = "N")]
    limit: usize,
}

impl AuditArgs {
    fn selects(&self, AuditRecord { unix_us, event, .. }: &AuditRecord, now: Duration) -> bool {
        let is_about = |name: &String| event.target == *name || event.detail.starts_with(name);
        let age = now.saturating_sub(Duration::from_micros(*unix_us));
        self.by.as_ref().is_none_or(|name| event.actor == *name)
            && self.about.as_ref().is_none_or(is_about)
            && self.since.is_none_or(|since| age <= since)
    }
}

pub async fn show(context: &Context, args: AuditArgs) -> Result<()> {
    let client = context.connect().await?;
    let now = UNIX_EPOCH.elapsed()?;
    let audit = client.audit(args.limit, |record| args.selects(record, now)).await?;
    if audit.dropped > 0 {
        note(format!("{} older records have been dropped to make room", audit.dropped));
    }
    let row = |AuditRecord { unix_us, event, .. }: &AuditRecord| {
        let time = utc(unix_us / 1000);
        let action = event.action.code().into();
        [time, event.actor.clone(), action, event.target.clone(), event.detail.clone()]
    };
    let text = table(["TIME (UTC)", "BY", "ACTION", "TO", "DETAIL"], audit.records.iter().map(row));
    context.print(to_json(&audit), printable(&text))
}

/// The audit records as JSON, for `--json` and for the web page.
pub fn to_json(Audit { records, dropped }: &Audit) -> Value {
    let describe = |AuditRecord { unix_us, event, .. }: &AuditRecord| {
        json!({
            "unix_ms": unix_us / 1000,
            "actor": event.actor,
            "action": event.action.code(),
            "target": event.target,
            "detail": event.detail,
        })
    };
    json!({ "records": Vec::from_iter(records.iter().map(describe)), "dropped": dropped })
}

/// A shard cannot record that it is being recovered, so that is reported once it has a leader again.
pub async fn report_force_recovery(context: &Context, dir: &Path, node: &str, shard: ShardId) {
    let report = async {
        let mut client = context.connect_to(dir).await?;
        // The recovery was made with the node's own credential, which cannot write to the log.
        if client.credential().holder().role == Role::Node {
            client = context.connect_with(dir, Settings::read(dir, None)?).await?;
        }
        let detail = format!("shard {}", shard.0);
        client.report(shard, AuditAction::ForceRecover, node, &detail).await
    };
    match timeout(REPORT_WITHIN, report).await {
        Ok(Ok(())) => {}
        Ok(Err(error)) => note(format!("warning: this is not in the audit log: {error}")),
        Err(_) => note("warning: the shard has no leader yet, so this is not in the audit log"),
    }
}
