# A member with an old disk waited for ever after another had moved away and back

**Found by** a tester of the operator's tools, a model.

**How it showed.** `c` was replaced and later moved back. `a` then started on a folder from between the moves, and dialled the address in between for ever.

**Cause.** A member took another's word for a move only if it had none of its own for that name.

**Fix.** Moves are numbered, and a higher number wins if the settings agree. Believing any member that the settings agree with would let an old disk and old settings
together bring a replaced member back. The file's lines from 0.3.0 count as first moves.

**Test.** `OperatorTest.anOldDiskLearnsThatAMemberHasMovedBack`.
