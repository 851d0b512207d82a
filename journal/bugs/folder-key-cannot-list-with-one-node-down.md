# A key for one folder can't list it while one MinIO node is down

**Found by** a tester of the latest fixes, a model that wrote none of the code. It is open, and 0.3.0 did not have it.

**How it shows.** A key's policy allows `s3:prefix` only for `sales/*`. With one particular node of four stopped, a query of `sales/` waits for 90 s and fails.

**Cause.** That node keeps [the only walk of the folder that is sure to be whole](minio-leftovers-cut-a-listing-short.md), and the key may not list a shorter prefix in its place.

| Option | Why not |
|---|---|
| Take the capped walk, as 0.3.0 did | Leftovers of deleted files can end it early, and the query then gives a wrong answer in silence |
| Spell the prefix in another way | By MinIO's source, the hash is of the cleaned path, and a prefix that starts with a slash lists nothing |
| List each longer prefix | Without `admin:InspectData` the next characters are unknown, and a quarter of them pick the same node again |

The error says what to do. Each shorter prefix that the policy allows, such as `sales` and `sale`, makes the failure four times rarer.

**Test.** `MinioNodesTest.aKeyForOneFolderListsItWhileItsKeeperIsDown`, which is expected to fail.

That test also shows that a key which may inspect the disks, as the manual requires, does list the folder (L116). Writing it showed that this MinIO refuses a policy that names `admin:InspectData`, so the manual now says to grant `admin:*`.
