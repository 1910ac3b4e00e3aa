//! Short words for calls, states and times.

use kiln_protocol::watch::{CallView, Fate, JobView, Status};
use kiln_types::Span;
use rmp::{Marker, decode};

const ARGS_CHARS: usize = 48;

/// A call as it might be written, such as `compile("main.c", blob)`. Long arguments are cut short.
pub fn label(call: &CallView) -> String {
    let (mut bytes, mut args) = (&call.args[..], String::new());
    let count = decode::read_array_len(&mut bytes).ok();
    let is_whole = count.and_then(|count| list(&mut bytes, count, &mut args)).is_some();
    let shown: String = args.chars().take(ARGS_CHARS).collect();
    let more = if is_whole && shown.len() == args.len() { "" } else { "…" };
    format!("{}({shown}{more})", call.entrypoint).replace(char::is_control, " ")
}

fn list(bytes: &mut &[u8], count: u32, out: &mut String) -> Option<()> {
    (0..count).try_for_each(|index| {
        out.push_str(if index > 0 { ", " } else { "" });
        value(bytes, out)
    })
}

/// Only the start of the arguments is sent, so this writes what it can before it gives up. That
/// also bounds its depth.
fn value(bytes: &mut &[u8], out: &mut String) -> Option<()> {
    let text = match Marker::from_u8(*bytes.first()?) {
        Marker::Null => decode::read_nil(bytes).ok().map(|()| "null".into()),
        Marker::True | Marker::False => decode::read_bool(bytes).ok().map(|it| it.to_string()),
        Marker::F32 => decode::read_f32(bytes).ok().map(|it| it.to_string()),
        Marker::F64 => decode::read_f64(bytes).ok().map(|it| it.to_string()),
        Marker::FixStr(_) | Marker::Str8 | Marker::Str16 | Marker::Str32 => {
            out.push('"');
            string(bytes, out).map(|()| "\"".into())
        }
        Marker::FixArray(_) | Marker::Array16 | Marker::Array32 => {
            let count = decode::read_array_len(bytes).ok()?;
            out.push('[');
            list(bytes, count, out).map(|()| "]".into())
        }
        Marker::FixMap(_) | Marker::Map16 | Marker::Map32 => return map(bytes, out),
        _ => decode::read_int::<i128, _>(bytes).ok().map(|it| it.to_string()),
    };
    out.push_str(&text?);
    Some(())
}

fn string(bytes: &mut &[u8], out: &mut String) -> Option<()> {
    let len_bytes = decode::read_str_len(bytes).ok()? as usize;
    out.push_str(&String::from_utf8_lossy(&bytes[..len_bytes.min(bytes.len())]));
    *bytes = bytes.get(len_bytes..)?;
    Some(())
}

fn map(bytes: &mut &[u8], out: &mut String) -> Option<()> {
    let count = decode::read_map_len(bytes).ok()?;
    for index in 0..count {
        let mut key = String::new();
        value(bytes, &mut key)?;
        let key = key.trim_matches('"');
        if let (1, Some(handle)) = (count, key.strip_prefix('$')) {
            out.push_str(handle);
            return value(bytes, &mut String::new());
        }
        out.extend([if index == 0 { "{" } else { ", " }, key, ": "]);
        value(bytes, out)?;
    }
    out.push_str(if count == 0 { "{}" } else { "}" });
    Some(())
}

/// One word, which scripts may rely on.
pub fn status_word(status: Status) -> &'static str {
    match status {
        Status::Queued => "queued",
        Status::Running { .. } => "running",
        Status::Waiting => "waiting",
        Status::Succeeded => "succeeded",
        Status::Reused => "reused",
        Status::Failed => "failed",
        Status::Cancelled => "cancelled",
    }
}

/// The same for a job, which is running even while its root only waits.
pub fn job_word(job: &JobView) -> &'static str {
    let has_begun = job.counts.attempts > 0 && !job.status.has_ended();
    if has_begun { "running" } else { status_word(job.status) }
}

/// The same for an attempt.
pub fn fate_word(fate: Fate) -> &'static str {
    match fate {
        Fate::Live => "live",
        Fate::Accepted => "accepted",
        Fate::Retried => "retried",
        Fate::Released => "released",
        Fate::Fenced => "fenced",
        Fate::Cancelled => "cancelled",
    }
}

/// `0.4ms`, `250ms`, `12.5s`, `3m07s` or `2h05m`.
pub fn time(span: Span) -> String {
    let (ms, whole_s) = (span.ms(), span.ms() as u64 / 1000);
    match ms as u64 {
        ..10 => format!("{ms:.1}ms"),
        10..1_000 => format!("{}ms", ms as u64),
        1_000..60_000 => format!("{:.1}s", ms / 1e3),
        60_000..3_600_000 => format!("{}m{:02}s", whole_s / 60, whole_s % 60),
        _ => format!("{}h{:02}m", whole_s / 3600, whole_s / 60 % 60),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn label_of(args: &[u8]) -> String {
        label(&CallView { entrypoint: "f".into(), args: args.to_vec().into() })
    }

    #[test]
    fn arguments_read_as_they_were_written_until_they_are_cut() {
        let args = json!(["a\u{1b}\n.c", {"$blob": 0}, {"o": [-1, 1.5]}, null, true]);
        let args = rmp_serde::to_vec(&args).unwrap();
        assert_eq!(label_of(&args), r#"f("a  .c", blob, {o: [-1, 1.5]}, null, true)"#);
        assert_eq!(label_of(&args[..3]), r#"f("a…)"#);
        assert_eq!(label_of(&[0x90]), "f()");
    }

    #[test]
    fn no_arguments_upset_a_label() {
        for _ in 0..20_000 {
            let mut args: [u8; 96] = rand::random();
            args[0] = 0x9f;
            assert!(label_of(&args).chars().count() <= ARGS_CHARS + 4);
        }
    }
}
