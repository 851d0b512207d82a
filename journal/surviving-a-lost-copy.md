# Surviving the loss of a commit's copy

A copy is the only record of the objects that its commit added and released. Without it, [erased rows stayed](bugs/l63-erased-rows-stay-after-a-loss.md), a rebuild gave up all later commits,
and a key was forgotten if its mark had gone too. If it was the last, and the log was lost, [nothing showed that it was missing](bugs/missing-newest-copies-go-unnoticed.md).

| Option | Verdict |
|---|---|
| List the job's folder in place of the copy | Not built. One job can write several tables, a rider's folder is not known, and nothing may be deleted by a listing |
| Keep an expiry's lists in the log until its deletion ends | Not built. It covers the expiry's own copy, and neither a rider nor a dropped table |
| Write each copy twice | Chosen. It costs one write and one look for each commit, beside those of the copy, and as many bytes again |
| Put the last commit's number in a marker's name | Not built. The name is in the log, so it would need a new record |
| Put the last commit's name in a marker's body | Chosen as well. It costs no request, and notices the loss of both objects |

`SpareCopies` is the one reader of copies, and puts a spare back when it finds its copy missing or damaged. A deletion needs that, since the releasing commit's copy is its witness.
My first version read the spare beside that very witness, and so never could.

A rebuild reads only the markers that its log does not know. The others may be [late writes onto a backup](bugs/restore-of-a-busy-cluster-is-refused.md).
