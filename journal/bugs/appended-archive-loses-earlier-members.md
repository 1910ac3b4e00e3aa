# An archive that a step appends to lost its earlier members

**Found by** independent testing of the one writer.

**How it showed.** One step ran `tar rf`, and the next emptied the inbox. The second build's archive had only the new file, and the first was nowhere.

**Cause.** An output counted as one that could be made again if its own step had changed nothing else. So it was hidden, and replaced.

**Fix.** Only a compile's outputs are hidden for being Kiln's own, and those that were made from a secret. Any other step sees its old outputs, as under Ninja.

**Test.** `an_output_that_a_step_adds_to_keeps_*`.
