# A damaged old manifest stopped every prune and `rm`

**Found by** a tester of the clients, a model, as a lead. A script then showed it.

**How it showed.** The first of three manifests was cut short. `prune` and `rm` both failed on it and deleted nothing, however often they ran.

**Cause.** A prune reads each old manifest to learn its files.

**Fix.** The key names the job, and a version's files are in that job's folder, so those are deleted. If another path has a manifest of that job,
the damaged one may have been a copy, and only it is deleted. A manifest of a later format, or a whole copy, still stops the prune.

**Test.** `ManifestsTest.aDamagedOldVersionIsPrunedWithItsData`, `aDamagedCopyOfAnotherOutputsManifestTakesNoDataWithIt` and
`aVersionInALaterFormatIsNotTakenForDamage`.

**Cost.** A listing of the whole bucket for each damaged manifest.
