# Sharing only what is hot

**The problem.** A tester, which was a model, found two cliffs. `users LEFT JOIN clicks` left a bot's rows to one task, which at 40 TB would take hours on any fleet. And sessions with
a bot exchanged every row seven times, because each of two windows dealt all rows into ranges, and the grouping exchanged them again.

[The first design](sharing-a-window.md) had rejected dividing only the hot buckets, since the two kinds of result would have to be united by moving all rows again.
[Branches](branches-of-a-stage.md) took that cost away. So there is now one idea for every step: measure the exchange, and treat its hot buckets as an exchange of their own.
A bucket stands in for its key, so no sample has to name keys, and any choice of buckets gives the same answer.

## Joins

| Option for a hot key on the right of an outer, a semi or an anti join | Verdict |
|---|---|
| The table marks its matched rows, and yields the others at the end | Not built. Many tasks share the hot key, so their marks must meet in a later stage in any case |
| The join diverts its matched rows to a second exchange, in one pass | Not built. The unmatched rows would then come after the stage that writes the output, and a stage has one diversion, which hot left keys use |
| **An earlier stage lists what has a match** | Chosen. It reads the hot buckets twice. Left rows need no ids, since rows that are equal in the keys and the condition's columns have the same matches |
| **A far larger Parquet table is scanned twice, and never stored** | Chosen too, from estimates. The second scan reads only the keys. Text would cross the links twice, so it is left to the first remedy |

Null is the commonest hot key, and a hot null on both sides would have made the left's a huge table. So a large right side drops its null keys first.

## Windows

A flow now knows the order of its rows, and whether its tasks are ranges of that order. Sessions exchange the other buckets once, and sort them once. The hot ones are sampled and
dealt once, and each window reads them twice.

- **Skipping the second sort is not always right.** Each window breaks ties by its own columns, and every plan must number rows alike. So the sort is skipped only for calls that
  ignore ties. Otherwise the ties alone are sorted again, a few thousand rows at a time.
- **Dense ranks and first values** became two windows each: one numbers the rows, and the other totals the marked ones. That needed no new kind of note.
- **Peers.** I had taken `count(*) OVER (PARTITION BY k)` to be shared already. A test of the files' sizes showed that its frame ends with the row's peers, which are all rows, and
  that peers stayed in one range. So did a bot's day under `ORDER BY day`. Notes now total the peers at each end of a range too. A rank takes the earlier ranges' peers off its count.
- **Identical rows** all had one rank in the sample. They now fall at random among the bounds that they equal.

## Wrong guesses

- The first model charged a window's row 500 ns, and weighed buckets by bytes as well, of which a hot key has few. On 8 workers it left a bot with a fifth of the rows whole, and the stage took
  31 s for 22 s of work. A window's row now counts three times, and the weights use the same cost.
- A right side had a bucket for each 16 KB of a task's estimate, so a wrong estimate left nothing to tell a hot key by. A large one now always has 256.

## What still stays in one task

A `fold` of one key, the different values of one group's percentile, a list that one group makes, windows with `RANGE` offsets, `IGNORE NULLS` or sliding `DISTINCT`, and a hot right key whose join's
condition reads a double of the left. A key that is hot on both sides is shared by its right rows only.

On 1,000 slots the sessions' hot buckets took nine stages and six planning tasks in turn, in the test kit with costs scaled to a thousand times the rows. Their 256 ranges then leave slots idle,
and the other buckets wait for them. Running both at once needs a planning task that does not wait for every stage.
