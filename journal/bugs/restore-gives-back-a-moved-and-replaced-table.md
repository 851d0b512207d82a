# A restore gave back rights on a table that was moved, or a view that was given away, and then replaced

**Found by** two testers of restores, models that wrote none of the code. 0.5.0 has it too.

**How it showed.** A table was moved out of a schema that a user could read, and rebuilt with `CREATE OR REPLACE`. After a restore she read it again.
A table that was given away, renamed and replaced went back to its former owner. A test showed the same for a view that was given away and replaced.

**Cause.** A replacement has a new id. The log's entry was sought by the old id and the old name, and had neither. A dropped entry also lost its schema once its name was used again.
Whoever replaces a view owns it, so a view's new owner was never taken for a sign that it had been given away.

**Fix.** From level 6 a replacement names the first entry of its line, and counts how often the line was given away. A restore follows the line.
To remember each replaced entry was the other way, but nightly rebuilds would then push the dropped ones out of their 1 MiB.

**Still open.** Nothing follows an entry that was replaced or dropped at level 5, or whose drop the log has since forgotten. It is back without grants, but with its old owner and in its old schema.
Taking those away too would leave every such table ownerless after a restore. `RestoredLinesTest.anEntryThatLeftNoTraceInTheLogDoesNotGoBackToItsFormerOwner` is expected to fail.

**Test.** `RestoredLinesTest`, in which ten cases failed without the fix.

**Cost.** About 30 bytes for each replaced entry.
