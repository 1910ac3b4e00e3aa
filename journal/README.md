# The journal

Each entry is one design decision: the problem, the options and their figures, the choice, and what went wrong.
Entries say what was measured at the time. For today's figures, read [performance](../docs/performance.md). Older entries also use older names for things.

The commits between d42fcdc and dcd59c5 were lost, 7aa9a23 and 1ca3d52 among them, and their work survives as dcd59c5. A hash from that span still tells
which runs shared their code, but it cannot be checked out. Nor can the designs that were built there and then removed.

| Keeping the promises | |
|---|---|
| [ledger](ledger.md) | How spawns, results and cancels are settled, and what finished jobs keep |
| [leases](leases.md) | Sessions and leases, and when a cancel may be acknowledged |
| [control-connection](control-connection.md) | Why stops, leases and votes have connections of their own |
| [fair-shares](fair-shares.md) | Keeping large payloads out of the log, and what a second review of isolation found |
| [consensus](consensus.md) | Which Raft, and which log |
| [recovery](recovery.md) | How a replica comes back with an old or empty disk |
| [membership](membership.md) | Changing, forcing and moving replicas, without undoing and with generations |
| [modelling-changes](modelling-changes.md) | A model of those rules, and the seven losses that it found in their draft |
| [sparing](sparing.md) | Restarting beside a member that cannot help |
| [simulating-changes](simulating-changes.md) | Aimed faults at changes of members, and which old losses they find again |
| [event-history](event-history.md) | A restart replays the log's events, and anything else is a new try. It replaces the next five. |
| [checking-tries](checking-tries.md) | How the simulation and the fault harness check replays and new tries |
| [renewals](renewals.md) | Keeping a client's cancel, and finished siblings, through a parent's restart |
| [transcripts](transcripts.md) | Showing a restarted parent what its earlier attempts saw |
| [equal-calls](equal-calls.md) | Equal calls and the clock, for a parent that is not shown all that it saw before |
| [lookalikes](lookalikes.md) | Holding back a call that may be a cancelled step with other arguments |
| [true-clock](true-clock.md) | A restarted parent's clock is never behind, and its cancels stand |
| [fresh-starts](fresh-starts.md) | Restarting an ancestor when lost data cannot be made again |
| [ledger-room](ledger-room.md) | What a job does when the ledger's disk is short, and the simpler rules that lost |
| [blame](blame.md) | When a task is said to kill nodes |
| [failover](failover.md) | Telling a machine that is cut off from a process that stalls |
| [restarts](restarts.md) | How long a replica with a large ledger takes to restart |
| [simulation](simulation.md) | Testing on simulated time, and what that found |
| [faults](faults.md) | Testing real processes under faults, and what that found |
| [fuzzing](fuzzing.md) | Coverage-guided fuzzing from ordinary tests |
| [audit](audit.md) | Each independent check of the promises, with its counts and its failures |
| [known-issues](known-issues.md) | Making the known issues the open bugs |
| [final-check](final-check.md) | The check of d39fd43a |
| [checks](checks.md) | Making the whole suite short and steady |
| [same-verdict](same-verdict.md) | Six tests that came and went, and why weights did not hold across shards |
| [relays](relays.md) | Reaching replicas through other nodes, so that a failover needs no handshakes |
| [relays-tested](relays-tested.md) | An independent attempt on relays and on the rule for restarts |
| [resting-sessions](resting-sessions.md) | Why an idle node does not renew with every leader each second, and the roster by pages |
| [silence](silence.md) | Why silence alone loses no node of a large farm |
| [slow-leaders](slow-leaders.md) | Why a slow leader of 6,000 nodes lost its leases |
| [starting-a-farm](starting-a-farm.md) | How thousands of nodes join at once without all dialling the replicas |
| [tests-reviewed](tests-reviewed.md) | Which changed checks an independent reader found weaker |
| [last-designs-tested](last-designs-tested.md) | What `kiln ninja` sends, names, restores and a farm's start, tested independently |
| [scripts-and-tests](scripts-and-tests.md) | The Rust test that replaced each script of a fixed bug |
| [ci-failures](ci-failures.md) | Which tests that failed by timing showed a race, and which only a starved machine |
| [races-in-a-guest](races-in-a-guest.md) | A guest meets the ends that it waits for one at a time |
| [timers-are-times](timers-are-times.md) | A timer is a time on the shard's clock, and the ledger holds one alarm |
| [a-disk-of-any-age](a-disk-of-any-age.md) | A disk of any age |
| [led-time](led-time.md) | Leaving outages out of deadlines |
| [one-rule-for-durability](one-rule-for-durability.md) | One rule says what is durable |
| [busy-farm](busy-farm.md) | A busy farm |
| [commit-gap](commit-gap.md) | A busy shard's long tasks share their commits |
| [cost-of-a-busy-task](cost-of-a-busy-task.md) | What a task costs on a busy farm, and what was removed |
| [lasting-sessions](lasting-sessions.md) | Sessions that outlast a late leader and a relay |
| [late-leaders](late-leaders.md) | A late leader keeps its leases |
| [leaders-by-trial](leaders-by-trial.md) | One trial for leaders, and matching shards to machines |
| [places](places.md) | A leader assigns a task only to a place that its node has promised |
| [shard-0-off-the-path](shard-0-off-the-path.md) | Keeping shard 0 off other shards' tasks' paths |

| Data | |
|---|---|
| [object-format](object-format.md) | Chunks, Merkle nodes and packs |
| [spreading](spreading.md) | Where packs go, and how a hot chunk reaches many nodes |
| [racks](racks.md) | Racks, and few groups of copies |
| [no-majority-in-one-rack](no-majority-in-one-rack.md) | No rack has a majority of a shard's voters: the model, what it costs, and what is left |
| [two-racks](two-racks.md) | What that replaced: commits that waited for the smaller of two racks |
| [keepers](keepers.md) | One rule for which nodes keep copies |
| [limits-of-revocation](limits-of-revocation.md) | Which access can outlive its end, and why |
| [pools-need-the-authority](pools-need-the-authority.md) | Who may make a pool |
| [compression](compression.md) | Compressing chunks on their holders' disks |
| [repair-pace](repair-pace.md) | Pacing repair by each node's link |
| [lost-results](lost-results.md) | When a lost result is computed again |
| [repeated-runs](repeated-runs.md) | What a run that changes nothing keeps |
| [studio-data](studio-data.md) | A studio's data: limits and first figures |
| [pools](pools.md) | Transient nodes and pools |
| [collector](collector.md) | A pure planner of collection, in bounded memory |
| [simulating-the-store](simulating-the-store.md) | The store and the catalog on simulated time, and which old losses that finds |
| [locality](locality.md) | Running tasks near their inputs, waiting for the right node, and a cache that outlives a restart |
| [folders](folders.md) | Putting and fetching folders that change a little |
| [output-switch](output-switch.md) | Changing outputs at once without moving their folder |
| [stand-ins](stand-ins.md) | Outputs that change all at once |
| [formats](formats.md) | Opening what earlier releases stored |
| [frozen-rules](frozen-rules.md) | Freezing formats 8 to 12, and upgrading with every node stopped |
| [carrying](carrying.md) | Clusters in formats 2 and 4 |
| [excerpts](excerpts.md) | Small reads from large blobs |
| [read-ahead](read-ahead.md) | Fetching what a task will read, when it has not said |
| [read-around](read-around.md) | Why a cold build over a source tree was slow, and fetching a missed file's neighbours |
| [collection](collection.md) | Collection, full disks, repair and scrub |
| [compaction](compaction.md) | Pruning packs that are in use, why that loses nothing, and who pays for a shared pack |
| [transport](transport.md) | Connections, and keeping control apart from bulk |
| [replacing-a-users-file](replacing-a-users-file.md) | One rule for replacing a user's file |
| [restore](restore.md) | A restore brings back all that it can |
| [what-a-handle-cannot-say](what-a-handle-cannot-say.md) | Wrong results that no change to Kiln can tell from right ones |
| [what-a-job-keeps](what-a-job-keeps.md) | What a finished job keeps |

| Running tasks | |
|---|---|
| [ninjas-rules-only](ninjas-rules-only.md) | Why `kiln ninja` runs only what Ninja would, in one loop, and when a step stays here |
| [allow-list](allow-list.md) | Which files a build sends, and why it has no detectors of secrets |
| [accepting-results](accepting-results.md) | The one rule by which a step's result is used, and what the sandbox cannot see |
| [exec-is-a-download](exec-is-a-download.md) | Why `kiln exec -o` no longer moves or removes files |
| [scratch-folders](scratch-folders.md) | Not removing a file that a command may have moved to its `/tmp` |
| [one-writer](one-writer.md) | Writing a result only over what its command found |
| [ninja-graph](ninja-graph.md) | One owner for a build's graph |
| [ninja-rechecks](ninja-rechecks.md) | Running a step that Ninja would not, at no cost to the user |
| [ninja-seen](ninja-seen.md) | Steps that want the network, or keep a path of the sandbox |
| [ninja-secrets](ninja-secrets.md) | Which files a build withholds |
| [ninja-sources](ninja-sources.md) | Which files `kiln ninja` takes for sources, and how `config.h` is accounted for |
| [file-modes](file-modes.md) | Showing and returning whole modes |
| [overlay-and-linux](overlay-and-linux.md) | Renames, mappings and links that behave as Linux's do |
| [sandbox](sandbox.md) | Starting, preempting and compiling guests |
| [wasi](wasi.md) | One file system for existing programs and for Rust tasks, and the compilers for it |
| [native-commands](native-commands.md) | Wiring native commands into nodes, with one result for both kinds |
| [native-proc](native-proc.md) | What a command sees in /proc |
| [native-cold](native-cold.md) | A node's first compile |
| [native-costs](native-costs.md) | Where a native command's time goes |
| [hard-links](hard-links.md) | Hard links, although trees have none |
| [ninja-reader](ninja-reader.md) | Reading Ninja files, and how that was compared with Ninja |
| [step-views](step-views.md) | What each step of a build sees |
| [ninja-folders](ninja-folders.md) | Which folders a build sends |
| [ninja-staleness](ninja-staleness.md) | Deciding here what is stale |
| [ninja-unsent](ninja-unsent.md) | Steps that lack what was not sent |
| [distant-clients](distant-clients.md) | A client that is 80 ms away |
| [ninja-start-order](ninja-start-order.md) | Which of a build's steps starts first |
| [ninja-times](ninja-times.md) | Steps that compare files' times |
| [ninja-turns](ninja-turns.md) | Trusting what Ninja has built |
| [ninja-on-a-farm](ninja-on-a-farm.md) | `kiln ninja` on a farm |
| [file-times](file-times.md) | One rule for files' times |
| [randomness](randomness.md) | Seeding a cached task from its inputs |
| [values](values.md) | One rule for arguments and results |
| [value-equality](value-equality.md) | A value that Serde chooses for must equal its copy |
| [native-tools](native-tools.md) | A kernel sandbox for native Linux tools |
| [images](images.md) | Capturing and importing root file systems |
| [compiling](compiling.md) | Parsing untrusted modules apart, and compiling a tool once for a farm |
| [backtraces](backtraces.md) | Files and lines from untrusted debug information |
| [native-speed](native-speed.md) | 4 GiB with bounded cancel, NaNs, and what did not make clang faster |
| [reuse](reuse.md) | Reusing results, fair share and stragglers |
| [result-store](result-store.md) | Keeping a week of results outside the log, and explaining misses |
| [observation](observation.md) | Reusing a result when all that its task observed is the same |
| [host-calls](host-calls.md) | What a compile's thousands of lookups and reads cost |
| [spawning](spawning.md) | Why a parent does not wait for its spawns |
| [memory](memory.md) | Enforcing a node's memory, and parents that start again with other children |
| [order](order.md) | Which of a job's tasks starts first |
| [hints](hints.md) | Finding a task in an earlier job after an edit or a new flag, and ranking by the longest path |
| [scheduler](scheduler.md) | Why the scheduler is a pure state machine, and the leader a set of parts |
| [leaders](leaders.md) | Slow nodes, and where leaders are |
| [large-cancels](large-cancels.md) | Why a large job is cancelled, and adopted by a new leader, in steps |
| [sick-nodes](sick-nodes.md) | Crash loops, half-connected nodes, late hellos, and users who frame a node |
| [one-job](one-job.md) | One build is one job, which its client feeds |
| [tools-allow-list](tools-allow-list.md) | Sending only the tools that a build needs |
| [sharing](sharing.md) | Sharing compiles between checkouts at different paths |
| [ninja-undeclared-reads](ninja-undeclared-reads.md) | Why the farm replays a local step, and no made file is uploaded |
| [ninja-surroundings](ninja-surroundings.md) | What a step on the farm can learn of its surroundings |
| [ninja-against-ninja](ninja-against-ninja.md) | Testing `kiln ninja` against Ninja, and the scripts that were retired |
| [ninja-tested](ninja-tested.md) | An independent attempt on `kiln ninja` |
| [python-native](python-native.md) | Native Python tasks: batches, images, placeholders and the figures against Ray |
| [python-tested](python-tested.md) | What an independent test of Python tasks tried, and the wrong values that it found |
| [python-wrong-answers](python-wrong-answers.md) | The rules for skipped statements, data files, a batch's items and dataclasses |
| [python-speed](python-speed.md) | Why a tiny Python task was slower on a quiet machine, and where the cook spends its time |
| [ninja-exemptions](ninja-exemptions.md) | The exemptions from accepting a result |
| [ninja-uploads](ninja-uploads.md) | One rule for what `kiln ninja` uploads |
| [python-images](python-images.md) | What names a Python image, and where its libraries go |
| [python-items](python-items.md) | Keeping the items of a Python batch apart |
| [python-misses](python-misses.md) | Telling "not sent" from "absent" in Python tasks |
| [python-on-wasm32](python-on-wasm32.md) | Giving an async Python task Linux's answers |

| Speed | |
|---|---|
| [replay](replay.md) | The benchmark that replays a build |
| [baseline](baseline.md) | The first version's figures |
| [figures](figures.md) | Every run since d42fcdc |
| [figures-at-d42fcdc](figures-at-d42fcdc.md) | The figures at that commit, with Ray's and the baseline's |
| [earlier-figures](earlier-figures.md) | Runs that later ones have replaced, and a slowdown that was not real |
| [box](box.md) | 8 nodes on one machine |
| [thousand](thousand.md) | 1,000 nodes, and 10,000 on paper |
| [format-9-timings](format-9-timings.md) | `kiln ninja`, native commands and the main job, timed in turn |
| [crowding](crowding.md) | Handing back and moving attempts that wait for a slot |
| [first-wave](first-wave.md) | Pacing and limiting a release's first wave, which gained nothing |
| [express](express.md) | Why small jobs' data has threads and connections of its own |
| [similar-tasks](similar-tasks.md) | Sharing running tasks between builds of nearly equal snapshots |
| [offers](offers.md) | Offering each free slot to one shard at a time |
| [resting](resting.md) | Idle sessions rest |
| [spawn-credit](spawn-credit.md) | Credit for spawns |
| [format-10-at-scale](format-10-at-scale.md) | Format 10 on 1,000 nodes and 25 machines |
| [final-at-scale](final-at-scale.md) | The final code on 1,000 and 6,000 nodes |
| [final-scale](final-scale.md) | Format 13 on 1,020 and 6,000 nodes, measured independently |
| [figures-at-658f6ddc](figures-at-658f6ddc.md) | The main job, small tasks and data, in turn with a5f5ea1a |
| [figures-at-b26215dd](figures-at-b26215dd.md) | The main job, small tasks and the Python cook, in turn with a5f5ea1a |
| [figures-at-3f3517c7](figures-at-3f3517c7.md) | The whole table of figures at that commit, with rows that have not been run since |
| [where-the-time-goes](where-the-time-goes.md) | Where the main job's time goes on separate machines, and what gives way at 6,000 and 10,000 nodes |
| [cold-start](cold-start.md) | What a cold release waits for in its first seconds |
| [speed-targets](speed-targets.md) | Each missed speed target's profile, roofline and attempts |
| [final-figures](final-figures.md) | The final code on one machine |
| [figures-at-de893528](figures-at-de893528.md) | The figures up to de893528 |
| [siblings](siblings.md) | What a cold release waits for |
| [growth](growth.md) | A farm that begins small |
| [million-tasks](million-tasks.md) | A job of millions of tasks |
| [backpressure](backpressure.md) | Backpressure from a shard's log |
| [half-working](half-working.md) | Faults that half work |
| [tunnels](tunnels.md) | Sessions through another node |
| [rolling-upgrades](rolling-upgrades.md) | Upgrading a farm while it builds |
| [homes](homes.md) | Ways to make idle sessions cheaper, none yet built |
| [small-tasks](small-tasks.md) | Six trials at making small tasks cheaper |
| [six-thousand](six-thousand.md) | Starting 6,000 nodes, and bringing them to a new leader |
| [collapse](collapse.md) | Why a leader's death stopped a large farm, what ends the overload, and advice for relays |
| [cost](cost.md) | What a task and a gigabyte cost in processor time, and whether crowding stays |
| [messages](messages.md) | What a task of the release sends, what was removed, and what keeps it from 5 ms |
| [growing-results](growing-results.md) | Confirming a result that adds to a large one, and cancels in a row |
| [moving-bytes](moving-bytes.md) | What a gigabyte costs to move |
| [overload](overload.md) | Too many submits, healthy nodes taken for lost, stalls at snapshots, and memory in a long run |
| [slowest-jobs](slowest-jobs.md) | What everyday jobs and small jobs wait for |
| [shapes](shapes.md) | Builds of other shapes than the release |
| [game](game.md) | A real game's build, and the read-ahead that it needed |
| [separate-machines](separate-machines.md) | Power loss, full-size data and the farm, on separate machines |
| [stand-in-nodes](stand-in-nodes.md) | Thousands of light nodes on one machine, and failovers with and without relays |
| [engineers-day](engineers-day.md) | Where an engineer's day with `kiln ninja` spends its time |

| Using it | |
|---|---|
| [borrowed-bytes](borrowed-bytes.md) | Promise 1 for what a result borrows, and computing a lost result again |
| [full-disks](full-disks.md) | Why packs wait for room, and what their tasks do meanwhile |
| [writing](writing.md) | Projects, tests and outputs |
| [modules](modules.md) | A module for each crate, and the edit loop |
| [python-interpreter](python-interpreter.md) | Building CPython and its snapshot, and what a tiny task costs |
| [python-code](python-code.md) | How a project's code and tasks reach one shared interpreter |
| [watching](watching.md) | Histories, logs, the critical path and the web page |
| [local-cluster](local-cluster.md) | Making and restarting a cluster |
| [operating](operating.md) | Draining, stopping, metrics and versions |
| [trust](trust.md) | Keys, revocation and floods |
| [access](access.md) | Keeping one user's objects from another, and the audit log |
| [retention](retention.md) | Keeping a week of finished jobs in the store, what that costs, and a compressed month |
| [quotas](quotas.md) | Storage quotas, and what else one user could take |
| [quotas-at-the-door](quotas-at-the-door.md) | Checking quotas when data is kept, and not at each write |
| [job-search](job-search.md) | Searching a million jobs, and names, public jobs and pins |
| [seats](seats.md) | Seats, priorities and shares that change live |
| [team-tested](team-tested.md) | An independent trial of those features |
| [backup](backup.md) | What a backup has, how its folder is laid out, and why a restore only adds |
| [page-address](page-address.md) | Where the page keeps its token, and when its server leaves |
| [one-outcome](one-outcome.md) | One outcome for a command, and for a build |
| [revoked-stays-revoked](revoked-stays-revoked.md) | Revoked stays revoked |
| [which-job-is-meant](which-job-is-meant.md) | Choosing a job with no clock |
| [finds](finds.md) | Are the finds running dry? |

## Bugs

Each file in `bugs/` is one bug: who found it, how it showed, its cause, its fix with what that cost, and its test. Those marked *partly* or *open* end with what is still open.
The scripts of open bugs are in [testing/known-bugs](../testing/known-bugs).

