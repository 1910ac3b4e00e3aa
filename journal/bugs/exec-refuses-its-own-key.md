# `kiln exec` refused its own key

Found by independent testing of `kiln exec`. The same `kiln exec --key K -o .` failed the second time with `key_in_use`.

**Cause.** The table of real times is among a job's arguments, and writing the outputs had changed a folder's time.

**Fix.** Such a job's id begins with a hash of its key. After a refusal the client finds that job, and submits again with its table, so the shard still compares all else. A key with the table's hash in it would have made a second job, and to search the user's jobs would take longer with each one.

**Test.** `a_key_finds_its_job_after_a_change_of_times_but_not_of_bytes`.

**Cost.** Jobs that have had the same key begin with the same digits.
