# A made-up name hid a real column

**Found by** a tester of SQL, a model. `SELECT *` calls a second `id` `id0`. A subquery above it that meant the outer query's
`id0` read that one instead, and gave wrong rows. 0.3.0 did too.

**Cause.** [The first fix](star-renames-a-column-over-another.md) avoided only the names of the same select list. A search for others found these:

| Made up | Taken for a real column |
|---|---|
| `id0` | Of an outer query, of another table in `NATURAL JOIN` or under a second `*`, and of the input in `HAVING` |
| `EXPR$0`, Calcite's name for an unnamed item or a column of `VALUES` | Of an outer query, or by `NATURAL JOIN`, which matched `count(*)` with `max(n)` in the same position. A real `EXPR$0`, which engines built on Calcite write, was also headed `column1` |
| `column1`, the heading of an unnamed item | In the result, which then had that heading twice |
| `unread`, in the row that a leading `json_each` joins with | Of an outer query |

**Fix.** `RealNames` collects the columns of every declared table and every alias in the query. A made-up name gets underscores until it is none
of them. The column beside `json_each` has a name that no query spells, and `NATURAL JOIN` [refuses unnamed columns on both sides](natural-join-skips-equal-unnamed-columns.md).

| Option | Why not |
|---|---|
| Names that no query can spell | `SELECT id0 FROM (SELECT * ...)` works in 0.3.0 |
| Skip to the next number | A third `id` is `id1` in 0.3.0, and `id1` would silently become the second |

**Test.** `NamesAndLabelsTest` has `madeUpNames`, `aMadeUpNameIsNoColumnOfADeclaredTable` and `aRealColumnKeepsItsHeadingToItself`.

**Cost.** A heading changes to `id0_` if the script has a real `id0` anywhere. A query that reads a made-up name and gives it as an alias to
[another value](alias-hides-the-made-up-name-that-it-reads.md) is now refused.
