# Arrays, maps and rows are canonical bytes

## Problem

[Nested values were JSON text](nested-values.md). So `device.os` and `UNNEST` were refused, and functions that
exist for both text and lists [gave the answers of the text](bugs/nested-values-taken-for-text.md).

## Options

| Option | For | Against |
|---|---|---|
| Child vectors, as in Arrow, DuckDB and Trino | Elements are a column already, and pack well | Blocks, key tables, join pages, sorts, `min`, `max`, windows and every saved state each need a recursive case |
| **One byte string for each value, which is canonical and sorts as the value does** | All of those carry it as they carry text, with checkpoints that are already tested | Building a value and reading its elements go a member at a time |

`nested.LayoutComparison` in `verify/alternatives` times both on `ROW(os VARCHAR, width BIGINT, skus ARRAY(BIGINT))`,
with four elements on average. The children are the engine's own flat vectors, so they stand for that design
without being a whole implementation of it. These are medians of 15 rounds, on an AMD EPYC whose 32 cores had a load of 50.

| For each row | Children | Bytes |
|---|---|---|
| Build from columns | Nothing to do | 97 ns |
| Gather, as a filter or a join does | 16 ns | 9 ns |
| Hash | 19 ns | 12 ns |
| Write and read a block | 52 ns | 44 ns |
| Sum the elements | 2 ns | 105 ns |
| Size in a block | 15.3 bytes | 25.5 bytes |

Children win by far at computing on elements, and shuffle 40% fewer bytes. Bytes win by a little wherever a value only moves.
I chose bytes before measuring, for safety: no operator's state changed. The figures show the price of that, and
where to pay it back. A vector can already stand for rows of a `Vector.Source`, so a reader can offer children without any
operator knowing. Structs do: `StoredRows` hands a field's column to `device.os`, and the bytes are never built.

`nested.FieldComparison` times whole queries on two million rows of Parquet, in one thread (medians of 9).

| Query | For each row |
|---|---|
| Group by a flat column, and sum another | 21 ns |
| The same with `device.os` and `device.width` | 26 ns |
| The same with `->>`, on a `ROW` | 101 ns |
| The same with `->>`, on JSON text | 99 ns |
| Sum four elements with `UNNEST` | 230 ns |
| The same with `json_each`, on an `ARRAY` | 1,015 ns |
| The same with `json_each`, on JSON text | 947 ns |

`->>` on a `ROW` first took 184 ns, since it wrote an integer as JSON and then parsed it. Lists have no source of children yet,
and that is the next gain: `UNNEST` and lambdas decode what the reader has just encoded.

Flat columns share the Parquet writer's new levels. Copying two million rows from CSV took 328 to 400 ns a row in three runs of 0.4.0,
and 325 to 365 ns after. A grouping took 179 to 312 ns and 194 to 261 ns, so that machine could not have shown a small loss.

## What canonical bytes cost in meaning

- A map is sorted by key, and a repeated key is refused. A file's order is lost.
- A negative zero becomes zero. With its sign kept, `ROW(-0.0, 5)` would sort before `ROW(0.0, 1)`.
- Equal bytes mean "not distinct", but `=` is null if a member is. So `=` walks the members, and a join makes a key null if it has a null
  anywhere. For `NOT IN`, only the values that hold a null are compared with all others.

## Only keys are canonical

The first two costs made `map_keys` and `UNNEST ... WITH ORDINALITY` differ from Trino's. Its manual promises no order, but a job that joins a map's keys into text would change. Refusing those functions would stop everyday queries.
So values now keep the form that they came with. `Canonical` sorts maps and drops the sign only for the keys of joins, groups, sorts and windows, and for operands that are compared.
A key that holds a map or a double pays for one more copy, which has not been timed. A Java job's `min` and `max` of such values compare them as they are.

## What I had to correct

- I took "it is held as text" to cover every operator. Four places asked for `VARCHAR` by name to know that a value's size varies, among them
  the test of whether a group's state grows. They now ask `Type.variesInSize`. A join's dictionary also had the type `VARCHAR`, and `max_by` unpacked its value through a `String`.
- `array_agg` is `string_agg` of one-element arrays with no separator, so it spills and resumes. But `string_agg` breaks ties by its own
  value, and `map(array_agg(k), array_agg(v))` would then pair the wrong rows. All arrays of a grouping now break ties alike.
- A type that comes from 16 footers may lack a field that another file has, and `c->>'rare'` would be null where text gave a value. Reading every
  footer before any folder is filtered out would slow all queries, so the reader refuses such a file if the query could reach that field.
  Where sampled files disagree about a field, the column stays text, whose rules for drift are already tested.

## Checks

`RandomNestedTest` compares seeded queries with DuckDB under kills and resumes; 1,000 of them agreed. Fifteen nested files of
`apache/parquet-testing`, with the old shapes of lists, gave the same JSON as types and as text, but for the order of a map's keys.
