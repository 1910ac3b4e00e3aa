# Beside Ninja 1.11, a step that touched its input ran for ever

**Found by** independent testing of `kiln ninja` against Ninja's source.

**How it showed.** A formatter with a stamp ran in every build, and once more under Ninja.

**Cause.** Kiln wrote the step's start into a log in which Ninja 1.11 writes its output's time.

**Fix.** A local step with no depfile is dated as 1.11 dates it. Like that release, Kiln then misses a save during that step. The first try did so for compiles too, and failed the test that a save during one is noticed, which is worth more. A remote step touches no input, and keeps its start.

**Test.** `in_a_folder_of_ninja_1_11_*`.
