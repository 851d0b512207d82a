# On MinIO, a file hid a folder of the same name

**Found by.** The tester of storage, a model that wrote none of the code. The manual already admitted it.

**How it showed.** Another tool stored the empty object `tool/day=1`, and `tool/*/*.csv` counted one row of three. Two
puts at once, of `a.csv` and `a.csv/x.csv`, both succeeded, with the same result.

**Cause.** MinIO keeps an object as a directory, and its walk does not look into one that is an object. By its source no
prefix, marker or delimiter gets past that.

**Fix.** Puts now take turns, and a key overlaps all keys under its name. For markers, `FolderMarkers` refuses a
location on MinIO that could reach into a folder named like an empty object. Names with an extension, Hadoop's and
Hive's empty parts, a few flags such as `DONE` and [some others](empty-rotated-log-blocks-a-table-on-minio.md) are taken as files. Refusing every object that a glob could take as a
folder would have refused any table with a `README` beside its days.

A folder that another tool stores behind a file with contents or an extension stayed hidden in 0.4.0. No listing shows that it
exists: the walk ends at once if its own folder is an object, and returns only that object if it meets one.

| Also considered | Why not |
|---|---|
| A prefix that reaches below the hidden folder | It needs the name of a folder inside, and shows no file that lies directly there |
| MinIO's `inspect-data`, which takes a glob of paths on its disks | Tried, and it does reach every path. But it needs MinIO's root key, and sends small files whole: 103 MB in 6 s for a table of 1,000 files and 50 MB, which lists in 0.4 s. For names alone it takes a call for each folder |
| `put` stores an empty `NAME/` for each folder, which MinIO keeps beside a file `NAME` | It covers no other tool's folders, and every reader of the bucket would see those objects. Not tried |

Since 0.5.0, planning asks MinIO's disks with [patterns that match no listed file](../freezing-minio.md#a-file-that-hides-a-folder), and refuses a table with such a folder.

**Test.** `LocationsTest.aMarkerThatMayHideAFolderIsRefused`, and `MinioContractTest.aListingInWhichAFileHidesAFolderIsRefused`.

**Cost.** On MinIO, an empty file with no extension and another name must be deleted, or left out of the location.
