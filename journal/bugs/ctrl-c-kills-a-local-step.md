# Ctrl-C killed a step on this machine before it had tidied up

**Found** by independent testing of `kiln ninja`.

**How it showed.** A script's `finally` did not run, and a program that needed 4 s to save left its file empty.

**Cause.** Kiln sent SIGTERM whatever it had got, and SIGKILL after 2 s.

**Fix.** Like Ninja, it passes SIGINT on, but not to a console step, which has it from the terminal. Then it waits for the step's pipes to close. A first version waited only for the shell, and a job in the background then unpacked over an edit whose copy was gone.
A second waited for as long as such a job lived, since it ignores SIGINT. So the step's group now gets SIGTERM once the shell has ended.

**Tests.** cli `ctrl_c_reaches_a_step_here_once_and_it_may_take_its_time` and `ctrl_c_ends_a_job_that_a_step_here_has_left_in_the_background`.

**Cost.** A step that ignores the signal holds up the build until a second one.

**Still open.** Independent testing of the last version found two more. That SIGTERM also kills a step whose wrapper has ended at once (`testing/known-bugs/other/ctrl-c-kills-a-wrapped-step-as-it-tidies` at 11528eeb), as the old code did.
And Kiln now waits for a job in another process group (`testing/known-bugs/progress/ctrl-c-waits-for-a-job-in-another-group` at 11528eeb), where it used to leave after 2 s.
Ninja waits only for the shell, and signals nothing more. Kiln could too, if it kept a recheck's copies for the next build to judge. That was not tried.
