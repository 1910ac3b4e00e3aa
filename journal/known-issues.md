# Making the known issues the open bugs

**The problem.** At de893528 the list, the tests and the journal's "Still open" sections disagreed. The list lacked three bugs that had tests, called one tested whose test had gone, and put up to six bugs in one entry.
Fifteen tests and three scripts showed open bugs. One of those unlisted, which its test took for a loud failure, was [a silent wrong answer](bugs/renamed-working-folder-is-empty.md).

The list now has one bug to an entry, and each links to its test or says why it has none.

## Tests that are expected to fail

Each expects its own message, so that a fault in its set-up fails CI. Several of the first tries did not show their bugs, which taught more than the journal had said.

| Bug | The first try | What it takes |
|---|---|---|
| Two steps that list a folder are misordered | Just those two. All 60 orders were right. | A third step, whose files change what both of them list |
| The first burst of a flood holds up a small job | A job with no child, beside spawns of 15 kB. It was prompt. | A job that spawns, beside spawns of 1.5 kB. The two were changed together. |
| A cancel waits for an election | It failed as expected, but also failed with no election, since its client knew no leader. | A client that has found the leader first |

The last was found by running four of the shard's tests without their triggers. The other three then held.

## Scripts

The 36 scripts of fixed bugs each had a copy of a cluster, and seven had a client for the wire protocol and BLAKE3 too.

| Option | Why not, or why |
|---|---|
| Delete those whose bugs have ordinary tests | Most of those tests run on simulated time. The scripts cut real links, and a few are their bugs' only tests. |
| Make them cluster tests | They take about 50 minutes one after another. |
| One cluster class for all | Their nodes differ in slots, threads and how links are cut, so it would change their workloads. |
| **One module for each kind of cluster** | Chosen. About 7,800 lines became about 3,200, although they are now formatted and linted. |

All 36 hold at f6924c37, and so do their controls. Seven whose bugs b2310fb has were run on that too, and each still shows its bug. Their thresholds and workloads were compared independently.

Two proved nothing at first. In `users-tiny-records-beat-quota` the port had given all the packs one key, and so one id. The control of `stale-claim-stops-a-shard` never got its third node to lead in twelve restarts, so it now goes on to kill leaders.

`run.py` used to pass unless every script proved nothing, and took any exit with 1 and no traceback for a bug that had shown. Now a script must print its verdict, and one that has none fails the run.

## The scripts of hangs

About 25 scripts from independent testing were then added as they were, until their bugs are fixed. Several must win a race to set their bug up, and none prints a verdict line.
So one that proves nothing would fail CI for no fault of Kiln's. The run now fails if over a third do. With `--fixed` it still fails for any.
