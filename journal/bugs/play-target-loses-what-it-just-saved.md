# `kiln ninja play` undid what its own console step had saved

**Found** by independent testing of builds. It is at de893528 too.

**How it showed.** A console step wrote to a database that the build had made. Kiln made the database again.

**Cause.** A step on this machine was recorded as having left only its declared outputs, so its change looked like an edited output.

**Fix.** `remember_reworked` adds the files of earlier steps that changed while it ran. It does so after a failure too, since a program that crashes has saved its files all the same.

**Tests.** cli `what_a_later_target_has_put_in_an_output_stays_until_that_is_stale` and `what_a_program_saved_stays_even_if_it_failed_or_was_sent_back`.

**Cost.** An output that the user edits while such a step runs is kept, as under Ninja.
