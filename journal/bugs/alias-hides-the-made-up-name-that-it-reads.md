# `SELECT id0 AS id0` was refused

**Found by** a tester of the fixes for queries, a model. No release had it.

**How it showed.** Above a `*` with two `id` columns, `id0 AS id0` and `max(id0) AS id0` failed with "Column 'id0' not found". 0.3.0 answered.

**Cause.** [A made-up name avoids every alias](made-up-name-hides-a-real-column.md), so the item's own alias renamed the column that it read to `id0_`.

**Fix.** An alias does not count as a real name if its own expression reads that name. Any real column that it could mean is declared elsewhere, and counts there.

**Test.** `NamesAndLabelsTest.anItemMayKeepTheMadeUpNameThatItReads`.
