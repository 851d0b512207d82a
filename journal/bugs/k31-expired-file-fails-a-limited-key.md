# On MinIO, an expired file failed a job whose key may not read the bucket's rules

**Found by.** A review by a model. The manual already admitted it.

**How it showed.** With a key that may only list and read, a listing showed files that a lifecycle rule had expired. MinIO
refuses to read those, so a job on them fails.

**Cause.** Version 1 of the listing call keeps expired objects. The client looks up each one that a rule may have expired, and
took rules that it could not read for none.

**Fix.** `MinioListing` then also lists with version 2, which drops expired objects, and looks up every key that is missing
from it. Version 2 may end early, which only adds look-ups. Looking up every listed file was the other option, at a request for each.

**Test.** `MinioContractTest.aKeyThatMayNotReadTheRulesListsNoExpiredObject`, with a temporary key that MinIO itself limits.

**Cost.** Such a key lists each prefix once more. If a whole page has expired, it also looks up the files after that page.
