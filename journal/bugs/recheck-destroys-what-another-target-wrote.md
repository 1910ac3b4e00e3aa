# A recheck destroyed what another target had written

**Found** by independent testing of `kiln ninja`.

**How it showed.** A `play` target put the user's data in a database. The next build seeded that again, with no copy.

**Cause.** An output that another step had changed was not saved.

**Fix.** At first it was saved and named, like an edited one. Now [it stays](install-ships-the-unsigned-program.md) until its step is stale.

**Test.** cli `what_a_later_target_has_put_in_an_output_stays_until_that_is_stale`.

**Cost.** A copy of each such output that a recheck replaces.
