# Ctrl-C killed a step on this machine before it had tidied up

**Found** by independent testing of `kiln ninja`.

**How it showed.** A script's `finally` did not run, and a program that needed 4 s to save left its file empty.

**Cause.** Kiln sent SIGTERM whatever it had got, and SIGKILL after 2 s.

**Fix.** Like Ninja, it passes SIGINT on, but not to a console step, which has it from the terminal. Then it waits for the step's pipes to close. A first version waited only for the shell, and a job in the background then unpacked over an edit whose copy was gone.

**Test.** cli `ctrl_c_reaches_a_step_here_once_and_it_may_take_its_time`.

**Cost.** A step that ignores the signal holds up the build until a second one. So does a job in the background, which is [still open](../../testing/known-bugs/progress/ctrl-c-waits-for-a-background-job). Sending it SIGTERM once the shell has ended was not tried.
