//! Runs a command on this machine as Ninja does, with the user's environment, limits and terminal.

use std::{
    io,
    process::{ExitStatus, Stdio},
};

use rustix::process::{Pid, kill_process_group};
use tokio::{
    io::AsyncReadExt,
    net::unix::pipe,
    process::{Child, Command},
};

use crate::{Interrupt, Options};

pub const SHELL: &str = "/bin/sh";

/// How a command on this machine ended.
pub enum Exit {
    /// By itself, having printed this.
    Ended(ExitStatus, Vec<u8>),
    /// After the build was interrupted. Whatever its status, its outputs may be half written.
    Interrupted,
}

pub struct Process {
    shell: Child,
    /// Both of its streams, unless it has the terminal.
    pipe: Option<pipe::Receiver>,
}

impl Process {
    pub fn start(
        line: &str,
        folder: &str,
        is_console: bool,
        options: &Options,
    ) -> io::Result<Self> {
        let mut command = Command::new(SHELL);
        command.current_dir(folder).arg("-c");
        if let Some(limit) = options.open_file_limit {
            // Setting it between `fork` and `exec` would copy a large build's page tables each time.
            command.arg(format!("ulimit -Sn {limit}; exec {SHELL} -c \"$1\"")).arg(SHELL);
        }
        command.arg(line);
        if is_console {
            if options.spares_stdout {
                command.stdout(io::stderr());
            }
            return Ok(Self { shell: command.spawn()?, pipe: None });
        }
        let (reader, writer) = io::pipe()?;
        command.stdin(Stdio::null()).stdout(writer.try_clone()?).stderr(writer).process_group(0);
        let pipe = pipe::Receiver::from_owned_fd(reader.into())?;
        Ok(Self { shell: command.spawn()?, pipe: Some(pipe) })
    }

    /// Waits until the shell has ended and nothing holds its pipe. After an interruption it passes
    /// the signal on once, and waits only for the shell, which may take its time to tidy up.
    pub async fn wait(mut self, mut interrupt: Interrupt) -> io::Result<Exit> {
        let signal = tokio::select! {
            biased;
            Ok(signal) = interrupt.wait_for(Option::is_some) => *signal,
            exit = self.run_to_end() => return exit,
        };
        // A console step is in our own group, and has had the signal from the terminal.
        let Some(pipe) = &mut self.pipe else {
            return self.shell.wait().await.map(|_| Exit::Interrupted);
        };
        // The shell has not been reaped, so its id still names its group and no other.
        if let Some((group, signal)) =
            self.shell.id().and_then(|it| Pid::from_raw(it as i32)).zip(signal)
        {
            _ = kill_process_group(group, signal);
        }
        let discard = async {
            _ = tokio::io::copy(pipe, &mut tokio::io::sink()).await;
            std::future::pending().await
        };
        tokio::select! {
            status = self.shell.wait() => status.map(|_| Exit::Interrupted),
            never = discard => never,
        }
    }

    async fn run_to_end(&mut self) -> io::Result<Exit> {
        let mut messages = Vec::new();
        if let Some(pipe) = &mut self.pipe {
            pipe.read_to_end(&mut messages).await?;
        }
        Ok(Exit::Ended(self.shell.wait().await?, messages))
    }
}
