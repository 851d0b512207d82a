# A restore handed old rows to a later owner

**Found by.** The tester of the operator's tools, a model that wrote none of the code.

**How it showed.** Salaries were erased from a table, which was then given to bob. After a restore the salaries were
back, and bob still owned the table.

**Cause.** Grants were narrowed to those that both the log and the backup had, but the owner was taken from the log.

**Fix.** If the owner has changed since the backup, the entry has none until an administrator sets one, and
`accept-loss` says so.

**Test.** `RestoresTest.anEntryWhoseOwnerHasChangedSinceTheBackupBelongsToNeither`.

**Cost.** One statement by an administrator for each such entry.
