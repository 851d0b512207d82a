# A repeat that joined a running job was not reported as one

**Found by** the tester of clients, a model that wrote none of the code.

**How it showed.** Three sends of one key were each told that they had added the three rows.

**Cause.** The gateway dropped the mark of a joined job. The same mark also meant a repeated request of the first send.

**Fix.** Only a join has that mark now, and the cursor carries it.

**Test.** `GatewayOutcomeTest.onlyASendThatJoinsIsARepeat`.

**Cost.** A send that finds its key taken asks once more whether that is its own try.
