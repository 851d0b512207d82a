# Statements around the query compiler

## The problem

0.4.0 compiled one query, and showed Calcite no value and no type: four masks replace every expression with an
opaque one. Tables need about twenty more statements, and the command, Java programs and the gateway must all give
them one meaning. Only the chosen options below were built. The others were weighed by reading, so they have no figures.

## Who parses a change of rows

| Option | |
|---|---|
| Calcite's `SqlUpdate` and `SqlMerge` | Its validator rewrites them and checks their types, which it can't see here. Each mask would need new cases |
| Paste the statement's text into a `SELECT` | Errors would name places in a query that nobody wrote |
| **Compose a `SELECT` from parts that remember their places** | Chosen. `QueryText` already mapped each token back to the file, so composing only shifts that map |

A part ends at its first unmatched parenthesis, so `WHERE a) OR (TRUE` can't leave the parentheses that are put round it.
A word after the table is an alias only if the next clause follows, so `DELETE FROM t old` is refused and empties nothing.

A `MERGE` is a join, and each value is wrapped in a `CASE` on the number of the clause that applies. That repeats the
conditions once for each value, but `SET x = 8 / n` then can't fail on a row that an earlier `WHEN n = 0` took. We expected
DuckDB to be a reference for that, and it failed there with a division by zero. So that case has a test of its own.

## Names

Calcite can hold schemas, but the masks assume that a table's name has one part. `StoredNames` renames each stored table before them,
and gives it an alias. Shortening `a.t.x` to `t.x` looked harmless, but inside a subquery on `b.t` it would read the wrong table. It is
refused where two tables of a query have that name.

A query is parsed, its names are resolved in one call, and only then is it analyzed. Looking each table up as Calcite asks would be less code,
but would read two tables at two places in the log.

A view stores text, since plans change between releases. It names its tables and not their ids, because dbt swaps tables by renaming
on every run. It also stores its columns, and is refused if they differ, so `SELECT *` can't show a column that was added after a grant.

## What a key stands for

Reading a script used to fetch the columns of its external tables. It now touches nothing, so a repeat is answered even after its input
has been deleted. The hash covers tokens and not text, so reformatting a file is no other statement. Letter case does count, which can only
cause a refusal. Spent keys keep that hash for good, so the tokens of a statement must not change in later releases.

A statement with nothing to do, such as `DROP TABLE IF EXISTS`, still spends its key. Otherwise its repeat could drop a table that was made meanwhile.

## Storing a value

A cast rounds, so using one for `INSERT` would store 1.005 as 1.01 without a word. Allowing only wider types would refuse `price * 2`, whose type is wider
than its column although its values fit. `Assignments` checks each value instead. Widening costs a plain cast; the other conversions make
decimals of each value, which is slow and has not been measured.

NULL and constants in quotes are text in a plan. `Constants` traces a column back to them, so `SELECT NULL` fits any column, while a
column of text still needs a cast.

One loss remains. `VALUES (9007199254740993), (1e0)` is a column of doubles before the table sees it, and a `BIGINT` then gets 9007199254740992.
Mending that means giving the table's types to the translation of `VALUES`.
