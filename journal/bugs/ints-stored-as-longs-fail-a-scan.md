# A manifest that stores an int as a long failed every scan

**Found by** a tester of other engines' tables, a model, as a lead.

**How it showed.** pyiceberg's writer declares `equality_ids` as a list of longs, where Iceberg's specification says ints. A scan of a table with such an equality delete failed with
"class java.lang.Long cannot be cast to class java.lang.Integer". So did a long in any other place of an int, in a manifest or a list of them.

**Cause.** Iceberg's library casts what Avro gives it, and so did `OtherManifests`.

**Fix.** `IntegerWidths` compares each file's schema with the specification's, by field id, before any reader sees it. If a width differs, it copies the file with the right one, and refuses a value that does not fit.
A partition's values go by the schema that the manifest itself states, since the table may have widened the column since.

Avro encodes both widths alike, so changing only the header would be cheaper. But its reader then drops the high bits of some values that are too large, with no error.

**Test.** `IntegerWidthsTest` stores every int of five of Spark's tables as a long. All its cases failed before the fix.
Thirteen tables whose manifests came from pyiceberg 0.11's own writer, each with another kind of partition and an equality delete, were also read on a real cluster. That query failed before the fix.

**Cost.** Each manifest that pyiceberg wrote is decoded and encoded once more while a scan is planned.
