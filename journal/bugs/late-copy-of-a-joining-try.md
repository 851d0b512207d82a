# A late copy of a retry started a job that had been forgotten

**Found by.** The simulator, in one of 3,000 seeds, once its puts had changed the draws.

**How it showed.** A try with `--retry` joined a running job. The job succeeded and left a history of 20 s. A copy of that try, 141 s late,
then reserved the path anew, and held it with no client.

**Cause.** Requests from before the start of the history are refused, and that start went by the time of each job's first try alone.

**Fix.** A job that is forgotten closes the tries that joined it. Moving its time to theirs was tried first, and [refused other submits](retry-of-an-old-job-refuses-waiting-submits.md).

**Test.** `RetriedKeyTest.aLateCopyOfATryThatJoinedAForgottenJobStartsNoOther`.

**Cost.** Nothing.
