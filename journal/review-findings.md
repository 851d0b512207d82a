# What a reading of the code found

The simulator covers the core and the lease keeper, for small jobs and faults that end. So the
worker's task runner, the scheduler's server and leader, the client, the planner and operators, and
both sides of storage were read once for what it leaves out. Each suspicion became a test that
failed before its fix. None had shown up in a run. The first five tests are in `ExtremesTest`.

| Fault | Found by asking | The failing test | Fix |
|---|---|---|---|
| A plan could hang the scheduler's loop, and every later leader's, since the plan is in the log | What recurses on a shape that a user chooses? `Stage.ready` did, through empty stages, once for each path | A ladder of 254 empty stages had not returned after 20 s | One pass over a bit set |
| A grant could outgrow its frame, so no worker could read it | Do the limits add up? A checkpoint could take three quarters of a frame, and inline lists another half | 1,320,624 bytes, counting the JAR, against 1,048,576 | A grant's inline lists share 128 KiB, and the checkpoint's limit is what is left |
| A roll-back could outgrow a log entry, which is fatal to the leader that proposes it | Which records grow with a job? This one names every lost key | 600,000 lost segments made 35 MB, against 32 MiB | 20,000 keys a record |
| A job with three failing tasks could run for ever, and keep the only host in quarantine | When is a failure free, and what ends that? One success on a host that had since left excused all later failures | Still running after 30 quarantines | Each quarantine needs a newer success |
| While storage refused listings or deletes, abandoned submits held their output paths | What waits behind a retry with no end? Expiry shared eight places with sweeps | Still reserved after its time | Expiry takes no turn |
| A warm worker could give a task another payload, or another job's JAR | Is a cache's key what was verified? Since checks moved to CRC32C, the SHA-256 was only the client's claim. Mayfly's own client computes it correctly | A payload with a copied hash read the cached bytes | The key is the hash, the CRC and the length |

The frame's arithmetic was also why a stage could have only 16 inputs. It may now have 256. That
allowed a chain of unions to become one stage: 31 days took 61 stages, in which the first day's rows
were copied 30 times, and now take 32.

## Suspicions that were wrong

These were settled by reading alone.

- A disk error in the last piece of a PUT does not store a short object: the HTTP layer aborts a
  body once its request is answered.
- A snapshot holds the log's delivery lock while it waits for the loop, but appending does not take
  that lock.
- A join's chunks end at the same rows in every attempt, whatever the time slices were.
- A split cannot move an exchange reader's cursor, because it only removes segments after it.

## Left as it is

- Admission counts jobs and tasks, not bytes. The client keeps larger inline parts to 1 MiB a job,
  but hand-written plans of 24 MiB each could fill a scheduler's heap.
- Nothing limits a job's number of segments, and every member holds them all.
- A long poll counts against the client's limit for an outage. With a limit of 10 s or less,
  `MayflyClient.await` would give up on a healthy cluster. No command pairs the two.
- The CRC in a cache's key stops accidents only. Job code shares its worker's process and storage
  credentials, so it could do worse than poison a cache.
