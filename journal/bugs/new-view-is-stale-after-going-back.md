# A view that 0.6.0 made was stale after going back to 0.5.0

**Found by** the tester of upgrades, a model.

**How it showed.** At level 5, a gateway of 0.6.0 created views of `p.* … JOIN … USING (id)` and of `CAST(… AS ROW(Xy INT))`. Under 0.5.0 both were refused as stale, with the advice to replace them.

**Cause.** The two releases [give such queries other columns](../views-keep-their-columns.md), and 0.5.0 knows only its own.

**Fix.** Until the level is raised, such a view is stored in words that both releases read alike: the star is spelled out, and the fields are in lower case.

| Option | Why not |
|---|---|
| Use 0.5.0's rules until the level is raised | Those views would differ from Trino's for good |
| Refuse such views until then | It would fail sound work on every cluster that never goes back |
| Wrap the query in one that picks its columns | Only 0.5.0's rules would compile the wrapper, and `SELECT DISTINCT p.*` has other rows under them |

**Test.** `TrinoDialectTest.aViewCanBeSpelledSoThatBothReleasesGiveItTheSameColumns`, and `UpgradeTest.tablesViewsGrantsKeysAndKeptWorkCarryOver` at level 5.

**Cost.** `SHOW CREATE VIEW` shows those words. A star stays if it has a column with no name, or one whose name the select list has used already.
A view that 0.5.0 could not have compiled at all, such as one that reads `current_user`, still can't be read there.
