# A struct with the fields `e` and `E` was refused once a file lacked one

A tester, which was a model, found it while working on the clients. No release had it.

## How it showed

One Parquet file had both fields, and another only `E`. A query of `c->>'e'` failed, with advice that would have mixed the two.

## Cause

The check for [a field in another letter case](struct-field-case-drift.md) took all names that differ only in case for one field.

## Fix

`NestedShape` notes the names that some struct has side by side, in whichever file, and takes those for different fields.

## Test

`DriftingFilesTest.fieldsThatOneStructHasSideBySideAreNoSpellingsOfEachOther`.
