# A pure scheduler, and a leader made of parts

**The problem.** At d42fcdc, a shard's `Leader` was one object whose methods were spread over 15 files. Any of them could change any
of its 23 fields. Callers sent it boxed closures that took `&mut Leader`, so no list said what could happen to it. Scheduling was divided
between the `placement` crate and the leader's `dispatch`, `reuse`, `parents`, `stragglers` and `news`, which also read the clock
directly. An independent reader could not tell where a change to scheduling belonged.

**The choice.** Follow the ledger, which was already a pure state machine.

- `crates/scheduler` has all the rules for what runs where and when. `Scheduler::handle` takes a `SchedulerEvent`, the ledger and the time,
  and appends `Decision`s. It does no I/O and reads no clock.
- `Leader` routes. Sessions, leases, failure detection, admission, cancels, proposals and leadership transfer are each a struct with
  private state, and a method's arguments show which other parts it touches.
- Whatever changes the leader is a variant of `Message` (`shard/leader/message.rs`). A closure remains only for questions, and gets `&Leader`.

| `Leader` | At d42fcdc | Now |
|---|---|---|
| Files with an `impl Leader` | 15 | 5 |
| Fields | 23 | 15 |
| Methods | 87 | 39 |
| Lines in `impl Leader` blocks | 1,197 | 733 |

The later figures include features that were added in between, such as admission control, quarantine and the audit log.

**The messages moved to `protocol`.** It used to import the ledger, so a worker or a client depended on the whole state machine for the sake
of a few types. Now `protocol` defines attempt events and task histories, and the ledger imports them. The cost is that the ledger depends on
`net` through `protocol`, although it calls nothing in it. No encoding changed.

**What it did not solve.**
- `scheduler/tests/scenarios.rs` drives `Scheduler::handle` as a whole, but not its speculation, quarantine, gossip or early assignment. Those are tested
  as parts, or through the shard's tests and the simulation.
- `Leader` and its `Inbox` refer to each other, because background work reports back through the inbox.
- This entry has no timings. The change was made for readability, and was not timed apart from the features around it.

## Newcomers' reads

Five independent readers, new to Kiln, each chose three changes, said from ARCHITECTURE.md where they would go, and followed a spawn, a read and a reuse.
The document was mended after each. **None passed it in full.** Of the 15 changes, 6 were placed rightly, 4 in part, and 5 wrongly. The read passed four times and nearly a fifth.
The reuse passed twice, and the spawn never did.

The spawn is hard to follow because it crosses eight crates, and because the leader and the scheduler call each other only through events and decisions, which a reader must search for.
Its three shortcuts also reorder its steps. Telling the plain order first, with the shortcuts after it, was better than telling the true order.

**So the code was changed, and not only the prose.** Following the spawn showed four causes.

| Cause | Change |
|---|---|
| The leader's four steps for a task were in three files, among its other work. | They are the first four functions of `shard/leader/tasks.rs`. |
| The scheduler's steps were mixed with adoption, speculation and a shortcut. | `scheduler/tasks.rs` has the plain path, in order. The others have files of their own. |
| Where a message crossed a crate, the reader had to search for its handler. | The comment there says "`function` in `file`", and `xtask/tests/architecture.rs` checks that. |
| The document named files but few functions, and told the exceptions along with the rule. | Each step names a function. The exceptions and bounds moved to `docs/`, which took it from 6,100 words to 2,900. |

A child really does go round the leader's loop three times, so the document now says that first. It places a change by what its decision needs to know, and then
lists the routes by which data can get there. Rustdoc's links could not do for the hops, because most lead to a crate that the sender does not depend on.

**A sixth reader, after that change,** placed two changes rightly and one in part, and followed the spawn and the read without doubling back. The reuse needed one search,
for what starts a search for results, and the spawn one that proved needless. They mostly read the named functions in batches, which flatters the result. The change that they misplaced needed to know that
only shard 0 keeps the registry of credentials. The document now says so, and names the hops that they missed.

**A seventh** also placed two changes rightly and one in part, and followed the spawn and the read. They failed the reuse by one search, for how a guest's observations leave
the sandbox. That hop is now named in both the code and the document.

**An eighth** followed all three without doubling back, though with four searches for names that they had just been given. They too placed two changes rightly and one in part,
for want of a map of the store's folders, which has been added since.

**A ninth** followed all three without doubling back, and again placed two changes rightly and one in part: the document did not say that `shares/` holds every job's queue, and never named `placement.rs`. It now does.

**A tenth** did the same: three walks with no doubling back, and one change in the right crate but the wrong file. That row is corrected too.

So these five readers placed 10 of 15 changes in the right file or folder, against 6 of 15 before. The other five were placed in part, and the last three readers followed every walk.
**None placed all three changes exactly.** Nobody new has read the last corrections.
