# A recheck destroyed what another target had written

**Found** by independent testing of `kiln ninja`.

**How it showed.** A `play` target put the user's data in a database. The next build seeded that again, with no copy.

**Cause.** An output that another step had changed was not saved.

**Fix.** It is saved and named, like an edited one.

**Test.** cli `what_another_target_has_put_in_an_output_is_saved_before_that_is_made_again`.

**Cost.** A copy of each such output.
