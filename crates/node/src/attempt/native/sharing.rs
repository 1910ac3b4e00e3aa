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
    let settings = Invocation::decode(&spec.args)?.settings;
    if settings.shared && !reached.has_drawn {
        return Ok(());
    }
    let known = Known::command(&command.args).filter(Known::is_repeatable);
    let is_compile = known.as_ref().is_some_and(Known::is_compile);
    // A path that no word spells out can get to `/dev` only by a symlink, or by a pattern in `/`.
    let may_have_drawn = reached.symlinks.iter().any(|it| Known::may_lead_to_chance(&it.1))
        || reached.has_listed_root && !is_compile;
    // A compile is reused without anybody's asking, so it must not hold the date.
    if (is_compile || settings.unasked) && reached.has_sought_time_zone {
        host.taint();
    }
    let is_judged = (is_compile || settings.unasked) && !may_have_drawn && !reached.has_drawn;
    let is_steady = match known.filter(|_| is_judged) {
        Some(known) => toolchain::is_real(host, command, &known, reached).await?,
        None => false,
    };
    if !(is_steady && is_compile) {
        host.keep_private();
    }
    // A build asks for reuse because of a step's words, and not because its user did.
    let is_asked =
        spec.options.cache && !settings.unasked && !(may_have_drawn && command.lists_observed);
    if !is_steady && (!is_asked || reached.has_drawn) {
        host.taint();
    }
    Ok(())
}
