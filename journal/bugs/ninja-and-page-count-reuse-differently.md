# `kiln ninja` and the page gave different counts of what one job reused

**Found** by independent use of the page in a browser.

**How it showed.** After an edit to a header, `kiln ninja` ended with "job ...: 8 reused", and that job's page said 1.

**Cause.** The line counted steps that were up to date in the build folder, and so were never in the job. It also named only the last
of a build's jobs.

**Fix.** The line takes its count from the cluster, as the page does, and says if it covers several jobs. The JSON's `reused` keeps its
documented meaning, and `tasks_reused` has the cluster's count. Counting the build's own reused steps would still have differed, since a
rechecked step can be reused in the job without ever being reported.

**Test.** `a_build_and_its_page_give_one_count_of_what_was_reused`.

**Cost.** One more call for each job, at the end of a build. If the cluster has gone by then, the build waits 5 s and leaves the count out.
