# Splitting the state and the planner

**The problem.** `core/state` had 58 classes in one folder and `operators/planner` had 74. By `jdeps`, with nested classes counted in their files, 39 of the first and 27 of the second were each in one cycle.
A newcomer had no file to read first.

## The state

| Option | Why it lost or won |
|---|---|
| A package for each feature, with its data and its rules | It would have kept more members private. But every rule needs `State`, and `State` holds every feature's data, so all those packages would be in one cycle |
| **The data by feature, below `State`, and the rules above it** | No package is in a cycle. The price is that the fields which the rules write are now public |

Package privacy had made sure that only a log record changes the state. `StateLayersTest` now does that, for every field and for each method that is marked `@ForRules`. It is weaker, since somebody may forget the mark.

Most of the cycle came from small things in the wrong place: a constant or a static helper in a class of rules, and `Snapshots` saving a stage for `KeptStage`. One was a real inversion.
A task added the stages that its checkpoint had planned, and so knew of phases and inheritance. `LeaseRules` does that now.

## The planner

`Sizes` and `Flow` each named all of `Scans`, which names both. They now declare the few methods that they need, as `Sizes.Inputs` and `WholeTable`. `Listings` ran a rewrite, and is now given its result.
Plans are serialized by the names of these classes, but only their own level reads them. Views store hashes that include class names, but of plans from before any step of the planner's own is added.

## What is left

| Files in a cycle | Why it stays |
|---|---|
| `Job`, `Stage`, `Task`, `Lease`, `Merge` and `Merges` | Each part points to its owner. Ids in place of those pointers would add a look-up to every record, and change most of the leader |
| `Flow`, `Pipe`, `BranchedStages` and `WholeTable` | A flow knows its table, which starts more flows |
| `KeyFilter` and `StoredSide` | A side has passed the filters of other sides |

`CyclesTest` allows exactly those. It does not cover `clients/statements`, where `Binder` and `UsedNames` need each other, and so do the packages `plan` and `local`.
