# Files that parse, but give the wrong rows

## Problem

Nine small inputs each gave a wrong number with no message. Every one was well formed: a second
header in joined files, a row of only commas, `"red shoes` on one line and `tv 55"` two lines later,
a manifest among the data, a Delta folder, `_2027-01-04.csv`, a misspelled JSON column, a column that
only a folder names, and `BST`, which the JDK took for Bougainville.

## The rule

If only one reading is plausible, take it. If two are, refuse and name the option that chooses. A
file that Mayfly published is exempt from all guessing, because its writer is known. That exemption
is what lets a row of nulls be refused in a spreadsheet's export and still read back from an output.

| Input | Chosen | Passed over, and why |
|---|---|---|
| The header again | Skip it | Refusing would make every `cat a.csv.gz b.csv.gz` need an option. With one column, or in another order, it is refused |
| Only separators | Refuse | Excel means nothing by it, and DuckDB means a row of nulls. Either guess changes `count(*)` for someone |
| A blank line in a file of one column | Null, unless it is last | Refusing all would break every export of a nullable column. This is the one silent case that is left |
| Stray quotes | Refuse if each line has the shape of a row, and one fits the types | Shape alone refused `1,"12 Main St⏎Springfield, IL"`. No quotes in TSV would misread what pandas and Excel write |
| `_2027.csv` | Refuse | Reading it would count an `_old.csv` that someone hid on purpose |
| Delta, Hudi, Iceberg | Refuse, also from a folder inside | Reading a log rightly means checkpoints, deletion vectors and column mapping |
| Zone names | A table of fixed offsets, with no `CST` or `IST` | The JDK's preferred zones still apply summer time to `EST` in July |

## Long quoted values

A task that starts mid-file must look ahead as far as a quoted value may be long, if the file has no
quotes. Dropping the limit would make each split buffer 16 MiB. Checking afterwards, by the task that
owns the long value, would make failure depend on where the scheduler had cut. So the limit stays, at
1 MiB instead of 64 KiB, and at the record limit for published files. A split narrower than that now
reads past its end.

## Cost

The checks cost each record one table look-up on its first byte. My first version made them on
quoted fields the slow way, and was 15% slower on a fully quoted file and 3% on a plain one. Separate
runs on the busy machine could not show the 3%; alternating both builds in one JVM did. Parsing
quoted values in place and hoisting two checks paid it back. On 140 MB of clickstream, three columns
of six, in thread CPU time, medians of three or four processes:

| MB/s | Before | After |
|---|---|---|
| Plain | 1,120–1,198 | 1,145–1,194 |
| Every field quoted | 621–664 | 787–820 |

Of 171 copies of four small files, rewritten as people save them, three gave other rows with no
error. A line of spaces in a file of one column is now refused. The others are the blank line above,
and `""` as an empty string where a writer quotes every field.

## The same through the command

A later check put each rewritten file and queried it with `./mayfly`. It found no wrong answer.

| Files | Copies | Read | Refused | |
|---|---|---|---|---|
| CSV, and the same in gzip | 74 each | 47 | 27 | One of those read has `""` for a null, as above |
| JSON Lines, and the same in gzip | 51 each | 39 | 12 | |
| SQL | 23 | 12 | 11 | Ten of those refused are empty or no longer SQL |
| Parquet from PyArrow, with other codecs, encodings, types and names | 31 | 25 | 6 | |

The eleventh SQL file had a no-break space, and its message showed only a blank. It now names the character. The other
messages give the place and the value, but three could say more. A Parquet file named `.csv` is called "not UTF-8". A JSON
array is "something other than a JSON object". And a tab in the advice to set `separator` is printed as it is, not as `\t`.
