//! `kiln limit`, `kiln fair-share` and `kiln priority`: who goes first, and how many at once.

use std::num::NonZeroU32;

use anyhow::{Result, ensure};
use kiln_client::Error;
use kiln_protocol::settings::{LimitUse, Setting, UserShare};
use kiln_types::{Priority, Refusal};
use kiln_watch::TaskSelector;
use serde_json::json;

use crate::{
    Context,
    errors::Usage,
    output::{note, table},
};

#[derive(clap::Args)]
pub struct LimitArgs {
    /// The name that tasks give to `--needs`. Default: lists every limit.
    #[arg(value_parser = limit_name)]
    name: Option<String>,
    /// How many of those tasks may be alive at once, or `unlimited`. Needs an operator's credential.
    #[arg(value_parser = seats, value_name = "N")]
    seats: Option<Seats>,
}

#[derive(Clone)]
struct Seats(Option<u32>);

fn seats(text: &str) -> Result<Seats, &'static str> {
    let number = (text != "unlimited").then(|| text.parse()).transpose();
    number.map(Seats).or(Err("give a whole number, or `unlimited`"))
}

pub fn limit_name(text: &str) -> Result<String, &'static str> {
    let name = kiln_types::is_limit_name(text).then(|| text.into());
    name.ok_or("a limit's name has 1 to 40 letters, digits and `-_.`")
}

pub async fn limit(context: &Context, LimitArgs { name, seats }: LimitArgs) -> Result<()> {
    let client = context.connect().await?;
    if let (Some(name), Some(Seats(seats))) = (name.clone(), seats) {
        ensure!(client.is_operator(), Error::NotOperator);
        client.change_setting(Setting::Limit { name, seats }).await?;
    }
    let mut limits = client.settings().await?.limits;
    if let Some(name) = name {
        limits.retain(|other, _| *other == name);
        ensure!(!limits.is_empty(), Error::from(Refusal::NoSuchLimit { name }));
    }
    let json = limits.iter().map(|(name, LimitUse { seats, taken, waiting })| {
        json!({ "name": name, "seats": seats, "taken": taken, "waiting": waiting })
    });
    let rows = limits.iter().map(|(name, LimitUse { seats, taken, waiting })| {
        let seats = seats.map_or("unlimited".into(), |it| it.to_string());
        [name.clone(), seats, taken.to_string(), waiting.to_string()]
    });
    let text = table(["LIMIT", "SEATS", "TAKEN", "WAITING"], rows);
    context.print(json!({ "limits": Vec::from_iter(json) }), text)
}

#[derive(clap::Args)]
pub struct ShareArgs {
    /// Default: lists the users whose shares have been set.
    user: Option<String>,
    /// Users of equal priority share the slots in proportion to their weights.
    #[arg(long, requires = "user", value_name = "N")]
    weight: Option<NonZeroU32>,
    /// Users of a higher priority are served first.
    #[arg(long, requires = "user", allow_negative_numbers = true, value_name = "N")]
    priority: Option<i32>,
    /// Goes back to the share in the nodes' configuration, or to weight 1 and priority 0.
    #[arg(long, requires = "user", conflicts_with_all = ["weight", "priority"])]
    reset: bool,
}

pub async fn share(context: &Context, args: ShareArgs) -> Result<()> {
    let (ShareArgs { user, weight, priority, reset }, client) = (args, context.connect().await?);
    let mut shares = client.settings().await?.shares;
    if let Some(user) = user {
        let changes = reset || weight.is_some() || priority.is_some();
        ensure!(client.is_operator() || !changes && user == client.user(), Error::NotOperator);
        if changes {
            kiln_net::Identity::new(&user, kiln_net::Role::User).map_err(Error::from)?;
            if client.people().await?.iter().all(|(name, _)| *name != user) {
                note(format!("warning: nobody called {user} has a credential; check the name"));
            }
            let old = shares.get(&user).copied().unwrap_or_default();
            let (weight, priority) =
                (weight.unwrap_or(old.weight), priority.unwrap_or(old.priority));
            let share = (!reset).then_some(UserShare { weight, priority });
            client.change_setting(Setting::Share { user: user.clone(), share }).await?;
            shares = client.settings().await?.shares;
        }
        let share = shares.remove(&user).unwrap_or_default();
        shares = [(user, share)].into();
    }
    let json = shares.iter().map(|(user, UserShare { weight, priority })| {
        json!({ "user": user, "weight": weight, "priority": priority })
    });
    let rows = shares
        .iter()
        .map(|(user, it)| [user.clone(), it.weight.to_string(), it.priority.to_string()]);
    let text = table(["USER", "WEIGHT", "PRIORITY"], rows);
    context.print(json!({ "shares": Vec::from_iter(json) }), text)
}

#[derive(clap::Args)]
pub struct PriorityArgs {
    /// A job's id, NAME or USER:NAME.
    job: TaskSelector,
    /// low, normal or high.
    level: Priority,
}

pub async fn priority(context: &Context, PriorityArgs { job, level }: PriorityArgs) -> Result<()> {
    let client = context.connect().await?;
    let task = job.resolve(&client).await?;
    ensure!(
        task.is_root(),
        Usage(format!("{task} is one task; only its whole job has a priority"))
    );
    client.set_priority(task.job, level).await?;
    let json = json!({ "job": task.job.to_string(), "priority": level.word() });
    context.print(json, format!("job {task} has {level} priority"))
}
