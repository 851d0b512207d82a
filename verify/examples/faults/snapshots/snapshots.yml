snapshots:
  - name: by_check
    relation: ref('slow')
    config: { strategy: check, unique_key: id, check_cols: [label, work] }
