# A view that 0.6.0 made is stale after going back to 0.5.0

This bug is open. It has no test, since showing it takes both releases.

**Found by** the tester of upgrades, a model.

**How it shows.** At level 5, a gateway of 0.6.0 created views of `p.* … JOIN … USING (id)` and of `CAST(… AS ROW(Xy INT))`. Under 0.5.0 both were refused as stale, with the advice to replace them. A plain view was read.

**Cause.** The two releases [give such queries other columns](../views-keep-their-columns.md), and 0.5.0 knows only its own.

**Not built.** Using 0.5.0's rules until the level is raised would give those views columns that differ from Trino's for good. Refusing them until then would fail sound work on every cluster that never goes back.
