# Gateways drive statements

## The problem

Only a client could plan. So a detached statement that met a conflict stood until somebody ran `mayfly wait`, a detached
[transaction](a-file-is-one-transaction.md) needed its command until the last phase, and every command planned in a cold JVM, which was
[half of the time before its submit](before-the-submit.md). What a second planner needed was hidden in the first line of the job's display text, where it shared 8,192
characters with the SQL.

## Who plans

Only the last option was built.

| Option | Why it lost or won |
|---|---|
| Log the statement before any job, and have the leader lease its planning | It is the plainest model, but a statement with no job needs its own status, cancel, limits, history and restore. A cluster with no gateway would still need the present path |
| Run the whole command inside the gateway, and stream its terminal back | It keeps every message, but Ctrl-C, local files and a gateway's death would each need a protocol |
| Store a transaction's private catalog, so that a gateway goes on with the same job | It needs a format for Iceberg tables in memory and for kept listings, to save the replanning of phases whose tasks a resume reuses anyway |
| **A typed record on each try, from which anybody makes the next** | Submit keys already make racing planners start one job, so there is no lease. A lost sender and a lost private object become two more reasons for a new plan, beside a conflict |

The leader offers a try to gateways once it has been due for 2 s. A gateway has no token for an absent user, and letting its secret stand for anybody would have made it an
administrator. So each offer has a signed token for that one user, which counts only beside the gateways' secret, for 12 hours, and not after the user's removal.

I first treated the try after a lost sender like one after a conflict, since nobody had been told of a failure. A tester, which was a model, killed a command, wrote a correction, and saw the gateway overwrite that.
People take a killed command for a failed one, so such a try is now guarded as a retry is. So is any that a gateway makes over 30 s late.

A gateway closes a try that fails for the statement's own reason. It leaves one that fails for want of a JAR, of memory or of time, since the sender may do better.

## Handing over a first try

The command sends the same recipe that the log would keep, with a random submit key. My first thought was to plan locally under that same key whenever the gateway is silent.
But the local planning may then fail and say so, while the gateway wakes up and commits. So the command first closes the key. That is also why an output with a `--key` is never handed over:
its tries share the user's key, which can't be closed.

A gateway that finds an error looks at the key before it answers. The JDK repeats a `POST` whose reply was lost, and the second planning of a `CREATE TABLE` would otherwise report that the table exists.

## The launch

A gateway was not warm enough by itself. Its planners had compiled one query, while the command has a start-up cache of the whole path. On four busy cores, the first statement that was handed over took 1.3 s,
against 0.8 s in the command. Planners now plan eight statements against a made-up cluster while they are idle, and the command's cache is trained on the same one.

The first version then gained little. This is `bench full-size --workers 24 --size 1.5GB --file-size 0.5MB --nights 2 --faults 0%`, with TLS, three runs each in turn on 32 cores whose host was busy.

| Seconds to plan and submit | Before | First version |
|---|---|---|
| The plain query | 2.87, 2.17, 2.13 | 2.09, 1.96, 1.90 |
| The first night | 2.74, 1.97, 1.96 | 1.77, 1.88, 1.55 |
| The next night | 2.92, 2.80, 2.17 | 1.74, 4.23, 2.07 |

I had expected most of a second. A trace of every request, from one run of a first night on four cores, showed why:

| Milliseconds from `main` | What |
|---|---|
| 0 to 263 | Options, the file's text, and the client |
| 263 to 540 | The request's way to the gateway, which was the first use of TLS |
| 540 to 764 | The user, the cluster's load, the stamp, its marker and the journal of puts, in turn. The catalog and the three definitions now go beside those |
| 764 to 853 | Listing and planning |
| 853 to 980 | The journal and the stamp again, the reservation and the plan |

So warm planning is a tenth of it, and the rest is a JVM and about ten trips in turn. The command's cache now holds TLS, and the command greets a gateway while it reads its options.

No quiet machine has timed that version. `verify/benchmarks/launch-time` creates a view over 2,400 tiny files at S3's latency, with and without the profile's gateway.
These are three commands each on four cores of a machine at a load of 115, so only the differences mean much.

| Seconds from the launch to the submit | Planned by the command | By the gateway |
|---|---|---|
| With TLS | 3.37, 3.94, 3.40 | 2.56, 2.64, 2.16 |
| Without | 2.46, 2.98, 2.66 | 1.76, 1.92, 1.67 |

Both columns have TLS in the cache and read definitions side by side. Neither change was timed by itself.

### Starting workers sooner

This was not built. Their number is known only once the files are listed, and the reservation follows that by about 0.15 s. An earlier start needs a guess.
The first pages of a listing say nothing about a refresh, which may find that it has all of them already, and so would start a fleet for nothing. The last job of the same text would be a good guess
for a nightly statement, and could gain the 0.4 s from the request's arrival to its reservation. It would gain nothing on the first two nights, which are what the benchmark times.

## The wrong answers

| Find | Fix |
|---|---|
| A lost private object failed a transaction and its retries | Planners and scans read private files as they read any table's, and report bad input. The log now takes such a failure for a loss if it names one of the job's own folders and is no error in a value. Giving each reader a typed cause would have changed every format's reader |
| The guard missed names that a mended file adds, and `CASCADE` | Each entry knows the commit that named it, and the first send leaves its place in the catalog. I hoped that this one number could replace the notes on names, but a table's version at a place is not stored, so time still dates the rows of a name with no note |
| A failure was reported before its notes were stored | A client asks for the statement's final outcome, and that answer waits for the bucket. A send with no job stores its notes directly, so they are no longer cut into closings of 185 characters |
| A spent file of 0.6.0 with a refresh in its middle was refused | The refusal now comes after the look at its keys |
| A role that was created, granted to and dropped left its grant | The net writes keep a role's creation and its drop, and the seal already clears a dropped role's grants |
| `--retry` missed late input beside a table that the file drops | A step that can't be planned again counts as reading each of its other tables, as one with a temporary table did |
| Two locations showed two statements different files | A later phase lists an earlier location again if the two may share a file, and fails if that has changed. Filtering the new listing by the old one could have shown half of a put |

## What is left

`Tries` makes every next try, and the leader's `StatementLine` decides it. `StatementFlow` still has its own handling of Trino's cursors, and of copies of a first request that race.
I took `clients/statements` to have no cycle, but [it has two](splitting-the-state-and-the-planner.md). It has grown from 8,292 lines in 0.6.0 to about 9,200. This work added about 400, and loads, delete files and `EXPLAIN` about 700. The recipe is still a map of strings,
since a cluster at level 6 must be able to read it. Neither the simulator nor Spin has the offer of a try, which adds no record.
