# Leaving level 5

## Problem

0.7.0 serves levels 6 and 7. Its leader and its routes had sixteen checks of the level that only a cluster at level 5 needed, and the redesign of the commit was about to add its own for level 6.
But what users stored must open in every later release, and the folders of 0.4.0 and 0.5.0, and of an 0.6.0 that was never raised, are all at level 5.

## Options

| Option | Verdict |
|---|---|
| Refuse such a log, and have the operator go by way of 0.6.0 | The least code, and it would also have freed the trace of grantors and the translation of 0.4.0. But no folder before 0.6.0 would open, and each later release would add one more detour |
| Serve three levels | Every check stays, and each redesign has three cases |
| Hold the leader back until a record has raised the level | Events that arrive meanwhile need a queue, and a new cluster passes through that state too, since an empty log begins at 5 |
| Let an empty log take the level of its first entry | A log of 0.6.0 can have an entry of level 5 after its raise, so "first" would have to be stored in snapshots |
| Raise it after the first look at the bucket, where a new cluster's level is raised | The leader would propose other records before that, at level 5 |
| **The raise is the leader's first proposal** | Chosen. The log keeps proposals in order, so everything else applies at level 6, and no other code waits for it |

`CatchUpLevel` is all of it. It raises only to 6, so the way back to 0.6.0 stays open. Jobs of level 5 can get no worker, so it gives up reservations and kept work, which cost only time.
An acknowledged job that has not ended stops the leader instead, before it has proposed anything.

## What stays

The rules that apply a record keep their checks of the level, since old logs must replay as they did. So do the trace of grantors, the reading of 0.5.0's failed moves and the translation of 0.4.0's log.
A review had counted those three among 1,020 lines to delete, but each reads or migrates stored data.

## Tests

`ReplayTest` now has the logs of both earlier releases: 0.6.0's are 327 logs of 101,205 entries, from 2,000 seeds. `UpgradeTest` opens a real folder of each, and raises it to 7.

Five tests of what a leader did at level 5 went with that code. The tests of the trace of grantors made their old grants with a leader at level 5. The rig now strips the later fields from its seals instead.
The simulator's releases claimed every level from 1, so that it could raise often. They are now the real ones, which ended its excuse for tables that were dropped below level 6.
