# Decimal quotients, and the engine for patterns

## Quotients

A quotient or an average of decimals had six places. So `sum(bytes / 1073741824.0)` over 1,000 rows
of 500 bytes was 0 instead of 0.000466, and `1 / 3.0 * 3` was 0.999999. Nothing warned.

| Option | Why not |
|---|---|
| More places, such as 18 | It moves the fault to smaller numbers. A product of two quotients has 36 places and room for two digits, and every value takes the 128-bit slow path of sums |
| Carry a fraction to the end of the expression | A sum of fractions has no bounded state, and a subquery's column is the middle of an expression too |
| Refuse a quotient without a cast | It refuses TPC-H and most reports |
| A `DOUBLE`, as in DuckDB | Chosen |

Only the last was built. A double's error is relative, so a small quotient keeps its 15 digits. We
divide the exact operands and round once, which gives `0.3 / 0.1 = 3`; converting them first gives
2.9999999999999996. The price is that a quotient with more than 15 digits loses the rest. For that
case a cast to `DECIMAL` directly around the division rounds the exact quotient.

## Patterns

`java.util.regex` reads `[[:digit:]]` as the characters of ":digit", overflows the stack on a group
that repeats over 60 KB, and takes exponential time on `^(a+)+$`.

| Option | Why not |
|---|---|
| Translate POSIX classes for Java's engine | It leaves the other two faults |
| RE2/J alone | It has DuckDB's syntax and no dependencies, and was our first choice. It proved too slow, as below |
| RE2/J, after a try on Java's engine with a budget | Chosen |

Look-around, back-references and possessive repeats are now refused, before the job is submitted if
the pattern is a constant. RE2/J writes counted repeats out with no limit, so we refuse a pattern that
would pass 100,000 characters.

RE2/J has a price where groups are captured, because it simulates every path of the pattern and then
runs again for the groups. These are seconds from launch for 20 million URLs on four workers, one run
each on a shared machine. The scan alone took 2.6 s.

| | Java's engine | RE2/J |
|---|---|---|
| `regexp_matches(url, '/c/[0-9]+7/item')` | 3.7 | 4.0 |
| `regexp_extract(url, '^https?://([^/]+)/c/([0-9]+)', 2)` | 3.0 | 13.0 |

I had rejected a second engine because the two must agree on every pattern, but taking a URL apart
is everyday work. So a plain pattern now runs first on Java's engine, over ASCII text. Three things
keep that safe:

- It may read each character only once for each token of the pattern. Then RE2/J starts over.
- We translate no class or flag by hand. RE2/J is asked which of the 128 characters each one matches.
- A group that repeats, where the engines capture differently, is left to RE2/J.

The two agreed on every group for 1.5 million random patterns, of which the plain ones are compared.
These are seconds of CPU for the extraction over 8 million rows in one process, on a shared machine.
The scan alone takes 0.8.

| Java's engine | RE2/J alone | Both |
|---|---|---|
| 1.8–2.9 | 22–28 | 2.5–4.4 |
