# Sums that do not depend on order

## Problem

Checkpoints and splits change the order of additions. With plain doubles that changes the last digits.
With checked integers it changes whether a partial sum overflows, so a job could fail on one run and
pass on the next.

## Options

| | Bytes a group | Why not |
|---|---|---|
| BigDecimal for each group | About 100 | An allocation for each row |
| Compensated (Kahan) sum | 16 | Closer, but still depends on order |
| A fixed-point accumulator over all exponents | About 270 | Millions of groups |
| 128-bit integers | 16 | Two 38-digit values can overflow them |
| Machine words and a rare rest | 9 or 17 | Chosen |

These are sizes by construction; only the last was built.

An exact sum is a long. When it would overflow, its value moves to a BigDecimal in a side map. A sum of
doubles keeps each addition's rounding error in a second double, and the error of that one, which is
zero unless the values span over about 100 bits, goes to the side map. The total is exact, and is
rounded or checked once, at the end.

The cost falls on unusual data: every decimal wider than 64 bits takes the slow path.
