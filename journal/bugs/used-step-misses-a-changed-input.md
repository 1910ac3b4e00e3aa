# A step missed an input that a local step had changed

**Found** by independent testing of builds. [An earlier fix](save-during-deploy-deploys-again.md) caused it.

**How it showed.** One console step rewrote an undeclared input of `app`, and another packed `app`. The build exited 0 with both stale, as Ninja's does.

**Cause.** Both steps were chosen by one survey, so `app` counted as used before its input changed.

**Fix.** A survey starts only one console step. One that nothing follows also waits for the other steps on this machine.

**Test.** cli `a_console_step_waits_for_what_another_step_here_has_made_stale`.

**Cost.** One more survey for each console step.

**Still open.** Other local steps run side by side, and so can still miss such a change for one build.
