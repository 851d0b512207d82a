# A put from a pipe overwrote its data with nothing

**Found by** a tester of the clients, a model. 0.3.0 has it too.

**How it showed.** On MinIO, the reply to the completion of `put /dev/stdin t` was lost once. The put reported 8 bytes and exited 0, and the object had none.

**Cause.** On MinIO such an upload is sent again. The put opened its path again, got a drained pipe, and never compared the two sends.
A file that had been rewritten meanwhile was stored in its new state in the same way, and a named pipe blocked for ever.

**Fix.** A second send must have the size and CRC-32C of the first, or it is not completed. That alone would fail the put of a pipe when its data
has gone, so a pipe is first copied to a temporary file.

**Test.** `UnseenUploadsTest.aPipesBytesAreSentAgain` and `aFileThatHasChangedIsNotSentInPlaceOfALostUpload`.

**Cost.** A pipe needs local disk for all its bytes, and none is sent before it ends. `kill -9` leaves the copy behind. Every file takes one more checksum.
