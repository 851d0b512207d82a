# Nested values are JSON text

This is how a column that is declared VARCHAR is read. Nested values have since got [types of their own](arrays-maps-and-rows.md).

## Problem

Clickstream keeps most of its fields inside one nested value. Reading one of them should cost about
what a flat column does.

## Options

| Option | Why not, or why |
|---|---|
| Struct, list and map types | Every operator, the exchange and the saved state would have to learn them |
| JSON text, whole | One field of the struct below fetched 52.8 MB instead of 7.6, and took 16 times the CPU |
| Move the extraction into the scan | Not built. It would match a flat column, but would run before the filter or `CASE` that guards it, and fail on malformed text that the query never looks at |
| **JSON text, with only the fields that the query's paths reach** | Chosen. The planner passes a hint, and the query means the same whether or not a reader uses it |

## Measurements

1M rows with a struct of seven fields, reading one URL. Thread CPU time with the worker's JVM options,
median of nine rounds, on a busy machine.

| | Flat column | `$.page.url` |
|---|---|---|
| JSON Lines | 856 ms | 1,123 ms |
| Parquet | 36–46 ms, 7.6 MB | 121–134 ms, 7.6 MB |

The first Parquet version took 152–187 ms. Scanning strings eight bytes at a time, and matching the
keys of a pruned value with one comparison, gave the rest. It is still three times a flat column's
CPU, since the text is written and then read again. A worker's link needs 97 ms for those bytes.

Fields of structs have since stopped going through text, and cost what a flat column does. See
[parsing-at-duckdbs-speed.md](parsing-at-duckdbs-speed.md).
