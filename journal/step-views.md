# What each step of a build sees

## The problem

A Ninja file's steps were written to share one disk. They leave files that they never declared, delete and edit others, and read generated files without saying so.
On the farm each has a sandbox of its own. The build must still leave what some serial order of the steps would, and a step's inputs must not depend on timing,
or neither reuse nor a restarted root would find its result again.

The options below were weighed on paper. Only the chosen ones were built.

## Views

| A step sees the sent folders, and | Verdict |
|---|---|
| Its dependencies' declared outputs | It would miss undeclared outputs and edits in place. |
| All that has been done so far | That depends on timing, so a restarted root would spawn other children. Every step would need a new tree. |
| All that its ancestors did | Chosen. |

Each change carries its step's place in the order of acceptance, and the later wins. So merging is a union that skips what two views share (`steps/changes.rs`).
Views are remembered by their sets of dependencies, and stored folders by their nodes. In a test with 50,502 steps in 500 libraries, all the views together
take fewer than two tree entries a step.

Making every output's folder at the start would let more steps share a view. But `mkdir d`, `cp -r a d` and `ln -s a d` act differently if `d` exists, so each step gets only its own.

## Steps that affect each other with no edge

A result is checked before it is accepted (`steps/run/end.rs`). If the check fails, the step gets the missing edge and runs again.

- **It looked in vain for another step's declared output.** Checking only failures would be cheaper, but `cat gen.h | sed ...` succeeds without its input.
- **It changed a path that an unordered step has changed too.** Equal content is no excuse, since two steps may append the same line. The first retry is side by side,
  which settles caches such as Python's. Then they take turns. A hundred steps that append to one file need fewer than 400 runs.
- **It left a declared output missing.** Ninja always runs such a step. A guest cannot tell whether a result was reused, so it runs the step once more with reuse off,
  unless the plan said so already.

A test runs 1,000 random graphs of writes, appends and removals, ending in random orders, and compares each with running its steps one at a time.

## Steps that ran too soon

Those checks cannot help a step that ends before an unordered step makes its input, if nothing declares that file. It read the old one, missed it, or failed.

| Option | Verdict |
|---|---|
| The client finds such steps afterwards, and sends them again (a78c80a) | Their side effects happen twice, and what they did for want of the file stays. Never compiled. |
| Accept no result until all unordered steps have ended | Every compile misses paths, so nothing would come back before the end. |
| Retract the step and all that followed, whenever it was overtaken | Python lists its working folder in passing. One such generator would cost the whole build twice. |
| **Once nothing runs, try the step alone with what it lacked, and retract only if its effect differs** | Chosen (`steps/run/overtaken.rs`). A listing in passing costs one more run of that step. The client keeps a hard link to each file that it replaces, so it can undo. |

A failure that names a file which the step found nowhere is held until nothing else can run. So a mistyped `#include` gets a warning at once, and fails the build only when the other steps are done.
Files that a step left last time are in the plan, so from the second build on their readers wait without a retraction.

A test leaves most edges out of 2,000 random graphs with patterns, optional reads, old files and a shared log, and compares each with a serial run. It found two faults in the design:

- Seed 0: a step that used a pattern was put after everything in its folder, and so could never come before another such step that read its output. Now it follows only the makers of what its trial read. Only if it read none does it follow them all, by a weaker link.
- Seed 57: a step waited by such a link for one that was held for want of its own follower's output. Those links now give way.

The same kind of graphs on a real cluster, with edits between builds, found three more in 24 tries. A trial was not repeated when a step that it had seen was retracted. A failed pattern could not follow the same step twice.
And a reader of an undeclared output was not known to be stale until the job had ended, so its own readers ran twice.
Those fixes changed nothing: 13 of 24 still failed. The guess that a pattern looks only at its matches was wrong. With `xino`, an overlay looks up every name that it lists, so such a step seemed to need all the others.
The sandbox now says which of those it left unread. Then no output was wrong. One build still failed, as the file's maker had been left for a later job, so such a failure is now put off too.

## Steps that ran too soon for a later job

