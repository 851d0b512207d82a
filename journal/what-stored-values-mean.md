# Stored values that mean something else

## Problem

Small inputs from real writers gave wrong rows with no message. In each, the bytes were decoded
correctly, and something beside them changed their meaning: an annotation, a key in the footer, a
reserved number, or a marker in the folder. Other inputs were refused although they had only one reading.
The rule of [misleading-files.md](misleading-files.md) settles both: take the only plausible reading,
and where there are two, name the option that chooses.

| Input | What happened | Chosen | Passed over, and why |
|---|---|---|---|
| VARIANT | It was read as a struct of `metadata` and `typed_value`, so every path gave null | Decode it, shredded or not, with keys in order. Only the shredded fields on a query's paths are fetched | Refusing it. DuckDB and Spark now write it for any semi-structured column |
| A JSON field in a struct | It was quoted as a string | Embed it, if it is valid | Embedding it unchecked, which lets one value change its neighbours |
| `infinity` | It became the year 294247, and `date_trunc` overflowed | Refuse, or clamp with `infinite_times` | An infinite value of our own, which every time function would have to learn. Null would turn `valid_to > now` false |
| The old calendar | 0001-01-01 read as 0000-12-30 | Convert through `GregorianCalendar`, only for values before 1900 | Refusing. The footer says what was meant, and "since year 1" is a common stand-in |
| `campaign=/` | It was null | An empty string. `campaign=NULL/` has two readings, and is refused | |
| Databricks' markers | A failed write's rows were counted beside its retry's | Follow the markers | Refusing, as for Delta. Nearly every folder that Databricks writes has them, and their rules fit in a page |
| A column of only nulls, of another type | Refused | Refuse at the first value, not at the schema | Trusting `null_count`, which writers may leave out |
| A path that a struct lacks | An unrelated field was decoded to tell null from `{}`, and could fail | Read nothing, since either gives null at that path | |
| A repeated JSON key | Refused | Refuse only if the column is used and the values differ | The last one wins. Parsers disagree about that |

A Parquet file of no bytes is still refused, although a gzip file of no bytes no longer is. Log shippers
leave the second for a quiet hour, and only a writer that died leaves the first.

The checks for infinity and the old calendar are one range test on each batch of times, the same that
integers already had. Values outside the range take the slow path.
