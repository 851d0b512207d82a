# Users in the log

## The problem

Each scheduler read its own copy of a text file, so a removal was a line that was no longer there. That also describes half a copy, an old copy and a typo. `Leavers`, `LeaverWatch` and `DemotedUsers`
guessed which it was, and voted on it beside Raft. Nine entries in [the list of bugs](bugs/README.md) came from that, and four known issues were left. In one, a namesake got a leaver's rights.

## Where to keep them

| Option | Verdict |
|---|---|
| Entries of the catalog, like roles | The first plan, since the catalog has copies and a restore already. But a commit needs a job, so every cluster would begin with one in its history, and a removal would wait for admission and for storage. A restore also brings dropped entries back, so `SurvivingRights` would need more cases, and listings would have to hide the hashes |
| A field of the catalog's commits, outside its entries | It avoids the cases of rights, and still needs the job |
| A record of their own, copied as the spending caps are | That copy replaces the last, and is ordered by markers, so it needs a rule for which side is later. It also follows the answer |
| **A record of their own, whose copies can be joined** | Chosen. None of the others was built |

A user has an id and a version. Of two versions with one id, a removed one counts, or else the later, or else the less trusted. `UserDirectory` keeps the greatest of each id, so it gives the same result for any
copies in any order. A restore then needs no rule: the leader joins what the log, the bucket and its own folder have, and gives each what it lacks. It may read even a bucket that it does not trust.

## Why a removal stays

A command ends only after the log has the version, the bucket has it as an object that is never deleted, and a marker has followed that.

| What goes back | What happens |
|---|---|
| The log | The later marker shows it, so the cluster stops. `accept-loss` reads the bucket's users before it lets anything run |
| The bucket | The marker is missing. Once the loss is accepted, the leader stores what the bucket lacks |
| Both | The scheduler's own copy still has the removal, unless its folder went back too. The steps for a restore have the operator check |

The third copy was not in the plan. Without it, a member with an empty disk knows no administrator, and `member override` is needed exactly then. Falling back on the old file would have let a removed administrator in.

Trusted users can write to the bucket, so an object's name holds a signature by the cluster's secret. A cluster with another secret therefore sees none of them, and keeps its own users when it takes a bucket over, as before.

## The file

It is imported once, and then renamed, so that a script which deletes a line fails and does not seem to have worked. An imported user's id is a hash of the name and the trust. With random ids, a second import
after a loss would have made a twin that the removal did not cover. Reading new lines for ever would have kept `user add` working on a cluster that is down, but deleting a line would then have done nothing, in silence.

Rights still go by name, so a name is refused for good unless the operator says `--inherit`. Moving grants, owners and the marks of keys to ids would have changed four stored formats for no further gain.

## What it costs

- Each new leader lists one more folder, in the background. A change costs one object and one marker.
- A follower can't tell a wrong token from a new one, so it asks the leader. At first it redirected the request, which would have had the leader answer one that was meant for a certain member.
- While a cluster runs this release at level 6, deleting a line stops the token, but cancels no job, and a new line under that name is served.
- The join has a seeded test of its own, and `UsersTest` has the restores. Neither Spin nor the simulator models them.
