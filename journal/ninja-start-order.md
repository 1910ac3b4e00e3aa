# Which of a build's steps starts first

**The problem.** [On 128 slots](ninja-on-a-farm.md), LLVM's job took 349 s. Its work is 237 s a slot, its longest path 197 s, and a simulated order that knows every time takes 258.
The root ranked its steps, but only spawned them in that order, and the shard knew nothing of it. So AMDGPU's compiles were not ready until 205 s, nor lld's until 245, since their generators had waited behind 2,400 compiles.

| Option | |
|---|---|
| The root holds steps back | It does not know the farm's size, or its own share. |
| A rank among a command's settings | Those are in the key for reuse, and ranks differ between folders. |
| A new import | A node of format 9 could not run the root during an upgrade. |
| **A read hint with an index that no object has** | Chosen, as `Call::estimate`. Older nodes ignore it, and it is in no spec or key. |

The parent gives the child's time, and that of what follows it. If the child has run before, its real time replaces the first. A step that has never run is guessed at a millisecond for 8 bytes of source, plus a constant.

## Numbers

Simulated on LLVM's graph, with the times of two real runs:

| Seconds | No history | Own times known |
|---|---|---|
| As spawned | 357, 372 | |
| By rank, with a constant of 1 ms | 312, 320 | 296, 319 |
| **500 ms** | 321, 330 | 290, 313 |
| 4 s | 346, 355 | 276, 303 |
| Every time known | | 258, 267 |

The scheduler compares paths in steps of 250 ms, so with 1 ms a chain of generators counts for nothing.

On the farm, with 4 s: **361 s with no history, which is no gain**, and 281 with times known. The farm was full from 40 s to 260 and had only one step left at 296, but that one had started at 242 s and took 105.
No run had times known and no estimates, so the change's own gain is only simulated. 500 ms has not run on the farm.

**A wrong guess.** The first simulation promised 291 s for the 4 s constant, and so that was built. It handed out free slots before it had released all the steps that became ready at the same moment, so the worst file happened to start early.
Corrected, it gives 355 for the run that took 361.

**What is left** is that a source's size says little. Only history helps, and that is kept for each user.

## After the rewrite

With the client as the root, three things had been lost. The first was measured, and the others read from the code.

| Lost | Change |
|---|---|
| A batch had no estimate, so it queued behind every command. One waited for 51 s of GLib's 63, and its long steps with it. | A client's own children start first. |
| With no Ninja log, every step was taken to cost 1 s. | A compile adds a millisecond for 16 bytes of source. |
| Profiles are found from the root, which no node now runs. | The farm keeps the time of each user's steps of 2 s or more, by name. An estimate is raised to that. |

The client does not learn those times, so a long step's generators gain nothing from them.
