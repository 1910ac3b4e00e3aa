# What a step on the farm can learn of its surroundings

## Variables

A step that `--remote` names may be any program, and nothing can see a program read its environment: shells and Python copy all of it as they start.
Kiln searched the files that a step had read for the names of the variables that were withheld. That missed a name that is computed, and a listing.

| Option | Verdict |
|---|---|
| Send every variable | Uploads tokens. |
| Run here whenever a variable is withheld | Exact, and every user has such variables, so `--remote` would do nothing. |
| Give the step the same few variables here too | The same wherever it runs, but silently not what Ninja gives. |
| **Send each withheld name with a stand-in value** | Chosen. A test of presence is then right, and a stand-in that reaches an output, a message or a path makes the step run here. |
| **Search the project's scripts for ways to reach a variable without its name** | Chosen too, since a script may only compare the stand-in. It costs a fallback for any script that has `eval`. |

What is left is a compiled program, or a library of the system, that computes a name and only tests or transforms the value. No design was found that sees this and still sends anything.

## The user and the machine

Every shell asks for its user id, and every Rust program for its processors, so a step cannot fall back for asking. The sandbox answers those calls with the user's own values, which `KILN_IDENTITY` gives it.
A nested user namespace would also make files seem to be the user's. It was not built, because the filter forbids those for safety.
The made-up files of `/proc` cannot be made true, so a look at one is recorded as a lookup of `/.kiln-machine`, and the step runs here.

## Compiles

`__has_include` found nothing in `/dev/shm`, because that was a compile's `TMPDIR`, where lookups are not recorded so that random names spoil no reuse. Its temporary files now have a folder that no machine has, and `/dev/shm` is recorded like any other.

`#pragma GCC dependency` compares two times with `stat`, which a compiler calls on every header. So the project's sources are searched for it, once in each build.

## A step that would start too late

A `--remote` step fails, and does not fall back, if running it here would undo what the user has done since it was sent. Deleting that exception was weighed, since Ninja too may start a ready step at any time.
It stays: the user has seen the step begin, and without it two scripts of earlier bugs lose a file again. Its message names the file, and says to build again.
