# Under `--image`, a compile used this machine's compiler

**Found by** independent testing of accepting results.

**How it showed.** With `-march=native` it ran here after a warning, and behind `time` with none.

**Cause.** Only a step that fell back was failed, and not one that was never sent.

**Fix.** Any compile that cannot be sent fails, unless `--local` names it. A step counts as one if a compiler's name is followed by `-c` or `-o`.

**Test.** `under_an_image_no_compile_runs_here_unless_it_is_named`.
