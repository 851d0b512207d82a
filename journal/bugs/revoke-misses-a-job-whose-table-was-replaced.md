# A REVOKE missed a job whose table had been replaced

**Found by** the tester of rights, a model that wrote none of the code.

**How it showed.** A user's queued copy of a table committed after the owner had replaced that table and then revoked his right. It was the
same for a grant on the schema, and for a role.

**Cause.** `Rights` passed over a read whose id had gone.

**Fix.** `DepartedEntries` keeps a dropped entry's owner and grants while a job reads it, and `JobRights` judges the job by those and by the
present roles and schemas. A `REVOKE` on the entry's successor, or on whatever has the name that the job used, counts for it too.
The rows of a dropped materialized view still need its owner's rights on what its query names. [The
options are with the design](../rights-over-time.md).

**Test.** `RunningRightsTest.aRevokeStopsAJobWhoseTableHasGone` and `aViewsOwnerNeedsTheRightOnATableThatHasGone`.

**Cost.** It needs level 6. The kept grants take up to 16 MiB, beyond which a job that rests on them is denied.
