# One graph, and Ninja's own idea of what must run

## The problem

Six bugs had one shape: Kiln ran or ordered less than Ninja. The client and the job each had a graph and each applied dyndep files. Depfiles were in neither.
"Has this output changed?" was asked of bytes, where Ninja asks whether the step ran or touched it.

## Decisions

The rejected options were weighed on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Who reads dyndep files? | The client. Their steps go in the next job. This removed `amend.rs`, steps on demand, and the guest's copy of the reader. | Having the job pass over foreign statements. A skipped statement may declare the module that a planned step needs. |
| Where do depfiles' edges go? | Into the manifest, but only those whose makers are stale. Every user of the graph then has them, and an ordinary edit needs no second survey. | A second table beside the graph, which is how the bug arose. |
| When is a follower due? | When a due step before it has run, and, under `restat`, has changed its output's time. `stale/due.rs` keeps that set, which also decides regeneration. | Touching only empty outputs. A stamp need not be empty. |
| What time is logged? | The time at which the folders were sent, or that of an input which the job made, but never as late as a save that the step did not see. | Correcting the log after the job, which a kill skips. |

## Checked against Ninja's source

Regeneration, `restat`, depfiles' edges, cleaning up after an interruption, the logged time, `builddir`, compaction, and the cleaning tools follow `ninja.cc`, `build.cc`, `graph.cc` and `clean.cc`.
Depfiles are split at the same characters as in `depfile_parser.in.cc`. An output that is a symlink is shown to its step.
Kiln differs on purpose in one place: after an interruption it keeps an untouched output of a step with a depfile, and withdraws it from the log instead.

## The random projects

`crates/cli/tests/cluster/ninja/differential` fails with de893528 at its first seed. On the new code, further seeds found that [a depfile may name a phony output](bugs/depfile-that-names-a-phony.md).
They also showed that a failed step's partial output has a clean build's mode where Ninja's has the old file's. The failing step now removes its output first, so that the two references agree.
Seeds 10 to 82 and 90 to 105 now pass. At seed 83 the real Ninja stops with no message after a `restat` step that precedes a dyndep file. That was not traced.
