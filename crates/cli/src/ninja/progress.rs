//! Shows steps as they end. What they print goes to standard output, as under Ninja.

use std::{
    borrow::Cow,
    cell::RefCell,
    io::{self, IsTerminal, Write},
};

use console::Term;
use kiln_build::{Counts, Event, StepReport};

use super::NinjaArgs;
use crate::output::{Blocking, printable};

const CLEAR_LINE: &str = "\r\x1b[K";
const ESCAPE: u8 = 0x1b;

#[derive(Clone, Copy)]
enum Stream {
    Out,
    Error,
}

pub struct Progress<'a> {
    args: &'a NinjaArgs,
    /// Where steps' messages go. With `--json`, standard output is kept for that.
    messages: Stream,
    is_terminal: bool,
    keeps_colours: bool,
    /// Whether each line of progress replaces the last.
    overwrites: bool,
    /// While a step has the terminal, all else that is to be shown waits here.
    held: RefCell<Option<Vec<Held>>>,
}

type Held = (Stream, Vec<u8>);

impl<'a> Progress<'a> {
    pub fn new(args: &'a NinjaArgs, spares_stdout: bool) -> Self {
        let is_dumb = std::env::var_os("TERM").is_none_or(|it| it == "dumb");
        let is_forced = std::env::var_os("CLICOLOR_FORCE").is_some_and(|it| it != "0");
        let (messages, is_terminal) = match spares_stdout {
            true => (Stream::Error, io::stderr().is_terminal()),
            false => (Stream::Out, io::stdout().is_terminal()),
        };
        Self {
            args,
            messages,
            is_terminal,
            keeps_colours: is_terminal && !is_dumb || is_forced,
            overwrites: io::stderr().is_terminal() && !is_dumb && !args.quiet,
            held: RefCell::default(),
        }
    }

    pub fn show(&self, event: Event) {
        let explains_all = self.args.debug.iter().any(|it| it == "explain");
        match event {
            Event::ConsoleTaken(step) => {
                self.show_title(&step, true);
                self.held.replace(Some(Vec::new()));
            }
            Event::Step(step) => self.show_step(&step),
            Event::Stale { step, reason } if explains_all => {
                self.note(&format!("{step} is stale: {reason}"))
            }
            Event::RunsHere { step, reason } if explains_all || self.args.explain => {
                self.note(&format!("{step} runs here: {reason}"));
            }
            Event::Stale { .. } | Event::RunsHere { .. } => {}
            Event::Sending { read_bytes: 0 } => self.replace_line("sending files"),
            Event::Sending { read_bytes } => self
                .replace_line(&format!("sending the image: {}", indicatif::HumanBytes(read_bytes))),
            Event::Submitted(job) => self.replace_line(&format!("job {job}")),
            Event::Advice(text) => text.lines().for_each(|it| self.note(it)),
            Event::Warning(text) => self.note(&format!("warning: {text}")),
        }
    }

    pub fn finish(&self, counts: Counts, has_succeeded: bool) {
        self.release_console();
        self.replace_line("");
        // A step that Kiln does not know for a compile may still have run this machine's compiler.
        let left_image = self.args.image.is_some() && counts.ran_here > 0 && !self.args.dry_run;
        if has_succeeded && counts.ended() == 0 && !self.args.quiet {
            // Meson looks for these very words.
            self.write(self.messages, b"ninja: no work to do.\n");
        } else if left_image || !self.args.quiet && (counts.job.is_some() || counts.fell_back > 0) {
            self.note(&self.summary(counts));
        }
    }

    fn summary(&self, counts: Counts) -> String {
        let Counts { ran_here, ran_on_farm, reused_on_farm, fell_back, .. } = counts;
        let job = counts.job.map(|it| format!("job {it}: ")).unwrap_or_default();
        let place = if self.args.image.is_some() { "here outside the image" } else { "here" };
        let advice = if fell_back > 0 && !self.args.explain { " (--explain says why)" } else { "" };
        format!(
            "{job}{} ran, {reused_on_farm} reused; {ran_here} ran {place}, {fell_back} fell back{advice}",
            ran_here + ran_on_farm
        )
    }

