# `NATURAL JOIN` no longer compared `count(*)` with `count(*)`

**Found by** a tester of the fixes for queries, a model. No release had it.

**How it showed.** A natural join of two `SELECT k, count(*)` also gave the keys whose counts differed. 0.3.0 and DuckDB did not.

**Cause.** [The fix for made-up names](made-up-name-hides-a-real-column.md) skipped every unnamed column, to keep `count(*)` from matching `max(n)`.

**Fix.** A natural join with unnamed columns on both sides is refused, and the message asks for `AS`. Matching them by their text, as DuckDB does, was the other way.
But the standard leaves their names open, PostgreSQL matches them by function, and 0.3.0 did by position, so any choice silently changes somebody's rows.

**Test.** Two lines of `RefusalTest`. The line of `NamesAndLabelsTest` that had unnamed columns on both sides now names one.
