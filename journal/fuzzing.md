# Coverage-guided fuzzing

**The problem.** The fuzzers damaged sound inputs at random, from fixed seeds. They could not learn, so they seldom got past a
second check.

`cargo fuzz` wants a separate crate, which sees only public items, and nearly all the decoders here are private. So a target
is an ordinary test, and `cargo xtask fuzz` builds that same test with coverage and hands its thread to libFuzzer. That needs
stable Rust and a C++ compiler, and no tool.

Formats change often, which spoils a kept corpus. So each target also makes seeds with today's code, as the old fuzzers did,
and must reach each of its named ends. Targets fill in hashes and checksums, since a user can too, and libFuzzer cannot.
A corpus is one file of hex lines, merged by edges alone and cut at 64 KiB.

Each ran for four minutes on one core of a busy machine.

| Target | Inputs | Edges | Kept | Found |
|---|---|---|---|---|
| `records` | 23,600,000 | 858 | 154 | |
| `packs` | 7,800,000 | 829 | 157 | |
| `segments` | 1,800,000 | 1,598 | 105 | |
| `replica_files` | 4,900,000 | 2,013 | 304 | A log whose index is 2⁶⁴ − 1 made a starting node panic. It now counts as damage. |
| `protocol_wire` | 2,600,000 | 17,264 | 1,894 | |
| `store_wire` | 2,900,000 | 7,998 | 749 | |
| `consensus_wire` | 3,300,000 | 8,662 | 754 | |
| `kv_wire` | 2,600,000 | 4,610 | 337 | |
| `modules` | 119,000 | 52,456 | 372 | |

`modules` is slow, since whatever passes inspection is compiled and run, and four minutes is little for it. That was its
second run. The wire targets stop at the decoder: they run no handler. A
snapshot's state is checked as bytes, and not decoded as a ledger.
