# A binary file of a few dozen bytes counts as a record

The reference now states this as the format's rule. It was noted when [the test for binary files](../what-a-file-says.md) was built.

**How it shows.** A table of CSV with no header holds 16 bytes of binary data with no signature. Reading the column fails, since it is not UTF-8, but `count(*)` counts a row.

**Cause.** A file is taken for binary if it is not UTF-8 and has over three different control characters. A short one often has fewer.

**Tried.** The table shows how many of 100,000 random files have too few control characters to be refused.

| Bytes | With today's limit of three | With a limit of none |
|---|---|---|
| 16 | 91,471 | 14,593 |
| 32 | 54,404 | 2,086 |
| 48 | 22,911 | 309 |

So even the strictest limit leaves the bug, and it would refuse Hive's files in Latin-1. What is left is byte for byte a line of Latin-1, and a column that a job does not read may hold that.

**Test.** `DriftingFilesTest.aFewBinaryBytesAreARecordWhoseValueCantBeRead` checks the rule.

**No fix is possible.** These two programs write the same eight bytes, and `count(*)` gives 1 for them:

| Writer | Right answer |
|---|---|
| `struct.pack("<q", 4050765991979987505)`, a binary counter | A refusal |
| `b"12345678"`, an export of one id | One row |

Those bytes are even valid UTF-8, so no stricter test of the encoding closes the bug. Among those that are not, `Göteborg` in Latin-1 is also a big-endian double.
