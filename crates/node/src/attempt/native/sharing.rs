//! Decides who may reuse a native command's result. Only a compile's draws from the kernel are seen.
//! So unless its author declares it shared, this also goes by its words, and by where those led.

use kiln_command::{Invocation, Known};
use kiln_native::{Command, Reached};
use kiln_sandbox::Host;
use kiln_types::Spec;

use super::{AttemptHost, NoResult, toolchain};

pub(super) async fn restrict(
    host: &AttemptHost,
    spec: &Spec,
    command: &Command,
    reached: &Reached,
) -> Result<(), NoResult> {
    if Invocation::decode(&spec.args)?.settings.shared && !reached.has_drawn {
        return Ok(());
    }
    let known = Known::command(&command.args).filter(Known::is_repeatable);
    let compile = known.filter(Known::is_compile);
    // A path that no word spells out can get to `/dev` only by a symlink, or by a pattern in `/`.
    let may_have_drawn = reached.symlinks.iter().any(|it| Known::may_lead_to_chance(&it.1))
        || reached.has_listed_root && compile.is_none();
    // A compile is reused without anybody's asking, so it must not hold the date.
    if compile.is_some() && reached.has_sought_time_zone {
        host.taint();
    }
    let is_anybodys = match compile.filter(|_| !may_have_drawn && !reached.has_drawn) {
        Some(compile) => toolchain::is_real(host, command, &compile, reached).await?,
        None => false,
    };
    if !is_anybodys {
        host.keep_private();
        // A build asks for reuse because of a step's words, and not because its user did.
        if !spec.options.cache || reached.has_drawn || may_have_drawn && command.lists_observed {
            host.taint();
        }
    }
    Ok(())
}
