# A materialized view gave all rows of one instant the same zone

**Found by** a tester of refreshes and resumes, a model.

**How it showed.** A view with `WHERE hour(slot) BETWEEN opens AND closes GROUP BY slot` had no row, where its query
counted 100.

**Cause.** `SplitAggregate` groups by `slot` below the join, and computed `hour(slot)` from that key, which has the zone
of only one row.

**Fix.** If anything but a comparison reads such a key after the join, its exact form becomes a further key of the
stored states.

**Test.** `RefreshTest.equalInstantsKeepTheirZonesAcrossAJoin`.

**Cost.** The states of such views have one more key, a text of 34 bytes.
