# $files and $partitions failed once a partition column was replaced by one of the same name

**Found by.** A tester of 0.5.0, a model that wrote none of the code. Its part was tables.

**How it showed.** Both failed with "A ROW has more than one field named seen_day". Partitioning by both `"a b"` and
`a_x20b` failed every insert for a like reason, since Avro spells the two alike.

**Cause.** The column `partition` has the fields of every partitioning that the table has had, under their own names.

**Fix.** The latest field keeps the name, and earlier ones gain their ids. That is done as the table is described, so it
also mends the tables of 0.5.0. A field whose column Avro would confuse with another gets a name of its own when it is
made.

**Test.** `HistoryTest.twoPartitionFieldsOfOneNameAreDescribedApart` and
`partitionColumnsMayHaveNamesThatAvroSpellsAlike`.

**Cost.** None.
