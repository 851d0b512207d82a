# Planning as a task

## Problem

The whole plan was fixed at submit from guessed sizes. The guess for an aggregate was half its input,
so the 40 TB job got 4,096 consumers of 17,778 producers, over 70 million reads for an answer of
250 MB. On 256 workers, 3.6 TB scanned in 202 s and then had over an hour left. No better guess exists:
the same query gives 200 rows or 200 billion, depending on the data.

## Options

| Option | For | Against |
|---|---|---|
| A sizing rule as data in the plan, which the leader evaluates | No round trip | The scheduler learns about buckets and joins. A join's choice changes the stages themselves, and four joins have 16 shapes |
| Every consumer stage has a task for each slot; each works out the same plan from the segment lists, and those that are not needed end at once | No new log record | 3,000 tasks each fetch a list of 6 MB. It can't choose a join either |
| A task's result adds stages | The scheduler checks a list of stages and knows nothing else. A `TaskJob` gets it too | One more round trip for each decision, and the planner must run on a worker |

Only the third was built. The others were dropped for what they can't do, not for their speed. The
round trip that I feared, 150 to 300 ms on a worker that had never loaded the planner, was about
0.1 s in the first run on 8 workers. A small exchange is still guessed, so a small job pays nothing.

There is no new kind of record. The stages ride in the task's last checkpoint, so "fixed by a record
before any is granted" and "the job can't seal between the two" hold without a rule of their own.
The one new rule is that rolling the planning task back drops every later stage.

## Pausing a compiler

The compiler is a plain recursion, and a size may be needed deep inside it.

| Option | Trouble |
|---|---|
| Replace finished subtrees by a new kind of plan node, as Spark does | `Plan` is a sealed type of the public API, and every rewrite would have to know the node |
| Remember exchanges by the identity of their plan node, and skip those subtrees | Every operator's case needs a "has this run?" branch |
| Compile from the start each round, take earlier decisions from a list, and leave by an exception where a size is missing | The order of decisions must be the same each round |

The third keeps the compiler as it was. Window functions were added beside it at the same time and
needed no change. A trial round that never pauses runs on the client, so every mistake in a query is
still found before the submit.

A join writes its right side before it compiles its left. I first meant it as a detail, but it is what
lets four dimension tables be scanned together and measured in one round, not four.

## Payloads

A planned task's payload lists its reads. Had it named only its buckets, 512 mergers would each fetch
the whole list of 4,500 segments with their notes, 5 MB from one hot object.

## What went wrong

- A change that landed beside this one rebuilt a checkpoint's segments after their upload, to add
  ETags. The merge was clean and dropped every note. 192 of the random plans failed at once.
- The cost of a read was a constant 100 KB when tasks were weighed. In a test with tiny rows every task
  then weighed the same, and a hot key was not cut. It now comes from the same costs as the plan.
