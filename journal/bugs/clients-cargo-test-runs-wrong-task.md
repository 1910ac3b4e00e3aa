# Under `cargo test`, calling one task ran another of the same name

**Found** independently, at bdb6977.

**How it showed.** `textures::cook` and `sounds::cook`, in two modules of one crate, both ran the same body.

**Cause.** The test host took the first entrypoint with that name.

**Fix.** It refuses the spawn, as `kiln build` refuses such a crate.

**Test.** `a_name_that_two_tasks_have_runs_neither` in `testing/guests/probes/src/rules.rs`. It failed without the fix. The script holds, with its
trigger and without.
