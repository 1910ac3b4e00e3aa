# `kiln exec --key` refuses an earlier release's job

**Found** by independent testing of upgrades.

**How it showed.** After an upgrade from format 10, the same `kiln exec --key` of `cat` failed with `key_in_use`.

**Cause.** A shard compares the hashes of two specs. The new client gives the same words another spec: reuse is off, and there are tables of modes and times.
From format 11 that script holds, and only a plain `mv` with `-o` has another spec.

## Still open

A script in `testing/known-bugs/upgrade` showed it at a5f5ea1a. These were weighed, and neither was built:

- The client could submit format 10's spec after a refusal. But that job saw made-up modes and times, and its result does not say what it did to links and scratch files. Writing it back would bring back bugs that lost files.
- It could run the command under a key of its own, but a key promises one job.
