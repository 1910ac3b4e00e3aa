# Python's test host took a file beside an input for absent

**Found** by the differential test of generated pipelines, with seed 15, when it first ran.

**How it showed.** An item asked whether its input had a `.meta` file. Plain Python said yes, a cluster refused the task, and `kiln.testing` said no, with no error.

**Cause.** A test gives each item only its own file, as a cluster does. But only the sandbox noted what an item missed.

**Fix.** In a test, Python notes the paths that an item misses or lists near its inputs, and the cluster's rule judges them against the tree that the input came from.
A test still does not see a miss by native code or by another process, nor one beside a file that was given to it as a single path.

**Tests.** `a_native_task_cannot_miss_a_file_beside_its_input`, and `more_generated_pipelines_give_the_answers_of_plain_python`.
Of the first 48 seeds, a cluster refused the 12 that use something unsent, and the test host refused 3 of those. All other runs gave plain Python's values and files.
