# A click in the list of jobs opened another job

**Found** by independent use of the page in a browser.

**How it showed.** If a job arrived between the press and the release, the neighbouring job opened. A selection in a row was lost in the same way.

**Cause.** [An earlier fix](page-misleads.md) made a refresh change elements in place, and matched rows by position. The pressed row was kept, but got
another job's link and handler.

**Fix.** Rows that can move have a key: jobs, running tasks, nodes, stores, pins and audit records. When their order changes, the others move round a
selected one. Keys alone would still let the pressed row slide from under the pointer, so a refresh also waits while a row that opens something is pressed.

**Tests.** `a_click_opens_the_job_that_was_pressed_though_another_arrives` and `a_selection_stays_with_its_job_while_others_arrive_and_end`, in
`crates/cli/tests/cluster/web.rs`.

**Cost.** A table stands still for as long as one of its rows is held down.

**Still open.** With emulated touch, 9 of 27 taps opened another job. A tap's click comes in a later event than its `pointerup`, so the postponed refresh can run between them. No fix was tried, and there is no test.
