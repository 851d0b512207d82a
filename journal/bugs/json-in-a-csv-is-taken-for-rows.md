# Indented JSON in a CSV value was taken for rows

**Found by** a tester of the clients, a model. No release had it.

**How it showed.** Python's `csv.writer` wrote `id,payload`, with a payload from `json.dumps(..., indent=2)`. The job failed with "a quoted value runs over lines
that each look like a row". A query of several lines, or an address whose lines end in commas, did the same.

**Cause.** The rule for [stray quotes beside a bad line](stray-quotes-swallow-rows-beside-a-bad-line.md) counted a line that ends in a comma as a row of two fields.

**Fix.** Three kinds of line are no longer a sign of rows: one that is indented and ends in a separator, one with doubled quotes inside a field,
and, where every column is text, one with fewer than two fields that are not blank.

A tester of that fix, also a model, showed a log with `10:00:00,123` on each line, and a query with a comment after each comma. Where every column is text,
the lines that open and close the value must now be whole records too, as they are around stray quotes.

Ignoring every line that ends in a separator would be simpler. But `1001,` is a usual row of a table whose comments are mostly empty, and such rows would then be lost between stray quotes.

**Test.** `MisleadingFilesTest.linesOfJsonOrOfAListAreOneValue`, and `paddedOrEmptyFieldsDoNotHideStrayQuotes` for the other side. `aLogOrAQueryIsOneValueInATableOfText` has the later two.

**Cost.** Rows of those three kinds go unnoticed between two stray quotes if a bad line lies among them, as in 0.3.0. So do rows of only text if the bad line is the first or the last. With no bad line they are still refused.
Such a file is also sound CSV with one long value. The reference states that as the rule, and `DriftingFilesTest.aQuotedValueRunsToItsClosingQuote` checks it.
A list of numbers with no indent, after a column of numbers, has the same bytes as rows, and needs `quote` to be set.

**No fix is possible for what is left.** Two writers gave the same bytes, `c,query⏎a,"red, shoes⏎b,socks⏎d,tv 55"⏎`, and Mayfly counts one row in them.

| Writer | What it was given | Right answer |
|---|---|---|
| `",".join`, which quotes nothing | Three rows, whose queries are `"red, shoes`, `socks` and `tv 55"` | A refusal |
| Python's `csv.writer` | One row, whose query is `red, shoes⏎b,socks⏎d,tv 55` | That row |

The second is plain RFC 4180, which the manual promises to read. Making line breaks in values opt-in would refuse it, and every sound export of addresses or comments with it.
