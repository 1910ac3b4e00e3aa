//! Shows steps as they end. What they print goes to standard output, as under Ninja.

use std::{
    io::{self, IsTerminal, Write},
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use console::Term;
use kiln_build::{Counts, Event, StepReport};
use kiln_types::JobId;

use super::NinjaArgs;
use crate::output::{Blocking, note, printable};

const CLEAR_LINE: &str = "\r\x1b[K";

pub struct Progress {
    is_verbose: bool,
    is_quiet: bool,
    is_dry_run: bool,
    /// Whether standard output is kept for JSON.
    spares_stdout: bool,
    /// Whether each line of progress replaces the last.
    overwrites: bool,
    has_shown_step: AtomicBool,
    jobs: Mutex<Vec<JobId>>,
}

impl Progress {
    pub fn new(args: &NinjaArgs, spares_stdout: bool) -> Self {
        let is_dumb = std::env::var_os("TERM").is_none_or(|it| it == "dumb");
        Self {
            is_verbose: args.verbose,
            is_quiet: args.quiet,
            is_dry_run: args.dry_run,
            spares_stdout,
            overwrites: io::stderr().is_terminal() && !is_dumb && !args.quiet,
            has_shown_step: false.into(),
            jobs: Mutex::default(),
        }
    }

    pub fn show(&self, event: Event) {
        self.replace_line("");
        match event {
            Event::Step(step) => self.show_step(&step),
            Event::Sending { read_bytes: 0 } => self.replace_line("sending files"),
            Event::Sending { read_bytes } => self
                .replace_line(&format!("sending the image: {}", indicatif::HumanBytes(read_bytes))),
            Event::Submitted(job) => {
                self.jobs.lock().expect("nothing panics with it").push(job);
                self.replace_line(&format!("job {job}"));
            }
            Event::Warning(text) => note(format!("warning: {}", printable(&text))),
        }
    }

    /// The jobs that the build has sent.
    pub fn jobs(&self) -> Vec<JobId> {
        self.jobs.lock().expect("nothing panics with it").clone()
    }

    /// `counts` are those of a build that succeeded.
    pub fn finish(&self, counts: Option<Counts>, tasks_reused: Option<u64>) {
        self.replace_line("");
        let Some(Counts { job, ran, .. }) = counts.filter(|_| !self.is_quiet) else {
            return;
        };
        if !self.has_shown_step.load(Relaxed) {
            // Meson looks for these very words.
            self.print("ninja: no work to do.\n".as_bytes());
        } else if let Some(job) = job {
            let others = match self.jobs().len() {
                0 | 1 => String::new(),
                count => format!(" and {} before it", count - 1),
            };
            let reused = tasks_reused.map(|it| format!(", {it} reused")).unwrap_or_default();
            note(format!("job {job}{others}: {ran} ran{reused}"));
        }
    }

    fn show_step(&self, step: &StepReport) {
        self.has_shown_step.store(true, Relaxed);
        let is_described = !self.is_verbose && !step.description.is_empty();
        let text = if is_described { step.description } else { step.command };
        let line = printable(&format!("[{}/{}] {text}", step.number, step.total));
        let has_more = !step.messages.is_empty() || !step.failure.is_empty() || step.has_console;
        if self.is_verbose || self.is_dry_run {
            self.print(format!("{line}\n").as_bytes());
        } else if self.overwrites && !has_more {
            self.replace_line(&line);
        } else if !self.is_quiet {
            note(line);
        }
        if !step.failure.is_empty() {
            self.print(
                format!("FAILED: {}\n{}\n", step.outputs.join(" "), step.command).as_bytes(),
            );
        }
        self.print(step.messages);
        if !step.messages.is_empty() && !step.messages.ends_with(b"\n") {
            self.print(b"\n");
        }
        for sentence in step.failure {
            note(printable(&format!("{}: {sentence}", step.outputs[0])));
        }
    }

    fn replace_line(&self, text: &str) {
        if self.overwrites {
            let width = usize::from(Term::stderr().size().1).saturating_sub(1);
            let text = console::truncate_str(text.lines().next().unwrap_or_default(), width, "...");
            _ = Blocking(io::stderr()).write_all(format!("{CLEAR_LINE}{text}").as_bytes());
        }
    }

    fn print(&self, bytes: &[u8]) {
        if self.spares_stdout { write(io::stderr(), bytes) } else { write(io::stdout(), bytes) }
    }
}

/// A terminal gets a step's colours and no other control codes. Like Ninja, this gives a file none.
fn write(stream: impl Write + IsTerminal + std::os::fd::AsFd, bytes: &[u8]) {
    let (is_terminal, mut stream) = (stream.is_terminal(), Blocking(stream));
    if !is_terminal && !bytes.contains(&0x1b) {
        _ = stream.write_all(bytes).and_then(|()| stream.flush());
        return;
    }
    let text = String::from_utf8_lossy(bytes);
    let parts = console::AnsiCodeIterator::new(&text).map(|(part, is_code)| match is_code {
        true if is_terminal && part.starts_with("\x1b[") && part.ends_with('m') => part.into(),
        true => String::new(),
        false => printable(&part.replace('\r', "")),
    });
    _ = stream.write_all(String::from_iter(parts).as_bytes()).and_then(|()| stream.flush());
}
