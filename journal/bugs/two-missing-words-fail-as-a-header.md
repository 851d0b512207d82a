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

## More such rows

Another tester, also a model, found `pear,sold out,discontinued` and `h2,E404,E500` refused. `sold out` and five more words for a missing value no longer count.
For a time, a line in which every field has a digit counted as a row. That took the header `ip4,p99,p50` after `host,p90,p95` for one, and swapped the later rows' columns. A wrong answer is worse
than a refusal, so that exception is gone. `MisleadingFilesTest.aLineOfCodesIsARowOnlyIfTheTableSaysSo` shows it.

| Option | Why not |
|---|---|
| A new name must have the letter case and spacing of the known ones | `Shop,Unit Price,Quantity` would pass after `store,price,qty` |
| A name with digits must start as a known one does | `node,lat99,lat50` would pass after `host,p50,p99` |
| Judge by the rows around the line | Swapped rows fit their types too, and the answer would depend on where tasks are cut |

## Withheld values

`bob,secret,hidden` was refused too, and so was `y,ERROR,ERR`. Such words can't just join those for a missing value, since `user,score,hidden` is a likely header.
They make a row only if no typed column holds any other word. `MisleadingFilesTest.wordsForWithheldValuesAreNamesOnlyBesideAnotherName` shows both.

## Still open

That is a list of English words, and no rule about a line's form can replace it. Under `name,math,art`, the row `bob,absent,excused` and the header
`who,crafts,algebra` have the same separators, and a lower-case word of the same length in each field. Either can stand between the same sound rows.
Reading both gives a silent wrong answer for the header, so both are refused, by file and line. `web,E404,E500` under `host,p50,p99` is the same.
`DriftingFilesTest.aRowWithOtherWordsInAllTypedColumnsIsNoHeader` is marked as expected to fail.

Looking for the line's words in the file's other rows would clear some such lines. It was not built: it clears no word that occurs once,
and each task that meets such a line would have to read the whole file, for the answer not to depend on the cuts.

## Cost

The row `h2,E404,E500` under `host,p50,p99` needs `repeated_headers 'data'`.

## Why the refusal stays

Python's `csv.writer` gave `host,p50,p99⏎h1,1,2⏎h2,E404,E500⏎h3,3,4⏎` both for one export of three rows, and for two exports of one row each, of which the second has the columns `h2`, `E404` and `E500`.
The count of hosts is 3 for one and 2 for the other, so no reader can be right for both. Mayfly refuses line 3, and names the option that settles it.
