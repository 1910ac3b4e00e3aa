//! Formats calls, states and times for display.

use kiln_protocol::watch::{CallView, Fate, JobView, TaskStatus, TaskView};
use kiln_types::{Handle, Span};
use rmp::{Marker, decode};

use crate::is_failed_command;

const ARGS_CHARS: usize = 72;

/// A call as it might be written, such as `compile("-O2", <src/main.c>)`, or a command as a shell
/// would show it. Long arguments are cut short.
pub fn label(call: &CallView) -> String {
    let label = match command_line(&call.args) {
        Some(words) => format!("{} {words}", call.entrypoint),
        None => format!("{}({})", call.entrypoint, arguments(call)),
    };
    label.trim_end().replace(char::is_control, " ")
}

/// Formats the command line of a command, or returns `None` if `bytes` are not a command's
/// arguments. Those are an array of four to seven values that begins with the command line and the
/// environment. A long command line loses its flags and then its start, since the end usually names
/// the files.
fn command_line(mut bytes: &[u8]) -> Option<String> {
    decode::read_array_len(&mut bytes).ok().filter(|count| (4..=7).contains(count))?;
    let mut words = Vec::new();
    for _ in 0..decode::read_array_len(&mut bytes).ok()? {
        if bytes.is_empty() {
            break;
        }
        let mut word = String::new();
        if string(&mut bytes, &mut word).is_none() {
            // An empty word was not a string at all. Any other was truncated, and is the last.
            if word.is_empty() {
                return None;
            }
            bytes = &[];
        }
        words.push(word);
    }
    if !bytes.is_empty() {
        decode::read_array_len(&mut bytes).ok()?;
    }
    let whole = words.join(" ");
    if whole.chars().count() <= ARGS_CHARS {
        return Some(whole);
    }
    words.retain(|word| !word.starts_with('-'));
    let rest = words.join(" ");
    let skipped = rest.chars().count().saturating_sub(ARGS_CHARS);
    Some(String::from_iter("… ".chars().chain(rest.chars().skip(skipped))))
}

fn arguments(call: &CallView) -> String {
    let mut writer = ArgsPrinter { bytes: &call.args, objects: &call.objects, out: String::new() };
    let count = decode::read_array_len(&mut writer.bytes).ok();
    let is_whole = count.and_then(|count| writer.list(count)).is_some();
    let shown: String = writer.out.chars().take(ARGS_CHARS).collect();
    let more = if is_whole && shown.len() == writer.out.len() { "" } else { "…" };
    shown + more
}

/// Turns MessagePack into text. A leader sends only the start of a task's arguments, so this prints
/// as much as it can decode.
struct ArgsPrinter<'a> {
    bytes: &'a [u8],
    objects: &'a [(Handle, String)],
    out: String,
}

