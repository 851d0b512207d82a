# Each comment on a column grew a table's head for good

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was stress.

**How it showed.** After 56 long comments a head had over 48 MiB, and other engines could not load the table. An expiry
did not help.

**Cause.** Every change of a column appends a whole list of columns, and none was ever removed.

**Fix.** Each change and each expiry drops the lists that no snapshot has. The one with the highest id stays, or the
library would use its id again, and a running insert would miss that the columns had changed. Partitionings and orders
are small, and still stay.

**Test.** `HistoryTest.aHeadKeepsOnlyTheColumnsThatSomeSnapshotHas`, and `forgottenColumnsNeverLendTheirNumberToOthers`
for the id.

**Cost.** `ALTER TABLE` reads the table's archives, of which there is one for about 100 snapshots.
