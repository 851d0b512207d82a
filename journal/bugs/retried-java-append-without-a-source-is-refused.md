# A retried Java append that has no source is refused

**Since 0.5.0 this is [refused](../declaring-what-a-retry-means.md).** Such a job is known only by its plan, which has changed, so the retry stays refused by default. `OnChange.KEEP` returns the job. The test is `CopiedBucketTest.aJobWithNoSourceIsRefusedUnlessItIsKept`.

## As it stood in 0.4.0

This is **open**, and has no fix within that call's arguments.

**Found by** a tester of the clients, a model.

**How it shows.** An append is submitted with `Submission.of(name, jar, planning, output)` and a key. Its retry is refused as a different request,
where the command would return the earlier job. The rows are appended once.

**Cause.** With no `source`, a request is known by its plan, and the retry's plan reads the version that the first try published.
On unchanged input the plan does not vary: six queries gave the same job in each of four JVMs.

**Why it is not fixed.** Code in the caller's process has nothing else to compare. Its name and class are the same for each day's
rows, so taking them for the request would report success for a changed append that never ran. Planning it again on the first try's
input fails once that is pruned or cleaned up. A `source` says what the request is, and the docs now ask for one.

No hash of the plan can leave the input out. Code that makes one task for each file, and changed code that always makes two, give the same plan on the retry's two files. Only the first is the earlier request.
The refusal loses nothing, and 0.3.0 gave it too.

**Test,** expected to fail: `SubmitterTest.planningCodeIsTheSameRequestOnOtherInput`.