impl ArgsPrinter<'_> {
    fn list(&mut self, count: u32) -> Option<()> {
        (0..count).try_for_each(|index| {
            self.out.push_str(if index > 0 { ", " } else { "" });
            self.value()
        })
    }

    fn value(&mut self) -> Option<()> {
        // Each level writes something, so this bounds the depth too.
        let bytes = &mut self.bytes;
        let is_full = self.out.len() > 4 * ARGS_CHARS;
        let text = match Marker::from_u8(*bytes.first().filter(|_| !is_full)?) {
            Marker::Null => decode::read_nil(bytes).ok().map(|()| "null".into()),
            Marker::True | Marker::False => decode::read_bool(bytes).ok().map(|it| it.to_string()),
            Marker::F32 => decode::read_f32(bytes).ok().map(|it| it.to_string()),
            Marker::F64 => decode::read_f64(bytes).ok().map(|it| it.to_string()),
            Marker::FixStr(_) | Marker::Str8 | Marker::Str16 | Marker::Str32 => {
                self.out.push('"');
                string(bytes, &mut self.out).map(|()| "\"".into())
            }
            Marker::FixArray(_) | Marker::Array16 | Marker::Array32 => {
                let count = decode::read_array_len(bytes).ok()?;
                self.out.push('[');
                self.list(count).map(|()| "]".into())
            }
            Marker::FixMap(_) | Marker::Map16 | Marker::Map32 => return self.map(),
            _ => decode::read_int::<i128, _>(bytes).ok().map(|it| it.to_string()),
        };
        self.out.push_str(&text?);
        Some(())
    }

    fn map(&mut self) -> Option<()> {
        let count = decode::read_map_len(&mut self.bytes).ok()?;
        let mut rest = self.bytes;
        let mut key = String::new();
        if count == 1 && string(&mut rest, &mut key).is_some() && key.starts_with('$') {
            let own_entries = std::mem::replace(&mut self.bytes, rest);
            match &*key {
                "$blob" | "$tree" | "$task" => return self.handle(&key[1..]),
                "$int" => return string(&mut self.bytes, &mut self.out),
                "$map" => {
                    return decode::read_map_len(&mut self.bytes)
                        .ok()
                        .and_then(|n| self.entries(n));
                }
                "$some" => {
                    self.out.push_str("Some(");
                    return self.value().map(|()| self.out.push(')'));
                }
                _ => self.bytes = own_entries,
            }
        }
        self.entries(count)
    }

    fn entries(&mut self, count: u32) -> Option<()> {
        self.out.push('{');
        for index in 0..count {
            self.out.push_str(if index > 0 { ", " } else { "" });
            match string(&mut { self.bytes }, &mut String::new()) {
                Some(()) => string(&mut self.bytes, &mut self.out)?,
                None => self.value()?,
            }
            self.out.push_str(": ");
            self.value()?;
        }
        self.out.push('}');
        Some(())
    }

    fn handle(&mut self, kind: &str) -> Option<()> {
        let index: usize = decode::read_int(&mut self.bytes).ok()?;
        match self.objects.get(index).filter(|(_, path)| kind != "task" && !path.is_empty()) {
            Some((_, path)) => self.out.extend(["<", path, ">"]),
            None => self.out.push_str(kind),
        }
        Some(())
    }
}

fn string(bytes: &mut &[u8], out: &mut String) -> Option<()> {
    let len_bytes = decode::read_str_len(bytes).ok()? as usize;
    out.push_str(&String::from_utf8_lossy(&bytes[..len_bytes.min(bytes.len())]));
    *bytes = bytes.get(len_bytes..)?;
    Some(())
}

/// A task's state as one word, which scripts may rely on.
pub fn task_word(task: &TaskView) -> &'static str {
    if is_failed_command(task) { "failed" } else { status_word(task.history.status) }
}

fn status_word(status: TaskStatus) -> &'static str {
    match status {
        TaskStatus::Queued => "queued",
        TaskStatus::Running { .. } => "running",
        TaskStatus::Waiting => "waiting",
        TaskStatus::Succeeded => "succeeded",
        TaskStatus::Reused => "reused",
        TaskStatus::Failed => "failed",
        TaskStatus::Cancelled => "cancelled",
    }
}

/// A job's state as one word. A job counts as running even while its root task only waits.
pub fn job_word(job: &JobView) -> &'static str {
    job.state().word()
}

/// What became of an attempt, as one word.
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

/// Formats a duration, like `0.4ms`, `250ms`, `12.5s`, `3m07s` or `2h05m`.
pub fn time(span: Span) -> String {
    let ms = span.ms();
    let whole_s = span.ms() as u64 / 1000;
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
        label(&CallView { entrypoint: "f".into(), args: args.to_vec().into(), objects: Vec::new() })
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
    fn a_long_command_is_shown_by_the_files_that_it_names() {
        let command = |words: &[&str]| rmp_serde::to_vec(&json!([words, [], null, []])).unwrap();
        assert_eq!(label_of(&command(&["-c", "a.c"])), "f -c a.c");
        let words = [&["cc"][..], &["-DFLAG"; 40], &["src/a.c", "-o", "a.o"]].concat();
        assert_eq!(label_of(&command(&words)), "f … cc src/a.c a.o");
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
