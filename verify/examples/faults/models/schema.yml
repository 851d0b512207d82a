models:
  - name: amounts
    config: { materialized: table, contract: { enforced: true } }
    columns: &amount
      - { name: n, data_type: bigint, constraints: [{ type: not_null }] }
  - name: more_amounts
    config: { materialized: incremental, on_schema_change: fail, contract: { enforced: true } }
    columns: *amount
  - name: described
    description: A materialized view's comment.
