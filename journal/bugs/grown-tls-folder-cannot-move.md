# After growth, a TLS cluster's folder worked only at its old path

**Found by** the tester of the operator's tools, a model.

**How it showed.** After `up --tls`, `member grow` and a move of the folder, `up` could not read the truststore.

**Cause.** Settings are read with absolute paths, and both kinds of growth wrote back the profile that they had read.

**Fix.** `PrivateFiles.writeSettings` writes a TLS file within the folder by its relative path. A folder that 0.5.0 has grown needs that line of `client.properties` mended by hand. It costs nothing.

**Test.** `PrivateFilesTest`, which failed without the fix.
