# Gaps in tables and rights

These are **open**, and have no test. Their authors and testers, which were models, found them.

| Gap | Cause | What could mend it |
|---|---|---|
| On S3 and MinIO, an old disk that comes and goes within a key's lookup hides its mark | The checks before and after both see the right disk. This is by reading | A witness beside each read would only narrow the gap. One listing would have to show both, and a listing may leave a mark out |

Four others are fixed: [a stranger's key](l74-anyone-spends-anothers-key.md), [a late query of stored rows](l71-late-submit-reads-a-views-closed-rows.md),
[swapped names](l72-swapped-names-swap-the-rights-on-stored-rows.md) and [a view of a view](l73-outer-view-shows-a-dropped-tables-rows.md).

[Trino's dialect](../../docs/reference/trino-dialect.md) lists the answers that still differ.
