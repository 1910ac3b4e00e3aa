# A Python item's output in its working folder is dropped if its input is in a subfolder

**Found by** independent testing of Python. The job succeeded with no files.

**Cause.** The search for misplaced outputs looked only beside each input.

**Still open.** Failing the item for any file in its working folder while `out` is empty refused the tester's case. But the test `misplaced_outputs` then got another error than the one that it expects, which was not traced, so that change was undone.

**Test:** the script [`output-in-the-working-folder-is-dropped-for-an-input-in-a-subfolder`](../../testing/known-bugs/slow/output-in-the-working-folder-is-dropped-for-an-input-in-a-subfolder).
