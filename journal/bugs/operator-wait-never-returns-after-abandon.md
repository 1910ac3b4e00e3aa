# After `remove --abandon-data`, `wait` never returned, while `status` said healthy

**Found** independently, at bdb6977.

**How it showed.** `wait` failed with "10 packs are short of copies" for as long as anything referred to them.

**Cause.** A pack with no holder left was short for ever to `wait`, and merely new to `status`.

**Fix.** `wait` passes over such packs, since no machine's loss can harm them. `status` counts them as abandoned, and is degraded until
nothing refers to them.

**Test.** `wait_returns_after_data_is_abandoned` in `crates/cli/tests/cluster/safety.rs`. It failed without the fix. The script and its
control now hold.

**Later.** `kiln storage --abandoned` lists the pins and jobs that need an abandoned pack, and `status` points to it. It reads the whole catalog and every job's
objects, which is too slow for `status` itself. The test is `the_job_whose_data_was_abandoned_is_named_and_no_sound_pin_is`.
