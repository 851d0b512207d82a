# What the example leaves out. Run it with the example's profile, and with --vars '{run: N}'.
name: features
profile: shop
macro-paths: [../../../examples/dbt/macros]

flags:
  send_anonymous_usage_stats: false
  require_certificate_validation: true

models:
  +persist_docs: { relation: true, columns: true }

seeds:
  +column_types: { price: "decimal(9, 2)", big: bigint, code: varchar(5), at_zone: timestamp(6) with time zone }

data_tests:
  +store_failures: true
