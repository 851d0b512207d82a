# Long ids of CSV and JSON Lines outputs were rounded to DOUBLE

A tester, which was a model, found it while working on the clients.

## How it showed

One output in a folder had `id` as BIGINT and another as DOUBLE. With no column list, the ids
9007199254740993 and 9007199254740992 counted as one. The same outputs in Parquet were refused.

## Cause

Only Parquet's `Conversion` checked that a whole number stays the same as a double.

## Fix

The check is in `ExactNumbers`, and text that a job wrote from an exact type goes through it too. A user's
own text under a column that the user declared DOUBLE is still read as the nearest double.

## Test

`PublishedFilesTest.aLongIdIsNotRoundedToADouble`, in each format.
