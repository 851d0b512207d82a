# A scheduler that was replaced under its own host name was never shut out

**Found by** the tester of the operator's tools, a model.

**How it showed.** The host name of a silent `c` was pointed at a new machine, which caught up. The old machine woke, won `b`'s vote and acknowledged a job. `a` and the new `c` then elected a
leader without it, in three runs of three.

**Cause.** A member was known by its name and the address that it claims. Both are equal here, and the old machine can still dial out.

**Fix.** [Only the run that answers at a member's address counts](../who-holds-a-members-address.md).

**Tests.** In `TwoMajoritiesTest`: `aMemberThatWasReplacedAtItsOwnAddressIsKeptOut`, `aLeaderWhoseAddressLeadsToANewMachineCommitsNothingMore` and
`aLeaderThatHasNotHeardOfTheNewMachineDoesNotCountTheOld`.

**Cost.** One more connection from each member when another starts. A member with an empty folder waits until the others can call it.
