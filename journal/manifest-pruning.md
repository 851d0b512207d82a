# Pruning without leaks or broken versions

A version is a manifest and the files that only it names. Deleting the files first leaves, after a
crash, a listed manifest with missing data. Deleting the manifest first leaves files that nothing
names, and no later prune can find them: the job's folder can't simply be swept, since the pruner
can't tell a pruned job from one that is still running.

So a prune first copies the manifest under `_mayfly/pruning/`, then deletes the manifest, the files
and the copy. The next prune of the path finishes any copy that it finds. It costs one more write and
delete a version. The test cuts a prune of two versions at each of its eight writes.

Two prunes with different `--keep` could still leak: the one that kept a version deleted the copy
that the other had put aside, and if the other then died between the manifest and the files, nothing
named them. Now a copy is deleted only after its files, by whoever deleted them. The test runs a prune
that is cut at each of eight writes inside each of eight calls of another.

The client holds the bucket's keys, so ownership can only be a guard against mistakes. The prune asks
the leader, which checks the newest manifest's owner and logs a mark on each job, so that lists show
"pruned" without a storage request for each. The mark makes nothing dead: a client that dies after
it leaves a whole version. Letting the janitor delete was turned down, because history is forgotten
after a week and old versions are not.

A manifest is an ordinary object that people can copy or edit. One copied to another path would have
let a prune there delete the original's data, so a manifest must agree with its own key, and may name
only files in its job's folder.
