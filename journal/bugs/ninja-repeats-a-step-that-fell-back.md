# A step that looked for something unsent runs in every build

**Found** independently, at f6924c37.

**How it showed.** Build `a` with `cat ../.env >a; echo x >>count`, and from it `c` with `cat a >c; echo x >>count2`. Three builds with no edit each had a `ran` of 2, and each count had three lines.

Ordinary steps do it too: any `python3` where that is a shim of pyenv, `mimetypes.init()` (for `/etc/mime.types`) and `uuid.uuid1()` (for `/var/lib`, which the warning then advises to send whole).

**Cause.** `crates/build/src/job/accept.rs` marks such a step as `unfathomed`, since nothing saw what it read here. That is safe, and each build warns.
But [the manual](../../docs/ninja.md#where-steps-run) says that a step here is stale only if its declared files change.

**Fix.** It [depends on what it read and missed on the cluster](../ninja-unsent.md#when-it-runs-again). The test is `a_step_that_ran_here_for_want_of_a_file_runs_again_only_if_what_it_reads_changes`.
