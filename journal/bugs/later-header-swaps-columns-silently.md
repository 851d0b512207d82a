# A later header in another order swapped columns

A tester, which was a model, found it while working on the file readers.

## How it showed

Two exports were joined. The second began `order_id,qty,price,store`, where the first had
`id,price,qty,store`. With `max_bad_records` that line was set aside, and prices were summed as
quantities. A query of text columns took it for a row.

## Cause

For speed, `FalseRows` looked only at a record's first field, and cleared it if that was no known name.

## Fix

A record is a doubtful header if at least half of its fields, and at least two, are different names of
the first header. So the quick test looks at the first byte and the length of half of the fields. A
record that is bad anyway takes less: two names anywhere, or a name as the bad value. Neither is ever set
aside.

That refused the sound row `7,plan,region,0.5` in a test of the Python client. So where exactly half are
names, one of them must have [moved](row-that-names-other-columns-fails-as-a-header.md), and no other field may start as a number or a date does. A header
that passes this way is still caught if a typed column meets it.

A header with new names is told by the declared types, of all columns and not only those that the query
reads. Its fields all differ, none starts as a number or fits its type, and two typed ones are words
without digits. One word is enough beside a known name. By itself it is not, since `bob,unknown` is an
ordinary row for a query that reads only the first column.

A second tester showed that `host,p99_ms,p50_ms` passed after `host,p50,p99`. A word may now have digits where the
names of the typed columns do. Allowing them everywhere would refuse rows such as `a,EUR5,x2`.

I also weighed judging a VARCHAR or undeclared column by its earlier values. That would refuse sound
files, such as one whose postcodes are numbers until the first British row, and each task would need the
same earlier rows for the answer not to depend on the cuts.

## Test

`MisleadingFilesTest.aLaterHeaderIsRefusedWhereverItsNewNamesAre`, `aBadRecordWithColumnsNamesIsNotSetAside`,
`aLaterHeaderWithNewNamesIsToldByTheTypesOfAllColumns` and `whereNamesHaveDigitsALaterHeadersMayToo`.

## Cost

A table look-up for half of the fields of every record.
Parsing three of eight columns from memory went from about 1,500 to 1,100 MB/s of one thread's CPU time,
on a busy machine. A worker's link moves 78 MB/s.

A line of junk such as `x,y` under two typed columns was a bad record, and now fails the job, since a header
looks the same. With `repeated_headers 'data'` it is set aside as before.

**Files with byte order marks.** Spreadsheets start each export with one. So if a UTF-8 file's header has a mark, a later line of different words that has one too is refused,
whatever the types. In a file that starts with none, a later mark more likely came with a pasted value, and stays text.
A row of different words with a pasted mark, in a file that starts with one, now needs `repeated_headers 'data'`.
`MisleadingFilesTest.aByteOrderMarkShowsALaterHeaderInAFileThatStartsWithOne` shows each case.

A tester of that rule, a model, showed that pandas writes a mark each time it appends to a compressed file, so its sound rows of different words are refused.
I left compressed files out, and another tester showed that joined exports then swapped columns again once they were compressed. `cat a.csv.gz b.csv.gz` gives the very bytes of such an append,
so both are refused, and the message names the mark. `DriftingFilesTest.anAppendedRowOfWordsAfterAByteOrderMarkIsNoHeader` is marked as expected to fail.
An appended row also kept the mark in its first value, as in 0.3.0. It is now dropped wherever the header has one. `MisleadingFilesTest.aByteOrderMarkInACompressedFileIsInDoubtToo` shows that.

**Now a stated rule, since no fix is possible.** With no such mark, a header with new names can't be told from a row if the table declares
fewer than two columns of other types than text. The bytes `name,city⏎bob,oslo⏎customer,town⏎` are both two
joined exports and one export of two rows, and a reader must read the second. With one typed column,
`name,qty⏎bob,1⏎customer,unknown⏎` is the same: its last line is the very record that `max_bad_records` is for. The rows after
such a line fit the types either way, so they prove nothing. `DriftingFilesTest.onlyTheFirstLineIsAHeaderIfALaterOneHasOnlyNewNames` and
`suchALineIsABadRecordInATableOfOneTypedColumn` check the rule.

Each other sign that was weighed is also found in ordinary files:

| Refuse a line of different words if | An ordinary file that it would refuse |
|---|---|
| It is a bad record in the one typed column | Any with `bob,absent` under `name,score`, which `max_bad_records` promises to set aside |
| A text or undeclared column had only numbers until then | Postcodes that are numbers until the first British row |
| A number is in one text column before it, and in another after it | Pairs of search terms. If one term in twenty is a number, about one line in 500 has such neighbours. It would also miss a swap of two texts, such as `src` and `dst` |
| A member of a gzip file starts there | A log whose writer appends a member for each batch of rows |

**Two writers, one file.** Python's `csv.writer` gave the same bytes for both inputs of each row. So any rule is wrong for one of them.

| Bytes | As two joined exports | As one export | Mayfly counts |
|---|---|---|---|
| `src,dst⏎oslo,rome⏎to,from⏎bern,riga⏎` | Two trips, the second from `riga` | Three pairs of words | 3 |
| `name,qty⏎bob,1⏎customer,amount⏎cy,2⏎`, with `max_bad_records 1` | A refusal, since the columns may have moved | Two rows and a bad record | 3, since a count reads no `qty` |

Refusing both would refuse every table of text that has a row of different words.
