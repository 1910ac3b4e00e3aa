# Are the finds running dry?

Not yet. Each row is one round of independent testing since f5ca8c1d, on real processes. "Caused" counts the finds that a fix since f5ca8c1d had brought in.

| Code | Part | Found | Fixed | Caused |
|---|---|---|---|---|
| f5ca8c1d | The core, with five recorded loads | 5 | 3 | |
| f5ca8c1d | The clients | 8 | 8 | |
| f5ca8c1d | The operator's tools | 8 | 8 | |
| About 3d95b7eb | The fixes to `kiln ninja` and to replacing files | 4 | 4 | 0 |
| About 3d95b7eb | The fixes to racks, backups and revocation | 9 | 4, and 2 in part | 5 |
| 299e2f6b | The fixes to Python and timers | 8 | 0 | 2 |

The simulation found two more that fixes had caused: [an early timer](bugs/replayed-timer-of-another-length-fires-early.md), and a deadlock in [the check for forks](a-disk-of-any-age.md). Both are fixed.
The fixes to [jobs' outcomes](one-outcome.md) and [names](which-job-is-meant.md) brought three new refusals, which are in the known issues or the changelog.

Nobody but their authors has tried the fixes to names, outcomes and deadlines, to private results, to the accounts and eviction, or any fix to the last three rows' finds.
The recorded load has not run on the fixed code.

## The scripts that were open at f5ca8c1d

Of 106, the 99 whose bugs were worked on were run unchanged on 6c50489d, and 88 held.

| The rest | Why |
|---|---|
| Three in which a script writes a key into a file that Git tracks | **Still broken.** That [cannot be told from an edit](ninja-uploads.md#what-cannot-be-fixed). |
| Seven of `kiln ninja` | Their projects have no Git, so nothing is uploaded. [Adapted copies](ninja-uploads.md) held. |
| One of racks | `plan` refuses its layout. An adapted copy held. |

## Testing on a busy machine

With the load average near 100, a rebuild took four to seven minutes, and most new cluster tests were repeated 5 to 10 times instead of 20.
One run of `a_pause_of_several_holds_loses_nothing` failed because a paused node got SIGHUP, at about the time that the shell which had started the harness exited. Start a harness in the background with `setsid`.
