# Abandoned submits left lookups behind without bound

**Found** independently, at bdb6977.

**How it showed.** A user sent submits with 1,300 unknown handles each, and hung up. A leader grew to 2.8 GB, and stalled for a minute.

**Cause.** Each lookup was a task of its own that outlived its caller, and all of a submit's ran at once.

**Fix.** `Reader::while_awaited` ends the work with its caller. Lookups by handle, the walk in `Store::admit`, reads of archived jobs and
`kiln why`'s explanations all end so now. A submit has 32 lookups under way at once, so one with many more objects takes more round trips,
which was not measured.

**Test.** `a_submits_lookups_end_with_it` in `crates/store/tests/store/links.rs`, which fails without the fix. The script holds: 55 MiB grew
to 58, and another's job took 0.9 s.
