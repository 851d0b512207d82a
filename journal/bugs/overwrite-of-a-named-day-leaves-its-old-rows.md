# INSERT OVERWRITE ... PARTITION left the rows of a partition that a transform makes

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was tables.

**How it showed.** On a table that was partitioned by `day(x)` of a timestamp, `PARTITION (x = DATE '2027-01-04')`
succeeded, and the day had its old rows beside the new ones.

**Cause.** The clause became the condition `x = midnight`, and was refused only if some file's bounds happened to take
in that value.

**Fix.** `NamedPartitions` refuses a column by whose own values the table is not partitioned. It needs only the
definition for that. `day` of a `DATE` counts as the date itself.

The clause could have meant the whole day. But it also gives the column's value to rows that leave it out, and for
`bucket(id, 16)` it would delete the rows of other ids.

**Test.** `ExactWritesTest.anOverwriteNamesOnlyColumnsThatArePartitionsThemselves`.

**Cost.** A statement that named another column, and happened to match whole files, is now refused.