    fn show_step(&self, step: &StepReport) {
        if step.has_console && !self.args.dry_run {
            self.release_console();
        } else {
            self.show_title(step, !step.messages.is_empty() || step.failure.is_some());
        }
        if step.failure.is_some() {
            self.replace_line("");
            let heading = format!("FAILED: {}\n{}\n", step.outputs.join(" "), step.command);
            self.write(self.messages, heading.as_bytes());
        }
        let messages = match self.keeps_colours {
            _ if step.is_remote && self.is_terminal => harmless(step.messages, self.keeps_colours),
            true => step.messages.into(),
            false => without_escapes(step.messages),
        };
        self.write(self.messages, &messages);
        if !messages.is_empty() && !messages.ends_with(b"\n") {
            self.write(self.messages, b"\n");
        }
        if let Some(reason) = step.failure {
            self.note(&format!("{}: {reason}", step.outputs[0]));
        }
    }

    /// A title that something will follow has to stay on the screen.
    fn show_title(&self, step: &StepReport, is_followed: bool) {
        let is_described = !self.args.verbose && !step.description.is_empty();
        let text = if is_described { step.description } else { step.command };
        let line = printable(&format!("[{}/{}] {text}", step.number, step.total));
        if self.args.verbose || self.args.dry_run {
            self.replace_line("");
            self.write(self.messages, format!("{line}\n").as_bytes());
        } else if self.overwrites && !is_followed {
            self.replace_line(&line);
        } else if !self.args.quiet {
            self.note(&line);
        }
    }

    fn release_console(&self) {
        for (stream, bytes) in self.held.take().into_iter().flatten() {
            self.write(stream, &bytes);
        }
    }

    fn note(&self, text: &str) {
        self.replace_line("");
        self.write(Stream::Error, (printable(text) + "\n").as_bytes());
    }

    fn replace_line(&self, text: &str) {
        if self.overwrites && self.held.borrow().is_none() {
            let width = usize::from(Term::stderr().size().1).saturating_sub(1);
            let text = console::truncate_str(text.lines().next().unwrap_or_default(), width, "...");
            self.write(Stream::Error, format!("{CLEAR_LINE}{text}").as_bytes());
        }
    }

    fn write(&self, stream: Stream, bytes: &[u8]) {
        match (&mut *self.held.borrow_mut(), stream) {
            (Some(held), _) => held.push((stream, bytes.into())),
            (None, Stream::Error) => _ = Blocking(io::stderr()).write_all(bytes),
            (None, Stream::Out) => {
                let mut out = Blocking(io::stdout());
                _ = out.write_all(bytes).and_then(|()| out.flush());
            }
        }
    }
}

/// What Ninja gives a file or a pipe: no `ESC`, and no `ESC [` sequence up to its closing letter.
fn without_escapes(bytes: &[u8]) -> Cow<'_, [u8]> {
    let mut parts = bytes.split(|&it| it == ESCAPE);
    let mut plain = Cow::from(parts.next().unwrap_or_default());
    for part in parts {
        let code_bytes = match part {
            [b'[', ..] => {
                part.iter().position(u8::is_ascii_alphabetic).map_or(part.len(), |it| it + 1)
            }
            _ => 0,
        };
        plain.to_mut().extend(&part[code_bytes..]);
    }
    plain
}

/// Text from another machine may set a terminal's colours, and give it no other order.
fn harmless(bytes: &[u8], keeps_colours: bool) -> Cow<'_, [u8]> {
    let text = String::from_utf8_lossy(bytes);
    let parts = console::AnsiCodeIterator::new(&text).map(|(part, is_code)| match is_code {
        true if keeps_colours && part.starts_with("\x1b[") && part.ends_with('m') => part.into(),
        true => String::new(),
        false => printable(&part.replace('\r', "")),
    });
    String::from_iter(parts).into_bytes().into()
}
