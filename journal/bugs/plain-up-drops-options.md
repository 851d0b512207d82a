# A plain `up` after a reboot dropped `--set` and `--worker-sizes`

**Found by** a model that read the code.

**Cause.** Options last until `down`, but nothing told a reboot from a `down`. For the same reason, a plain `up` after the death of one node was refused as "running with other options".

**Fix.** `up` leaves a file that `down` deletes. While that is there, `up` with no options uses the stored ones.

**Test.** `UpAgainTest`.
