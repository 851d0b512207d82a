snapshots:
  - name: checked
    relation: ref('growing')
    config: { unique_key: id, strategy: check, check_cols: all, hard_deletes: invalidate }
  - name: with_deletions
    relation: ref('growing')
    config: { unique_key: [id, day], strategy: check, check_cols: [label], hard_deletes: new_record }
