# An S3 client on plain sockets

Every worker loads the storage client, and 3,000 of them start at once. Measurements made before
this project put a JVM that fetches 4 MB at 73–88 ms of CPU with `HttpURLConnection`, 443 ms with
`java.net.http` and 502 ms with the AWS SDK.

`HttpURLConnection` has no deadline on writes, so a large PUT to a paused server blocks once the
socket's buffers fill. The client therefore speaks HTTP/1.1 over a `Socket`, and a watchdog thread
that exists only during large writes closes a stalled one. An `HttpURLConnection` version was not
built, so there is no comparison of the two. One stream read 3 GiB in 0.62 s once warm.

## Read against S3's API model

| The model says | The client |
|---|---|
| A failed HEAD has only a generic status | Follows it with a GET, whose body tells a missing key from a missing bucket |
| A completion's 200 may hold an error | Retries it as it would a 500 |
| A listing's 200 may hold invalid XML | The first version missed this: a page cut after its `IsTruncated` would have passed for a complete listing. It now retries a page without its closing tag |
| A batch delete reports failures key by key | Deletes those keys one at a time |
| A part in flight may survive an abort | Does nothing more; on S3, add a lifecycle rule for unfinished uploads |
