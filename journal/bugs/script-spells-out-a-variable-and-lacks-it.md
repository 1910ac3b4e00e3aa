# A script that spelled out a variable ran without it

**Found** by independent testing of `kiln ninja`.

**How it showed.** `#define BUILD ${BUILD_NUMBER:-0}` in a here-document, `printenv`, shell arithmetic and a wrapped `os.environ.get` all ran on the cluster without the variable.

**Cause.** Lines that begin with `#` were skipped, and only what touched the name was looked at.

**Fix.** Preprocessor lines count. So does a name after `printenv`, `-v` or `ifdef`, one in `$((...))`, and any quoted name in a script that reads its environment. Counting every whole word was not tried: a message with `USER` in it would keep a step here.

**Test.** build `a_variable_is_found_wherever_a_script_spells_it_out`.
