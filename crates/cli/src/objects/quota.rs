//! `kiln usage` and `kiln quota`.

use std::cmp::Reverse;

use anyhow::Result;
use indicatif::DecimalBytes;
use kiln_client::Error;
use kiln_store::{INHERITED_SUFFIX, Statement, UNLIMITED_BYTES};
use serde_json::{Value, json};

use crate::{
    Context,
    output::{printable, table},
    units,
};

#[derive(clap::Args)]
pub struct QuotaArgs {
    /// Whose quota to set.
    user: String,
    /// A size such as 500GiB, `unlimited`, or `default`, which is half of the space that other
    /// users leave free.
    #[arg(value_parser = parse_quota, value_name = "SIZE")]
    quota: Quota,
}

/// A quota in bytes, or `None` for the default quota.
#[derive(Clone)]
struct Quota(Option<u64>);

fn parse_quota(text: &str) -> Result<Quota, String> {
    Ok(Quota(match text {
        "default" => None,
        "unlimited" => Some(UNLIMITED_BYTES),
        size => Some(units::bytes(size)?),
    }))
}

pub async fn set(context: &Context, QuotaArgs { user, quota }: QuotaArgs) -> Result<()> {
    let client = context.connect().await?;
    if !client.store().set_quota(&user, quota.0).await.map_err(Error::from)? {
        return Err(Error::NotOperator.into());
    }
    show(context, client.store().usage().await.map_err(Error::from)?, Some(&user))
}

pub async fn usage(context: &Context) -> Result<()> {
    show(context, context.connect().await?.store().usage().await.map_err(Error::from)?, None)
}

fn show(context: &Context, mut statements: Vec<Statement>, only: Option<&str>) -> Result<()> {
    statements.retain(|it| only.is_none_or(|user| *it.user == *user));
    // Nothing is ever admitted to such an account, so no quota applies to it.
    for inherited in statements.iter_mut().filter(|it| it.user.ends_with(INHERITED_SUFFIX)) {
        (inherited.quota_bytes, inherited.is_default) = (UNLIMITED_BYTES, false);
    }
    statements.sort_by_key(|it| Reverse(it.usage.total_bytes()));
    let header = ["USER", "PINNED", "FINISHED", "RUNNING", "RECENT", "TOTAL", "QUOTA"];
    let json = json!({ "users": Vec::from_iter(statements.iter().map(describe)) });
    context.print(json, printable(&table(header, statements.iter().map(row))))
}

fn limit_bytes(statement: &Statement) -> Option<u64> {
    Some(statement.quota_bytes).filter(|&quota_bytes| quota_bytes != UNLIMITED_BYTES)
}

fn describe(statement: &Statement) -> Value {
    let mut json = json!(statement.usage);
    json["user"] = json!(*statement.user);
    json["total_bytes"] = json!(statement.usage.total_bytes());
    json["quota_bytes"] = json!(limit_bytes(statement));
    json["quota_is_default"] = json!(statement.is_default);
    json
}

fn row(statement: &Statement) -> [String; 7] {
    let usage = statement.usage;
    let size = |bytes| DecimalBytes(bytes).to_string();
    let quota = limit_bytes(statement).map_or("unlimited".into(), size);
    [
        statement.user.to_string(),
        size(usage.pinned_bytes),
        size(usage.finished_bytes),
        size(usage.running_bytes),
        size(usage.recent_bytes),
        size(usage.total_bytes()),
        if statement.is_default { format!("{quota} (default)") } else { quota },
    ]
}
