# After a loss of both disks, a manifest without its files still hid the good version

**Found by** a tester of the operator's tools, a model.

**How it showed.** A bucket was backed up in key order while a job replaced an output, and was restored beside empty schedulers. `accept-loss` succeeded, and `get` failed on version 2, though version 1 was whole.

**Cause.** The survey visited only the paths that the log or a receipt names. Receipts sort before outputs, so such a backup lacks the job's receipt too.

**Fix.** The leader also goes through the bucket's keys, and surveys each path that has a manifest. A path that is sound and unknown to the log gets no record.

| Other way | Why not |
|---|---|
| The checked listing that queries use | It holds every key, and a large bucket would exhaust the leader's heap at each try. Plain pages may miss a path on MinIO, which then stays as it is |
| Have the command find the paths | It needs a new request, and a script that calls the route would go without |

**Test.** `RestoreTest.aManifestWithoutItsFilesHidesNothingAtAPathThatTheLogNeverKnew`.

**Cost.** `accept-loss` makes one request for each thousand keys in the bucket, and about three for each output. If the schedulers' key may not list the whole bucket, only the known paths are mended.