| | |
|---|---|
| [abandoned-nodes-outvote-the-forced](bugs/abandoned-nodes-outvote-the-forced.md) | After two of four were forced, the other two returned beside one old disk, and the jobs accepted since were lost |
| [added-operators-job-fails-over-quota](bugs/added-operators-job-fails-over-quota.md) | An added operator's job failed with `over_quota` |
| [advice-says-wait-for-replicas-that-are-cut](bugs/advice-says-wait-for-replicas-that-are-cut.md) | When two restarted replicas could not reach each other, every command said to wait for them to catch up |
| [advised-force-recover-is-refused](bugs/advised-force-recover-is-refused.md) | On five or six machines, each `force-recover` command that `status` advised was refused |
| [another-users-kiln-remote-uploads-your-keys](bugs/another-users-kiln-remote-uploads-your-keys.md) | Another user's `.kiln-remote` uploaded a project's keys |
| [anothers-garbage-holds-up-small-jobs](bugs/anothers-garbage-holds-up-small-jobs.md) | One user's garbage made another's small jobs wait |
| [any-node-may-be-called-alone](bugs/any-node-may-be-called-alone.md) | Any node could be told that it was alone |
| [anyone-can-compute-a-tasks-random-key](bugs/anyone-can-compute-a-tasks-random-key.md) | Anyone could compute a task's random key |
| [appended-archive-loses-earlier-members](bugs/appended-archive-loses-earlier-members.md) | An archive that a step appends to lost its earlier members |
| [archive-loses-its-members-behind-a-variable](bugs/archive-loses-its-members-behind-a-variable.md) | An archive lost its members behind a variable |
| [attribute-cuts-a-layers-long-name](bugs/attribute-cuts-a-layers-long-name.md) | An attribute that ended in a line break cut a layer's long name |
| [audit-misses-repeated-unpin](bugs/audit-misses-repeated-unpin.md) | An operator ended a user's pin three times, and the audit log recorded it once |
| [authority-cannot-make-an-operator](bugs/authority-cannot-make-an-operator.md) | Once the last operator's credential was revoked or lost, the authority's key could not make another |
| [backup-deletes-what-a-forced-recovery-lost](bugs/backup-deletes-what-a-forced-recovery-lost.md) | A nightly backup deleted the only copy of what a forced recovery had lost |
| [backup-shortens-a-pin-after-a-forcing](bugs/backup-shortens-a-pin-after-a-forcing.md) | A backup after a forced recovery replaced a pin for good with a day's pin |
| [blob-in-json-like-enum-still-becomes-a-map](bugs/blob-in-json-like-enum-still-becomes-a-map.md) | A blob in a JSON-like untagged enum still silently becomes a map |
| [blob-in-tagged-enum-becomes-another-blob](bugs/blob-in-tagged-enum-becomes-another-blob.md) | A `Blob` in a newtype variant of an enum with a `tag` reached the other task as a different blob |
| [blob-in-untagged-enum-becomes-another-variant](bugs/blob-in-untagged-enum-becomes-another-variant.md) | Between tasks, a `Blob` in an untagged enum can arrive as an earlier variant |
| [brief-disk-failure-waits-for-a-dead-peer](bugs/brief-disk-failure-waits-for-a-dead-peer.md) | A disk that fails for a moment stops a shard of three that has a replica away |
| [broken-json-becomes-text](bugs/broken-json-becomes-text.md) | A JSON argument with a typing error reached the task as a string |
| [broken-sandbox-is-called-healthy](bugs/broken-sandbox-is-called-healthy.md) | A node whose sandbox had broken was called healthy |
| [build-after-ninja-wipes-unpacked-sources](bugs/build-after-ninja-wipes-unpacked-sources.md) | A build after Ninja wiped edits in unpacked sources |
| [build-beside-a-console-step-is-forgotten](bugs/build-beside-a-console-step-is-forgotten.md) | A build beside a running console step left an output stale |
| [build-leaves-cut-off-module](bugs/build-leaves-cut-off-module.md) | `kiln build -o` on a full disk left a cut-off module, which `make` would take for built |
| [busy-farm-never-notices-a-stuck-session](bugs/busy-farm-never-notices-a-stuck-session.md) | On a farm in use, a node that lost large packets still kept its tasks |
| [busy-parent-is-failed-as-stuck](bugs/busy-parent-is-failed-as-stuck.md) | A retried parent that was busy for 10 s had its job failed as stuck |
| [byte-order-mark-breaks-credentials](bugs/byte-order-mark-breaks-credentials.md) | A byte order mark made a cluster file, a credential or a JSON argument fail with no word of it |
| [cached-tasks-garbage-eats-the-quota](bugs/cached-tasks-garbage-eats-the-quota.md) | A cached task's garbage uses up its user's quota |
| [call-into-a-module-runs-a-namesake](bugs/call-into-a-module-runs-a-namesake.md) | `texture::cook(png).module(&blob)` ran another crate's `cook` |
| [cancel-acknowledged-to-another-attempt](bugs/cancel-acknowledged-to-another-attempt.md) | An attempt could take the acknowledgement of its predecessor's cancel for its own |
| [cancel-below-a-straggler-cancels-another-step](bugs/cancel-below-a-straggler-cancels-another-step.md) | A cancel below a straggler also cancelled another step |
| [cancel-by-name-hits-an-older-job](bugs/cancel-by-name-hits-an-older-job.md) | `kiln cancel nightly` cancelled an older job |
| [cancel-of-a-finished-task-fails-the-restarted-job](bugs/cancel-of-a-finished-task-fails-the-restarted-job.md) | A cancel that had come too late took effect after a restart |
| [cancel-of-a-forgotten-id-misses](bugs/cancel-of-a-forgotten-id-misses.md) | A cancel by a forgotten id was acknowledged, and missed the task's replacement |
| [cancel-spreads-to-lookalikes](bugs/cancel-spreads-to-lookalikes.md) | A client's cancel spread to other calls of the same entrypoint |
| [cancel-waits-a-lease-for-many-silent-nodes](bugs/cancel-waits-a-lease-for-many-silent-nodes.md) | A cancel took 8 s once 129 nodes were silent |
| [cancelled-workers-run-on-and-hang-the-job](bugs/cancelled-workers-run-on-and-hang-the-job.md) | Workers that their parent had cancelled ran on under their old ids |
| [cargo-test-leaves-mounts-in-tmp](bugs/cargo-test-leaves-mounts-in-tmp.md) | `cargo test` left copies of mounted trees in the temporary folder |
| [carry-fails-on-a-healthy-cluster](bugs/carry-fails-on-a-healthy-cluster.md) | `carry.py` failed on a healthy cluster |
| [carry-says-done-too-soon](bugs/carry-says-done-too-soon.md) | `carry.py` exited 0 with pins and jobs left behind |
| [ccache-setting-in-the-command-is-dropped](bugs/ccache-setting-in-the-command-is-dropped.md) | A ccache setting in the command was dropped |
| [ccache-settings-are-dropped-on-the-cluster](bugs/ccache-settings-are-dropped-on-the-cluster.md) | ccache's settings were dropped on the farm |
| [change-by-another-target-is-never-noticed](bugs/change-by-another-target-is-never-noticed.md) | A change by another target was never noticed |
| [chmod-of-a-moved-file-is-lost](bugs/chmod-of-a-moved-file-is-lost.md) | A `chmod` was lost if `kiln exec -o` was moving that file |
| [chmod-or-touch-parts-a-hard-link](bugs/chmod-or-touch-parts-a-hard-link.md) | `chmod` or `touch` parted a file from a hard link outside the mounts (*partly*) |
| [chmod-step-makes-users-file-disposable](bugs/chmod-step-makes-users-file-disposable.md) | A `chmod` step made the user's files disposable |
| [clean-leaves-modules](bugs/clean-leaves-modules.md) | `-t clean` left modules, and removed too much of a target |
| [cleandead-deletes-a-hand-written-file](bugs/cleandead-deletes-a-hand-written-file.md) | `-t cleandead` deleted a hand-written file |
| [cleared-cache-fails-a-stamp-step](bugs/cleared-cache-fails-a-stamp-step.md) | A cleared cache failed a stamp step |
| [client-build-hangs-on-folder-lock](bugs/client-build-hangs-on-folder-lock.md) | `flock PROJECT kiln build PROJECT` waited for ever, and said nothing |
| [client-connection-limit-deadlock](bugs/client-connection-limit-deadlock.md) | Past a user's limit on connections, commands blocked each other and reported no quorum |
| [client-exec-ignores-signals](bugs/client-exec-ignores-signals.md) | `kiln exec` ignored Ctrl-C and SIGTERM while it waited for its input or wrote its output |
| [client-exec-key-depends-on-timing](bugs/client-exec-key-depends-on-timing.md) | Repeating `producer / kiln exec --key K` failed, depending on how fast the producer was |
| [client-exec-output-loses-modes](bugs/client-exec-output-loses-modes.md) | `kiln exec -o` made a private file world-readable, and a script not executable |
| [client-exec-output-replaces-symlink](bugs/client-exec-output-replaces-symlink.md) | `kiln exec --dir src -o .` replaced a symlinked `src` by a folder with only the new files |
| [client-float-arguments](bugs/client-float-arguments.md) | One in nine full-precision `f64` arguments reached the task as another number |
| [client-get-leaves-files-on-hangup](bugs/client-get-leaves-files-on-hangup.md) | A `kiln get` whose terminal closed left its partial download behind |
| [client-get-replaces-symlink](bugs/client-get-replaces-symlink.md) | `kiln get -o /dev/stdout > FILE` succeeded, left FILE empty, and replaced the symlink |
| [client-index-poisoned-by-rename](bugs/client-index-poisoned-by-rename.md) | A folder that was swapped during one put, and swapped back, made every later put store the wrong bytes |
| [client-json-is-not-serde-json](bugs/client-json-is-not-serde-json.md) | Some results were printed as other values, and some valid JSON arguments failed the job |
| [client-kilnignore-braces](bugs/client-kilnignore-braces.md) | A `.kilnignore` line with braces stored the file that it named, and left out another |
| [client-latest-job-is-wrong](bugs/client-latest-job-is-wrong.md) | With no job named, `kiln tasks` showed an older job, and `kiln jobs` left out the one that ended last |
| [client-logs-hide-write-errors](bugs/client-logs-hide-write-errors.md) | `kiln logs` exited 0 when it could not write the log, and `kiln run` aborted on a closed pipe |
| [client-mark-written-through-symlink](bugs/client-mark-written-through-symlink.md) | A sandboxed program made a later `kiln run` overwrite a file outside the output folder |
| [client-output-guard-bypassed](bugs/client-output-guard-bypassed.md) | `kiln run -o build/../game` deleted the user's files in `game` |
| [client-overlay-open-file-trusted](bugs/client-overlay-open-file-trusted.md) | On an overlay, a put during one long `write` made later puts store half-written bytes |
| [client-parallel-commands-fail](bugs/client-parallel-commands-fail.md) | Commands that shared an output folder failed on each other's staging folders |
| [client-parallel-runs-delete-outputs](bugs/client-parallel-runs-delete-outputs.md) | Two `kiln run`s at once deleted each other's outputs, and one still exited 0 |
| [client-paused-client-gives-up](bugs/client-paused-client-gives-up.md) | A client that had been suspended reported `no_quorum` |
| [client-slow-link-fails](bugs/client-slow-link-fails.md) | A large put or get failed over a slow link |
| [client-stale-module-after-undo](bugs/client-stale-module-after-undo.md) | After a change to Cargo.toml was undone, the changed code still ran |
| [client-store-ignores-timeout](bugs/client-store-ignores-timeout.md) | `kiln put` and `kiln get` gave up after 45 s, whatever `--timeout` said |
| [client-string-text-changed](bugs/client-string-text-changed.md) | A `String` argument lost its quotes, and a result its carriage returns |
| [client-task-handles-not-gettable](bugs/client-task-handles-not-gettable.md) | `kiln get` refused the handles that `kiln tasks --handles` printed |
| [client-timeout-leaves-job-running](bugs/client-timeout-leaves-job-running.md) | `timeout 600 kiln run` sometimes exited without cancelling its job |
| [client-web-servers-multiply](bugs/client-web-servers-multiply.md) | Each spelling of a cluster's path started another web server |
| [clients-arguments-go-by-type-name](bugs/clients-arguments-go-by-type-name.md) | `kiln run` went by how a type was spelt |
| [clients-c-assert-compiled-out](bugs/clients-c-assert-compiled-out.md) | A C task whose `assert` was false succeeded |
| [clients-c-code-ties-module-to-folder](bugs/clients-c-code-ties-module-to-folder.md) | A crate with a C file built to other bytes in another folder |
| [clients-c-malloc-doubles-memory](bugs/clients-c-malloc-doubles-memory.md) | A C task with 512 MiB could not `malloc` 260 MiB |
| [clients-cargo-config-rustflags-dropped](bugs/clients-cargo-config-rustflags-dropped.md) | `rustflags` in a project's .cargo/config.toml were silently dropped |
| [clients-cargo-test-runs-wrong-task](bugs/clients-cargo-test-runs-wrong-task.md) | Under `cargo test`, calling one task ran another of the same name |
| [clients-copied-mark-disarms-output-guard](bugs/clients-copied-mark-disarms-output-guard.md) | After `cp -a kiln-out/. game/`, `kiln run -o game` deleted the user's own files |
| [clients-dropped-output-note-hidden](bugs/clients-dropped-output-note-hidden.md) | The note that a task's printing was dropped was never shown |
| [clients-empty-state-home-puts-keys-in-project](bugs/clients-empty-state-home-puts-keys-in-project.md) | An empty `XDG_STATE_HOME` put the local cluster and its private keys in the working folder |
| [clients-exec-output-folder-becomes-file](bugs/clients-exec-output-folder-becomes-file.md) | If a program replaced a folder by a file, `kiln exec -o .` failed after writing some of its files |
| [clients-exec-writes-to-pipe](bugs/clients-exec-writes-to-pipe.md) | `kiln exec` wrote a line of its own into the program's piped standard error |
| [clients-failure-blames-wrong-task](bugs/clients-failure-blames-wrong-task.md) | A failure's report named the wrong task if two errors began alike |
| [clients-json-order-keys-depth](bugs/clients-json-order-keys-depth.md) | JSON arguments were reordered, handles as keys were lost, and a deep result made the command fail |
| [clients-logs-follow-loses-lines](bugs/clients-logs-follow-loses-lines.md) | `kiln logs -f` left out lines that were stored |
| [clients-page-says-no-quorum-when-revoked](bugs/clients-page-says-no-quorum-when-revoked.md) | A revoked user's page said that a healthy cluster had no quorum |
| [clients-polled-task-never-ends](bugs/clients-polled-task-never-ends.md) | A parent that polled a child with `now_or_never` never saw it end |
| [clients-reader-depends-on-length](bugs/clients-reader-depends-on-length.md) | A cached task that read a header with `blob.reader()` ran again whenever the blob grew |
| [clients-resolver-1-turns-features-on](bugs/clients-resolver-1-turns-features-on.md) | Under Cargo's first resolver, a task crate ran with default features that had been turned off |
| [clients-test-host-limits-differ](bugs/clients-test-host-limits-differ.md) | `cargo test` failed tasks that a cluster runs, and passed tasks that a cluster fails |
| [clients-trust-revoked-nodes](bugs/clients-trust-revoked-nodes.md) | Clients were never told of revoked nodes (*partly*) |
| [cluster-commands-destroy-the-operators-files](bugs/cluster-commands-destroy-the-operators-files.md) | `kiln cluster` commands overwrote keys, and deleted the operator's files |
| [collected-garbage-is-forgiven-again](bugs/collected-garbage-is-forgiven-again.md) | Garbage that was no longer charged was still taken off a user's usage |
| [command-gives-another-users-key](bugs/command-gives-another-users-key.md) | A command gave another user's key, and an old date |
| [command-of-48-bytes-is-always-stale](bugs/command-of-48-bytes-is-always-stale.md) | A command of 48 bytes was always stale to the other tool |
| [commands-differ-from-local-runs](bugs/commands-differ-from-local-runs.md) | A command had no devices, paid for holes, and outlived most signals (*partly*) |
| [commands-fail-on-non-blocking-pipes](bugs/commands-fail-on-non-blocking-pipes.md) | `kiln exec` and `kiln put -` failed on a pipe that was non-blocking |
| [compactor-trusts-an-overpruned-copy](bugs/compactor-trusts-an-overpruned-copy.md) | Compaction deleted a pinned upload from every node, on the word of a copy that lacked it |
| [compile-gives-another-users-random-key](bugs/compile-gives-another-users-random-key.md) | A compile gave one user another's random bytes (*partly*) |
| [compile-is-reused-with-its-old-date](bugs/compile-is-reused-with-its-old-date.md) | A compile that used `__TIME__` was reused with its old date |
| [compile-with-a-tilde-takes-the-systems-header](bugs/compile-with-a-tilde-takes-the-systems-header.md) | A compile with a tilde took the system's header |
| [confined-recheck-is-cut-off](bugs/confined-recheck-is-cut-off.md) | A recheck under overlays dropped files, ignored locks and repeated deployments |
| [copied-header-fails-under-pragma-once](bugs/copied-header-fails-under-pragma-once.md) | A copied `#pragma once` header failed the compile |
| [copied-local-cluster-takes-over](bugs/copied-local-cluster-takes-over.md) | A copy of a local cluster, given other ports, takes the original's place |
| [copied-node-votes-twice-and-loses-jobs](bugs/copied-node-votes-twice-and-loses-jobs.md) | A node's folder was copied to a new machine, the old one booted again, and accepted jobs were lost |
| [copied-time-stays-stale](bugs/copied-time-stays-stale.md) | A copy kept the old time of an undeclared input *(partly)* |
| [copies-count-on-a-node-that-loses-large-packets](bugs/copies-count-on-a-node-that-loses-large-packets.md) | Copies count on a node that cannot serve them |
| [copies-go-to-one-rack-while-the-other-is-full-or-away](bugs/copies-go-to-one-rack-while-the-other-is-full-or-away.md) | Results and uploads were confirmed in one rack while the other was full, down or stopping |
| [copy-lacks-extended-attributes](bugs/copy-lacks-extended-attributes.md) | A native command's copy of a file lacks its extended attributes |
| [copy-loses-executable-only-on-cluster](bugs/copy-loses-executable-only-on-cluster.md) | `cargo test` kept a copied script executable, and let a task catch a panic |
| [core-client-aborts-at-exit](bugs/core-client-aborts-at-exit.md) | A client that had done its work sometimes died of SIGABRT as it exited |
| [core-large-farm-falsely-full](bugs/core-large-farm-falsely-full.md) | A put called a large farm full although its new nodes were empty |
| [core-ledger-outgrows-its-disk](bugs/core-ledger-outgrows-its-disk.md) | Two builds within every limit filled the ledger's disk, and stopped their shard |
| [core-moved-nodes-data-called-lost](bugs/core-moved-nodes-data-called-lost.md) | After nodes restarted at each other's addresses, jobs failed with "every copy is lost" |
| [core-rotten-module-poisons-reuse](bugs/core-rotten-module-poisons-reuse.md) | One bit that rotted in a loaded module's file made tasks succeed with wrong results |
| [critical-path-hides-a-joiners-queueing](bugs/critical-path-hides-a-joiners-queueing.md) | A task that joined one which had ended long ago had its queueing shown as `other` |
| [critical-path-understates-a-parent](bugs/critical-path-understates-a-parent.md) | A critical path understated the computing of a parent that had waited for a slot |
| [ctrl-c-kills-a-local-step](bugs/ctrl-c-kills-a-local-step.md) | Ctrl-C killed a step on this machine before it had tidied up |
| [cut-link-stops-submits-once-contacts-are-replaced](bugs/cut-link-stops-submits-once-contacts-are-replaced.md) | One cut link stopped submits, once the contacts that the nodes began with had been retired |
| [damaged-copy-admits-an-argument](bugs/damaged-copy-admits-an-argument.md) | A job was accepted with an argument whose only copy was damaged |
| [damaged-reuse-store-aborts-every-start](bugs/damaged-reuse-store-aborts-every-start.md) | One flipped bit in the reuse store aborted its node at every start |
| [dated-side-output-stays-stale](bugs/dated-side-output-stays-stale.md) | An undeclared output with a date stayed stale |
| [dead-newcomer-leaves-commits-in-one-rack](bugs/dead-newcomer-leaves-commits-in-one-rack.md) | With two racks, a newcomer's death leaves a second or two of commits in the larger alone |
| [dead-newcomer-stops-a-restarted-shard](bugs/dead-newcomer-stops-a-restarted-shard.md) | A newcomer that dies while it catches up stops a shard of three that restarts |
| [deadline-counts-time-without-a-leader](bugs/deadline-counts-time-without-a-leader.md) | A deadline counted the time in which its shard had no leader |
| [default-of-sixteen-shards-is-unstable](bugs/default-of-sixteen-shards-is-unstable.md) | A farm of thousands of nodes got 16 shards by default, which kept changing leaders |
| [deleted-clusters-nodes-overwrite-the-next](bugs/deleted-clusters-nodes-overwrite-the-next.md) | A deleted cluster's nodes overwrote the next one's ledger |
| [deleted-job-defeats-reuse](bugs/deleted-job-defeats-reuse.md) | A result was not reused if its job was deleted just after it ended |
| [deleted-job-fails-backups-after-a-forcing](bugs/deleted-job-fails-backups-after-a-forcing.md) | After a forced recovery, one deleted job failed every later backup (*partly*) |
| [depfile-that-names-a-phony](bugs/depfile-that-names-a-phony.md) | A depfile that named a phony output made its step stale for ever |
| [dir-option-uploads-its-kilnignored-neighbours](bugs/dir-option-uploads-its-kilnignored-neighbours.md) | `--dir` uploaded its ignored neighbours |
| [diskless-holders-are-never-repaired](bugs/diskless-holders-are-never-repaired.md) | Packs whose holders had all been given `disk_bytes = 0` were never copied |
| [diskless-machine-makes-empty-disks-full](bugs/diskless-machine-makes-empty-disks-full.md) | A second machine without a disk makes every write fail as if the disks were full |
| [diskless-rack-stops-all-repair](bugs/diskless-rack-stops-all-repair.md) | A rack of nodes without disks stops all repair |
| [dotdot-mount-overwrites-ignored-file](bugs/dotdot-mount-overwrites-ignored-file.md) | `kiln exec --dir tools/../game` overwrote a file that `.kilnignore` hid, and made a private file readable by all |
| [download-overwrites-without-a-copy](bugs/download-overwrites-without-a-copy.md) | `kiln exec -o` and `kiln get -o` overwrote any file that was not mounted |
| [download-step-leaves-an-empty-file](bugs/download-step-leaves-an-empty-file.md) | A step that downloads left an empty file |
| [drain-hangs-while-a-shard-of-two-grows](bugs/drain-hangs-while-a-shard-of-two-grows.md) | In a farm of two, a drain that begins while the new node's replica catches up never ends |
| [drain-leaves-too-few-stores](bugs/drain-leaves-too-few-stores.md) | A drain that leaves one store, or too little room, never ends |
| [drain-miscounts-changing-members](bugs/drain-miscounts-changing-members.md) | While every shard changed members, `drain` let one node too many go |
| [drain-misses-a-shard-not-yet-joined](bugs/drain-misses-a-shard-not-yet-joined.md) | A node that was drained before it had joined one shard went on to get that shard's tasks |
| [drain-of-a-hung-disk-never-returns](bugs/drain-of-a-hung-disk-never-returns.md) | `cluster drain` never returned for a node whose disk hung, once one of its packs had been collected |
| [drain-waits-for-an-overpruned-copy](bugs/drain-waits-for-an-overpruned-copy.md) | `cluster drain` never returned for a node whose copy of a pack had been pruned before the pack came back whole |
| [drained-nodes-result-is-lost-with-one-rack](bugs/drained-nodes-result-is-lost-with-one-rack.md) | A draining node's result is joined with every copy in one rack |
| [dyndep-build-fails-unless-every-step-is-sent](bugs/dyndep-build-fails-unless-every-step-is-sent.md) | A dyndep file failed the build unless all its steps were sent |
| [each-publisher-pays-for-the-same-data](bugs/each-publisher-pays-for-the-same-data.md) | Each task that published a part of one free result was charged for all of it |
| [each-read-waits-for-dead-holders](bugs/each-read-waits-for-dead-holders.md) | After a lost input had been stored again, each read of it still waited for its dead holders |
| [early-child-overtakes-siblings](bugs/early-child-overtakes-siblings.md) | A child that was queued early overtook its siblings |
| [early-failures-fill-a-parents-memory](bugs/early-failures-fill-a-parents-memory.md) | One late child still filled the memory of a parent that joins in order, if the others failed |
| [edit-during-exec-leaves-a-stale-output](bugs/edit-during-exec-leaves-a-stale-output.md) | An edit during `kiln exec` left a stale output that looked fresh |
| [edit-to-a-patched-file-fails-the-build](bugs/edit-to-a-patched-file-fails-the-build.md) | An edit to a patched file failed the build |
| [emacs-line-in-gitignore-uploads-an-ignored-key](bugs/emacs-line-in-gitignore-uploads-an-ignored-key.md) | An Emacs line in `.gitignore` uploaded an ignored key, or kept a tarball off the farm |
| [ended-tasks-count-as-waiting](bugs/ended-tasks-count-as-waiting.md) | Tasks that had ended were still counted as waiting |
| [equal-calls-swap-without-a-transcript](bugs/equal-calls-swap-without-a-transcript.md) | Equal calls got each other's children after an upgrade or a retry |
| [error-under-an-alias-succeeds](bugs/error-under-an-alias-succeeds.md) | A task that returned `Err` through an alias succeeded |
| [evictable-results-fill-the-disks](bugs/evictable-results-fill-the-disks.md) | A burst of writes onto evictable results filled the disks |
| [eviction-for-another-user-fails-a-quota](bugs/eviction-for-another-user-fails-a-quota.md) | Another user's use of memory made a task that fitted its quota fail with over_quota |
| [exec-changes-a-file-outside-its-mounts](bugs/exec-changes-a-file-outside-its-mounts.md) | `kiln exec -o` gave a file outside its mounts another file's mode and time |
| [exec-drops-a-files-attributes](bugs/exec-drops-a-files-attributes.md) | Editing or moving a file dropped its extended attributes (*partly*) |
| [exec-drops-a-variable-that-is-not-utf8](bugs/exec-drops-a-variable-that-is-not-utf8.md) | `kiln exec --env NAME` ran the program without a variable whose value was not UTF-8 |
| [exec-drops-an-empty-folders-attributes](bugs/exec-drops-an-empty-folders-attributes.md) | Some moves still dropped extended attributes (*partly*) |
| [exec-eats-stdin](bugs/exec-eats-stdin.md) | `kiln exec` in a `while read` loop swallowed the list |
| [exec-fails-on-a-mounted-pipe](bugs/exec-fails-on-a-mounted-pipe.md) | `kiln exec` failed if a mount was a pipe |
| [exec-keeps-removed-files](bugs/exec-keeps-removed-files.md) | `kiln exec -o .` kept what the program had removed or renamed |
| [exec-loses-times-of-folders](bugs/exec-loses-times-of-folders.md) | `kiln exec -o` lost the times of folders and symlinks |
| [exec-output-dates-everything-now](bugs/exec-output-dates-everything-now.md) | `kiln exec -o` dated every file now |
| [exec-output-fails-across-mounts](bugs/exec-output-fails-across-mounts.md) | `kiln exec -o` cannot write into a subfolder that is a mount |
| [exec-overwrites-a-file-that-another-mount-hid](bugs/exec-overwrites-a-file-that-another-mount-hid.md) | `kiln exec -o` overwrote a file that another mount hid |
| [exec-overwrites-a-later-save](bugs/exec-overwrites-a-later-save.md) | `kiln exec -o .` overwrote a save that was made while it ran |
| [exec-overwrites-an-ignored-or-new-file](bugs/exec-overwrites-an-ignored-or-new-file.md) | `kiln exec -o` overwrote an ignored or new file of a mounted folder |
| [exec-overwrites-ignored-file](bugs/exec-overwrites-ignored-file.md) | `kiln exec --dir .::/ -o .` overwrote a file that `.kilnignore` had hidden from the program |
| [exec-parts-a-link-when-the-old-name-gets-a-copy](bugs/exec-parts-a-link-when-the-old-name-gets-a-copy.md) | A moved file was parted from its outside link if its old name got a copy |
| [exec-refuses-a-moved-folder-with-attributes](bugs/exec-refuses-a-moved-folder-with-attributes.md) | `kiln exec -o` refuses some harmless moves of files with attributes |
| [exec-refuses-folder-above](bugs/exec-refuses-folder-above.md) | `kiln exec --dir ../src` failed with a backtrace of the program |
| [exec-refuses-its-own-key](bugs/exec-refuses-its-own-key.md) | `kiln exec` refused its own key |
| [exec-refuses-to-remove-a-linked-file](bugs/exec-refuses-to-remove-a-linked-file.md) | `kiln exec -o` refuses some harmless results for a linked file |
| [exec-replaces-a-file-behind-a-symlink](bugs/exec-replaces-a-file-behind-a-symlink.md) | `kiln exec -o` replaced a file behind a mounted symlink |
| [exec-reverts-a-chmod](bugs/exec-reverts-a-chmod.md) | `kiln exec -o` reverted a `chmod -x` |
| [exec-reverts-a-file-that-was-only-read](bugs/exec-reverts-a-file-that-was-only-read.md) | `kiln exec -o` reverted a file that the program had only read |
| [external-project-never-settles](bugs/external-project-never-settles.md) | An `ExternalProject` was configured in every build |
| [failed-archiving-eats-the-quota](bugs/failed-archiving-eats-the-quota.md) | Failed tries to archive a finished job kept its user's quota full of garbage |
| [failed-command-is-shown-as-succeeded](bugs/failed-command-is-shown-as-succeeded.md) | A command that exited with an error was shown as succeeded |
| [failed-commands-output-goes-after-a-day](bugs/failed-commands-output-goes-after-a-day.md) | A failed command's output went after a day, though its job was kept for seven |
| [failed-detour-panics](bugs/failed-detour-panics.md) | A node panicked if a call's detour failed, and then its stalled direct link did too |
| [failed-join-deletes-a-nodes-config](bugs/failed-join-deletes-a-nodes-config.md) | A `cluster join` that was refused deleted a running node's `node.toml` |
| [failed-nightly-is-fetched-with-exit-0](bugs/failed-nightly-is-fetched-with-exit-0.md) | A failed command was joined and fetched with exit code 0 |
| [failed-run-deletes-output-on-a-mount](bugs/failed-run-deletes-output-on-a-mount.md) | A `kiln run` that could not write into a mounted subfolder first deleted old outputs there |
| [failed-tasks-names-replace-good-ones](bugs/failed-tasks-names-replace-good-ones.md) | A name from below a failed task replaced a good one |
| [failed-write-across-mounts-is-not-undone](bugs/failed-write-across-mounts-is-not-undone.md) | A failed `kiln exec -o` left a file on another mount overwritten |
| [failing-check-passes-after-ninja](bugs/failing-check-passes-after-ninja.md) | A failing check passed after plain Ninja |
| [farm-begun-on-two-keeps-two-replicas](bugs/farm-begun-on-two-keeps-two-replicas.md) | A farm that was planned on two machines kept two replicas however far it grew, so one lost disk ended it |
| [farm-of-two-cannot-give-back-a-third-node](bugs/farm-of-two-cannot-give-back-a-third-node.md) | A farm of two that has gained a third node cannot go back to two |
| [fifo-is-dropped-in-silence](bugs/fifo-is-dropped-in-silence.md) | A FIFO that a command left was dropped in silence |
| [file-called-dash-is-standard-input](bugs/file-called-dash-is-standard-input.md) | A file called `-` was replaced by standard input |
| [file-mounted-alone-becomes-executable](bugs/file-mounted-alone-becomes-executable.md) | A file that was mounted alone became executable |
| [file-moved-to-scratch-is-deleted](bugs/file-moved-to-scratch-is-deleted.md) | A file that a command moved to its scratch folder was deleted |
| [file-name-is-pasted-as-a-command](bugs/file-name-is-pasted-as-a-command.md) | A file's name was pasted as a command |
| [file-named-like-the-table-is-dropped](bugs/file-named-like-the-table-is-dropped.md) | A file named `.kiln-hard-links` is dropped without a word |
| [file-saved-during-a-local-step](bugs/file-saved-during-a-local-step.md) | A file that was saved during a local step was never noticed |
| [finished-change-after-cut-off-undo-loses-jobs](bugs/finished-change-after-cut-off-undo-loses-jobs.md) | A new leader finished a change that a cut-off leader had undone, and one old disk then lost jobs |
| [finished-child-runs-again-after-a-clients-cancel](bugs/finished-child-runs-again-after-a-clients-cancel.md) | A finished child that had seen only a client's cancel ran again |
| [finished-task-is-given-up-with-its-lease](bugs/finished-task-is-given-up-with-its-lease.md) | A finished task ran again if its shard was away for eight seconds |
| [firewalled-nodes-quarantine-the-healthy](bugs/firewalled-nodes-quarantine-the-healthy.md) | Two nodes that only the leader could dial put every healthy node in quarantine |
| [first-backup-drops-what-a-forcing-lost](bugs/first-backup-drops-what-a-forcing-lost.md) | The first backup after an upgrade deleted a pin that a forced recovery had lost |
| [first-build-after-ninja-reruns-a-git-step](bugs/first-build-after-ninja-reruns-a-git-step.md) | The first build after Ninja ran `git reset` again |
| [flattened-enum-loses-fields](bugs/flattened-enum-loses-fields.md) | A flattened enum lost fields |
| [folder-in-two-mounts-reads-stale](bugs/folder-in-two-mounts-reads-stale.md) | A folder in two mounts gave stale bytes |
| [folder-put-back-undoes-a-revocation](bugs/folder-put-back-undoes-a-revocation.md) | A restore from an unmarked or copied-back folder let a revoked user in (*partly*) |
| [force-recover-by-node-key-is-not-audited](bugs/force-recover-by-node-key-is-not-audited.md) | A `force-recover` with the node's own credential never reached the audit log |
| [force-recover-fails-beside-a-learner](bugs/force-recover-fails-beside-a-learner.md) | `force-recover` could not recover a shard from two of four if a lost voter's node had a learner |
| [force-recover-waits-behind-invite](bugs/force-recover-waits-behind-invite.md) | `force-recover` hung behind commands that were waiting for the quorum |
| [forced-half-of-unfinished-growth-drops-jobs](bugs/forced-half-of-unfinished-growth-drops-jobs.md) | `status` called it safe to force two replicas after a growth that never committed, and that dropped joined jobs |
| [forced-stale-half-drops-jobs](bugs/forced-stale-half-drops-jobs.md) | Forcing two replicas of four, which `status` called safe, dropped accepted jobs |
| [forcing-is-not-atomic](bugs/forcing-is-not-atomic.md) | A forcing that is overtaken loses commits, and one that is interrupted warns of a loss that there is not |
| [forcing-one-shard-loses-anothers-pins](bugs/forcing-one-shard-loses-anothers-pins.md) | Forcing one shard makes another's pins unreadable |
| [forgotten-task-changes-its-answer](bugs/forgotten-task-changes-its-answer.md) | A task that was joined as cancelled is later unknown |
| [forgotten-task-stops-the-ledger](bugs/forgotten-task-stops-the-ledger.md) | A root's restart panicked the ledger, after a child that it had cancelled was forgotten |
| [forward-speaks-in-another-nodes-name](bugs/forward-speaks-in-another-nodes-name.md) | A node could send a Raft message in another's name, by having that one forward it |
| [fourth-replica-makes-two-deaths-fatal](bugs/fourth-replica-makes-two-deaths-fatal.md) | A farm that had grown from three machines was lost if one of those and the newest died together |
| [fresh-start-cancels-bystanders](bugs/fresh-start-cancels-bystanders.md) | A fresh start cancels running children that need nothing lost (*open*) |
| [fresh-start-undoes-a-clients-cancel](bugs/fresh-start-undoes-a-clients-cancel.md) | A fresh start ran a step that a client had cancelled |
| [full-disk-of-an-empty-node-is-called-healthy](bugs/full-disk-of-an-empty-node-is-called-healthy.md) | A full disk was called healthy if its node had no copies |
| [full-disks-give-memory-limit](bugs/full-disks-give-memory-limit.md) | While the disks were full, a task that held many small blobs failed with `memory_limit` |
| [full-nodes-multiply-a-puts-charge](bugs/full-nodes-multiply-a-puts-charge.md) | A put was charged for a copy on each full node that refused it |
| [garbage-fails-a-job-that-keeps-nothing](bugs/garbage-fails-a-job-that-keeps-nothing.md) | Garbage fails a job that keeps nothing |
| [gatherer-of-small-blobs-cannot-be-recomputed](bugs/gatherer-of-small-blobs-cannot-be-recomputed.md) | A task that gathered many small blobs into a tree could no longer be computed again |
| [generated-file-passes-for-a-source](bugs/generated-file-passes-for-a-source.md) | What CMake wrote passed for a source |
| [get-never-finds-the-new-leader](bugs/get-never-finds-the-new-leader.md) | `kiln get` never finds a new leader |
| [get-over-quota-says-unknown-object](bugs/get-over-quota-says-unknown-object.md) | `kiln get` called a small inner result unknown if its user was over quota |
| [git-step-misses-the-index-and-nested-tags](bugs/git-step-misses-the-index-and-nested-tags.md) | A step that asks Git missed the index and nested tags |
| [go-program-that-hides-its-names](bugs/go-program-that-hides-its-names.md) | A Go program that hid its functions' names still wrote `index.js` as `in/dex.js` |
| [go-program-with-dir-dot-uses-wrong-file](bugs/go-program-with-dir-dot-uses-wrong-file.md) | With `kiln exec --dir .`, a Go program that named `.gen/v.js` read and wrote `gen/v.js` |
| [go-program-without-build-id-writes-into-a-mount](bugs/go-program-without-build-id-writes-into-a-mount.md) | A Go program that was linked with `-buildid=` still wrote `index.js` as `in/dex.js` |
| [go-program-writes-into-a-mount](bugs/go-program-writes-into-a-mount.md) | With a mount at `/in`, esbuild's `index.js` was written as `in/dex.js` |
| [gold-links-another-library-than-ninja](bugs/gold-links-another-library-than-ninja.md) | gold linked another library than under Ninja |
| [guest-crash-called-stack-overflow](bugs/guest-crash-called-stack-overflow.md) | A program's bad pointer was called a stack overflow |
| [guest-deleted-files-still-count](bugs/guest-deleted-files-still-count.md) | Deleted files still counted against a program's memory |
| [guest-dry-run-wedge](bugs/guest-dry-run-wedge.md) | A child's dry run could not be stopped inside a WASI call, and wedged a node's guest threads |
| [guest-function-name-wedge](bugs/guest-function-name-wedge.md) | One crafted function name wedged a node's guest threads, past any cancel or limit |
| [guest-go-working-folder](bugs/guest-go-working-folder.md) | A Go program's working folder was its first mount |
| [guest-handle-in-untyped-value](bugs/guest-handle-in-untyped-value.md) | A handle inside a `serde_json::Value` became another handle when a task passed it on |
| [guest-log-handle-not-yet-gettable](bugs/guest-log-handle-not-yet-gettable.md) | `kiln get` refused the handle of a log that `kiln run --json` had just printed |
| [guest-long-line-loses-characters](bugs/guest-long-line-loses-characters.md) | A printed line of over 16 KiB reached the log with characters destroyed |
| [guest-make-tree-beats-memory](bugs/guest-make-tree-beats-memory.md) | Guests within small memory limits took a node far past its memory, through `make-tree` |
| [guest-mount-at-hides-entries](bugs/guest-mount-at-hides-entries.md) | `mount_at` accepted a folder that was in use, and entries of the tree vanished |
| [guest-moved-folder-captures-writes](bugs/guest-moved-folder-captures-writes.md) | After a folder above a mount was renamed, writes to the old path overwrote the renamed files |
| [guest-reads-starve-joins](bugs/guest-reads-starve-joins.md) | While one future of a task awaited reads, no child's end and no timer reached the others |
| [guest-small-blobs-count-in-full](bugs/guest-small-blobs-count-in-full.md) | A task that only held handles of small blobs was charged for all their bytes |
| [guest-some-becomes-none](bugs/guest-some-becomes-none.md) | `Some(None)`, `Some(())` and the like arrived as `None` |
| [guest-time-limit-in-host-call](bugs/guest-time-limit-in-host-call.md) | The time limit was not checked inside a long WASI call |
| [half-caught-up-witness-loses-jobs](bugs/half-caught-up-witness-loses-jobs.md) | A witness that still held an undo let a change of voters finish, and one old disk then lost joined jobs |
| [half-deaf-follower-keeps-its-replica](bugs/half-deaf-follower-keeps-its-replica.md) | A follower that loses large packets keeps its replica |
| [harness-puts-an-old-cache-in-a-wiped-folder](bugs/harness-puts-an-old-cache-in-a-wiped-folder.md) | The long run of the fault harness failed on a wiped node that would not start |
| [hashmap-argument-defeats-reuse](bugs/hashmap-argument-defeats-reuse.md) | A cached task that was given a `HashMap` ran again in every job |
| [header-that-a-commit-names-is-uploaded](bugs/header-that-a-commit-names-is-uploaded.md) | A generated header that a `Makefile` named was uploaded |
| [header-with-a-caret-is-an-unknown-target](bugs/header-with-a-caret-is-an-unknown-target.md) | `a.h^` was an unknown target |
| [host-name-with-ipv6-never-starts](bugs/host-name-with-ipv6-never-starts.md) | A farm that was planned with host names never started, if they also had IPv6 addresses |
| [hung-disk-is-never-quarantined](bugs/hung-disk-is-never-quarantined.md) | A node whose disk hung was never quarantined, and its tasks hung with it |
| [hung-or-slow-leader-is-not-replaced](bugs/hung-or-slow-leader-is-not-replaced.md) | A leader that hung, was often paused or had a slow disk was not replaced |
| [image-build-compiles-the-images-old-header](bugs/image-build-compiles-the-images-old-header.md) | `--image` compiled the image's old copy of a header |
| [image-build-does-not-send-the-projects-sources](bugs/image-build-does-not-send-the-projects-sources.md) | Under `--image`, a deep build folder lost the project's sources |
| [image-build-uses-your-own-compiler](bugs/image-build-uses-your-own-compiler.md) | Under `--image`, a compile used this machine's compiler |
| [image-file-changed-through-a-mapping](bugs/image-file-changed-through-a-mapping.md) | An image kept the old bytes of a file that was changed through a mapping |
| [image-import-garbles-sparse-files](bugs/image-import-garbles-sparse-files.md) | `kiln image import` garbled sparse files |
| [image-lacks-commands-that-begin-with-pip](bugs/image-lacks-commands-that-begin-with-pip.md) | An image lacked commands that begin with `pip` |
| [images-disregard-kilnignore](bugs/images-disregard-kilnignore.md) | Images disregarded `.kilnignore` |
| [images-folders-have-made-up-times](bugs/images-folders-have-made-up-times.md) | An image's folders and symlinks had made-up times |
| [install-ships-the-unsigned-program](bugs/install-ships-the-unsigned-program.md) | `sign` and then `install` installed the unsigned program |
| [interrupted-build-leaves-stale-code](bugs/interrupted-build-leaves-stale-code.md) | After a build was interrupted, the next could keep the code of a folder that had been replaced |
| [interrupted-generator-leaves-half-an-output](bugs/interrupted-generator-leaves-half-an-output.md) | An interrupted generator left half an output |
| [interrupted-remove-cannot-be-finished](bugs/interrupted-remove-cannot-be-finished.md) | A `cluster remove` that was interrupted near its end could never be finished |
| [introduction-hides-a-restart](bugs/introduction-hides-a-restart.md) | A restart went uncounted if a receipt told of it first |
| [job-from-before-upgrade-cannot-be-backed-up](bugs/job-from-before-upgrade-cannot-be-backed-up.md) | A job from before an upgrade lost its logs, and failed every backup |
| [job-list-click-opens-another-job](bugs/job-list-click-opens-another-job.md) | A click in the list of jobs opened another job if one arrived meanwhile |
| [joined-small-blobs-fail-a-parents-log](bugs/joined-small-blobs-fail-a-parents-log.md) | A task that held many small blobs failed with `over_quota` for a log of 6 KB |
| [joint-swap-cannot-be-forced](bugs/joint-swap-cannot-be-forced.md) | A shard that loses its newcomer and one other voter during a drain cannot be forced to recover |
| [k1-stalled-commit](bugs/k1-stalled-commit.md) | A job was accepted after its argument had been collected |
| [k10-innocent-beside-killer](bugs/k10-innocent-beside-killer.md) | An innocent task was failed with `kills_nodes` beside a killer on its only node |
| [k10-only-node-crashes-task-blamed](bugs/k10-only-node-crashes-task-blamed.md) | A task that only slept failed with `kills_nodes` when the cluster's only node kept crashing |
| [k11-crowded-out-parent-fails](bugs/k11-crowded-out-parent-fails.md) | Other users' need for memory could fail a parent |
| [k11-others-data-fails-a-job](bugs/k11-others-data-fails-a-job.md) | A job failed with `over_quota` for what another user stored while it ran |
| [k12-more-bytes-unread-than-moved](bugs/k12-more-bytes-unread-than-moved.md) | The count of prefetched bytes that were never read exceeded all that was fetched |
| [k12-steps-with-patterns-run-in-the-wrong-order](bugs/k12-steps-with-patterns-run-in-the-wrong-order.md) | Steps with patterns ran in the wrong order |
| [k13-compiler-dies-everywhere](bugs/k13-compiler-dies-everywhere.md) | A task was handed back for ever if the compiler died of its module on every node |
| [k14-lost-data-never-fails](bugs/k14-lost-data-never-fails.md) | A task whose data was lost for good never ended, if each attempt started a new child |
| [k15-moved-and-wiped-node-stops-shard](bugs/k15-moved-and-wiped-node-stops-shard.md) | A shard had no leader after one node came back empty at a new address and the others restarted |
| [k16-three-replicas-for-life](bugs/k16-three-replicas-for-life.md) | A farm that grew from three machines kept three replicas, and stopped if one restarted while another was away |
| [k17-lost-archive-stops-collection](bugs/k17-lost-archive-stops-collection.md) | While one finished job's record is lost, no garbage is collected on any node |
| [k18-guest-preempted-with-the-lock](bugs/k18-guest-preempted-with-the-lock.md) | A guest's thread that is preempted with the worker's lock can cost its node a lease (*partly*) |
| [k19-failures-without-a-cause](bugs/k19-failures-without-a-cause.md) | Four failures whose causes were never found (*open*) |
| [k2-dropped-log](bugs/k2-dropped-log.md) | An accepted attempt's log was dropped if it could not be stored at once |
| [k20-large-task-starves](bugs/k20-large-task-starves.md) | A task that needed most of a node's memory never ran while another user kept submitting small ones |
| [k21-submits-wait-behind-joins](bugs/k21-submits-wait-behind-joins.md) | Past 16,384 live jobs, a client's submits and cancels waited behind its joins |
| [k22-collectors-memory-has-no-bound](bugs/k22-collectors-memory-has-no-bound.md) | The collector's memory has no bound |
| [k22-native-stacks-pass-node-memory](bugs/k22-native-stacks-pass-node-memory.md) | Guests that recursed deeply and then waited took a node far past its memory |
| [k23-leader-runs-out-of-descriptors](bugs/k23-leader-runs-out-of-descriptors.md) | A leader of 6,000 nodes held 19,000 of its 20,000 descriptors |
| [k24-revoked-credentials-served](bugs/k24-revoked-credentials-served.md) | A shard that was away during a revocation served the revoked user or operator while shard 0 was down (*partly*) |
| [k24-used-token-works-again](bugs/k24-used-token-works-again.md) | A used token worked again after shard 0's disks were restored from a backup (*partly*) |
| [k25-wasi-call-trusts-wasmtime](bugs/k25-wasi-call-trusts-wasmtime.md) | The `wasi` call was sound only while Wasmtime did not copy a list (*partly*) |
| [k26-flood-from-many-nodes](bugs/k26-flood-from-many-nodes.md) | One user delays everyone by flooding a shard's log from many nodes (*open*) |
| [k27-huge-job-stalls-a-leader](bugs/k27-huge-job-stalls-a-leader.md) | One user's huge job stalls a leader |
| [k28-bursts-hide-long-tasks](bugs/k28-bursts-hide-long-tasks.md) | A user's bursts of short tasks hid up to half of their long ones from fair shares (*partly*) |
| [k29-pin-others-first-beats-quota](bugs/k29-pin-others-first-beats-quota.md) | A user kept nearly twice their quota by pinning another's data first |
| [k3-archive-has-two-copies](bugs/k3-archive-has-two-copies.md) | A job left the ledger when its archive had two copies, where three are promised |
| [k30-large-guest-stops-late](bugs/k30-large-guest-stops-late.md) | A cancelled guest of 4 GiB missed its 2 s on a busy machine |
| [k31-node-that-comes-back-stops-late](bugs/k31-node-that-comes-back-stops-late.md) | A node that missed a probe and came straight back had 10 s to stop, not 2 |
| [k32-task-ends-before-its-descendants](bugs/k32-task-ends-before-its-descendants.md) | In a large job, a cancelled task ended before its descendants, and its cancel waited for other sweeps |
| [k33-slow-acknowledgements](bugs/k33-slow-acknowledgements.md) | One silent machine held up every cancel in its shard (*partly*) |
| [k34-deadlines-on-busy-machines](bugs/k34-deadlines-on-busy-machines.md) | Deadlines were missed on busy machines (*open*) |
| [k35-half-connected-node-not-named](bugs/k35-half-connected-node-not-named.md) | A node that could not reach half of the others was not named |
| [k35-one-cut-link-quarantines-both](bugs/k35-one-cut-link-quarantines-both.md) | One broken link put both of its ends in quarantine |
| [k36-archived-result-misses](bugs/k36-archived-result-misses.md) | A cached result missed for five periods after it was archived |
| [k36-drain-drops-archived-results](bugs/k36-drain-drops-archived-results.md) | A drain threw away the cached results that its nodes had archived |
| [k36-equal-tasks-rerun-after-stall](bugs/k36-equal-tasks-rerun-after-stall.md) | Equal cached tasks ran twice if a leader stalled for under a second (*partly*) |
| [k36-pruned-upload-misses](bugs/k36-pruned-upload-misses.md) | A cached result that was a file of its input missed once that upload had gone |
| [k37-reuse-passes-its-budget](bugs/k37-reuse-passes-its-budget.md) | The folder of reusable results grew past `reuse_bytes` (*partly*) |
| [k39-simulations-limit-for-jobs](bugs/k39-simulations-limit-for-jobs.md) | The simulation gave jobs 400 s to end, where it had given them 90 (*partly*) |
| [k4-outputs-not-fsynced](bugs/k4-outputs-not-fsynced.md) | `kiln run` fsynced no folder, so a power loss after it succeeded could leave old or mixed outputs |
| [k40-eased-checks](bugs/k40-eased-checks.md) | Five checks were weaker than their promises, and the fault harness lacked the faults that lost data (*partly*) |
| [k40-half-working-leader-stays](bugs/k40-half-working-leader-stays.md) | A leader that half works stays if only clients, or too few replicas, see the fault |
| [k42-races-in-cluster-tests](bugs/k42-races-in-cluster-tests.md) | Cluster tests could fail by chance (*open*) |
| [k43-snapshots-not-fuzzed](bugs/k43-snapshots-not-fuzzed.md) | No fuzzer decoded a snapshot, and a wrong length in one aborted the node (*partly*) |
| [k46-command-of-format-7-cannot-be-recomputed](bugs/k46-command-of-format-7-cannot-be-recomputed.md) | A job of format 7 failed if it lost a command's result that had a file's time in it |
| [k5-lost-seal](bugs/k5-lost-seal.md) | Damage to a log's last frame was taken for a torn write, if a power loss had taken its seal |
| [k53-lone-forced-replica-must-be-forced-again](bugs/k53-lone-forced-replica-must-be-forced-again.md) | A shard that was forced down to one replica must be forced again if it restarts before it grows |
| [k54-starved-node-repeats-a-finished-task](bugs/k54-starved-node-repeats-a-finished-task.md) | A healthy node that stands still is taken for lost, and its finished task runs again (*open*) |
| [k56-paused-node-keeps-a-cancelled-guest](bugs/k56-paused-node-keeps-a-cancelled-guest.md) | A paused node keeps a cancelled guest until it wakes (*open*) |
| [k6-index-trusted-without-proof](bugs/k6-index-trusted-without-proof.md) | The index of files gave old bytes on a slow network file system, and after a mapped write that was not written back |
| [k64-sixteen-users-take-all-connections](bugs/k64-sixteen-users-take-all-connections.md) | Sixteen users can take all of a node's connections for users (*open*) |
| [k68-often-paused-leader-stays](bugs/k68-often-paused-leader-stays.md) | A leader that is paused briefly and often stays, and is called healthy |
| [k69-anothers-unpin-takes-a-user-over-quota](bugs/k69-anothers-unpin-takes-a-user-over-quota.md) | One user's unpin took another past their quota (*partly*) |
| [k7-superseded-attempts-record](bugs/k7-superseded-attempts-record.md) | A superseded attempt left a record of what it had read |
| [k8-nans-after-upgrade](bugs/k8-nans-after-upgrade.md) | K8: after an upgrade of Wasmtime, a reused result's NaNs could differ from a new run's |
| [k9-unversioned-frames](bugs/k9-unversioned-frames.md) | A change to openraft's types, or to a frame that is written by hand, needed no new version |
| [key-finds-a-job-with-other-flags](bugs/key-finds-a-job-with-other-flags.md) | `--key K --no-cache` gave the result of a job that reused results, and an empty key was a key |
| [key-runs-a-restored-job-again](bugs/key-runs-a-restored-job-again.md) | A key ran a restored job again in a cluster with more shards |
| [key-that-a-git-filter-keeps-out-of-commits-is-uploaded](bugs/key-that-a-git-filter-keeps-out-of-commits-is-uploaded.md) | A key that a Git filter kept out of commits was uploaded |
| [killed-build-vouches-for-a-stale-output](bugs/killed-build-vouches-for-a-stale-output.md) | A killed build told Ninja that a stale output was fresh |
| [killed-node-leaves-its-cgroups](bugs/killed-node-leaves-its-cgroups.md) | A killed node could leave its commands' cgroups |
| [killed-process-outlasts-a-paused-node](bugs/killed-process-outlasts-a-paused-node.md) | A killed process keeps its memory while its node is paused (*open*) |
| [kilnignore-from-windows-uploads-a-listed-file](bugs/kilnignore-from-windows-uploads-a-listed-file.md) | A `.kilnignore` from Windows missed a file that it listed |
| [large-task-over-a-minute-starves](bugs/large-task-over-a-minute-starves.md) | A large task that takes over a minute was evicted after a minute of every turn |
| [late-append-after-sparing-loses-a-commit](bugs/late-append-after-sparing-loses-a-commit.md) | A crashed leader's late append, and one old disk, could lose a commit while a shard gave up its fourth replica |
| [late-child-beats-its-timeout](bugs/late-child-beats-its-timeout.md) | A timer counted from its commit, so a late child beat it |
| [late-child-fills-its-parents-memory](bugs/late-child-fills-its-parents-memory.md) | One late child made a parent that joins its children in order fail with `memory_limit` |
| [late-drain-undoes-undrain](bugs/late-drain-undoes-undrain.md) | A late copy of a drain or an undrain could undo a later one |
| [late-helper-ends-a-renewed-lease](bugs/late-helper-ends-a-renewed-lease.md) | A helper that was held up ended a lease that had been renewed |
| [late-keyed-submit-starts-a-second-job](bugs/late-keyed-submit-starts-a-second-job.md) | A late copy of a submit with a key started a second job, once the first had been deleted |
| [late-leader-loses-its-leases](bugs/late-leader-loses-its-leases.md) | A late leader lost its nodes' leases |
| [late-report-names-deleted-pack](bugs/late-report-names-deleted-pack.md) | A late report gave a name to a pack that had been deleted |
| [late-shared-task-beats-its-timeout](bugs/late-shared-task-beats-its-timeout.md) | Races over clones of one task went to the later end |
| [late-step-deletes-what-no-try-showed](bugs/late-step-deletes-what-no-try-showed.md) | A step that fell back deleted what had been moved into its way |
| [late-step-finds-the-saved-copies](bugs/late-step-finds-the-saved-copies.md) | A step that fell back found the copies that Kiln had saved for it |
| [later-chmod-passes-for-an-edit](bugs/later-chmod-passes-for-an-edit.md) | A recheck took a later step's work for an edit *(partly)* |
| [leader-cut-from-workers-hangs-jobs-only-with-relays](bugs/leader-cut-from-workers-hangs-jobs-only-with-relays.md) | With relays, a leader that was cut off from its workers hung its shard's jobs |
| [leader-that-loses-large-packets-stops-its-shard](bugs/leader-that-loses-large-packets-stops-its-shard.md) | A leader whose link loses only full-sized packets, as with a wrong MTU, is never replaced |
| [leader-that-takes-no-new-connections-locks-users-out](bugs/leader-that-takes-no-new-connections-locks-users-out.md) | A leader whose port takes no new connections goes on leading, and users' commands fail |
| [leaders-stay-on-one-machine](bugs/leaders-stay-on-one-machine.md) | One machine led two shards for good, while another led none |
| [ledger-equal-siblings-shift](bugs/ledger-equal-siblings-shift.md) | A restarted parent was reattached to the wrong ones of several equal children |
| [ledger-key-refused-after-a-day](bugs/ledger-key-refused-after-a-day.md) | After a day, repeating a submit with its key was refused, although the job was still kept |
| [ledger-recomputation-behind-readers](bugs/ledger-recomputation-behind-readers.md) | A lost result was not computed again while its readers filled the slots |
| [ledger-recomputation-not-awaited](bugs/ledger-recomputation-not-awaited.md) | A job failed with "every copy is lost" while its lost result was being computed again |
| [ledger-restart-reorders-names](bugs/ledger-restart-reorders-names.md) | Killing a parent's node changed the contents of a job's output |
| [ledger-restarted-parent-crowded-out](bugs/ledger-restarted-parent-crowded-out.md) | A restarted parent never got a slot if its children had woken and queued on every node |
| [ledger-restarted-parent-no-memory](bugs/ledger-restarted-parent-no-memory.md) | A restarted parent never ran again if its own children filled the nodes' memory |
| [ledger-restarted-parent-no-slot](bugs/ledger-restarted-parent-no-slot.md) | A restarted parent never got a slot if the children that held them had children of their own |
| [ledger-similar-memory-blocks](bugs/ledger-similar-memory-blocks.md) | A task that idle nodes could run waited behind a sibling whose only node was down |
| [ledger-stays-in-one-rack-of-three](bugs/ledger-stays-in-one-rack-of-three.md) | All four replicas stay in one rack of three |
| [ledger-steady-parent-blamed](bugs/ledger-steady-parent-blamed.md) | A parent that always spawned the same children failed for spawning different ones |
| [ledger-timer-parents-starve](bugs/ledger-timer-parents-starve.md) | Parents that waited with a timer restarted for ever, and their children never started |
| [ledger-twin-recomputations-hang](bugs/ledger-twin-recomputations-hang.md) | Two recomputations of one reused task shared children, and one waited for ever |
| [ledger-unplaceable-task-blocks-preemption](bugs/ledger-unplaceable-task-blocks-preemption.md) | One task that waited for a dead node stopped all of its user's jobs from preempting |
| [ledger-unreadable-job-says-no-quorum](bugs/ledger-unreadable-job-says-no-quorum.md) | While an archived job's holders were down, a join said `no_quorum` |
| [ledger-woken-parents-deadlock](bugs/ledger-woken-parents-deadlock.md) | Two jobs deadlocked when each one's parent woke behind the other's children |
| [lent-slot-never-comes-back](bugs/lent-slot-never-comes-back.md) | A parent that lent its slot to a sibling never got it back |
| [limits-of-the-store](bugs/limits-of-the-store.md) | Limits of the store, the ledger and pools that have no fix yet (*open*) |
| [list-files-omits-a-file-that-is-then-sent](bugs/list-files-omits-a-file-that-is-then-sent.md) | `--list-files` omitted a file that was then sent |
| [list-of-text-and-number-becomes-a-blob](bugs/list-of-text-and-number-becomes-a-blob.md) | The list `["$kiln::blob", 0]` arrived as a blob |
| [listing-misses-a-file-that-became-a-folder](bugs/listing-misses-a-file-that-became-a-folder.md) | A listing missed a file that became a folder |
| [loan-outlives-its-job](bugs/loan-outlives-its-job.md) | A writer named a tree of a file that had been pruned |
| [local-clock-ahead-defeats-index](bugs/local-clock-ahead-defeats-index.md) | One put while the client's clock was ahead made later puts use a file's old bytes |
| [local-feature-dropped](bugs/local-feature-dropped.md) | `--features` was dropped from the dependencies of a task crate outside the workspace |
| [local-get-ignores-close-error](bugs/local-get-ignores-close-error.md) | On a full network share, `kiln get` and `kiln run` exited 0 and left cut-off files |
| [local-index-trusts-fixed-ctime](bugs/local-index-trusts-fixed-ctime.md) | After a reproducible image was swapped for its next version, puts used the old one's bytes |
| [local-kilnignore-above-not-applied](bugs/local-kilnignore-above-not-applied.md) | A folder that a `.kilnignore` above excluded was stored whole, if it or a folder in it was named |
| [local-nested-names-not-fetched](bugs/local-nested-names-not-fetched.md) | A job could publish both `game` and `game/more`, and `kiln run` then wrote none of its outputs |
| [local-outputs-escape-by-case](bugs/local-outputs-escape-by-case.md) | On a disk that ignores case, a job's outputs overwrote and deleted files outside their folder |
| [local-put-follows-swapped-symlink](bugs/local-put-follows-swapped-symlink.md) | A file that became a symlink during a put was followed, so a file outside the folder was stored |
| [local-recheck-has-the-real-files](bugs/local-recheck-has-the-real-files.md) | A recheck on this machine repeated a patch, removed a repository, or downloaded over an edit *(partly)* |
| [local-recheck-unpacks-over-edits](bugs/local-recheck-unpacks-over-edits.md) | A recheck on this machine unpacked over edits |
| [local-run-trusts-mapped-files](bugs/local-run-trusts-mapped-files.md) | On an overlay over a tmpfs, `kiln run` sent a mapped file's old bytes, and left a changed output as it was |
| [local-shared-target-dir](bugs/local-shared-target-dir.md) | Two checkouts that shared `build.target-dir` ran each other's code |
| [local-signal-tears-outputs](bugs/local-signal-tears-outputs.md) | A signal while `kiln run` moved its outputs into place deleted the old ones and the new ones |
| [local-step-is-given-mapped-paths](bugs/local-step-is-given-mapped-paths.md) | A local step was given the paths of `--map-path` (*partly*) |
| [local-step-runs-before-its-depfile-input](bugs/local-step-runs-before-its-depfile-input.md) | A local step ran before its depfile's input was made |
| [logs-of-a-running-task-stop-short](bugs/logs-of-a-running-task-stop-short.md) | `kiln logs` printed only the start of a running task's log, and exited 0 |
| [lone-suspect-closes-its-node](bugs/lone-suspect-closes-its-node.md) | A lone suspect closes its node while its shard has no leader, and one that joined first never failed (*partly*) |
| [long-fork-goes-unnoticed](bugs/long-fork-goes-unnoticed.md) | A long fork went unnoticed |
| [lost-fourth-replica-on-a-bad-disk-is-never-given-up](bugs/lost-fourth-replica-on-a-bad-disk-is-never-given-up.md) | A fourth replica that was lost on a disk that could not be written was never given up |
| [lost-part-of-a-reused-result-fails-the-job](bugs/lost-part-of-a-reused-result-fails-the-job.md) | A job fails if a part of a reused result is lost |
| [lost-result-is-called-unknown](bugs/lost-result-is-called-unknown.md) | A lost result is said never to have existed |
| [machine-error-reused](bugs/machine-error-reused.md) | A machine's error could become part of a reused result |
| [machine-is-blamed-on-the-command](bugs/machine-is-blamed-on-the-command.md) | A command was blamed for its machine's shortage of memory or processes |
| [macro-task-error-is-success](bugs/macro-task-error-is-success.md) | A task that `macro_rules!` declared succeeded when it returned an error |
| [make-j2-is-ignored-where-ninja-113-obeys-it](bugs/make-j2-is-ignored-where-ninja-113-obeys-it.md) | Make's jobserver was ignored |
| [many-timeouts-let-a-restart-undo-a-cancel](bugs/many-timeouts-let-a-restart-undo-a-cancel.md) | Many timeouts let a restart undo a cancel |
| [many-timers-unseat-the-leader-for-ever](bugs/many-timers-unseat-the-leader-for-ever.md) | Parking a parent with many timers unseated its leader for ever |
| [mapped-input-keeps-old-bytes](bugs/mapped-input-keeps-old-bytes.md) | A mapping of an input kept its old bytes |
| [mapped-test-target-lacks-its-library](bugs/mapped-test-target-lacks-its-library.md) | Under `--map-path`, CMake's `test` could not load a shared library |
| [memory-turns-keep-out-small-jobs](bugs/memory-turns-keep-out-small-jobs.md) | A greedy user's turns at memory kept out another user's small jobs (*partly*) |
| [meson-with-sccache-fails-every-compile](bugs/meson-with-sccache-fails-every-compile.md) | Every compile failed if Meson had found sccache |
| [missed-move-stops-a-shard-after-wait-says-ready](bugs/missed-move-stops-a-shard-after-wait-says-ready.md) | A replica that missed another's move keeps its old claim, and the shard can stop when its leader does |
| [missing-blob-becomes-text](bugs/missing-blob-becomes-text.md) | A handle that the cluster lacked reached a task as text, and the job succeeded |
| [misspelt-field-becomes-a-default](bugs/misspelt-field-becomes-a-default.md) | A misspelt field in an argument became a default |
| [misspelt-pool-node-is-called-revoked](bugs/misspelt-pool-node-is-called-revoked.md) | A misspelt name of a pool's node was called revoked |
| [module-cache-deletes-users-files](bugs/module-cache-deletes-users-files.md) | The cache of modules deleted a user's files |
| [mount-at-refuses-empty-folder](bugs/mount-at-refuses-empty-folder.md) | `mount_at` refused an empty folder of a mounted tree |
| [mount-behind-a-symlink-loses-its-times](bugs/mount-behind-a-symlink-loses-its-times.md) | A mount behind a symlink of the image lost its real times |
| [moved-node-is-shut-out-during-its-first-join](bugs/moved-node-is-shut-out-during-its-first-join.md) | A moved node was shut out if its original said hello during its first join |
| [name-means-an-older-job-after-an-outage](bugs/name-means-an-older-job-after-an-outage.md) | After an outage, a name meant an older job |
| [named-build-records-no-job](bugs/named-build-records-no-job.md) | A named build made no job, and colleagues fetched the older one |
| [nan-text-becomes-null](bugs/nan-text-becomes-null.md) | The text `"NaN"` in one argument became null, if another had `"inf"` in a tagged enum |
| [native-commands-differ-from-local-runs](bugs/native-commands-differ-from-local-runs.md) | Native commands gave other answers than they do locally (*partly*) |
| [native-mount-refuses-a-relative-path](bugs/native-mount-refuses-a-relative-path.md) | A task's native command refused a relative mount path |
| [nested-mount-overwrites-ignored-file](bugs/nested-mount-overwrites-ignored-file.md) | With one mount inside another, `kiln exec -o .` overwrote a file that `.kilnignore` hid |
| [nested-recomputations-stall-for-minutes](bugs/nested-recomputations-stall-for-minutes.md) | Nested recomputations that read each other's packs stood still for a minute at a time |
| [nested-timeouts-hang-the-job](bugs/nested-timeouts-hang-the-job.md) | A parent that was evicted again and again never saw its timer fire |
| [new-file-above-makes-git-patch-step-wipe-edits](bugs/new-file-above-makes-git-patch-step-wipe-edits.md) | A new file above a checkout had its patch step wipe edits |
| [new-local-wheel-leaves-a-stale-image](bugs/new-local-wheel-leaves-a-stale-image.md) | A new local wheel left a stale image |
| [new-replica-votes-with-the-old-twin](bugs/new-replica-votes-with-the-old-twin.md) | A new replica knew no claims, led with an old twin of a moved node, and joined jobs were lost |
| [new-result-cannot-be-pinned-after-abandon](bugs/new-result-cannot-be-pinned-after-abandon.md) | After `--abandon-data`, a newly joined result cannot be read or pinned |
| [new-users-writes-wait-for-shard-0](bugs/new-users-writes-wait-for-shard-0.md) | A new user's first write on each node waited for shard 0 |
| [ninja-111-step-that-touches-its-input-runs-for-ever](bugs/ninja-111-step-that-touches-its-input-runs-for-ever.md) | Beside Ninja 1.11, a step that touched its input ran for ever |
| [ninja-and-page-count-reuse-differently](bugs/ninja-and-page-count-reuse-differently.md) | `kiln ninja` and the page gave different counts of what one job reused |
| [ninja-backed-up-folder-loses-its-key](bugs/ninja-backed-up-folder-loses-its-key.md) | A step that moved a folder aside destroyed the key in it |
| [ninja-computed-path-missed-silently](bugs/ninja-computed-path-missed-silently.md) | A step silently misses a file whose path its script puts together |
| [ninja-deleted-file-comes-back](bugs/ninja-deleted-file-comes-back.md) | A file that was deleted during a build came back |
| [ninja-drops-a-steps-chmod](bugs/ninja-drops-a-steps-chmod.md) | `kiln ninja` dropped a step's `chmod` |
| [ninja-drops-the-times-that-a-step-set](bugs/ninja-drops-the-times-that-a-step-set.md) | A step that goes by times sees wrong ones on an earlier step's files (*partly*) |
| [ninja-edit-saved-during-write-back](bugs/ninja-edit-saved-during-write-back.md) | A save was overwritten while results were being written |
| [ninja-failed-step-overwrites-unsent-file](bugs/ninja-failed-step-overwrites-unsent-file.md) | A failed step overwrote a private file with its default |
| [ninja-follows-a-recheck-over-edits](bugs/ninja-follows-a-recheck-over-edits.md) | Plain Ninja unpacked over edits after an unfinished recheck *(partly)* |
| [ninja-forgets-a-large-unsent-folder](bugs/ninja-forgets-a-large-unsent-folder.md) | `kiln ninja` never noticed an edit in a large unsent folder |
| [ninja-ignores-caches-and-settings](bugs/ninja-ignores-caches-and-settings.md) | `kiln ninja` missed files in `~/.cache`, and dropped those written there |
| [ninja-incremental-step-drops-members](bugs/ninja-incremental-step-drops-members.md) | A step that updates its output lost what had not changed |
| [ninja-jobs-have-one-name](bugs/ninja-jobs-have-one-name.md) | All jobs of `kiln ninja` had the same name |
| [ninja-keys-uploaded](bugs/ninja-keys-uploaded.md) | `kiln ninja` uploaded keys (*partly*) |
| [ninja-leaves-private-files-in-a-moved-folder](bugs/ninja-leaves-private-files-in-a-moved-folder.md) | A step that moves, removes or lists a folder passes over its private files |
| [ninja-loses-odd-include-folders](bugs/ninja-loses-odd-include-folders.md) | `kiln ninja` did not send an include folder with a space or `..` in its path |
| [ninja-misses-a-computed-path-in-dev-shm](bugs/ninja-misses-a-computed-path-in-dev-shm.md) | For a project in `/dev/shm`, a computed path beside it is missed silently |
| [ninja-moved-files-vanish](bugs/ninja-moved-files-vanish.md) | Moved files were nowhere if writing stopped halfway |
| [ninja-moved-folder-lacks-an-edit](bugs/ninja-moved-folder-lacks-an-edit.md) | A moved folder lacked an edit that was saved meanwhile |
| [ninja-moved-in-folder-is-destroyed](bugs/ninja-moved-in-folder-is-destroyed.md) | A folder that was moved in during a build was destroyed |
| [ninja-never-freshens-a-linked-output](bugs/ninja-never-freshens-a-linked-output.md) | A step that hard-links its own output can be stale for ever |
| [ninja-order-and-times](bugs/ninja-order-and-times.md) | Where `kiln ninja` differs from Ninja: order and times (*partly*) |
| [ninja-removed-output-stays](bugs/ninja-removed-output-stays.md) | An output that its step removed stayed, and was used |
| [ninja-repeats-a-key-or-a-date](bugs/ninja-repeats-a-key-or-a-date.md) | `kiln ninja` gave a step an earlier build's key or date |
| [ninja-repeats-a-step-that-fell-back](bugs/ninja-repeats-a-step-that-fell-back.md) | A step that looked for something unsent runs in every build |
| [ninja-step-follows-a-refused-one](bugs/ninja-step-follows-a-refused-one.md) | A step was written although the one before it had been refused |
| [ninja-suspend-hides-an-edit](bugs/ninja-suspend-hides-an-edit.md) | An edit could be overwritten after the machine had been suspended |
| [ninja-swapped-sdk-leaves-a-stale-output](bugs/ninja-swapped-sdk-leaves-a-stale-output.md) | An SDK that was swapped during a build left a stale output for good |
| [ninja-trust-outlives-a-change](bugs/ninja-trust-outlives-a-change.md) | After plain Ninja, `kiln ninja` can keep a stale output |
| [ninja-uploads-a-key-with-an-ordinary-name](bugs/ninja-uploads-a-key-with-an-ordinary-name.md) | `kiln ninja` uploaded a key with an ordinary name |
| [ninja-uploads-what-was-made-from-a-secret](bugs/ninja-uploads-what-was-made-from-a-secret.md) | `kiln ninja` uploaded what had been made from a secret |
| [ninja-wipes-translations](bugs/ninja-wipes-translations.md) | A hand-edited output was hidden from its step, and replaced |
| [no-argument-picks-a-job-by-the-clock](bugs/no-argument-picks-a-job-by-the-clock.md) | With no argument, `kiln tasks` showed an older job |
| [node-cut-from-a-leader-gets-no-work](bugs/node-cut-from-a-leader-gets-no-work.md) | A shard's jobs wait for a node that is cut from that shard's leader |
| [node-folder-is-not-synced](bugs/node-folder-is-not-synced.md) | A new node's folder can vanish in a power cut, with copies that had counted |
| [node-hangs-up-on-a-late-leader](bugs/node-hangs-up-on-a-late-leader.md) | Nodes hung up on a leader that was only late |
| [node-never-finds-farm-although-dns-contacts-moved](bugs/node-never-finds-farm-although-dns-contacts-moved.md) | A node that missed the replacement of the first machines never found the farm again |
| [node-stores-private-files-readable-by-all](bugs/node-stores-private-files-readable-by-all.md) | Any account on a node's machine could read the files that it stored |
| [node-that-loses-large-packets-keeps-its-task](bugs/node-that-loses-large-packets-keeps-its-task.md) | A node whose link to a leader lost only large packets kept its task for ever |
| [node-waits-for-its-own-answer](bugs/node-waits-for-its-own-answer.md) | A node behind a forwarder waited two seconds for itself at each start |
| [number-picks-another-variant](bugs/number-picks-another-variant.md) | `kiln run . TASK 2` gave an enum the variant called `3` |
| [number-picks-another-variant-when-nested](bugs/number-picks-another-variant-when-nested.md) | A number given as the tag of a flattened or nested enum still picked another variant |
| [old-add-pool-replaces-a-good-token](bugs/old-add-pool-replaces-a-good-token.md) | The previous release's `add-pool` replaced a pool's token with one that is refused |
| [old-disk-after-drain-loses-jobs](bugs/old-disk-after-drain-loses-jobs.md) | One old disk lost every job since a drain, if a shard of three had drained a replica while another was down |
| [old-disk-after-split-growth-loses-jobs](bugs/old-disk-after-split-growth-loses-jobs.md) | One old disk and a pause lost joined jobs, if the farm was split while it added a fourth replica |
| [old-disk-after-unjoint-change-loses-jobs](bugs/old-disk-after-unjoint-change-loses-jobs.md) | One old disk lost accepted jobs, after a shard of four had changed its voters with two of them away |
| [old-disk-prunes-a-pinned-upload](bugs/old-disk-prunes-a-pinned-upload.md) | One node that came back on an old disk made every node delete most of a pinned upload |
| [old-job-restored-for-ever](bugs/old-job-restored-for-ever.md) | In a job over five days old, a second loss of one result would restart its reader without end |
| [old-leader-is-called-no-quorum](bugs/old-leader-is-called-no-quorum.md) | A new client said `no_quorum` of a leader that was only too old |
| [old-module-lets-a-late-child-win](bugs/old-module-lets-a-late-child-win.md) | In a module of an older SDK, a late child beat its timeout |
| [old-password-is-uploaded](bugs/old-password-is-uploaded.md) | A password that had been changed was uploaded |
| [old-twin-stops-a-degraded-shard](bugs/old-twin-stops-a-degraded-shard.md) | An old machine that boots while another replica is away stops the shard |
| [older-file-during-build-stays-stale](bugs/older-file-during-build-stays-stale.md) | If an older file replaced a source during a build, every later build gave the code that was gone |
| [oldest-jobs-keep-scarce-slots](bugs/oldest-jobs-keep-scarce-slots.md) | The oldest jobs kept slots that were too few to share (*partly*) |
| [one-failed-disk-stops-every-write](bugs/one-failed-disk-stops-every-write.md) | One failed disk stops every write, if its node is all of the second rack |
| [one-file-is-charged-as-its-folder](bugs/one-file-is-charged-as-its-folder.md) | A job that returned one large file of a folder was charged for the whole folder |
| [one-full-disk-fails-every-later-backup](bugs/one-full-disk-fails-every-later-backup.md) | One backup that filled its disk failed every later one |
| [one-full-disk-stops-expiry](bugs/one-full-disk-stops-expiry.md) | On three machines, one full disk kept every finished job in the ledger |
| [one-full-node-stops-a-restore](bugs/one-full-node-stops-a-restore.md) | One full node stopped a restore, which blamed the quorum |
| [one-machine-confirms-alone](bugs/one-machine-confirms-alone.md) | A farm that was down to one machine confirmed new data on that machine alone (*partly*) |
| [one-machine-passes-for-two-racks](bugs/one-machine-passes-for-two-racks.md) | One machine passed for two racks |
| [one-shared-name-makes-a-set-depend-on-all-its-trees](bugs/one-shared-name-makes-a-set-depend-on-all-its-trees.md) | If two keys of a set differ only in their trees, a cached task that passes it on depends on every key's tree |
| [one-unopenable-file-stops-a-restore](bugs/one-unopenable-file-stops-a-restore.md) | One file that could not be opened stopped a whole restore |
| [one-unwritable-ledger-stops-a-restarted-shard](bugs/one-unwritable-ledger-stops-a-restarted-shard.md) | One read-only log stops a shard of three that restarts |
| [one-users-pinned-job-stops-every-restore](bugs/one-users-pinned-job-stops-every-restore.md) | One user's pinned job stopped every restore |
| [one-workers-rack-stops-the-farm-for-good](bugs/one-workers-rack-stops-the-farm-for-good.md) | One worker's rack stopped the farm, even after it was put right |
| [only-job-waits-for-other-jobs-for-ever](bugs/only-job-waits-for-other-jobs-for-ever.md) | A farm's only job waited for ever for the ledger's room, once its own results had filled the disks |
| [operator-deleting-reuse-does-not-forget](bugs/operator-deleting-reuse-does-not-forget.md) | Deleting `reuse` on every stopped node did not forget the latest results |
| [operator-invited-node-forgets-history](bugs/operator-invited-node-forgets-history.md) | An invited node did not inherit `history`, and expired jobs by its own when it led |
| [operator-makes-a-node-unaudited](bugs/operator-makes-a-node-unaudited.md) | An operator could become a node, and the audit log did not show it |
| [operator-no-invite-after-replacing-all](bugs/operator-no-invite-after-replacing-all.md) | Once the planned machines had all been replaced, no machine could be added |
| [operator-replicas-share-a-machine](bugs/operator-replicas-share-a-machine.md) | After one slow reboot a shard kept two replicas on one machine, and `wait` said that it may go |
| [operator-restored-folder-forks-shard](bugs/operator-restored-folder-forks-shard.md) | `bootstrap` from an old backup of the cluster's folder made a second shard 0 |
| [operator-two-drains-say-safe](bugs/operator-two-drains-say-safe.md) | Of two drains at once, one said "safe to stop and remove" without moving any data |
| [operator-up-on-copy-says-ready](bugs/operator-up-on-copy-says-ready.md) | `cluster up` on a copied folder said that its nodes were ready, when the original's had answered |
| [operator-wait-counts-cut-off-replica](bugs/operator-wait-counts-cut-off-replica.md) | `wait` counted a replica that was cut off from the others as able to vote |
| [operator-wait-counts-unreachable-copies](bugs/operator-wait-counts-unreachable-copies.md) | A node that nobody could dial passed `wait`, and its copies counted for ever |
| [operator-wait-ignores-newly-short-packs](bugs/operator-wait-ignores-newly-short-packs.md) | `wait` said that another machine may go while packs were short of copies that they had |
| [operator-wait-never-returns-after-abandon](bugs/operator-wait-never-returns-after-abandon.md) | After `remove --abandon-data`, `wait` never returned, while `status` said healthy |
| [operator-wrong-shards-deletes-pins](bugs/operator-wrong-shards-deletes-pins.md) | A node with the wrong `shards` led shard 0, and deleted pinned objects |
| [ops-audit-merges-credentials](bugs/ops-audit-merges-credentials.md) | Credentials that were issued in one name within a minute shared one audit record |
| [ops-force-recover-refuses-behind-replica](bugs/ops-force-recover-refuses-behind-replica.md) | `status` advised `force-recover`, which failed every time |
| [ops-moved-replicas-called-missing](bugs/ops-moved-replicas-called-missing.md) | After nodes moved to other addresses, `status` called their running replicas missing |
| [ops-own-pins-beat-quota](bugs/ops-own-pins-beat-quota.md) | A user could pin any multiple of their quota |
| [ops-refused-pin-extends-old-one](bugs/ops-refused-pin-extends-old-one.md) | A pin that failed with `over_quota` still made a timed pin permanent |
| [ops-sick-replica-blocks-restart](bugs/ops-sick-replica-blocks-restart.md) | After a power loss, one replica with an unwritable disk kept three sound ones from electing a leader |
| [ops-stale-contact-locks-users-out](bugs/ops-stale-contact-locks-users-out.md) | One stale contact made every command fail with `untrusted` |
| [ops-status-says-dead-node-leads](bugs/ops-status-says-dead-node-leads.md) | `status` said that a dead node led a shard, once its successor at that address did |
| [ops-users-get-wrong-quorum-advice](bugs/ops-users-get-wrong-quorum-advice.md) | Without a quorum, users were told to start a node that was running |
| [orphan-hangs-a-job-with-a-heartbeat](bugs/orphan-hangs-a-job-with-a-heartbeat.md) | An orphan hung its job if any other task of that job kept ending |
| [orphan-keeps-its-slot](bugs/orphan-keeps-its-slot.md) | An endless orphan kept its slot, and hung its job |
| [others-jobs-fail-a-small-build](bugs/others-jobs-fail-a-small-build.md) | Two users' sleeping jobs made a third's small build fail |
| [others-work-fails-a-large-job](bugs/others-work-fails-a-large-job.md) | An accepted job failed when other users filled the ledger's room, and that room was a sixteenth of the free space (*partly*) |
| [output-with-mark-is-fetched-once](bugs/output-with-mark-is-fetched-once.md) | An output that held a file called `.kiln-outputs` could be written only once |
| [outputs-handle-cannot-be-used](bugs/outputs-handle-cannot-be-used.md) | An output's handle could not be fetched, pinned or mounted |
| [overdue-task-returns-to-refusing-node](bugs/overdue-task-returns-to-refusing-node.md) | An overdue task could be sent again and again to a node that kept handing it back |
| [overpruned-copy-counts-for-a-result](bugs/overpruned-copy-counts-for-a-result.md) | A result was accepted with one whole copy, and one that lacked its records |
| [owner-is-told-her-job-is-not-hers](bugs/owner-is-told-her-job-is-not-hers.md) | A job's owner was told that it was not hers |
| [page-misleads](bugs/page-misleads.md) | The web page left things out in silence, and blamed the wrong jobs |
| [panic-in-debug-information-refuses-a-module](bugs/panic-in-debug-information-refuses-a-module.md) | A panic while reading debug information would have refused a sound module |
| [parent-hangs-after-its-arguments-waited-for-space](bugs/parent-hangs-after-its-arguments-waited-for-space.md) | A parent hangs after its child's arguments waited for disk space (open) |
| [parent-with-a-given-task-is-failed-as-stuck](bugs/parent-with-a-given-task-is-failed-as-stuck.md) | A retry that waited for a task from its arguments had its job failed as stuck |
| [parents-calls-not-forwarded](bugs/parents-calls-not-forwarded.md) | A parent behind a cut link never ended, since some of its calls were not forwarded |
| [parents-turns-evict-a-child-for-ever](bugs/parents-turns-evict-a-child-for-ever.md) | A parent's turns at memory evicted its child for ever (*partly*) |
| [parked-parent-that-cancels-blamed](bugs/parked-parent-that-cancels-blamed.md) | A parent that cancelled one child in each attempt failed after ten parkings, although its other children were ending |
| [password-copied-from-env-is-uploaded](bugs/password-copied-from-env-is-uploaded.md) | A password that the generator copied from `.env` was uploaded (*partly*) |
| [paused-machine-leaves-a-result-on-one-machine](bugs/paused-machine-leaves-a-result-on-one-machine.md) | While one machine is paused, a result is joined with every copy on the other |
| [pin-counts-a-wiped-holder](bugs/pin-counts-a-wiped-holder.md) | A pin is confirmed with one copy, if the other holder has just been wiped |
| [pin-for-6m-is-six-minutes](bugs/pin-for-6m-is-six-minutes.md) | `kiln pin --for 6M` pinned for six minutes |
| [pin-is-lost-with-the-larger-of-two-racks](bugs/pin-is-lost-with-the-larger-of-two-racks.md) | A pin is lost with the larger of two racks |
| [pin-of-a-partly-lost-object-waits](bugs/pin-of-a-partly-lost-object-waits.md) | A pin of a partly lost object waited out its timeout |
| [pin-of-an-object-without-a-name](bugs/pin-of-an-object-without-a-name.md) | A pin was confirmed on an object that could not be fetched |
| [pinned-job-loses-a-commands-log-after-a-day](bugs/pinned-job-loses-a-commands-log-after-a-day.md) | A pinned job lost a command's long output after a day |
| [plain-struct-arrives-changed](bugs/plain-struct-arrives-changed.md) | A plain struct arrived changed |
| [plan-overwrites-the-authority](bugs/plan-overwrites-the-authority.md) | `cluster plan` replaced the authority's key in a folder that lacked only `cluster.json` |
| [planned-farm-with-a-transient-node-never-starts](bugs/planned-farm-with-a-transient-node-never-starts.md) | A farm whose plan named a transient node first never started |
| [play-target-loses-what-it-just-saved](bugs/play-target-loses-what-it-just-saved.md) | `kiln ninja play` undid what its own console step had saved |
| [polled-stream-of-tasks-never-ends](bugs/polled-stream-of-tasks-never-ends.md) | A parent that polls a `FuturesUnordered` in a loop with no `.await` never sees its children end (*open*) |
| [polling-lets-a-restart-undo-a-cancel](bugs/polling-lets-a-restart-undo-a-cancel.md) | A restart undid the cancel of a parent that had polled for its child |
| [pool-node-outlives-its-credential](bugs/pool-node-outlives-its-credential.md) | A pool's node worked on after its credential had expired |
| [pool-token-dies-with-the-old-contacts](bugs/pool-token-dies-with-the-old-contacts.md) | A pool's token stops working once all its contacts have gone (*open*) |
| [printed-handle-in-a-tree-not-gettable](bugs/printed-handle-in-a-tree-not-gettable.md) | `kiln get` does not find the handle that a task printed for a file inside a tree |
| [printed-map-loses-an-entry](bugs/printed-map-loses-an-entry.md) | A printed result lost an entry of a map whose keys print alike |
| [private-files-come-back-public](bugs/private-files-come-back-public.md) | Private files came back readable by all |
| [proc-is-not-procfs](bugs/proc-is-not-procfs.md) | A program that checks the type of `/proc` took it for unmounted |
| [processor-time-lets-a-restart-undo-a-cancel](bugs/processor-time-lets-a-restart-undo-a-cancel.md) | A restart undid the cancel of a parent that had read its processor time (*partly*) |
| [program-runs-with-another-programs-library](bugs/program-runs-with-another-programs-library.md) | A program ran with another program's library |
| [project-in-tmp-reruns-reusable-steps](bugs/project-in-tmp-reruns-reusable-steps.md) | Steps of a project under `/tmp` were not reused |
| [protected-folder-comes-back-writable](bugs/protected-folder-comes-back-writable.md) | A write-protected folder came back writable |
| [puts-fill-the-disk-and-stop-the-ledger](bugs/puts-fill-the-disk-and-stop-the-ledger.md) | Uploads fill the disk and stop the ledger |
| [python-arguments-arrived-changed](bugs/python-arguments-arrived-changed.md) | Python's arguments arrived changed, and `glob` left out links |
| [python-async-hashes-and-dates](bugs/python-async-hashes-and-dates.md) | An async Python task's hashes and dates were not Linux's |
| [python-async-task-was-not-linux](bugs/python-async-task-was-not-linux.md) | An async Python task lost file modes, 64-bit sizes and a skipped import's settings |
| [python-class-attributes-stayed-behind](bugs/python-class-attributes-stayed-behind.md) | A class attribute that a Python client or a child set stayed behind |
| [python-imports-ignored-sys-path](bugs/python-imports-ignored-sys-path.md) | Python tasks imported the wrong module, and could not start another Python |
| [python-items-saw-each-other](bugs/python-items-saw-each-other.md) | The items of a Python batch saw each other |
| [python-items-shared-system-v-memory](bugs/python-items-shared-system-v-memory.md) | The items of a Python batch shared System V memory |
| [python-job-found-by-name-becomes-the-next-job](bugs/python-job-found-by-name-becomes-the-next-job.md) | A Python job found by name became the next job |
| [python-job-with-public-false-is-public](bugs/python-job-with-public-false-is-public.md) | A Python job with `public=False` was public |
| [python-libraries-missed-the-users-settings](bugs/python-libraries-missed-the-users-settings.md) | A library's look at a variable or a system file went unnoticed |
| [python-manifest-hid-lost-outputs](bugs/python-manifest-hid-lost-outputs.md) | A manifest hid that a Python task's outputs were lost |
| [python-missed-files-beside-trees](bugs/python-missed-files-beside-trees.md) | A file beside a Tree or a Blob looked absent |
| [python-objects-outside-a-task](bugs/python-objects-outside-a-task.md) | Python's blobs and trees emptied, overwrote, dropped and leaked files |
| [python-output-in-the-working-folder-is-dropped](bugs/python-output-in-the-working-folder-is-dropped.md) | A Python item's output in its working folder is dropped if its input is in a subfolder |
| [python-outputs-were-dropped](bugs/python-outputs-were-dropped.md) | A native Python task succeeded without its outputs |
| [python-quoted-path-failed-every-task](bugs/python-quoted-path-failed-every-task.md) | A quoted path in /usr failed every native Python task |
| [python-retries-did-nothing](bugs/python-retries-did-nothing.md) | `retries` never retried a native Python task's exception |
| [python-took-unsent-for-absent](bugs/python-took-unsent-for-absent.md) | A Python task took what was not sent for absent |
| [rack-rule-stops-a-farm-without-a-word](bugs/rack-rule-stops-a-farm-without-a-word.md) | The rule about racks stopped things without saying so |
| [read-only-disk-hides-its-copies](bugs/read-only-disk-hides-its-copies.md) | A node that starts on a read-only disk serves none of its copies |
| [real-times-leave-out-symlinks-and-the-image](bugs/real-times-leave-out-symlinks-and-the-image.md) | `--times real` left out symlinks, folders and the image |
| [rebooting-machine-fails-task](bugs/rebooting-machine-fails-task.md) | A machine that kept rebooting could fail a task on each of its nodes in turn |
| [rebuilt-library-leaves-a-stale-image](bugs/rebuilt-library-leaves-a-stale-image.md) | A rebuilt library left a stale image |
| [recalls-wait-behind-siblings](bugs/recalls-wait-behind-siblings.md) | A parent took half a minute to join children that had all ended |
| [recheck-destroys-what-another-target-wrote](bugs/recheck-destroys-what-another-target-wrote.md) | A recheck destroyed what another target had written |
| [recheck-loses-an-edit-made-during-a-step](bugs/recheck-loses-an-edit-made-during-a-step.md) | A recheck lost an edit that was made while a step ran, with no copy *(partly)* |
| [recheck-makes-edits-look-old](bugs/recheck-makes-edits-look-old.md) | An empty cache and then another variable wiped edits |
| [recheck-makes-the-next-build-wipe-edits](bugs/recheck-makes-the-next-build-wipe-edits.md) | A recheck of one target made the next build wipe edits |
| [recheck-misses-a-folder-that-was-moved-in](bugs/recheck-misses-a-folder-that-was-moved-in.md) | A recheck removed or overwrote a folder that was moved into unpacked sources *(partly)* |
| [recheck-takes-its-own-file-for-an-edit](bugs/recheck-takes-its-own-file-for-an-edit.md) | A recheck on this machine took its own earlier file for an edit, and failed |
| [recheck-undoes-a-git-stash-pop](bugs/recheck-undoes-a-git-stash-pop.md) | A recheck on this machine undid the user's `git stash pop` *(partly)* |
| [recheck-undoes-deleted-last-lines](bugs/recheck-undoes-deleted-last-lines.md) | A recheck put back lines that the user had deleted |
| [recomputation-cuts-where-the-original-did-not](bugs/recomputation-cuts-where-the-original-did-not.md) | A parent still could not be computed again if its last spawns had been sent after their pack filled |
| [recomputation-fails-a-job-at-its-limit](bugs/recomputation-fails-a-job-at-its-limit.md) | A recomputation fails a job that is at its limit |
| [recomputation-pays-twice](bugs/recomputation-pays-twice.md) | A recomputation was charged on top of the result that it restored |
| [recomputation-reruns-sibling-of-dropped-child](bugs/recomputation-reruns-sibling-of-dropped-child.md) | A task could not be computed again if it had given one child the handle of another, which it left unfinished |
| [recomputation-sees-own-cancel](bugs/recomputation-sees-own-cancel.md) | A lost result could not be computed again if its task had cancelled or dropped a child |
| [recomputation-undoes-a-clients-cancel](bugs/recomputation-undoes-a-clients-cancel.md) | A recomputation runs a task that a client has cancelled |
| [recomputation-waits-at-every-spawn](bugs/recomputation-waits-at-every-spawn.md) | A recomputation waited 2 s at every spawn while the lost result's holders were silent |
| [recomputation-waits-for-its-readers-seat](bugs/recomputation-waits-for-its-readers-seat.md) | A recomputation waited for ever for its own reader's seat |
| [recomputations-wait-for-each-other](bugs/recomputations-wait-for-each-other.md) | A job never ended if a lost result linked to a blob that its task's parent had written |
| [recomputed-task-gives-its-key-to-another-user](bugs/recomputed-task-gives-its-key-to-another-user.md) | A recomputed parent gave its random key to another user |
| [reconfiguring-wipes-fetched-sources](bugs/reconfiguring-wipes-fetched-sources.md) | Configuring again wiped edits in fetched sources |
| [record-late-unpin-removes-new-pin](bugs/record-late-unpin-removes-new-pin.md) | A finished `kiln unpin` struck again, and removed the pin of a later put |
| [record-link-between-leaders](bugs/record-link-between-leaders.md) | One cut link between two leaders failed jobs with `no_quorum` |
| [record-unpinned-pin-returns](bugs/record-unpinned-pin-returns.md) | A pin that had been removed came back when a cut healed |
| [regenerated-gn-build-uses-old-commands](bugs/regenerated-gn-build-uses-old-commands.md) | A GN project was built with its old commands |
| [reinstated-task-evicts-the-one-its-job-needs](bugs/reinstated-task-evicts-the-one-its-job-needs.md) | An endless task that had lost its node evicted the sibling that its job waited for, for good |
| [rejected-packets-count-as-crashes](bugs/rejected-packets-count-as-crashes.md) | A firewall that rejected a leader's packets ten times failed a task with `kills_nodes` |
| [release-target-runs-twice](bugs/release-target-runs-twice.md) | A target that released and then raised the version ran twice |
| [remote-step-lacks-a-computed-variable](bugs/remote-step-lacks-a-computed-variable.md) | A `--remote` step missed a variable whose name it computed |
| [remote-step-silently-misses-files-in-etc-ssl-and-sys](bugs/remote-step-silently-misses-files-in-etc-ssl-and-sys.md) | A step silently missed files in `/etc/ssl` and `/sys` |
| [remove-cannot-keep-out-a-forgotten-desktop](bugs/remove-cannot-keep-out-a-forgotten-desktop.md) | `remove` could not keep out a transient node that had been down for 15 s |
| [removed-node-vouches-for-a-stale-list](bugs/removed-node-vouches-for-a-stale-list.md) | A removed node let a revoked operator back in |
| [removing-a-linked-file-is-taken-for-a-move](bugs/removing-a-linked-file-is-taken-for-a-move.md) | The removal of a linked file was refused as a move |
| [renamed-folder-is-seen-half-empty](bugs/renamed-folder-is-seen-half-empty.md) | A renamed folder was seen half empty |
| [renamed-working-folder-is-empty](bugs/renamed-working-folder-is-empty.md) | A native command saw an empty folder if it renamed the one that it worked in (*partly*) |
| [renaming-a-temporary-file-fails-the-step](bugs/renaming-a-temporary-file-fails-the-step.md) | Renaming a temporary file failed the step |
| [renew-replaces-a-symlink](bugs/renew-replaces-a-symlink.md) | `kiln cluster renew FILE` replaced a symlink, and left the credential that it led to |
| [renew-reports-a-node-it-never-reached](bugs/renew-reports-a-node-it-never-reached.md) | `cluster renew` listed a node that was down, if another had its address |
| [renewed-twin-repeats-its-sibling](bugs/renewed-twin-repeats-its-sibling.md) | A finished child ran again because an equal one was renewed |
| [repair-takes-one-machine-for-two-racks](bugs/repair-takes-one-machine-for-two-racks.md) | Repair and drains took one machine for two racks |
| [repeated-spend-charged-twice](bugs/repeated-spend-charged-twice.md) | A task's write was charged twice, and could fail with `over_quota` |
| [replaced-leader-shows-an-old-view](bugs/replaced-leader-shows-an-old-view.md) | `kiln tasks` showed a job as running just after a join had said that it succeeded |
| [replaced-machine-boots-and-shuts-out-the-new](bugs/replaced-machine-boots-and-shuts-out-the-new.md) | After a replaced machine had booted once more, the node's new process was shut out for good, and said nothing |
| [replaced-replica-ignores-a-leader-that-moved](bugs/replaced-replica-ignores-a-leader-that-moved.md) | A replica that was replaced while it was away never erased itself, if the leader had moved meanwhile |
| [replacement-operator-cannot-renew-or-force](bugs/replacement-operator-cannot-renew-or-force.md) | After the documented recovery from a lost operator's credential, `renew` and `force-recover` failed |
| [replayed-timer-of-another-length-fires-early](bugs/replayed-timer-of-another-length-fires-early.md) | A replayed timer of another length fired early |
| [replica-on-full-disk-never-replaced](bugs/replica-on-full-disk-never-replaced.md) | A replica whose disk was full was never replaced |
| [replicas-on-leaves-every-shard-in-one-rack](bugs/replicas-on-leaves-every-shard-in-one-rack.md) | With `--replicas-on`, a farm of several racks lost every job and pin with one |
| [rerun-calls-running-task-cancelled](bugs/rerun-calls-running-task-cancelled.md) | `kiln rerun` told a task that one which it had been given was cancelled, although that was still running |
| [rest-build-script-misses-older-file](bugs/rest-build-script-misses-older-file.md) | Stale code was built if an older file replaced a watched one before any build had succeeded |
| [rest-dead-attempts-writes-fail-retry](bugs/rest-dead-attempts-writes-fail-retry.md) | A job that fitted in its quota failed with `over_quota` if its node died |
| [rest-differing-settings-not-noticed](bugs/rest-differing-settings-not-noticed.md) | Nothing noticed a node whose `store`, `users` or `canonical_nans` differed from the others' |
| [rest-fast-clock-contact-locks-users-out](bugs/rest-fast-clock-contact-locks-users-out.md) | One contact with a fast clock made a user's commands fail with `expired` |
| [rest-lost-verdict-comes-in-seconds](bugs/rest-lost-verdict-comes-in-seconds.md) | A job failed for lost data in seconds if its holders came up without their disks for a moment |
| [rest-nested-names-clash](bugs/rest-nested-names-clash.md) | Two published names that no folder can hold together kept every output from being written |
| [rest-old-jobs-handles-not-gettable](bugs/rest-old-jobs-handles-not-gettable.md) | `kiln get` called a handle unknown if its job was not among the latest 200 |
| [rest-operators-list-misses-latest-jobs](bugs/rest-operators-list-misses-latest-jobs.md) | An operator's `kiln jobs` showed older jobs in place of the latest |
| [rest-returned-data-beats-quota](bugs/rest-returned-data-beats-quota.md) | A user kept any multiple of their quota by having jobs return what had become free |
| [restart-beside-a-dead-fourth-stops-a-shard](bugs/restart-beside-a-dead-fourth-stops-a-shard.md) | A restart stops a shard that is giving up a dead fourth replica |
| [restart-fires-a-new-timeout-at-once](bugs/restart-fires-a-new-timeout-at-once.md) | A restart fired a timer that was set after it |
| [restart-of-a-replica-fails-a-job](bugs/restart-of-a-replica-fails-a-job.md) | A clean restart of one replica failed a running job, if another replica's disk was small |
| [restart-reseeds-a-task-and-undoes-a-cancel](bugs/restart-reseeds-a-task-and-undoes-a-cancel.md) | A renewed task drew other random bytes, and so undid a client's cancel |
| [restart-resets-a-joiners-clock](bugs/restart-resets-a-joiners-clock.md) | A restart reset the clock of a task that only joined |
| [restart-shortens-a-measured-time](bugs/restart-shortens-a-measured-time.md) | A restarted parent measured too short a time around its child |
| [restart-swaps-two-branches-results](bugs/restart-swaps-two-branches-results.md) | After a restart, two branches of a parent got each other's children |
| [restart-times-out-a-given-task](bugs/restart-times-out-a-given-task.md) | A restart timed out a task from the arguments that had ended in time |
| [restart-times-out-a-step-that-was-in-time](bugs/restart-times-out-a-step-that-was-in-time.md) | A restart timed out a step that had ended in time |
| [restart-with-a-cut-link-locks-users-out](bugs/restart-with-a-cut-link-locks-users-out.md) | After a restart, one cut link between two leaders locked every user out |
| [restarted-parent-pays-twice](bugs/restarted-parent-pays-twice.md) | A parent that was restarted between two children paid twice for what it gave them |
| [restarted-retry-fires-its-timeout-early](bugs/restarted-retry-fires-its-timeout-early.md) | A retry that restarted fired its timeout early |
| [restarted-task-is-profiled-as-short](bugs/restarted-task-is-profiled-as-short.md) | A long task that had been restarted was started last in the next job |
| [restore-fails-with-another-credential](bugs/restore-fails-with-another-credential.md) | `restore --credential` could not fill an emptied cluster |
| [restore-lets-in-whom-the-folder-never-heard-of](bugs/restore-lets-in-whom-the-folder-never-heard-of.md) | A recovery let in people and nodes whose revocation the folder had never heard of |
| [restore-locks-out-nodes-without-a-replica](bugs/restore-locks-out-nodes-without-a-replica.md) | A restore ended the credentials of planned nodes that had no replica |
| [restore-puts-back-a-lifted-quota](bugs/restore-puts-back-a-lifted-quota.md) | A restore put back a quota that had been lifted |
| [restore-refuses-a-node-with-a-new-credential](bugs/restore-refuses-a-node-with-a-new-credential.md) | A restore refused a farm whose node had been invited again |
| [restore-revives-a-credential-revoked-elsewhere](bugs/restore-revives-a-credential-revoked-elsewhere.md) | A restore brought back a credential that was revoked from another folder |
| [restore-says-restored-but-output-stays-lost](bugs/restore-says-restored-but-output-stays-lost.md) | A restore counted a job as restored whose output stayed lost, or was collected again |
| [restored-folder-waits-for-a-removed-node](bugs/restored-folder-waits-for-a-removed-node.md) | `bootstrap` failed in a restored folder that listed a removed node |
| [result-reused-under-another-memory-limit](bugs/result-reused-under-another-memory-limit.md) | A result was reused under another limit on memory |
| [retries-draw-the-same-numbers](bugs/retries-draw-the-same-numbers.md) | Every retry drew the same random numbers |
| [retry-cancels-a-child-that-it-wants](bugs/retry-cancels-a-child-that-it-wants.md) | A retry cancelled a child that it wanted |
| [retry-cancels-another-call-of-the-entrypoint](bugs/retry-cancels-another-call-of-the-entrypoint.md) | A retry that left out a cancelled step had another step cancelled (*partly*) |
| [reuse-another-user-stalls-a-chain](bugs/reuse-another-user-stalls-a-chain.md) | One user's queued tasks held another's job up for 2 s a step |
| [reuse-equal-tasks-run-many-times](bugs/reuse-equal-tasks-run-many-times.md) | Two equal builds that started together both ran nearly everything |
| [reuse-gives-different-assets-one-id](bugs/reuse-gives-different-assets-one-id.md) | Reuse gave different assets one id |
| [reuse-record-of-another-run](bugs/reuse-record-of-another-run.md) | A parent was reused on the record of another run of its child |
| [reuse-waits-for-unplaceable-equal-task](bugs/reuse-waits-for-unplaceable-equal-task.md) | A cached task waited ten minutes for an equal task that could not be placed |
| [rev2client-buffered-handle-text-becomes-id](bugs/rev2client-buffered-handle-text-becomes-id.md) | A handle's text reached a task as an id, or as another variant, if Serde buffered it |
| [rev2client-older-file-under-plain-build-script](bugs/rev2client-older-file-under-plain-build-script.md) | Stale code ran after an older file replaced one that a build script reads without naming it |
| [rev2client-output-mark-defeats-reuse](bugs/rev2client-output-mark-defeats-reuse.md) | An output folder was stored as another tree each time that it was made |
| [rev2client-put-tears-mapped-file](bugs/rev2client-put-tears-mapped-file.md) | A put stored a mix of two states of a file that was being written through a mapping |
| [rev2client-sleepers-keep-others-modules-out](bugs/rev2client-sleepers-keep-others-modules-out.md) | One user's sleeping guests kept another's program off an idle node |
| [rev2core-suspects-run-one-at-a-time](bugs/rev2core-suspects-run-one-at-a-time.md) | After five crashes, innocent tasks ran one at a time, and `kiln why` blamed a timer |
| [rev2core-tiny-trees-switch-pin-quota-off](bugs/rev2core-tiny-trees-switch-pin-quota-off.md) | 180 tiny trees switched off the check of a user's pins |
| [revclient-c-long-double-aborts](bugs/revclient-c-long-double-aborts.md) | A C task that printed or parsed a `long double` aborted |
| [revclient-flattened-tree-defeats-reuse](bugs/revclient-flattened-tree-defeats-reuse.md) | A cached task with a tree in a flattened struct or tagged enum ran again after any edit |
| [revclient-handle-text-breaks-command](bugs/revclient-handle-text-breaks-command.md) | Once a handle had been given to a task as text, that text could not be a command's argument |
| [revclient-loaded-modules-pass-node-memory](bugs/revclient-loaded-modules-pass-node-memory.md) | Loaded modules took a node past its memory |
| [revclient-older-file-still-runs-stale-code](bugs/revclient-older-file-still-runs-stale-code.md) | After an older file replaced a source, the old code could still run |
| [revclient-renamed-private-file-becomes-public](bugs/revclient-renamed-private-file-becomes-public.md) | `kiln exec -o` made a private file readable by all if the program renamed it |
| [revclient-target-dir-ties-module-to-folder](bugs/revclient-target-dir-ties-module-to-folder.md) | With `target-dir` set, generated code built to other bytes in each checkout |
| [revoke-trusts-a-refused-connection](bugs/revoke-trusts-a-refused-connection.md) | `revoke` took a firewall that rejects connections for a dead node, and succeeded too soon |
| [revoked-node-vouches-for-itself](bugs/revoked-node-vouches-for-itself.md) | A shard that was paused took a revoked node back, on that node's own word |
| [revoked-node-writes-the-catalog-by-forwarding](bugs/revoked-node-writes-the-catalog-by-forwarding.md) | A revoked node changed the catalog by way of a node that had no session |
| [revoked-user-stays-in-after-a-forced-recovery](bugs/revoked-user-stays-in-after-a-forced-recovery.md) | `revoke` did nothing after a forced recovery |
| [revops-leader-cannot-dial-puts-on-one-machine](bugs/revops-leader-cannot-dial-puts-on-one-machine.md) | A leader that could make no new connections wrote off every other machine, and uploads got all their copies on its own |
| [revops-local-cluster-plus-node-never-ready](bugs/revops-local-cluster-plus-node-never-ready.md) | A local cluster that gained a node at 127.0.0.1 was degraded for good, and `wait` never returned |
| [revops-spread-makes-new-machine-fatal](bugs/revops-spread-makes-new-machine-fatal.md) | Spreading replicas gave an added machine half of each shard, so that losing it stopped the farm |
| [room-of-an-ended-pin-never-comes-back](bugs/room-of-an-ended-pin-never-comes-back.md) | The room of an ended pin never came back while its user went on putting shared data |
| [root-cannot-end-while-children-publish](bugs/root-cannot-end-while-children-publish.md) | A root could not end while children that it had not waited for kept publishing |
| [root-mounts-tmp-is-dropped](bugs/root-mounts-tmp-is-dropped.md) | Writes to `tmp/` of a folder that was mounted at `/` were dropped |
| [rotten-snapshot-stops-shard](bugs/rotten-snapshot-stops-shard.md) | Rot in a leader's snapshot stopped its shard when it began to replace a dead replica |
| [run-deletes-a-users-symlink](bugs/run-deletes-a-users-symlink.md) | `kiln run` deleted a symlink that the user had added to an output |
| [run-empties-a-mount-again-and-again](bugs/run-empties-a-mount-again-and-again.md) | `kiln run` moved a mount into its staging folder, and every later run emptied it |
| [run-removes-a-users-file-in-an-output](bugs/run-removes-a-users-file-in-an-output.md) | `kiln run` removed a user's file that was inside an output |
| [same-bytes-made-older-stay-stale](bugs/same-bytes-made-older-stay-stale.md) | A build gave stale code if an edit got an older time after a build with other flags had seen it |
| [save-during-deploy-deploys-again](bugs/save-during-deploy-deploys-again.md) | A save during `kiln ninja deploy` deployed again, with the edit |
| [scatter-parent-cannot-be-recomputed](bugs/scatter-parent-cannot-be-recomputed.md) | A parent that wrote its children's arguments as it spawned them could not be computed again |
| [script-named-like-a-compiler-shares-its-key](bugs/script-named-like-a-compiler-shares-its-key.md) | A script that was named like a compiler, or a symlink to `/dev/urandom`, gave an earlier run's key |
| [script-spells-out-a-variable-and-lacks-it](bugs/script-spells-out-a-variable-and-lacks-it.md) | A script that spelled out a variable ran without it |
| [scripts-see-made-up-times](bugs/scripts-see-made-up-times.md) | Scripts went by made-up times |
| [scrub-takes-no-descriptors-for-damage](bugs/scrub-takes-no-descriptors-for-damage.md) | A node that had run out of file descriptors called its sound copies damaged |
| [seal-leaks-into-a-value](bugs/seal-leaks-into-a-value.md) | A task was given the SDK's private bytes in place of a handle's text |
| [sealed-handle-picks-another-variant](bugs/sealed-handle-picks-another-variant.md) | A task was silently given the wrong variant of an untagged enum |
| [second-node-on-a-machine-puts-a-whole-shard-on-it](bugs/second-node-on-a-machine-puts-a-whole-shard-on-it.md) | A second node on a machine, with no `rack`, got a whole shard put on that machine |
| [second-put-writes-a-root-pack](bugs/second-put-writes-a-root-pack.md) | A put of a file of over 2 MiB that is stored already still writes a small pack |
| [seconds-between-a-steps-files-are-lost](bugs/seconds-between-a-steps-files-are-lost.md) | Files that a step wrote seconds apart got one time |
| [set-keyed-by-name-depends-on-whole-trees](bugs/set-keyed-by-name-depends-on-whole-trees.md) | A cached task that passed on a set of named trees ran again after every edit |
| [set-of-blobs-defeats-reuse](bugs/set-of-blobs-defeats-reuse.md) | Equal `HashSet<Blob>`s were not reused if the parent had got the blobs in another order |
| [share-silently-misses-a-header-beside-the-project](bugs/share-silently-misses-a-header-beside-the-project.md) | `--share` silently missed a header beside the project |
| [shared-memory-is-another-mount](bugs/shared-memory-is-another-mount.md) | Renames failed in and out of `/dev/shm` |
| [short-build-path-uploads-generated-keys](bugs/short-build-path-uploads-generated-keys.md) | A short build path uploaded generated keys |
| [signal-fails-a-rename](bugs/signal-fails-a-rename.md) | A signal failed a native program's `rename` (*partly*) |
| [signal-fails-the-start-of-a-sandbox](bugs/signal-fails-the-start-of-a-sandbox.md) | A signal could fail the start of a sandbox |
| [silent-shard-keeps-slots-idle](bugs/silent-shard-keeps-slots-idle.md) | A silent shard kept the farm's slots idle |
| [simulation-misjudges-a-shard-forced-to-one](bugs/simulation-misjudges-a-shard-forced-to-one.md) | Six simulated seeds failed after a shard was forced down to one replica |
| [slow-handover-shortens-a-parents-clock](bugs/slow-handover-shortens-a-parents-clock.md) | A restarted parent's clock loses the time that its attempt takes to reach a node |
| [slow-newcomer-keeps-a-dead-replica-from-being-replaced](bugs/slow-newcomer-keeps-a-dead-replica-from-being-replaced.md) | A replica on a link of under 3 Mbit/s never catches up, and while it is a newcomer no dead replica is replaced |
| [slow-reader-of-logs-loses-lines](bugs/slow-reader-of-logs-loses-lines.md) | `kiln logs / less` on a running job lost lines, and exited 0 |
| [slow-sync-taken-for-a-hang](bugs/slow-sync-taken-for-a-hang.md) | With little patience, one slow sync failed a sound disk |
| [small-results-fill-the-ledgers-disk](bugs/small-results-fill-the-ledgers-disk.md) | A job with many small results filled the replicas' disks, and stopped its shard |
| [source-away-for-a-build-stays-stale](bugs/source-away-for-a-build-stays-stale.md) | A build gave stale code if a source was away during another build, and an older folder then took its place |
| [source-edited-through-a-mapping-is-built-with-old-bytes](bugs/source-edited-through-a-mapping-is-built-with-old-bytes.md) | A source that was edited through a mapping was built with its old bytes |
| [spare-is-never-given-a-replica](bugs/spare-is-never-given-a-replica.md) | Commits stay in one rack beside a sound spare |
| [speculative-attempt-uses-up-a-retry](bugs/speculative-attempt-uses-up-a-retry.md) | A speculative attempt used up a task's retry |
| [staged-install-overwrites-the-live-folder](bugs/staged-install-overwrites-the-live-folder.md) | A step lacked `DESTDIR` and other variables, in silence |
| [stale-claim-keeps-a-restarted-replica-out](bugs/stale-claim-keeps-a-restarted-replica-out.md) | A restarted replica of three never voted again, if its peers differed about where a former member was |
| [stale-claim-stops-a-shard](bugs/stale-claim-stops-a-shard.md) | A spare node remembered a leader's old address, and the shard stopped when it went to replace a dead replica |
| [stale-recheck-exits-0](bugs/stale-recheck-exits-0.md) | A step that could not be rechecked stayed stale, with exit code 0 |
| [stale-replica-makes-advice-call-a-shard-lost](bugs/stale-replica-makes-advice-call-a-shard-lost.md) | A replica that was replaced long ago made the advice in an outage say that a lost disk must return |
| [stall-makes-a-leader-skip-its-witnesses](bugs/stall-makes-a-leader-skip-its-witnesses.md) | A short stall made a leader finish a drain with no witness, and one old disk then lost jobs |
| [stalled-commit-shortens-a-parents-clock](bugs/stalled-commit-shortens-a-parents-clock.md) | A restarted parent's clock loses the time for which its shard could not commit |
| [stalled-put-waits-out-its-timeout](bugs/stalled-put-waits-out-its-timeout.md) | A put whose packs were collected while it was paused waited for its whole timeout before it said so |
| [stalled-upload-fails-the-build](bugs/stalled-upload-fails-the-build.md) | A stalled upload failed the build (*partly*) |
| [stamp-hides-a-change-from-local-steps](bugs/stamp-hides-a-change-from-local-steps.md) | A stamp hid a change from local steps |
| [standard-input-has-a-made-up-time-and-mode](bugs/standard-input-has-a-made-up-time-and-mode.md) | A file that was standard input had a made-up time and mode |
| [starved-shard-serves-the-revoked](bugs/starved-shard-serves-the-revoked.md) | `revoke` took starved nodes for paused ones, and their shard then served the revoked user |
| [status-healthy-while-a-shard-lacks-a-node](bugs/status-healthy-while-a-shard-lacks-a-node.md) | Status said healthy while one shard could not reach a node, and jobs waited for it |
| [status-says-nothing-is-lost-with-the-only-rack-that-has-disks](bugs/status-says-nothing-is-lost-with-the-only-rack-that-has-disks.md) | `kiln status` said that losing a rack loses nothing, while only that rack had disks |
| [step-is-not-its-user](bugs/step-is-not-its-user.md) | `whoami` gave `kiln`, and `chgrp`, `setcap` and `script` failed |
| [step-stores-the-stand-in-for-home](bugs/step-stores-the-stand-in-for-home.md) | A step stored `/.kiln-home` in place of the home folder (*partly*) |
| [step-waits-for-the-network-for-ever](bugs/step-waits-for-the-network-for-ever.md) | A step that waits for a server never ended |
| [steps-lack-pythons-cache-and-ninjas-logs](bugs/steps-lack-pythons-cache-and-ninjas-logs.md) | Steps saw neither `__pycache__` nor Ninja's logs (*partly*) |
| [stopping-node-stops-every-write](bugs/stopping-node-stops-every-write.md) | A node that waits for its tasks to end stops every write |
| [store-failed-disk-counts-again](bugs/store-failed-disk-counts-again.md) | A writer's report made a copy on a failed disk count again |
| [store-full-file-system-cannot-prune](bugs/store-full-file-system-cannot-prune.md) | A full file system could never free what was unused in its packs |
| [store-inner-result-unfetchable](bugs/store-inner-result-unfetchable.md) | A joined inner result could not be fetched |
| [store-leads](bugs/store-leads.md) | Leads about the store that turned out to need little or no change |
| [store-module-collected-while-waiting](bugs/store-module-collected-while-waiting.md) | A child that waited for disk space was recorded with a module that had been collected |
| [store-name-pruned-while-waiting](bugs/store-name-pruned-while-waiting.md) | A job that waited for disk space published what could never be fetched |
| [store-pin-undone](bugs/store-pin-undone.md) | An earlier try of a `kiln pin` removed the pin that a later try had confirmed |
| [store-receipts-refused-for-ever](bugs/store-receipts-refused-for-ever.md) | While one link was down, a job ran its root 40 times a second and never ended |
| [store-rerun-pruned](bugs/store-rerun-pruned.md) | `kiln rerun` succeeded with a result whose bytes were stored nowhere |
| [store-stale-refusal-deletes-reused](bugs/store-stale-refusal-deletes-reused.md) | Holders deleted a reused result on an old answer from the catalog |
| [store-torn-pack-stays-for-ever](bugs/store-torn-pack-stays-for-ever.md) | A torn pack that nothing needed kept the cluster degraded for good |
| [store-unreadable-disk-never-replaced](bugs/store-unreadable-disk-never-replaced.md) | A disk that could not read was healed without end, and its copies were never replaced |
| [strangers-kilnignore-drops-files](bugs/strangers-kilnignore-drops-files.md) | Any local user could drop files from others' uploads, with a `.kilnignore` in `/tmp` |
| [successful-builds-job-fails](bugs/successful-builds-job-fails.md) | The job of a build that succeeded failed with `time_limit` |
| [suspect-cancels-count-twice](bugs/suspect-cancels-count-twice.md) | One restart failed a job that cancelled 130,000 children, of the 250,000 that it may |
| [suspect-dead-copy-hides-pinned-one](bugs/suspect-dead-copy-hides-pinned-one.md) | A job failed with "every copy is lost" while its argument was pinned and whole |
| [suspect-drain-misses-unreported-pack](bugs/suspect-drain-misses-unreported-pack.md) | `drain` and `remove` gave up a pack whose two holders had stopped just after writing it |
| [suspect-moved-names-count-twice](bugs/suspect-moved-names-count-twice.md) | A job within its limit on names failed after a fault, because moved names counted twice |
| [suspect-old-answer-prunes-restored-pack](bugs/suspect-old-answer-prunes-restored-pack.md) | Holders pruned a restored pack on an old answer from the catalog |
| [suspect-paused-writer-names-broken-tree](bugs/suspect-paused-writer-names-broken-tree.md) | A paused writer named a tree that had lost a file |
| [suspect-phantom-holder](bugs/suspect-phantom-holder.md) | A late report listed a copy that had been deleted |
| [suspect-put-loses-its-pin](bugs/suspect-put-loses-its-pin.md) | An earlier try of a `kiln put` removed its pin, and the upload was collected |
| [suspect-refused-pin-stays](bugs/suspect-refused-pin-stays.md) | A pin that was refused as over quota stayed for good |
| [suspect-timed-pin-ends-early](bugs/suspect-timed-pin-ends-early.md) | A leader's death could take a period off every timed pin |
| [suspect-trim-deletes-readable-copy](bugs/suspect-trim-deletes-readable-copy.md) | Trimming deleted a good copy in favour of one that could not be read |
| [suspect-unwaited-name-has-no-copy](bugs/suspect-unwaited-name-has-no-copy.md) | A job succeeded with a published name that had no live copy |
| [suspected-losses-that-cannot-happen](bugs/suspected-losses-that-cannot-happen.md) | Suspected losses of data that cannot happen |
| [swapped-parent-of-watched-folder-stays-stale](bugs/swapped-parent-of-watched-folder-stays-stale.md) | A build gave stale code if a folder above one that a build script watches was swapped for an older one |
| [symlink-with-two-names-becomes-two](bugs/symlink-with-two-names-becomes-two.md) | A symlink with two names became two symlinks |
| [symlinked-cargo-home-changes-module](bugs/symlinked-cargo-home-changes-module.md) | A module had other bytes if `CARGO_HOME` was reached through a symlink |
| [tagged-hashmap-defeats-reuse](bugs/tagged-hashmap-defeats-reuse.md) | A cached task runs again if its argument has a `HashMap` directly inside a tagged enum |
| [tasks-command-repeats-its-date-and-ids](bugs/tasks-command-repeats-its-date-and-ids.md) | A task's command repeats its date and its random ids |
| [test-host-misses-a-sidecar](bugs/test-host-misses-a-sidecar.md) | Python's test host took a file beside an input for absent |
| [test-host-passes-what-a-cluster-fails](bugs/test-host-passes-what-a-cluster-fails.md) | Python's test host passed what a cluster fails |
| [test-host-publishes-other-names](bugs/test-host-publishes-other-names.md) | `cargo test` gave a job other outputs than a cluster does |
| [test-of-pythons-misses-depends-on-the-checkouts-place](bugs/test-of-pythons-misses-depends-on-the-checkouts-place.md) | The test of Python's misses depended on where the checkout was |
| [timed-parents-of-two-users-evict-each-other](bugs/timed-parents-of-two-users-evict-each-other.md) | Two users' parents that waited with timers evicted each other for ever |
| [timeout-on-a-shared-task-spins-for-ever](bugs/timeout-on-a-shared-task-spins-for-ever.md) | A timeout on clones of one task spun for ever |
| [timer-beats-children-that-were-in-time](bugs/timer-beats-children-that-were-in-time.md) | A timer beat children that had ended in time, if their parent was away at the deadline |
| [timer-beats-earlier-children-in-an-ordered-stream](bugs/timer-beats-earlier-children-in-an-ordered-stream.md) | A timer beat earlier children that were read from an ordered stream |
| [timer-starts-late-and-a-late-child-wins](bugs/timer-starts-late-and-a-late-child-wins.md) | A timer, a cancel and a wait all queued behind an earlier spawn's arguments |
| [times-before-1970-compare-equal](bugs/times-before-1970-compare-equal.md) | Times before 1970 compared equal |
| [timestamp-macro-gives-a-made-up-date](bugs/timestamp-macro-gives-a-made-up-date.md) | `__TIMESTAMP__` gave a made-up date |
| [token-and-old-disk-make-a-credential](bugs/token-and-old-disk-make-a-credential.md) | A used token and a copy of a disk made the node's credential again |
| [touched-stamp-still-writes](bugs/touched-stamp-still-writes.md) | A step whose stamp had been touched still wrote its files |
| [transient-node-forgotten-by-some-shards](bugs/transient-node-forgotten-by-some-shards.md) | Jobs failed with `no_eligible_node`, or waited, according to their shard |
| [transient-nodes-task-runs-without-end](bugs/transient-nodes-task-runs-without-end.md) | A transient node's task runs without end |
| [tree-of-small-blobs-is-charged-twice](bugs/tree-of-small-blobs-is-charged-twice.md) | A tree of many small blobs counts twice against its user's quota |
| [tree-with-too-long-a-path](bugs/tree-with-too-long-a-path.md) | `Tree::from_paths` made a tree that could never be fetched |
| [turns-at-a-file-overfill-a-pool](bugs/turns-at-a-file-overfill-a-pool.md) | Steps that took turns at a file overfilled their pool *(partly)* |
| [twin-fails-task-for-quota](bugs/twin-fails-task-for-quota.md) | A speculative attempt could fail a task that would have fitted in its quota |
| [twin-with-a-late-network-stops-a-degraded-shard](bugs/twin-with-a-late-network-stops-a-degraded-shard.md) | A copy of a node that starts before its network still stops a shard that has another replica away |
| [twins-wait-for-each-other-and-fail](bugs/twins-wait-for-each-other-and-fail.md) | A task and its speculative attempt waited for each other's room, and then failed |
| [two-add-users-share-one-folder](bugs/two-add-users-share-one-folder.md) | Two `add-user` at once with one output folder both succeeded, so one user was handed the other's credential |
| [two-build-folders-with-one-bin-fail](bugs/two-build-folders-with-one-bin-fail.md) | Two build folders that share `bin/` failed |
| [two-forcings-at-once-split-a-shard](bugs/two-forcings-at-once-split-a-shard.md) | Two forcings at once split a shard |
| [two-joins-disagree-after-a-restart](bugs/two-joins-disagree-after-a-restart.md) | Two joins of one task disagreed after its parent restarted |
| [two-moved-nodes-stop-a-shard](bugs/two-moved-nodes-stop-a-shard.md) | A shard had no leader after two nodes restarted at new addresses |
| [two-slow-nodes-hold-up-a-put](bugs/two-slow-nodes-hold-up-a-put.md) | Two nodes behind a slow link held up a put from a client whose own link was fast |
| [unarchived-job-holds-anothers-for-ever](bugs/unarchived-job-holds-anothers-for-ever.md) | One user's finished job could not be archived, and another's then waited for ever with the ledger half empty |
| [unarchived-jobs-fill-the-ledgers-disk](bugs/unarchived-jobs-fill-the-ledgers-disk.md) | While finished jobs could not be archived, ten users' jobs filled the ledger's disks, and the shard stopped for good |
| [undeclared-inputs-mode-or-time-is-missed](bugs/undeclared-inputs-mode-or-time-is-missed.md) | A change to only the mode or the time of an undeclared input was missed (*partly*) |
| [undone-change-and-old-disk-lose-jobs](bugs/undone-change-and-old-disk-lose-jobs.md) | After a new leader had undone a drain's change of voters, one old disk lost accepted jobs |
| [unfinished-exec-is-a-succeeded-nightly](bugs/unfinished-exec-is-a-succeeded-nightly.md) | A trial run was a succeeded nightly build with no files |
| [unjoined-original-shuts-out-a-moved-node](bugs/unjoined-original-shuts-out-a-moved-node.md) | A node that is moved before it has joined every shard is shut out if its original runs again |
| [unknown-python-task-exits-as-a-failed-job](bugs/unknown-python-task-exits-as-a-failed-job.md) | An unknown Python task exited as a failed job |
| [unmounted-disk-is-called-healthy](bugs/unmounted-disk-is-called-healthy.md) | A node whose failed disk was unmounted left quarantine, and wrote copies below the mount point |
| [unpin-of-a-name-leaves-the-pin](bugs/unpin-of-a-name-leaves-the-pin.md) | `kiln unpin nightly` said "unpinned", and the pin stayed |
| [untagged-value-that-arrived-whole-is-refused](bugs/untagged-value-that-arrived-whole-is-refused.md) | A value that decodes rightly is refused, if an earlier untagged variant has a list where a later one has a handle |
| [untagged-variant-arrives-as-another](bugs/untagged-variant-arrives-as-another.md) | A variant of an untagged enum arrived as an earlier one that is written alike |
| [upgrade-makes-exec-refuse-its-own-key](bugs/upgrade-makes-exec-refuse-its-own-key.md) | `kiln exec --key` refuses an earlier release's job (*open*) |
| [upgrade-redraws-a-parents-random-id](bugs/upgrade-redraws-a-parents-random-id.md) | A parent that began on a node of format 10 draws other random bytes when it restarts |
| [upgrade-renew-fails-on-expired-node](bugs/upgrade-renew-fails-on-expired-node.md) | `kiln cluster renew` could not renew a running node that had expired, and nothing warned of it |
| [upgrade-renew-signs-forgery](bugs/upgrade-renew-signs-forgery.md) | `kiln cluster renew FILE` signed a forged credential |
| [upgrade-reuses-a-listing-that-lacks-a-file](bugs/upgrade-reuses-a-listing-that-lacks-a-file.md) | An upgrade reused a listing that lacked a file |
| [upgrade-second-revoke-says-revoked](bugs/upgrade-second-revoke-says-revoked.md) | A mistaken `revoke` failed, was recorded, and succeeded when it was repeated |
| [upgrade-unlisted-packs-never-found](bugs/upgrade-unlisted-packs-never-found.md) | A node that could not list its packs took its store for empty |
| [upgrade-unrevocable-credential](bugs/upgrade-unrevocable-credential.md) | An `add-user` beside a `revoke` made a credential that could never be revoked |
| [upgrade-user-named-operator](bugs/upgrade-user-named-operator.md) | `add-user operator` made an ordinary user who owned the first operator's jobs |
| [upgrade-waiting-client-says-no-quorum](bugs/upgrade-waiting-client-says-no-quorum.md) | A command that waited through an upgrade failed with `no_quorum` |
| [upgrade-wipes-edits-in-unpacked-sources](bugs/upgrade-wipes-edits-in-unpacked-sources.md) | An upgrade, or a touched stamp, had sources unpacked over edits |
| [upload-all-sends-a-wrapped-compiles-header](bugs/upload-all-sends-a-wrapped-compiles-header.md) | `--upload '**'` sent a private header inside a compile's output |
| [upload-all-sends-what-was-made-from-a-secret](bugs/upload-all-sends-what-was-made-from-a-secret.md) | `--upload '**'` sent what a script made from a key |
| [upload-exclusion-is-ignored](bugs/upload-exclusion-is-ignored.md) | An exclusion of `--upload` was ignored |
| [upload-glob-also-sends-subfolders](bugs/upload-glob-also-sends-subfolders.md) | `--upload 'gen/*.h'` also sent subfolders |
| [used-step-misses-a-changed-input](bugs/used-step-misses-a-changed-input.md) | A step missed an input that a local step had changed |
| [user-gets-node-on-slow-link-quarantined](bugs/user-gets-node-on-slow-link-quarantined.md) | One user's large arguments can get a node on a very slow link quarantined, and others' tasks moved |
| [users-abandoned-submits-fill-leader](bugs/users-abandoned-submits-fill-leader.md) | Abandoned submits left lookups behind without bound |
| [users-decode-stalls-control-thread](bugs/users-decode-stalls-control-thread.md) | Sixteen refused submits stalled every node for 30 s |
| [users-later-copy-doubles-pin-cost](bugs/users-later-copy-doubles-pin-cost.md) | One user doubled what another's existing pin cost |
| [users-pack-chain-stops-collection](bugs/users-pack-chain-stops-collection.md) | One user's chain of tiny packs stopped the collector for everyone |
| [users-pack-id-poisons-reuse](bugs/users-pack-id-poisons-reuse.md) | A user poisoned a cached result for everyone, by storing other bytes under a collected pack's id |
| [users-refused-submit-lends-result](bugs/users-refused-submit-lends-result.md) | A job succeeded with the result of a refused submit that had the same id |
| [users-second-copy-is-free](bugs/users-second-copy-is-free.md) | A user pinned ten times their quota, as free "second copies" of tiny packs |
| [users-shared-chunk-stalls-results](bugs/users-shared-chunk-stalls-results.md) | A user who stored a common file first held up other users' results (*partly*) |
| [users-tiny-records-beat-quota](bugs/users-tiny-records-beat-quota.md) | A user filled every disk with a tenth of their quota |
| [users-two-packs-one-id-hide-object](bugs/users-two-packs-one-id-hide-object.md) | A user hid another's pinned object, by storing two packs under one id |
| [users-uploads-starve-repair](bugs/users-uploads-starve-repair.md) | One user's uploads kept another's object from being repaired |
| [utf-16-ignore-file-excludes-nothing](bugs/utf-16-ignore-file-excludes-nothing.md) | A `.kilnignore` that was saved as UTF-16 excluded nothing |
| [uv-lock-installs-a-namesake](bugs/uv-lock-installs-a-namesake.md) | A `uv.lock` installed a namesake from the default index |
| [valid-arguments-refused](bugs/valid-arguments-refused.md) | `kiln run` refused four kinds of argument that the documents allow (*partly*) |
| [vast-output-is-restored-after-what-does-not-fit](bugs/vast-output-is-restored-after-what-does-not-fit.md) | A job with a vast but repetitive output was restored after a pin that did not fit |
| [venv-image-fails-a-retry-on-another-runner](bugs/venv-image-fails-a-retry-on-another-runner.md) | A virtual environment's image failed a retry on another runner |
| [venv-image-uploads-private-files](bugs/venv-image-uploads-private-files.md) | A virtual environment's image had private files |
| [very-old-disk-loses-joined-jobs-and-pins](bugs/very-old-disk-loses-joined-jobs-and-pins.md) | A very old disk forked a shard, and the intact replicas joined the fork |
| [wait-for-a-permit-shown-as-fetching](bugs/wait-for-a-permit-shown-as-fetching.md) | `kiln why` showed a wait for a permit as a wait for data |
| [wait-says-ready-beside-a-replica-that-cannot-catch-up](bugs/wait-says-ready-beside-a-replica-that-cannot-catch-up.md) | `cluster wait` said ready beside a replica that was far behind on a slow link |
| [waiting-job-loses-its-licence-seat](bugs/waiting-job-loses-its-licence-seat.md) | A parked parent lost its licence seat |
| [wasi-program-gets-the-first-value](bugs/wasi-program-gets-the-first-value.md) | A WASI program got the first of two values of a variable |
| [wasi-program-parks-a-file-in-tmp](bugs/wasi-program-parks-a-file-in-tmp.md) | A WASI program's backup in `/tmp` was the only copy of a file |
| [wasi-touch-is-dropped](bugs/wasi-touch-is-dropped.md) | A WASI program's `touch` was dropped |
| [wheel-asks-for-the-builders-glibc](bugs/wheel-asks-for-the-builders-glibc.md) | The wheel asked for its builder's glibc |
| [why-blames-a-task-that-has-ended](bugs/why-blames-a-task-that-has-ended.md) | `kiln why` said that a task waited for other tasks, when they had ended and it waited for a timer |
| [why-names-a-revoked-pool-node](bugs/why-names-a-revoked-pool-node.md) | `kiln why` said to bring back a node that was revoked |
| [why-overstates-what-it-knows-of-queues](bugs/why-overstates-what-it-knows-of-queues.md) | `kiln why` gave one shard's queue as the cluster's, and blamed other jobs for short tasks |
| [wipe-test-lost-nothing](bugs/wipe-test-lost-nothing.md) | The test that wipes two disks at a time sometimes lost nothing |
| [woken-task-crawls-behind-a-parent](bugs/woken-task-crawls-behind-a-parent.md) | A task that woke behind a sibling that had once had a child ran at a twentieth of its speed |
| [working-parent-hides-a-stuck-session](bugs/working-parent-hides-a-stuck-session.md) | While a parent computes on a node, large orders that do not reach it are not noticed |
| [write-in-place-splits-a-hard-link](bugs/write-in-place-splits-a-hard-link.md) | A write in place parted a file from its other names |
| [write-protected-file-is-replaced](bugs/write-protected-file-is-replaced.md) | A write-protected file was replaced |
| [write-to-a-linked-file-hangs](bugs/write-to-a-linked-file-hangs.md) | A write to a linked file could hang its command |
| [writers-wait-for-each-others-quota](bugs/writers-wait-for-each-others-quota.md) | A job near its quota neither ended nor failed (*partly*) |
| [wrong-task-is-recomputed](bugs/wrong-task-is-recomputed.md) | The wrong task was run again for a lost result |
| [zeroed-last-write-lets-a-forcing-lose-a-commit](bugs/zeroed-last-write-lets-a-forcing-lose-a-commit.md) | A last write that had turned to zeros let a forced recovery lose a commit without asking |
