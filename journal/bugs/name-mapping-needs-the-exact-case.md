# An adopted file's column read as null if its name had another letter case

**Found by** a tester, a model, by reading.

**How it showed.** With `TITLE` in a name mapping and `title` in the file, the column was null.

**Cause.** `NameMapping` compared names exactly, though tables that come from Hive have lower-case names over files that
may not.

**Fix.** An exact name goes first. Failing that, one that differs only in case counts. A file's own field ids still go
before the mapping, as Iceberg's specification says.

**Test.** `OutsideTablesTest.aNameMappingMayDifferFromTheFilesInLetterCase`.

**Cost.** None.
