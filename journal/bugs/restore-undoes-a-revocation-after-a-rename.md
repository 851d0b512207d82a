# A restore undoes a revocation on the table that took the name, if a rename is involved

**Found by** a tester of restores, a model that wrote none of the code. One of its three shapes is fixed, and two are open.

**How it showed.** The backup has `t` with a grant. A new table `n` with the same grant takes its name. After a restore, the user reads the old `t`.

| Since the backup | Before [this fix](restore-judges-a-dropped-table-by-its-namesake.md) | Now |
|---|---|---|
| The grant is revoked on `n`, `t` is dropped, and `n` is renamed to `t` | Right | Fixed |
| `t` is renamed and stays, `n` is renamed to `t`, and the grant is revoked there | Shows | Open |
| `t` is dropped, `n` is renamed to `t` and then to `u`, and the grant is revoked there | Shows | Open |

In the open shapes, nobody revoked the right on the table that comes back, and in the first of them the user could read it until the restore.

**Cause.** A note of a taken right was filed under the name that the entry had at the time, and did not follow a rename. An entry that still exists is judged by itself alone, and the log does not keep the names that an entry once had.

**Fix.** In `DroppedRights`, a renamed entry brings its notes to its new name. The simulator's `TableFate` expects the same. No fix was tried for the open shapes, for lack of time.
The tester also reports that the user regains `t` if the right was on the schema and the later `t` was moved out of it, or came through a role that was dropped and made again after `t` was dropped. Those were not looked into, and have no test.

**Tests.** In `RestoredLinesTest`, four cases of `aRevocationFollowsItsTableToTheNameThatItTakes` failed without the fix. `aRevocationHoldsForEveryTableThatHadTheName` shows the open shapes, and is marked as expected to fail.

**Cost.** A rename reads through the 1 MiB of dropped rights, and adds a note for each user who has lost a right on the entry.
