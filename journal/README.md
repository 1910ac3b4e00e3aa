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
| [failover](failover.md) | Telling a machine that is cut off from a process that stalls |
| [restarts](restarts.md) | How long a replica with a large ledger takes to restart |
| [simulation](simulation.md) | Testing on simulated time, and what that found |
| [faults](faults.md) | Testing real processes under faults, and what that found |
| [fuzzing](fuzzing.md) | Coverage-guided fuzzing from ordinary tests |
| [audit](audit.md) | Each independent check of the promises, with its counts and its failures |
| [checks](checks.md) | Making the whole suite short and steady |
| [same-verdict](same-verdict.md) | Six tests that came and went, and why weights did not hold across shards |

| Data | |
|---|---|
| [object-format](object-format.md) | Chunks, Merkle nodes and packs |
| [spreading](spreading.md) | Where packs go, and how a hot chunk reaches many nodes |
| [locality](locality.md) | Running tasks near their inputs, waiting for the right node, and a cache that outlives a restart |
| [folders](folders.md) | Putting and fetching folders that change a little |
| [excerpts](excerpts.md) | Small reads from large blobs |
| [read-ahead](read-ahead.md) | Fetching what a task will read, when it has not said |
| [read-around](read-around.md) | Why a cold build over a source tree was slow, and fetching a missed file's neighbours |
| [collection](collection.md) | Collection, full disks, repair and scrub |
| [compaction](compaction.md) | Pruning packs that are in use, why that loses nothing, and who pays for a shared pack |
| [transport](transport.md) | Connections, and keeping control apart from bulk |

| Running tasks | |
|---|---|
| [sandbox](sandbox.md) | Starting, preempting and compiling guests |
| [wasi](wasi.md) | One file system for existing programs and for Rust tasks, and the compilers for it |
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

| Speed | |
|---|---|
| [replay](replay.md) | The benchmark that replays a build |
| [baseline](baseline.md) | The first version's figures |
| [figures](figures.md) | Every run since d42fcdc |
| [figures-at-d42fcdc](figures-at-d42fcdc.md) | The figures at that commit, with Ray's and the baseline's |
| [earlier-figures](earlier-figures.md) | Runs that later ones have replaced, and a slowdown that was not real |
| [box](box.md) | 8 nodes on one machine |
| [thousand](thousand.md) | 1,000 nodes, and 10,000 on paper |
| [six-thousand](six-thousand.md) | Starting 6,000 nodes, and bringing them to a new leader |
| [cost](cost.md) | What a task and a gigabyte cost in processor time, and whether crowding stays |
| [overload](overload.md) | Too many submits, healthy nodes taken for lost, stalls at snapshots, and memory in a long run |
| [slowest-jobs](slowest-jobs.md) | What everyday jobs and small jobs wait for |
| [shapes](shapes.md) | Builds of other shapes than the release |
| [game](game.md) | A real game's build, and the read-ahead that it needed |
| [separate-machines](separate-machines.md) | Power loss, full-size data and the farm, on separate machines |

| Using it | |
|---|---|
| [borrowed-bytes](borrowed-bytes.md) | Promise 1 for what a result borrows, and computing a lost result again |
| [full-disks](full-disks.md) | Why packs wait for room, and what their tasks do meanwhile |
| [writing](writing.md) | Projects, tests and outputs |
| [modules](modules.md) | A module for each crate, and the edit loop |
| [watching](watching.md) | Histories, logs, the critical path and the web page |
| [local-cluster](local-cluster.md) | Making and restarting a cluster |
| [operating](operating.md) | Draining, stopping, metrics and versions |
| [trust](trust.md) | Keys, revocation and floods |
| [access](access.md) | Keeping one user's objects from another, and the audit log |
| [retention](retention.md) | Keeping a week of finished jobs in the store, what that costs, and a compressed month |
| [quotas](quotas.md) | Storage quotas, and what else one user could take |

## Bugs

Each file in `bugs/` is one bug: who found it, how it showed, its cause, its fix with what that cost, and its test. Those marked *partly* end with what is still open.
The bugs that have no fix yet are in [testing/known-bugs](../testing/known-bugs).

