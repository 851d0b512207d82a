# Copying the `users` file failed other users' writes, which then committed

**Since 0.7.0 [users are in the log](../users-in-the-log.md),** and the code and the tests that this entry names are gone.

**Found by** the tester of the operator's tools, a model that wrote none of the code. By reading, 0.5.0 has it too.

**How it showed.** During a plain `cp` over `users`, drivers got 401 for users who were never removed. In each of two runs, five of the inserts that were reported as failed committed.

**Cause.** `cp` empties the file first, and each request reads it. A file that was cut just after a hash also made an untrusted user trusted.

**Fix.** A whole line counts at once. A token that has lost its line, or whose last line may still gain a word of trust, gets 503 until the file has stayed the same for a second. A file with no user never settles.

| Option | Why not |
|---|---|
| Doubt only an empty file | A file of some hundred users is copied in several writes |
| Doubt only a file that is the start of the last one | The new file may differ before the cut |
| Make the request wait | A token is checked on the thread that serves other connections |

**Test.** `LeaversTest.aFileThatIsCutAnywhereWhileItIsCopiedRemovesAndPromotesNobody` and `anEmptyFileRefusesNoTokenForGood`. Both were seen to fail without the fix. Four older tests now pass over that second's 503, and still require that the first other answer is a refusal.

**Cost.** A removed user's jobs are cancelled a second later. A copy that stands still for over a second in the middle of the file still looks like a removal.
