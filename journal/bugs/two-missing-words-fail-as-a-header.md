# A row with two words for missing numbers was taken for a header

A tester, which was a model, found it while working on the clients. No release had it.

## How it showed

The row `bob,unknown,n/a,Lima` under two numeric columns failed a query that read only the name, and one with
`max_bad_records`. 0.3.0 read it, or set it aside.

## Cause

The rule for [a later header with new names](later-header-swaps-columns-silently.md) took any two different words in typed columns for names.

## Fix

The usual words for a missing value no longer count. The refusal also names `null_text`, with which a row is a row while
repeated headers are still skipped.

Dropping the rule for columns that the query does not read was the other way. It would bring back a wrong answer, since
a query of text would then read a header as a row.

## Test

`MisleadingFilesTest.aRowWithOddValuesInColumnsThatAreNotReadIsARow`.

## Cost

A row whose typed fields hold only other words, as in `bob,secret,withheld`, is still refused, because a header looks the same.
