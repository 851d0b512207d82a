# When aggregating early does not pay

## Problem

`GROUP BY user_id` over 40 million clicks by 50 million possible users was only 1.7 to 1.9 times as
fast as Trino. In a profile, a quarter of the workers' time went into the table before the exchange,
and that table removed 2.5% of the rows. There was a rule for this, but it waited for the table to fill,
and a task's 2.5 million groups never filled it.

## Options

Only the last was built. The others were turned down on the reasoning given, not on measurements.

| Option | |
|---|---|
| Stop for good after a poor first trial | Every table starts empty. With 1.5 million keys the first 65,000 rows look hopeless, yet a long task would send each key once. The exchange would grow with the input again |
| Predict the task's total from the trial and its length | It assumes that keys are drawn at random. Files that each list every account once show no repeat until the second |
| Skip the table for all rows, and watch a sample of the keys | A key with 3% of the rows, such as a null, would put 3% of the job on one consumer |
| The same, but a key that was seen lately still goes to the table | Chosen |

The third was written first, and its skew was noticed before it ran.

## What it does

The bypass opens when under 1 row in 32 finds its group. It then keeps the hashes of the latest 16,000
keys, and of one key in 64. The first set sends a hot key's rows to the table. The second estimates what
the table would have found, and closes the bypass for good at 1 row in 8.

The price is paid by a task whose keys do come back later. With random keys it sends about an eighth more
rows than it has groups. If the keys come round in a cycle, it sends the first round twice. Mergers never
bypass, because their input is such a cycle.

On 10 million rows of Parquet and four workers, the whole query's CPU time fell from 3.6-4.4 s to
2.5 s. The machine was shared and busy.

## What is left

Half of the query is now the table after the exchange, where each row misses the cache several times.
Reading one bucket at a time would keep that table in the cache, and was not tried. The table has since
been [sized beforehand](sub-second-queries.md#what-was-changed).
