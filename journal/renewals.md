# Which cancels a restart forgets

Since format 11, a restart usually [repeats its cancels](transcripts.md), and renewals are for those that do not.

**Problem.** A parent gave child B the handle of child A, and cancelled A. A user cancelled B, and was acknowledged. The parent's node restarted,
and B ran and published. It was found independently, at b2310fb, four times in four.

Two promises pull apart. A superseded attempt's cancel must not show, so A gets a new id. A client's cancel must last. B's id was a hash of its spec,
A's id is in that, and a cancel was only the outcome of one id. The same design ran a finished B twice, and lost a client's cancel of any task below A.

| Option | Why not, or why |
|---|---|
| Never give new ids | A zombie's timeout would cancel what its replacement wants (promise 2). |
| Hash siblings' first ids, and nothing more | B keeps its id, but also its old handle. It reports that A was cancelled, while the parent joins the new A and gets a result. No run without a restart gives that. It does nothing below A. |
| Renew B unless it ended before the cancel | The usual B never joins A and ends later. It would still run twice. |
| Renew B if it is tainted | Any timer taints, and a grandchild that B does not join can publish what it saw without tainting B. |
| Give the new B the old one's outcome | Names, limits and recomputation would all have to follow an alias. |
| **Renew exactly those that know or may learn, and keep a client's cancel under a first id** | Built. |

The others were weighed by reasoning.

An id now follows from siblings' *first* ids, as it already did in a recomputation, whose special case has gone. A report lists the given tasks that its attempt
waited for, so the ledger knows who has seen a cancel. At a restart it renews the cancelled children, and each sibling that holds such a handle and has either seen a
cancel or not ended. An unfinished one must start afresh, since it could yet join the old handle.

The ledger works out first ids itself, and only below a renewal, so an ordinary spawn costs no hash and no byte. A client's cancel ends the task under every id that it has had,
and a later one is cancelled as it is spawned. That holds even if the task had ended before the cancel: the user asked that it not run.

**Format 7.** A parent that had already renewed children keeps hashing the ids that they had at the upgrade, so no id changes. Format 7 did not record who cancelled a task.
It is taken for a client if the parent's lists lack it. Below a task that has ended, that needs the times of the ends, which tell nothing in a job of over 32,768 tasks.
There, a cancel from before the upgrade is kept only under its own id.

**Tests.** `crates/ledger/src/tests/renewals.rs` and `format7.rs` beside it. `a_job_with_restarts_gives_what_it_gives_with_none` now names children as a node does.
