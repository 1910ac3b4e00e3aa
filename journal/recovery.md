# Rejoining with a bad disk

**Problem.** Raft assumes that a disk keeps what it was given. In the first experiments both etcd and
openraft lost an acknowledged write when a replica returned with an empty disk, and openraft also with an
old one: write on A and B, kill A, and start the damaged B beside a stale C. A replica cannot tell that its
disk is old, so every restart must be doubted. Holding each restarted replica back until a leader had caught
it up was safe, but then restarting a majority deadlocked.

## The rule

Whatever a replica promised, a vote or an acknowledgement, it promised to another voter. So before a
restarted replica takes any part in Raft, it asks **every** other voter for its term and the end of its log,
**twice over**. The highest answers are its *floor*. A learner's log is left out.

1. It starts as if it had already voted in the floor's term. So it cannot vote twice in a term, or follow a
   leader that it helped to depose.
2. Until its own fsynced log reaches the floor, it neither campaigns nor votes for a log that ends below it.
3. It answers these questions even while it is asking them. So when all restart at once, all get a floor, the
   one with the longest log is already at its floor, and the others may vote for it.

Nothing is written for this, and it costs two round trips. It is in `crates/consensus/src/recovery.rs`.
"Every voter" means those of the newest membership in any answer, and of any older one that one of those is
still in, unless its own floor keeps it from voting there. openraft's `allow_log_reversion` is on, so that a leader refills a log that has shrunk; the floor is
what makes that safe.

| The disk is | What happens |
|---|---|
| old | The rule. |
| empty | The node says that it has no such replica. That counts as its answer. The leader makes a new replica there under a new id, fills it as a learner, and swaps it in through a joint membership. Messages name the replica that they are for, so the new one never speaks for the old. |
| damaged | As for empty. The files are kept until a leader asks for their place, or has replaced the replica elsewhere. |
| full, or failing fsync | The replica stops without acknowledging, and tries again every 2 s as a restart. Meanwhile it still answers its restarting peers. An fsync that hangs for ever is not noticed. |
| on a node that stays silent | After 45 s the leader replaces it, on a machine with no replica if there is one. If it returns, it erases itself once a leader that a quorum has just confirmed says that it is no member. |

## Assumptions

- **One bad disk in a shard at a time.** A disk counts as bad until its replica has reached its floor or been
  replaced. If most are known to be empty or damaged, the shard refuses and `status` says why. Two *old* disks,
  or an old and an empty one, cannot be noticed and may lose commits.
- A disk goes back in time only while its process is stopped. Restoring a virtual machine's memory is not covered.
- A disk is not older than two replacements of its peers. One that is could form a majority with a replaced
  replica that has not yet erased itself.

## What it costs

- **A replica that restarts while another is away waits for that one.** With three replicas the shard is then
  down, though two are up; plain Raft would carry on. This cannot be avoided by any rule that consults only the
  replicas: the two that are up cannot tell this from the case where the absent one led, and committed with the
  restarted one, whose disk has since gone back.
- So after power loss on all of them, **all** must come back, though one may be empty.
- If the absent one never returns, an operator must `vouch` for the waiting disks. That is the only guess, and a
  person makes it. The window for this is the 45 s before a dead replica is replaced, or for ever on a cluster
  with no spare node.
- With five replicas a restarted one also waits for all four, but the other three carry on and replace the absent
  one. The first experiments guessed that 4 of 5 would do. It would not: a forgotten vote may be known only to
  the candidate that it went to.
- A shard of two survives an old disk but not an empty one, since replacing needs a majority of the two. A shard
  of one has nobody to ask.
- A node may change its address, since it calls its peers when it starts. If several move at once, they
  find each other only through the `contacts` in their configuration. A node that moves *and* loses its replica
  calls nobody, so to a shard with no leader it is absent.

## The model

`cargo test -p kiln-consensus --test model` checks the rule with stateright, on three replicas with any
interleaving of elections, delayed appends, restarts and rollbacks of log, term and vote. It checks that a term
has one leader, that a commit is never lost, and that someone can lead after all restart at once. It is a model of
the rule, not the code, and has no membership changes; the [simulation](simulation.md) runs the code, with those.

| Terms | Entries | Restarts | All at once too | States | Run |
|---|---|---|---|---|---|
| 2 | 1 | 2 | no | 3,074,568 | always |
| 2 | 1 | 1 | yes | 506,440 | always |
| 2 | 1 | 3 | no | 22,927,004 | with `--ignored` |
| 3 | 1 | 2 | no | 32,285,008 | with `--ignored` |
| 2 | 2 | 2 | yes | 92,280,763 | with `--ignored` |

Each part was taken out in turn, and the tests require the checker to catch it.

| Without | The checker finds |
|---|---|
| any floor | a lost commit |
| the floor's term | two leaders in a term, and a lost commit |
| the floor's log | a lost commit |
| asking everyone | a lost commit |
| asking twice | a lost commit |
| answering while asking | no leader after power loss |

A wrong guess: asking twice was meant to cover a leader that counts an old acknowledgement between two of the
answers, and then crashes before its own fsync. With one rollback the checker found no fault in asking once,
because that leader's own floor protects the entry. But the first replica then believes that it has caught up,
with the entry on one disk only, and a later rollback of that disk loses it.
