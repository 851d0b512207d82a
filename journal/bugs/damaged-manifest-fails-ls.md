# A damaged newest manifest failed `ls` of the whole folder

**Found by** a tester, a model.

**How it showed.** One output's manifest was cut short, and `ls` of any folder above it showed nothing but that error.

**Cause.** The first failure ended the listing.

**Fix.** The rest is listed. The command then names each output that it has left out, and exits 1.

**Test.** `LocationsTest.aDamagedNewestManifestIsNamedAndTheRestIsListed`.
