//! How results, errors and progress are printed.

use std::{
    fmt::{self, Display},
    io::{self, Write},
    process::ExitCode,
};

use anyhow::Result;
use indicatif::{ProgressBar, ProgressStyle};
use kiln_client::Error;
use serde_json::{Value, json};

/// Writes a line to standard output. A reader that has gone away is not an error.
pub fn line(text: impl Display) -> Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// Writes a line to standard error, if it is still open.
pub fn note(text: impl Display) {
    let _ = writeln!(io::stderr(), "{text}");
}

/// Text from a guest, without the control characters that could take a terminal over.
pub fn printable(text: &str) -> String {
    text.replace(|c: char| c.is_control() && !matches!(c, '\n' | '\t'), "\u{fffd}")
}

/// Columns that line up.
pub fn table<const N: usize>(header: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = std::iter::once(header.map(String::from)).chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|i| rows.iter().map(|row| row[i].chars().count()).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells: String =
            row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        cells.trim_end().to_owned()
    };
    Vec::from_iter(rows.iter().map(line)).join("\n")
}

/// A count of bytes moved, which shows only on a terminal and is cleared when it is dropped.
pub fn byte_counter(verb: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {bytes} ({bytes_per_sec})");
    ProgressBar::no_length().with_style(style.expect("the template is valid")).with_message(verb)
}

/// An error that has more to say: `fields` beside it in JSON, and `details` in place of its backtrace.
#[derive(Debug)]
pub struct WithFields {
    pub error: Error,
    pub fields: Value,
    pub details: Option<String>,
}

impl Display for WithFields {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.error.fmt(f)
    }
}

impl std::error::Error for WithFields {}

/// Says why a command failed. As JSON it is `{"error": {"code", "message", "backtrace"}}`.
pub fn fail(error: &anyhow::Error, as_json: bool) -> ExitCode {
    let with_fields = error.downcast_ref::<WithFields>();
    let typed = with_fields.map(|with| &with.error).or(error.downcast_ref());
    let backtrace = match typed {
        Some(Error::Failed(failure)) => &failure.backtrace[..],
        _ => &[],
    };
    let message = format!("{error:#}");
    // A failure's message begins with its kind, which may be just this.
    note(format!("error: {}", printable(message.strip_prefix("error: ").unwrap_or(&message))));
    match with_fields.and_then(|with| with.details.as_ref()) {
        Some(details) => note(printable(details)),
        None => backtrace.iter().for_each(|frame| note(format!("    at {}", printable(frame)))),
    }
    if as_json {
        let is_io = error.chain().any(|cause| cause.is::<io::Error>());
        let code = typed.map_or(if is_io { "io" } else { "other" }, Error::code);
        let mut report = with_fields.map_or(json!({}), |with| with.fields.clone());
        report["error"] = json!({ "code": code, "message": message, "backtrace": backtrace });
        let _ = line(report);
    }
    ExitCode::FAILURE
}
