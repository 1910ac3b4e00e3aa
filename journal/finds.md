# Are the finds running dry?

Not yet. Each row is one round of independent testing since f5ca8c1d, on real processes. "Caused" counts the finds that a fix since f5ca8c1d had brought in.

| Code | Part | Found | Fixed | Caused |
|---|---|---|---|---|
| f5ca8c1d | The core, with five recorded loads | 5 | 3 | |
| f5ca8c1d | The clients | 8 | 8 | |
| f5ca8c1d | The operator's tools | 8 | 8 | |
| About 3d95b7eb | The fixes to `kiln ninja` and to replacing files | 4 | 4 | 0 |
| About 3d95b7eb | The fixes to racks, backups and revocation | 9 | 4, and 2 in part; [the rest were taken up later](bugs/rack-rule-stops-a-farm-without-a-word.md) | 5 |
| 299e2f6b | The fixes to Python and timers | 8 | 6, and 2 in part | 2 |
| 6c5badbd | Leases, cancels, fences and places, with two recorded loads | 1 | 1 | 1 |
| 6c5badbd | The store, racks, restores and revocation | 4 | 2, and 1 in part | 1 |
| 6c5badbd | The later fixes to Python, commands, values and late steps | 10 | 3, and 1 in part | 3 |

The simulation found two more that fixes had caused: [an early timer](bugs/replayed-timer-of-another-length-fires-early.md), and a deadlock in [the check for forks](a-disk-of-any-age.md). Both are fixed.
The fixes to [jobs' outcomes](one-outcome.md) and [names](which-job-is-meant.md) brought three new refusals, which are in the known issues or the changelog.

Nobody but their authors has tried the fixes to names, outcomes and deadlines, to private results, to the accounts and eviction, or any fix to the last three rows' finds.

The speed work's authors and CI found four more that changes had caused: a leader with long rounds taken for hung, raised priorities that starved other threads, a struct without fields that was refused, and a late step's search that stopped a build. All are fixed. CI also found [an older fault in restores](bugs/vast-output-is-restored-after-what-does-not-fit.md).

The recorded load ran twice on 6c5badbd with relays, through 58 faults. It found no late start or stop, double acceptance, excess of seats, repeated result or hang. **But its checker still failed both runs.**
The traced cases of `from_accepted` and `names` replay an earlier attempt's clock, and every task that `randomness` named had been retried, so those checks may predate the fixes to clocks and retries. `latest_here` and `ninja` were not looked into. None of that has been ruled out as a wrong answer.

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
