sources:
  - name: shop
    tables:
      - name: accounts
        config:
          loaded_at_field: updated_at
          freshness: { error_after: { count: 36500, period: day } }

seeds:
  - name: kinds
    config: { event_time: at_zone }

models:
  - name: growing
    description: A view's comment.
    columns:
      - name: id
        description: A column's comment.
        data_tests:
          - accepted_values:
              arguments: { values: [1, 2, 3], quote: false }
  - name: contracted
    columns:
      - { name: id, data_type: integer, constraints: [{ type: not_null }] }
      - { name: name, data_type: varchar }
      - { name: price, data_type: "decimal(9, 2)" }
      - { name: seen, data_type: timestamp(6) }
      - { name: at_zone, data_type: timestamp(6) with time zone }
      - { name: ids, data_type: array(integer) }
