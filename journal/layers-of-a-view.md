# The layers of a view

## The problem

A refresh reused the parts of its input that had not changed, but then wrote all of the view's rows again. For a view with
no grouping, which may be as large as its table, one new file cost the whole view.

## The options

| Option | Why not |
|---|---|
| Rewrite the partitions that new files touch | One late file rewrites a whole day, and a view with no partitions gains nothing |
| Only append, and compute in full after any other change | A moving window or one correction costs the whole view |
| Keep a data file for each source file | Millions of small sources give millions of small files |
| **Tie groups of data files to groups of source files** | This was chosen |

Such a group is a [layer](../docs/reference/materialized-views.md#views-with-no-grouping). The view's own data files are
its only copy of the rows, where it used to keep parts as well. The price is that a damaged data file is no longer replaced
by the next refresh, unless its sources change.

A view that groups still writes its whole result, which is usually small beside its input.
