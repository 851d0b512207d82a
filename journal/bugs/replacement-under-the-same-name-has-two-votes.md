# A scheduler that is replaced under its own host name is never shut out

This bug is open.

**Found by** the tester of the operator's tools, a model.

**How it showed.** The host name of a silent `c` was pointed at a new machine, which caught up. The old machine woke, won `b`'s vote and acknowledged a job. `a` and the new `c` then elected a
leader without it, in three runs of three.

**Cause.** A member is known by its name and the address that it claims. Both are equal here, and the old machine can still dial out.

**Options.** None has been built yet.

| Option | Verdict, by reading |
|---|---|
| Refuse a replacement that keeps the address | The manual offers it, and a new machine at the old address needs no `member replace` at all |
| Number the replacements in the handshake | It misses that second case too |
| Each run has an id, and a newly seen run supersedes the earlier ones | A member that restarts after the replacement would take the waking machine for the newer run, and shut out the right one |
| The same, but an unknown caller counts only if it also answers at the member's address | The likeliest. The id can follow the handshake's nonce, which 0.5.0 takes at any length. Open connections to the old run must be dropped too |

**Test.** `TwoMajoritiesTest.aMemberThatWasReplacedAtItsOwnAddressIsKeptOut` is expected to fail.
