# Models that fail or are killed. Run it with the example's profile, and with --vars '{run: N}'.
name: faults
profile: shop
macro-paths: [../../../examples/dbt/macros]

flags:
  send_anonymous_usage_stats: false
  require_certificate_validation: true

models:
  +on_table_exists: replace
  +persist_docs: { relation: true, columns: true }

seeds:
  +column_types: { rate: "decimal(4, {{ var('run') }})" }
