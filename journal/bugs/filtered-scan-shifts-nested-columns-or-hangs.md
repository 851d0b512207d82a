# A filtered Parquet scan lost its place in a nested column

**Found by** a tester of large inputs, a model.

**How it showed.** `SELECT id, tags, url FROM clicks WHERE id < 20000` succeeded, and 19,984 rows had the array of
another row. One URL had 8,000 bytes. With other filters the scan called the sound file damaged, and with a `ROW` it
never ended.

**Cause.** A filtered scan puts off reading dictionaries. If one then has too much text for the batch, `Survivors`
undoes the batch. It filled the columns in their order, but can undo only flat ones, so a nested column before that text
stayed a batch ahead.

**Fix.** All flat columns are filled before any nested one. Only a flat column can make a batch go back, so nothing that
cannot be undone has been read by then.

**Test.** `SurvivingRowsTest.aNestedColumnKeepsItsPlaceWhenALaterTextShortensTheBatch`, and `FastPathsTest`. The older
random test had a long text too, but before its nested columns.

**Cost.** None.