A job cannot order its steps after those that run locally, or that wait for real times. Such a step was simply sent again, which put a second line in the log in 6 of those 24 tries.

| Option | Verdict |
|---|---|
| Throw its result away as it arrives | The step that it lacks may be sent back only afterwards. |
| Drop a second run's change if it only appends a line that the file has | `cat *.part >all` with two equal parts looks the same, and would be stale. |
| **At the job's end, undo it and its followers, if any of them changed more than it declares** | Chosen (`build/job/later.rs`). |

With one try for each gain in ended steps, two builds failed for want of a file. With more tries one never ended: a step's first run seemed to compare times and its last did not, so it was sent back in every job.
That verdict now lasts for the build. Then 24 tries had no failure and no wrong output. Three, all with patterns in the build folder, still had a line twice.

That left the files which nothing foretells, such as a later job's undeclared output in a first build. The step that lacked one was sent again with nothing undone.

| Option | Verdict |
|---|---|
| Put off every step that lists a folder and has side effects | Python lists its folder, so most generators would wait for every local step. Two such steps can wait for each other. |
| Leave it until the next build | Ninja could give that result, but `cat *.part` would lack a part. |
| Keep the replaced files until the build ends, and put them back | That would drop the lines which later steps, perhaps local ones, added to the same log. |
| Remember each change as an edit, and undo it just before the step is sent again | Built in eef11e5d, and [removed](#checked-independently). An addition is cut out of the middle, if its bytes are still there. Followers that wrote in the same files run again too, so the lines keep their order. |

Those were reasoned out; only the last was built. A step is undone wholly or not at all, since after `mv big b` to remove `b` would lose it.
A local step that follows such a step used to keep its old output until the next build. It now runs again if its input has changed.

## What follows a `restat` step

It was sent with that step, and ran again unless it could be reused. Dropping its result in the client (a78c80a) would leave its line in a log that a later step appends to.
Skipping it in the job would mean uploading its old outputs. So it waits for the next job, and is judged again first. A cold build is still one job, but an edit takes one more for each level of `restat` steps that changes something.
A step is not shown its old output, so writing the same bytes counts as no change, where Ninja would run what follows.

## Telling the client

Published names appear only when a job succeeds. A child that carries a batch of results would cost commits, and wait for a slot behind compilers.
So the root logs one line for each step, with a digest of the result that counts. The client reads that log from the root's node, and joins the matching child.

## Checked independently

Thirteen small builds, each with a step that a later job repeats, ran under Ninja and under Kiln with and without eef11e5d. Undoing mended two, and broke three:

| The repeated step | Its follower | After a build that succeeded |
|---|---|---|
| `cp ../src/data kept` | `rm -f ../src/data` | **Neither file was left.** |
| Fills `k`, unless that exists | Adds a file to `k` | The folder stayed, so the step's own files were not made again. |
| Writes `t` | `chmod 600 t` | Anybody could read `t`. |

The design took it that a step can make again whatever it has made once. That holds only if all that came after it is undone too, as it is within a job.

A repair was built: undo those followers too, and undo nothing if a file that the step read has changed, or a folder that it made has other files. It broke an older test, and reading it showed
another hole: a source that the step also links or touches is not among what it read. A doubled line does less harm than a lost file, so the mechanism was removed.
`a_repeat_loses_no_file_that_it_cannot_make_again` has the three cases, for whoever tries next.

## Still open

- The root's cost for each step on a cluster has not been measured. It reads every step's list of observations.
- A changed folder is stored again whole, since no host call edits a tree. Many steps with different views of one wide folder cost the product of the two.
- Two steps that only list names in one folder, each with its own pattern, may be put in the wrong order.
- Nothing observes a local step, so one that lacked its undeclared output runs again only in the next build. The first tests of undoing assumed otherwise, and failed.
- A step that must run again after a later job has nothing undone, so what it appends appears twice. Three tests in `ninja/repeats.rs` are expected to fail. So it is if each of two steps lists a folder that the other's followers add to.
- At the limit on failures, if over 64 steps are under way, they get 2 s and are then cancelled. A guest cannot tell which have started.
