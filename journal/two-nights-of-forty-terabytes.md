# Two nights of forty terabytes

## The question

What do the first and the next night take at 40 TB, into a table, where a real replicated store carries the exchange? The goals are 196 s and $12 for the
first night, and 45 s and $3.50 for the next, on 3,000 workers under 5% faults.

One machine can't answer that. It holds 32 workers at Lambda's link speed, and its slow store is a model that was 7 to 9 s short last time. It also hides what
the next night depends on: with 32 workers a day's scan leaves 32 tables of groups to merge, and with 3,000 it leaves 3,000, all within the same few seconds.
A smaller fleet can't answer it either. [An eighth of the size](forty-terabytes.md#an-eighth-of-that) forecast 193 s for a job that took 213 s.

So the fleet is the one that 0.3.0 had, 220 hosts and 32 MinIO nodes of 8 cores, and it runs one command: the plain query and three nights, with workers of 1 GB and 2 GB on offer.
The comparison between those sizes needs no fleet, and is made on one machine.
