# Where the work on 0.3.0 began

These runs are of commit `b915b40`, which is 0.2.0. They were made after that release's manual was written, with
`fleet bench CONTROL full-size`, 5% faults and a MinIO that syncs. Each was made once, except for 114 GB, and
every answer was exact. The machines were shared, and their speeds can differ twofold.

## Forty terabytes

[Turns to write](turns-to-write.md) had cured the collapse of [the first run](real-size-runs.md#forty-terabytes),
which took 666 s. On 220 hosts and 32 store nodes of 8 cores each, 3,000 workers now took **254.1 s and $20.84**.
The ideal is 170.8 s, so that is 1.49 times its time, and 1.22 times its cost.

| What the other 83 s went to | Seconds |
|---|---|
| The submit, and the fleet's start | 9 |
| A scan that filled 95% of the links, once lost work is counted | 9 |
| Queueing to write 73 GB of partial results | 29 |
| Reading those back in 512 mergers, with 2,500 slots idle | 29 |
| The last two stages, their planning and the manifest | 7 |

The scan was 99% done 188 s after the submit, and ended at 217 s with 5,454 segments. The store carried about
2.7 GB/s, first in and then out, and never both at once. While the scan ran it had taken 189 GB of checkpoints,
which were of use only to a task's successor. That is what led to [early merges](early-merges.md).

The start was slow too. Of the slots, 251 had a task after 2 s, 1,468 after 5 s and 2,986 after 10 s. The leader
made 657 splits in that time, and its peak in the run was 3.5 of its 4 cores.
[starting-a-fleet.md](starting-a-fleet.md) takes that up.

## 256 workers

These had 24 hosts of 8 cores, and 32 store nodes of 4.

| Input | Ideal, s | From the command's launch, s | Cost against the ideal |
|---|---|---|---|
| 114 GB | 5.7 | 16.9 and 17.4 | 2.5 |
| 448 GB | 22.4 | 41.5 | 1.52 |
| 3.6 TB, with outages | 180.1 | 224.6 | 1.19 |
| 746 GB of Parquet | 16.0 | 35.5 | 2.25 |
| 906 GB, `--shape large-join` | 48.9 | 108.2 | 2.27 |

The outages were the leader's death at about 90 s, three hosts that were cut off from 105 to 175 s, and a store node
that was destroyed at 150 s. For some 20 s, 31 slots had no worker. When the scan ended, 28 attempts stood still until
the leader gave them up, and one last task ran alone for 4 s.

## Not explained

After the 40 TB run, `fleet store` printed nothing within 60 s, and `bench storm` was still storing its payloads after 75 s.
The cause was not found.
