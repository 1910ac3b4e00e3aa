# A build beside a running console step left an output stale

**Found** by independent testing of `kiln ninja`.

**How it showed.** A second build packed an asset while a game ran. After the edit was taken back, Kiln had no work.

**Cause.** The first build took the new output for the game's work, which excuses a change.

**Fix.** A step whose entry in Ninja's log dates from after the console step began is left out of that. It is then rechecked, as after plain Ninja.

**Test.** cli `a_build_beside_a_running_program_is_not_taken_for_its_work`.