| | |
|---|---|
| [build-leaves-cut-off-module](bugs/build-leaves-cut-off-module.md) | `kiln build -o` on a full disk left a cut-off module, which `make` would take for built |
| [cancel-acknowledged-to-another-attempt](bugs/cancel-acknowledged-to-another-attempt.md) | An attempt could take the acknowledgement of its predecessor's cancel for its own |
| [client-build-hangs-on-folder-lock](bugs/client-build-hangs-on-folder-lock.md) | `flock PROJECT kiln build PROJECT` waited for ever, and said nothing |
| [client-exec-ignores-signals](bugs/client-exec-ignores-signals.md) | `kiln exec` ignored Ctrl-C and SIGTERM while it waited for its input or wrote its output |
| [client-exec-key-depends-on-timing](bugs/client-exec-key-depends-on-timing.md) | Repeating `producer &#124; kiln exec --key K` failed, depending on how fast the producer was |
| [client-exec-output-loses-modes](bugs/client-exec-output-loses-modes.md) | `kiln exec -o` made a private file world-readable, and a script not executable |
| [client-exec-output-replaces-symlink](bugs/client-exec-output-replaces-symlink.md) | `kiln exec --dir src -o .` replaced a symlinked `src` by a folder with only the new files |
| [client-float-arguments](bugs/client-float-arguments.md) | One in nine full-precision `f64` arguments reached the task as another number |
| [client-get-leaves-files-on-hangup](bugs/client-get-leaves-files-on-hangup.md) | A `kiln get` whose terminal closed left its partial download behind |
| [client-get-replaces-symlink](bugs/client-get-replaces-symlink.md) | `kiln get -o /dev/stdout > FILE` succeeded, left FILE empty, and replaced the symlink |
| [client-index-poisoned-by-rename](bugs/client-index-poisoned-by-rename.md) | A folder that was swapped during one put, and swapped back, made every later put store the wrong bytes |
| [client-json-is-not-serde-json](bugs/client-json-is-not-serde-json.md) | Some results were printed as other values, and some valid JSON arguments failed the job |
| [client-kilnignore-braces](bugs/client-kilnignore-braces.md) | A `.kilnignore` line with braces stored the file that it named, and left out another |
| [client-latest-job-is-wrong](bugs/client-latest-job-is-wrong.md) | With no job named, `kiln tasks` showed an older job, and `kiln jobs` left out the one that ended last (*partly*) |
| [client-logs-hide-write-errors](bugs/client-logs-hide-write-errors.md) | `kiln logs` exited 0 when it could not write the log, and `kiln run` aborted on a closed pipe |
| [client-mark-written-through-symlink](bugs/client-mark-written-through-symlink.md) | A sandboxed program made a later `kiln run` overwrite a file outside the output folder |
| [client-output-guard-bypassed](bugs/client-output-guard-bypassed.md) | `kiln run -o build/../game` deleted the user's files in `game` |
| [client-overlay-open-file-trusted](bugs/client-overlay-open-file-trusted.md) | On an overlay, a put during one long `write` made later puts store half-written bytes |
| [client-parallel-commands-fail](bugs/client-parallel-commands-fail.md) | Commands that shared an output folder failed on each other's staging folders |
| [client-parallel-runs-delete-outputs](bugs/client-parallel-runs-delete-outputs.md) | Two `kiln run`s at once deleted each other's outputs, and one still exited 0 |
| [client-stale-module-after-undo](bugs/client-stale-module-after-undo.md) | After a change to Cargo.toml was undone, the changed code still ran |
| [client-string-text-changed](bugs/client-string-text-changed.md) | A `String` argument lost its quotes, and a result its carriage returns |
| [client-task-handles-not-gettable](bugs/client-task-handles-not-gettable.md) | `kiln get` refused the handles that `kiln tasks --handles` printed (*partly*) |
| [client-timeout-leaves-job-running](bugs/client-timeout-leaves-job-running.md) | `timeout 600 kiln run` sometimes exited without cancelling its job |
| [clients-arguments-go-by-type-name](bugs/clients-arguments-go-by-type-name.md) | `kiln run` went by how a type was spelt |
| [clients-c-assert-compiled-out](bugs/clients-c-assert-compiled-out.md) | A C task whose `assert` was false succeeded |
| [clients-c-malloc-doubles-memory](bugs/clients-c-malloc-doubles-memory.md) | A C task with 512 MiB could not `malloc` 260 MiB |
| [clients-cargo-config-rustflags-dropped](bugs/clients-cargo-config-rustflags-dropped.md) | `rustflags` in a project's .cargo/config.toml were silently dropped |
| [clients-cargo-test-runs-wrong-task](bugs/clients-cargo-test-runs-wrong-task.md) | Under `cargo test`, calling one task ran another of the same name |
| [clients-copied-mark-disarms-output-guard](bugs/clients-copied-mark-disarms-output-guard.md) | After `cp -a kiln-out/. game/`, `kiln run -o game` deleted the user's own files |
| [clients-empty-state-home-puts-keys-in-project](bugs/clients-empty-state-home-puts-keys-in-project.md) | An empty `XDG_STATE_HOME` put the local cluster and its private keys in the working folder |
| [clients-exec-output-folder-becomes-file](bugs/clients-exec-output-folder-becomes-file.md) | If a program replaced a folder by a file, `kiln exec -o .` failed after writing some of its files |
| [clients-exec-writes-to-pipe](bugs/clients-exec-writes-to-pipe.md) | `kiln exec` wrote a line of its own into the program's piped standard error |
| [clients-failure-blames-wrong-task](bugs/clients-failure-blames-wrong-task.md) | A failure's report named the wrong task if two errors began alike |
| [clients-json-order-keys-depth](bugs/clients-json-order-keys-depth.md) | JSON arguments were reordered, handles as keys were lost, and a deep result made the command fail |
| [clients-polled-task-never-ends](bugs/clients-polled-task-never-ends.md) | A parent that polled a child with `now_or_never` never saw it end |
| [clients-resolver-1-turns-features-on](bugs/clients-resolver-1-turns-features-on.md) | Under Cargo's first resolver, a task crate ran with default features that had been turned off |
| [core-client-aborts-at-exit](bugs/core-client-aborts-at-exit.md) | A client that had done its work sometimes died of SIGABRT as it exited |
| [core-moved-nodes-data-called-lost](bugs/core-moved-nodes-data-called-lost.md) | After nodes restarted at each other's addresses, jobs failed with "every copy is lost" (*partly*) |
| [core-rotten-module-poisons-reuse](bugs/core-rotten-module-poisons-reuse.md) | One bit that rotted in a loaded module's file made tasks succeed with wrong results |
| [guest-crash-called-stack-overflow](bugs/guest-crash-called-stack-overflow.md) | A program's bad pointer was called a stack overflow |
| [guest-dry-run-wedge](bugs/guest-dry-run-wedge.md) | A child's dry run could not be stopped inside a WASI call, and wedged a node's guest threads |
| [guest-function-name-wedge](bugs/guest-function-name-wedge.md) | One crafted function name wedged a node's guest threads, past any cancel or limit |
| [guest-handle-in-untyped-value](bugs/guest-handle-in-untyped-value.md) | A handle inside a `serde_json::Value` became another handle when a task passed it on |
| [guest-log-handle-not-yet-gettable](bugs/guest-log-handle-not-yet-gettable.md) | `kiln get` refused the handle of a log that `kiln run --json` had just printed |
| [guest-long-line-loses-characters](bugs/guest-long-line-loses-characters.md) | A printed line of over 16 KiB reached the log with characters destroyed |
| [guest-make-tree-beats-memory](bugs/guest-make-tree-beats-memory.md) | Guests within small memory limits took a node far past its memory, through `make-tree` |
| [guest-mount-at-hides-entries](bugs/guest-mount-at-hides-entries.md) | `mount_at` accepted a folder that was in use, and entries of the tree vanished |
| [guest-moved-folder-captures-writes](bugs/guest-moved-folder-captures-writes.md) | After a folder above a mount was renamed, writes to the old path overwrote the renamed files |
| [guest-reads-starve-joins](bugs/guest-reads-starve-joins.md) | While one future of a task awaited reads, no child's end and no timer reached the others |
| [guest-some-becomes-none](bugs/guest-some-becomes-none.md) | `Some(None)`, `Some(())` and the like arrived as `None` |
| [guest-time-limit-in-host-call](bugs/guest-time-limit-in-host-call.md) | The time limit was not checked inside a long WASI call |
| [k1-stalled-commit](bugs/k1-stalled-commit.md) | A job was accepted after its argument had been collected |
| [k10-innocent-beside-killer](bugs/k10-innocent-beside-killer.md) | An innocent task was failed with `kills_nodes` beside a killer on its only node (*partly*) |
| [k11-crowded-out-parent-fails](bugs/k11-crowded-out-parent-fails.md) | Other users' need for memory could fail a parent (*partly*) |
| [k13-compiler-dies-everywhere](bugs/k13-compiler-dies-everywhere.md) | A task was handed back for ever if the compiler died of its module on every node |
| [k14-lost-data-never-fails](bugs/k14-lost-data-never-fails.md) | A task whose data was lost for good never ended, if each attempt started a new child |
| [k2-dropped-log](bugs/k2-dropped-log.md) | An accepted attempt's log was dropped if it could not be stored at once (*partly*) |
| [k3-archive-has-two-copies](bugs/k3-archive-has-two-copies.md) | A job left the ledger when its archive had two copies, where three are promised (*partly*) |
| [k4-outputs-not-fsynced](bugs/k4-outputs-not-fsynced.md) | `kiln run` fsynced no folder, so a power loss after it succeeded could leave old or mixed outputs |
| [k5-lost-seal](bugs/k5-lost-seal.md) | Damage to a log's last frame was taken for a torn write, if a power loss had taken its seal (*partly*) |
| [k6-index-trusted-without-proof](bugs/k6-index-trusted-without-proof.md) | The index of files gave old bytes on a slow network file system, and after a mapped write that was not written back |
| [k7-superseded-attempts-record](bugs/k7-superseded-attempts-record.md) | A superseded attempt left a record of what it had read |
| [k8-nans-after-upgrade](bugs/k8-nans-after-upgrade.md) | K8: after an upgrade of Wasmtime, a reused result's NaNs could differ from a new run's |
| [k9-unversioned-frames](bugs/k9-unversioned-frames.md) | A change to openraft's types, or to a frame that is written by hand, needed no new version (*partly*) |
| [ledger-equal-siblings-shift](bugs/ledger-equal-siblings-shift.md) | A restarted parent was reattached to the wrong ones of several equal children |
| [ledger-key-refused-after-a-day](bugs/ledger-key-refused-after-a-day.md) | After a day, repeating a submit with its key was refused, although the job was still kept |
| [ledger-recomputation-not-awaited](bugs/ledger-recomputation-not-awaited.md) | A job failed with "every copy is lost" while its lost result was being computed again (*partly*) |
| [ledger-restart-reorders-names](bugs/ledger-restart-reorders-names.md) | Killing a parent's node changed the contents of a job's output |
| [ledger-steady-parent-blamed](bugs/ledger-steady-parent-blamed.md) | A parent that always spawned the same children failed for spawning different ones |
| [ledger-twin-recomputations-hang](bugs/ledger-twin-recomputations-hang.md) | Two recomputations of one reused task shared children, and one waited for ever |
| [local-clock-ahead-defeats-index](bugs/local-clock-ahead-defeats-index.md) | One put while the client's clock was ahead made later puts use a file's old bytes |
| [local-feature-dropped](bugs/local-feature-dropped.md) | `--features` was dropped from the dependencies of a task crate outside the workspace |
| [local-get-ignores-close-error](bugs/local-get-ignores-close-error.md) | On a full network share, `kiln get` and `kiln run` exited 0 and left cut-off files |
| [local-index-trusts-fixed-ctime](bugs/local-index-trusts-fixed-ctime.md) | After a reproducible image was swapped for its next version, puts used the old one's bytes |
| [local-kilnignore-above-not-applied](bugs/local-kilnignore-above-not-applied.md) | A folder that a `.kilnignore` above excluded was stored whole, if it or a folder in it was named |
| [local-nested-names-not-fetched](bugs/local-nested-names-not-fetched.md) | A job could publish both `game` and `game/more`, and `kiln run` then wrote none of its outputs (*partly*) |
| [local-outputs-escape-by-case](bugs/local-outputs-escape-by-case.md) | On a disk that ignores case, a job's outputs overwrote and deleted files outside their folder |
| [local-put-follows-swapped-symlink](bugs/local-put-follows-swapped-symlink.md) | A file that became a symlink during a put was followed, so a file outside the folder was stored |
| [local-run-trusts-mapped-files](bugs/local-run-trusts-mapped-files.md) | On an overlay over a tmpfs, `kiln run` sent a mapped file's old bytes, and left a changed output as it was |
| [local-shared-target-dir](bugs/local-shared-target-dir.md) | Two checkouts that shared `build.target-dir` ran each other's code |
| [local-signal-tears-outputs](bugs/local-signal-tears-outputs.md) | A signal while `kiln run` moved its outputs into place deleted the old ones and the new ones |
| [machine-error-reused](bugs/machine-error-reused.md) | A machine's error could become part of a reused result |
| [old-job-restored-for-ever](bugs/old-job-restored-for-ever.md) | In a job over five days old, a second loss of one result would restart its reader without end |
| [one-full-disk-stops-expiry](bugs/one-full-disk-stops-expiry.md) | On three machines, one full disk kept every finished job in the ledger |
| [operator-deleting-reuse-does-not-forget](bugs/operator-deleting-reuse-does-not-forget.md) | Deleting `reuse` on every stopped node did not forget the latest results |
| [operator-invited-node-forgets-history](bugs/operator-invited-node-forgets-history.md) | An invited node did not inherit `history`, and expired jobs by its own when it led (*partly*) |
| [operator-no-invite-after-replacing-all](bugs/operator-no-invite-after-replacing-all.md) | Once the planned machines had all been replaced, no machine could be added |
| [operator-replicas-share-a-machine](bugs/operator-replicas-share-a-machine.md) | After one slow reboot a shard kept two replicas on one machine, and `wait` said that it may go |
| [operator-restored-folder-forks-shard](bugs/operator-restored-folder-forks-shard.md) | `bootstrap` from an old backup of the cluster's folder made a second shard 0 |
| [operator-two-drains-say-safe](bugs/operator-two-drains-say-safe.md) | Of two drains at once, one said "safe to stop and remove" without moving any data |
| [operator-up-on-copy-says-ready](bugs/operator-up-on-copy-says-ready.md) | `cluster up` on a copied folder said that its nodes were ready, when the original's had answered |
| [operator-wait-counts-cut-off-replica](bugs/operator-wait-counts-cut-off-replica.md) | `wait` counted a replica that was cut off from the others as able to vote |
| [operator-wait-counts-unreachable-copies](bugs/operator-wait-counts-unreachable-copies.md) | A node that nobody could dial passed `wait`, and its copies counted for ever |
| [operator-wait-ignores-newly-short-packs](bugs/operator-wait-ignores-newly-short-packs.md) | `wait` said that another machine may go while packs were short of copies that they had |
| [operator-wait-never-returns-after-abandon](bugs/operator-wait-never-returns-after-abandon.md) | After `remove --abandon-data`, `wait` never returned, while `status` said healthy (*partly*) |
| [operator-wrong-shards-deletes-pins](bugs/operator-wrong-shards-deletes-pins.md) | A node with the wrong `shards` led shard 0, and deleted pinned objects |
| [ops-force-recover-refuses-behind-replica](bugs/ops-force-recover-refuses-behind-replica.md) | `status` advised `force-recover`, which failed every time |
| [ops-moved-replicas-called-missing](bugs/ops-moved-replicas-called-missing.md) | After nodes moved to other addresses, `status` called their running replicas missing |
| [ops-own-pins-beat-quota](bugs/ops-own-pins-beat-quota.md) | A user could pin any multiple of their quota (*partly*) |
| [ops-refused-pin-extends-old-one](bugs/ops-refused-pin-extends-old-one.md) | A pin that failed with `over_quota` still made a timed pin permanent |
| [ops-sick-replica-blocks-restart](bugs/ops-sick-replica-blocks-restart.md) | After a power loss, one replica with an unwritable disk kept three sound ones from electing a leader |
| [ops-stale-contact-locks-users-out](bugs/ops-stale-contact-locks-users-out.md) | One stale contact made every command fail with `untrusted` (*partly*) |
| [ops-status-says-dead-node-leads](bugs/ops-status-says-dead-node-leads.md) | `status` said that a dead node led a shard, once its successor at that address did |
| [ops-users-get-wrong-quorum-advice](bugs/ops-users-get-wrong-quorum-advice.md) | Without a quorum, users were told to start a node that was running |
| [parked-parent-that-cancels-blamed](bugs/parked-parent-that-cancels-blamed.md) | A parent that cancelled one child in each attempt failed after ten parkings, although its other children were ending (*partly*) |
| [rebooting-machine-fails-task](bugs/rebooting-machine-fails-task.md) | A machine that kept rebooting could fail a task on each of its nodes in turn |
| [recomputation-sees-own-cancel](bugs/recomputation-sees-own-cancel.md) | A lost result could not be computed again if its task had cancelled or dropped a child (*partly*) |
| [record-late-unpin-removes-new-pin](bugs/record-late-unpin-removes-new-pin.md) | A finished `kiln unpin` struck again, and removed the pin of a later put |
| [record-unpinned-pin-returns](bugs/record-unpinned-pin-returns.md) | A pin that had been removed came back when a cut healed |
| [repeated-spend-charged-twice](bugs/repeated-spend-charged-twice.md) | A task's write was charged twice, and could fail with `over_quota` (*partly*) |
| [reuse-record-of-another-run](bugs/reuse-record-of-another-run.md) | A parent was reused on the record of another run of its child |
| [rev2client-buffered-handle-text-becomes-id](bugs/rev2client-buffered-handle-text-becomes-id.md) | A handle's text reached a task as an id, or as another variant, if Serde buffered it |
| [rev2client-output-mark-defeats-reuse](bugs/rev2client-output-mark-defeats-reuse.md) | An output folder was stored as another tree each time that it was made |
| [revclient-c-long-double-aborts](bugs/revclient-c-long-double-aborts.md) | A C task that printed or parsed a `long double` aborted |
| [revclient-handle-text-breaks-command](bugs/revclient-handle-text-breaks-command.md) | Once a handle had been given to a task as text, that text could not be a command's argument |
| [revclient-loaded-modules-pass-node-memory](bugs/revclient-loaded-modules-pass-node-memory.md) | Loaded modules took a node past its memory (*partly*) |
| [revclient-older-file-still-runs-stale-code](bugs/revclient-older-file-still-runs-stale-code.md) | After an older file replaced a source, the old code could still run (*partly*) |
| [revclient-target-dir-ties-module-to-folder](bugs/revclient-target-dir-ties-module-to-folder.md) | With `target-dir` set, generated code built to other bytes in each checkout |
| [revops-leader-cannot-dial-puts-on-one-machine](bugs/revops-leader-cannot-dial-puts-on-one-machine.md) | A leader that could make no new connections wrote off every other machine, and uploads got all their copies on its own |
| [revops-local-cluster-plus-node-never-ready](bugs/revops-local-cluster-plus-node-never-ready.md) | A local cluster that gained a node at 127.0.0.1 was degraded for good, and `wait` never returned |
| [revops-spread-makes-new-machine-fatal](bugs/revops-spread-makes-new-machine-fatal.md) | Spreading replicas gave an added machine half of each shard, so that losing it stopped the farm |
| [root-cannot-end-while-children-publish](bugs/root-cannot-end-while-children-publish.md) | A root could not end while children that it had not waited for kept publishing |
| [store-failed-disk-counts-again](bugs/store-failed-disk-counts-again.md) | A writer's report made a copy on a failed disk count again |
| [store-full-file-system-cannot-prune](bugs/store-full-file-system-cannot-prune.md) | A full file system could never free what was unused in its packs |
| [store-inner-result-unfetchable](bugs/store-inner-result-unfetchable.md) | A joined inner result could not be fetched (*partly*) |
| [store-module-collected-while-waiting](bugs/store-module-collected-while-waiting.md) | A child that waited for disk space was recorded with a module that had been collected |
| [store-name-pruned-while-waiting](bugs/store-name-pruned-while-waiting.md) | A job that waited for disk space published what could never be fetched |
| [store-pin-undone](bugs/store-pin-undone.md) | An earlier try of a `kiln pin` removed the pin that a later try had confirmed |
| [store-rerun-pruned](bugs/store-rerun-pruned.md) | `kiln rerun` succeeded with a result whose bytes were stored nowhere |
| [store-stale-refusal-deletes-reused](bugs/store-stale-refusal-deletes-reused.md) | Holders deleted a reused result on an old answer from the catalog |
| [store-torn-pack-stays-for-ever](bugs/store-torn-pack-stays-for-ever.md) | A torn pack that nothing needed kept the cluster degraded for good |
| [store-unreadable-disk-never-replaced](bugs/store-unreadable-disk-never-replaced.md) | A disk that could not read was healed without end, and its copies were never replaced |
| [suspect-cancels-count-twice](bugs/suspect-cancels-count-twice.md) | One restart failed a job that cancelled 130,000 children, of the 250,000 that it may (*partly*) |
| [suspect-dead-copy-hides-pinned-one](bugs/suspect-dead-copy-hides-pinned-one.md) | A job failed with "every copy is lost" while its argument was pinned and whole |
| [suspect-drain-misses-unreported-pack](bugs/suspect-drain-misses-unreported-pack.md) | `drain` and `remove` gave up a pack whose two holders had stopped just after writing it |
| [suspect-moved-names-count-twice](bugs/suspect-moved-names-count-twice.md) | A job within its limit on names failed after a fault, because moved names counted twice (*partly*) |
| [suspect-old-answer-prunes-restored-pack](bugs/suspect-old-answer-prunes-restored-pack.md) | Holders pruned a restored pack on an old answer from the catalog |
| [suspect-paused-writer-names-broken-tree](bugs/suspect-paused-writer-names-broken-tree.md) | A paused writer named a tree that had lost a file |
| [suspect-phantom-holder](bugs/suspect-phantom-holder.md) | A late report listed a copy that had been deleted |
| [suspect-put-loses-its-pin](bugs/suspect-put-loses-its-pin.md) | An earlier try of a `kiln put` removed its pin, and the upload was collected |
| [suspect-refused-pin-stays](bugs/suspect-refused-pin-stays.md) | A pin that was refused as over quota stayed for good |
| [suspect-timed-pin-ends-early](bugs/suspect-timed-pin-ends-early.md) | A leader's death could take a period off every timed pin |
| [suspect-trim-deletes-readable-copy](bugs/suspect-trim-deletes-readable-copy.md) | Trimming deleted a good copy in favour of one that could not be read |
| [suspect-unwaited-name-has-no-copy](bugs/suspect-unwaited-name-has-no-copy.md) | A job succeeded with a published name that had no live copy |
| [twin-fails-task-for-quota](bugs/twin-fails-task-for-quota.md) | A speculative attempt could fail a task that would have fitted in its quota (*partly*) |
| [upgrade-renew-signs-forgery](bugs/upgrade-renew-signs-forgery.md) | `kiln cluster renew FILE` signed a forged credential |
| [upgrade-second-revoke-says-revoked](bugs/upgrade-second-revoke-says-revoked.md) | A mistaken `revoke` failed, was recorded, and succeeded when it was repeated |
| [upgrade-unlisted-packs-never-found](bugs/upgrade-unlisted-packs-never-found.md) | A node that could not list its packs took its store for empty |
| [upgrade-unrevocable-credential](bugs/upgrade-unrevocable-credential.md) | An `add-user` beside a `revoke` made a credential that could never be revoked |
| [upgrade-user-named-operator](bugs/upgrade-user-named-operator.md) | `add-user operator` made an ordinary user who owned the first operator's jobs |
| [users-later-copy-doubles-pin-cost](bugs/users-later-copy-doubles-pin-cost.md) | One user doubled what another's existing pin cost |
| [users-pack-chain-stops-collection](bugs/users-pack-chain-stops-collection.md) | One user's chain of tiny packs stopped the collector for everyone |
| [users-pack-id-poisons-reuse](bugs/users-pack-id-poisons-reuse.md) | A user poisoned a cached result for everyone, by storing other bytes under a collected pack's id |
| [users-refused-submit-lends-result](bugs/users-refused-submit-lends-result.md) | A job succeeded with the result of a refused submit that had the same id |
| [users-second-copy-is-free](bugs/users-second-copy-is-free.md) | A user pinned ten times their quota, as free "second copies" of tiny packs |
| [users-shared-chunk-stalls-results](bugs/users-shared-chunk-stalls-results.md) | A user who stored a common file first held up other users' results (*partly*) |
| [users-tiny-records-beat-quota](bugs/users-tiny-records-beat-quota.md) | A user filled every disk with a tenth of their quota |
| [users-two-packs-one-id-hide-object](bugs/users-two-packs-one-id-hide-object.md) | A user hid another's pinned object, by storing two packs under one id |
| [users-uploads-starve-repair](bugs/users-uploads-starve-repair.md) | One user's uploads kept another's object from being repaired |
