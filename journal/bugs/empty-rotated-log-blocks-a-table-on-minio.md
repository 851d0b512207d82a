# On MinIO, an empty `app.log.1` made its table unreadable

**Found by.** The tester of clients, a model that wrote none of the code, in [the fix for hidden folders](k3-minio-file-hides-a-folder.md).

**How it showed.** `put` stored a folder of logs, of which one was empty. Every query was refused, because that file looked like a
folder's marker. 0.3.0 answered.

**Cause.** `FolderMarkers` judged an empty object by its name alone.

**Fix.** It now takes three more signs of a file. The object was uploaded in parts, as all that `put` stores is, which its ETag shows. A log's number
follows its extension. Or its folder has a file with contents whose name differs only in its numbers. A HEAD for the mark of `put` was the other option, at a request
for each such file.

**Test.** `FolderMarkersTest`.

**Cost.** Another tool's empty file with none of these signs is still refused, since nothing tells it from a marker.
