# `texture::cook(png).module(&blob)` ran another crate's `cook`

**Found** independently, as a lead, and reproduced at caaf656.

**How it showed.** The blob had a `cook` of its own, and embedded `texture`. The child ran the former, and the job succeeded with its result.

**Cause.** `.module()` dropped the crate's name, since the blob may be that crate built by itself.

**Fix.** The SDK sends the crate's name too, and the node looks in the embedded module of that name if there is one (`kiln.wit`).
Modules that were built earlier behave as they did. A new module's call of this kind is refused by an older node.

**Test.** The step `a_call_into_a_module_that_came_as_a_blob_runs_no_namesake` of `a_project_of_several_modules`. It failed without the fix.
