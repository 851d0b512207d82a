snapshots:
  - name: checked
    relation: ref('growing')
    config: { unique_key: id, strategy: check, check_cols: all, hard_deletes: invalidate }
  - name: by_day
    relation: ref('growing')
    config: { unique_key: id, strategy: timestamp, updated_at: day, hard_deletes: new_record }
  - name: with_deletions
    relation: ref('growing')
    config: { unique_key: [id, day], strategy: check, check_cols: [label], hard_deletes: new_record }
