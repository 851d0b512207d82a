# Filters below joins

**The problem.** A review of TPC-H found whole tables joined before a condition that leaves few of their rows. Rewriting such queries by hand had about halved their time.

**Two rewrites.**

- A condition such as `(a.x = 1 AND b.y = 2) OR (a.x = 2 AND b.y = 1)` can't move below its join, but it implies a filter on each side. Those are added, and the condition stays.
- A semi join that asks about one input of some inner joins moves down to that input. It stays if that input is half or more of their bytes. There the other joins may leave it far fewer rows, as in Q21, and no
  statistics say whether they do. Moving it always was not tried.

Neither applies to a condition that can fail.

**Figures.** These are the job's seconds and CPU seconds at scale 3, on eight warm workers. Old and new took turns, three times. Other work loaded the machine to twice its cores, so the CPU says more than the time. Each query is changed by only one rewrite.

| | Before | After |
|---|---|---|
| Q7, by `OR` | 1.73/8.2, 1.87/7.9, 1.66/9.1 | 1.19/5.5, 1.23/6.5, 0.92/5.8 |
| Q19, by `OR` | 1.23/5.1, 0.72/4.4, 0.87/5.3 | 1.12/4.3, 0.78/4.7, 0.57/4.0 |
| Q18, by its semi join | 2.44/11.5, 2.33/10.5, 2.13/11.9 | 1.83/7.4, 1.67/8.9, 1.12/7.5 |

Q7 and Q18 save about 30% of their CPU. Q19's gain is within the noise, where I had expected half. Its scan still decodes every column of the rows that it then drops.
