# A read-only folder in `/tmp` stopped every later worker in a sandbox

**Found by** a tester of the core, a model.

**How it showed.** Against a mock of Lambda's Runtime API, each start reported an init error once `/tmp` held a folder of mode 555 with a file in it.

**Cause.** `Scratch.clear` deleted what it could reach, and changed no modes.

**Fix.** It gives each folder to its owner before it empties it.

**Test.** `ScratchTest`, which drops root's right to ignore modes.
