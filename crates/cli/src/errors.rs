//! How a failed command is reported.

use std::{
    fmt::{self, Display},
    io,
    process::ExitCode,
};

use kiln_client::Error;
use serde_json::{Value, json};

use crate::{
    Context,
    cluster::Incomplete,
    objects::location::NoSuchPath,
    operate::outage::Outage,
    output::{line, note, printable},
};

/// What clap exits with too.
const USAGE_CODE: u8 = 2;
/// The others are high, since `kiln exec` passes on its program's codes. This is `EX_UNAVAILABLE`.
pub const UNREACHABLE_CODE: u8 = 69;
/// What `timeout` exits with.
pub const DEADLINE_CODE: u8 = 124;
const CANCELLED_CODE: u8 = 125;

/// A mistake in a command line that its parser cannot see.
#[derive(Debug)]
pub struct Usage(pub String);

impl Display for Usage {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Usage {}

/// The cluster could not be given the outcome of the build that has this name.
#[derive(Debug)]
pub struct Unrecorded(pub String);

impl Display for Unrecorded {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let advice = "run it again when the cluster can be used, or leave out --name";
        write!(
            f,
            "it is not recorded as `{}`, so others cannot rely on that name; {advice}",
            self.0
        )
    }
}

impl std::error::Error for Unrecorded {}

/// An error with extra information. `fields` are added to its JSON, and `details` are printed in
/// place of its backtrace.
#[derive(Debug)]
pub struct DetailedError {
    pub error: Error,
    pub fields: Value,
    pub details: Option<String>,
}

impl Display for DetailedError {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.error.fmt(f)
    }
}

impl std::error::Error for DetailedError {}

/// A context for any error: its words, and fields to add to the error's JSON.
#[derive(Debug)]
pub struct Fields(pub &'static str, pub Value);

impl Display for Fields {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.0)
    }
}

/// The client's error that `error` wraps, if there is one.
fn client_error(error: &anyhow::Error) -> Option<&Error> {
    error.downcast_ref::<DetailedError>().map(|with| &with.error).or(error.downcast_ref())
}

/// The outage that made a command fail with `error`, if one did.
pub async fn outage_behind(context: &Context, error: &anyhow::Error) -> Option<Outage> {
    let is_outage = matches!(client_error(error)?.code(), "no_quorum" | "store_unavailable");
    if is_outage { Outage::find(context).await } else { None }
}

/// Prints why a command failed. The JSON form is `{"error": {"code", "message", "backtrace"}}`,
/// together with the state of the shards if an `outage` was the cause.
pub fn report(error: &anyhow::Error, outage: Option<Outage>, as_json: bool) -> ExitCode {
    let with_fields = error.downcast_ref::<DetailedError>();
    let client_error = client_error(error);
    let backtrace = match client_error {
        Some(Error::Failed(failure)) => &failure.backtrace[..],
        _ => &[],
    };
    let advice = outage.iter().flat_map(|outage| &outage.advice);
    let message = advice.fold(format!("{error:#}"), |message, advice| message + "\n" + advice);
    // A task's failure begins with its kind, which may itself be "error". Do not print that twice.
    note(format!("error: {}", printable(message.strip_prefix("error: ").unwrap_or(&message))));
    match with_fields.and_then(|with| with.details.as_ref()) {
        Some(details) => note(printable(details)),
        None => backtrace.iter().for_each(|frame| note(format!("    at {}", printable(frame)))),
    }
    if as_json {
        let code = code_of(error);
        let fields = error.downcast_ref::<Fields>().map(|it| &it.1);
        let mut report = fields.or(with_fields.map(|it| &it.fields)).cloned().unwrap_or(json!({}));
        if let Some(Value::Object(fields)) = outage.map(|outage| outage.to_json()) {
            fields.into_iter().for_each(|(name, value)| report[name] = value);
        }
        report["error"] = json!({ "code": code, "message": message, "backtrace": backtrace });
        let _ = line(report);
    }
    exit_code_of(error).into()
}

/// The stable name of an error.
fn code_of(error: &anyhow::Error) -> &'static str {
    match client_error(error) {
        Some(error) => error.code(),
        None if error.is::<Usage>() => "usage",
        None if error.is::<Unrecorded>() => "not_recorded",
        None if error.is::<Incomplete>() => "backup_incomplete",
        None if let Some(error) = error.downcast_ref::<kiln_backup::Error>() => error.code(),
        None if error.is::<NoSuchPath>() => "no_such_path",
        None if error.chain().any(|cause| cause.is::<io::Error>()) => "io",
        None => "other",
    }
}

/// docs/ci.md lists these. A job that has failed gives 1 whatever its failure's code, but for its deadline.
fn exit_code_of(error: &anyhow::Error) -> u8 {
    let has_failed = matches!(client_error(error), Some(Error::Failed(_)));
    match code_of(error) {
        "deadline_exceeded" => DEADLINE_CODE,
        _ if has_failed => 1,
        "cancelled" => CANCELLED_CODE,
        "usage" | "bad_arguments" | "bad_filter" | "ambiguous_name" | "unknown_entrypoint" => {
            USAGE_CODE
        }
        "no_cluster"
        | "no_quorum"
        | "unreachable"
        | "store_unavailable"
        | "not_recorded"
        | "overloaded"
        | "too_many_connections" => UNREACHABLE_CODE,
        _ => 1,
    }
}
