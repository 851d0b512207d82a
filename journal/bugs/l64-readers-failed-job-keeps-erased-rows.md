# A reader's failed job kept erased rows in the bucket

**Found by** the tester of recorded bugs, a model that wrote none of the code.

**How it showed.** A reader's statement failed. The table's owner then deleted a row and expired every earlier snapshot. The row's file
stayed for as long as that job could be resumed, which is 24 hours, and the owner could not see the job.

**Cause.** A job that can be resumed pins the versions that it used.

**Fix.** `KeptWorkWatch` gives up the work of a job that pins a released version. That also deletes the job's own copies of the rows. It
spares a job whose own user dropped or replaced the table, since that is how an input is mended before a resume.

The first version gave up the work only if its user had lost the right to read, which left every other reader able to delay an erasure.
Another option was to let failed jobs pin nothing, since a resume plans on the present versions. That would lose no work, but it would
weaken the rule that no file goes while a job that can go on has pinned it, and would leave the rows in that job's segments.

**Test.** `RunningRightsTest.aReadersFailedJobKeepsNoErasedRows`.

**Cost.** A routine expiry, a colleague's rebuild or a refresh now ends the chance to resume a job that used that table. A retry then starts
from the beginning.
