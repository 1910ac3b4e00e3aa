# Trusting what Ninja has built

## The problem

`ninja` and `kiln ninja` may take turns in a folder, and a build with nothing to do must run nothing. Yet after a plain `ninja`, Kiln sent every step once, since it had not seen what they read.
That repeats their side effects, and for LLVM it is a whole build. Kiln must also never be stale where Ninja is.

## Options

All but the last were weighed on paper.

| Option | Verdict |
|---|---|
| Take Ninja's log at its word | An undeclared input that is edited between the two builds stays stale, and so does a tampered output. |
| Trust only steps with depfiles | A depfile has no missing header, no compiler and no `.incbin`. Links would still run. |
| Send the steps, and drop the results that are equal | It is right, but costs the whole build, and to call that "nothing ran" would be untrue. |
| Trust all of a build or none of it, and keep no state | The last link often has the same time as the log, so that tampering cannot be ruled out. That one step would cost them all. So would any step that Ninja always runs. |
| Trust a step while nothing that it could have read has changed since it began | Built in aa92c5c4, and [removed](#why-it-was-removed). |

"Could have read" is the folders that would be sent, the system's programs and libraries, and other files that commands or depfiles name. "Changed" goes by status change times, which no program can set back.
Ninja's log has only times from the start of each build, so the log's own time anchors its last build. A step counts only if its outputs' times fall within its own run. Kiln marks its own lines with a leading zero.

The trust is remembered. Files that Kiln's steps add do not end it, since the rest of a clean build would add them too. Any other change does, and then the steps are sent once, as before.

## What it costs, and what it cannot see

- While it lasts, each build reads the times of the project and of `/usr`.
- It does not apply under `--image`, `--env`, `--map-path` or `--no-cache`, which ask for other steps than Ninja ran.
- Of several builds by Ninja in a row, only steps that Kiln has once observed are trusted, and only those of the last build.
- While Ninja runs, and for two ticks of the clock afterwards, making or deleting an undeclared file in the build folder looks like a step's own doing.
- A file outside those places, whose path a step computes, is not watched until Kiln has run that step.

## Why it was removed

Checked independently, it kept a stale output in six ways within minutes: a new Git tag, another `SOURCE_DATE_EPOCH` or `PATH`, an undeclared input behind a symlink, a deleted file outside the project,
two swapped folders, and a file edited between two quick runs of Ninja. What a step could have read has no bound that can be known without watching it.
So after a plain `ninja`, Kiln again sends each step once, and reuses those that the farm has seen.
