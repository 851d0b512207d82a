# One job's cost was 2.3% under the platform's bill

**Found by** a model, in one run of 248 attempts with lives of 12 s on a busy machine. [what-a-job-costs.md](../what-a-job-costs.md) has it.

**Cause.** Not traced. The platform's meter includes workers that still run, whose idle time the leader bills later, so a reading soon after a job's end is short. The run's record does not say
whether any still ran.

**Tried.** Two runs with lives of 12 s on a busy machine, each read once no worker ran.

| Attempts | Cores | The meter, GB-seconds | The jobs' costs |
|---|---|---|---|
| 15 | 4 | 271.7 | 0.09% over |
| 133 | 2 | 2,346.1 | 0.01% over |

A third run of 117 attempts was 0.02% under at the job's end, and 0.1% over 8 s later. Two jobs whose workers were cut off were 0.4 and 0.2% under at their end, with five and three workers still running.
So an early reading is short, but none was short by 2.3%.

**Open.** It was not repeated, and so has no marked test. The manual promises "usually within 3%", and `CostTest` fails if the jobs stay 2% under.
