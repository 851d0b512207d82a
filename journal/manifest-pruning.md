# Pruning without leaks or broken versions

A version is a manifest and the files that only it names. Deleting the files first leaves, after a
crash, a listed manifest with missing data. Deleting the manifest first leaves files that nothing
names, and no later prune can find them: the job's folder can't simply be swept, since the pruner
can't tell a pruned job from one that is still running.

So a prune first copies the manifest under `_mayfly/pruning/`, then deletes the manifest, the files
and the copy. The next prune of the path finishes any copy that it finds. It costs one more write and
delete a version. The test cuts a prune of two versions at each of its eight writes.

A manifest is an ordinary object that people can copy or edit. One copied to another path would have
let a prune there delete the original's data, so a manifest must agree with its own key, and may name
only files in its job's folder.
