# On five MinIO nodes, two that were down hid stored files

**Found by.** The tester of storage, a model that wrote none of the code.

**How it showed.** Two nodes missed a `put`, came back, and two others were killed. A table of eight files counted
three. When a marker was hidden in the same way, the cluster reported lost data and advised `accept-loss`.

**Cause.** MinIO lists an object if half of the disks that answer have it, and here one of three did. Three of five is a
write quorum, so every check passed. It is not only odd sets: eight disks with three down are open to it, and so are
four with one down and one still healing.

**Fix.** After each page the client asks the same node for its disks (`storageinfo`), and `MinioDisks` works out for
each erasure set whether an object on the barest write quorum would have shown. If not, the request is tried again, and
in the end fails with the counts. So every layout is safe, and `up` refuses none. The health check for maintenance,
which needs no right, was the other option. It passes seven disks with two down.

My first version asked for the disks after every page. With one node down MinIO took 0.7 to 1.1 s to answer, since it
tries the dead peer three times, and puts timed out. Its `info` call took 35 ms then, but over 12 s with a frozen peer. So
each page gets the health check for maintenance (24 ms), which gives a lower bound on the disks. A count of up to 10 s ago
stands if the layout is safe at that bound. Sets of 7, 9 and 10 are counted for every page.

**Test.** `MinioNodesTest` on five processes, and `MinioDisksTest`.

**Cost.** Five nodes now stop with two down, where they used to go on and could be wrong. `docs/reference/storage.md` has the
number for each size. A key without `admin:StorageInfo` keeps the old check, and this gap. The key that `up` makes has
that right.
