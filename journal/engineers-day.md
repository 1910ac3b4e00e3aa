# Making an engineer's day quick

## The problem

Beside Ninja and ccache, `kiln ninja` lost at what people do all day: a compile error took 8 times as long to show, and a cleaned folder 2 to 3 times ccache's time.
The profiles below are of a cleaned GLib (1,321 steps, 1,287 of them reused), with a development build at `opt-level = 1`, on a machine whose load was 300 to 1,200. So they count processor time only.

## Where a cleaned build's time went

| | Processor time | What for |
|---|---|---|
| The project's own scripts | 6.4 s | The same under any tool |
| The client's other threads | 4.8 s | Mostly one `lstat` and a few lookups for each path that each step had seen |
| The client's main thread | 1.4 s | Depfiles 25%, listing files to send 18%, parsing each command twice 13% |
| The node | 3.5 s | Mostly looking for earlier results, on one thread for each batch |

Besides, 182 and 249 steps ran on the client in two runs, although the farm had their results. They had become ready a few at a time, and each few was too little to send. That cost 50 s of processor time.

## The changes

| Change | Why |
|---|---|
| Steps whose outputs are missing are judged together, by the whole plan's cost. | It ends the 50 s above. A generator that ran only because its output was missing no longer marks what follows it as new. |
| Compiles that end within 250 ms share each check of a path. | Their outputs are dated by the start of that round, so it is as if all had been checked then. To keep the answers for a whole batch would date the outputs of a long build hours back. |
| A batch has a task for each 64 commands. | Their lookups run side by side, and on several nodes. |
| Steps are listed 64 at a time, and batches are 20 ms apart and not 100. | Connecting and results no longer wait for the whole list. GLib has 11 levels of batches. |
| The driver's module is stored only if the cluster lacks it. | That was a whole upload before each job. |

## A mistake in a header

Hundreds of compiles go to the farm, one fails, and it runs again here, since only a local failure is sure to be Ninja's.

| Option | Verdict |
|---|---|
| Accept a failure from the farm | Not built. The sandbox can cause one, and what a failed compile leaves depends on old outputs that it did not see. |
| Start `-j` steps here, as Ninja would, and send the rest | Not built. After a change of branch the farm has every result, and the build would wait for the slowest of those steps. |
| Race, and kill the local step if a result comes | Not built. It would serve both cases, at the cost of stopping a compiler halfway through its output. |
| **Run the quickest of the edited steps here first** | Chosen. It costs a build that is otherwise reused at most 1.5 s. A mistake that this one step does not meet is still compiled twice. |

## Figures

GLib 2.74 in memory, by a development build at `opt-level = 1`, with `-j8` and one node of 8 slots on the same machine. The tools ran in turn, three times each. **The machine's load was 300 to 385 on 32 cores,**
so the seconds say little. The processor times are the client's, with the steps that it ran. The changes were not timed one by one, or in turn with the code before them.

| | Rival's seconds | Kiln's | Rival's processor time | Kiln's |
|---|---|---|---|---|
| Nothing changed, beside Ninja | 0.08, 0.07, 0.05 | 0.13, 0.12, 0.21 | 0.05, 0.05, 0.04 | 0.07, 0.07, 0.08 |
| One edit, beside Ninja | 3.6, 3.2, 2.9 | 3.6, 6.1, 2.7 | 2.75, 2.62, 2.58 | 2.83, 3.19, 2.62 |
| A mistake in `gtypes.h`, beside Ninja | 0.23, 0.21, 0.16 | 0.39, 0.21, 0.44 | 0.52, 0.52, 0.50 | 0.25, 0.20, 0.25 |
| Cleaned, beside ccache | 17.0, 12.1, 11.4 | 9.3, 14.0, 12.5 | 38.4, 33.4, 29.2 | 11.4, 9.3, 9.4 |

A cleaned build took the client 13.7 s of processor time before, with every step sent. The first build ever had 291 MB on the cluster's disk after 15 s, and 504 MB with all its outputs at the end.
Its first compile began after 6.6 s, at a load above 200.

## Not done

While steps are on the farm, the client's cores are idle, so a small or busy farm can be slower than Ninja. A step that the client took back would be missing from the farm's results,
and from every colleague's build. The client also cannot yet tell which steps have started. Links still get one core, and nothing was done about lookups on a node, or a distant client's round trips.
