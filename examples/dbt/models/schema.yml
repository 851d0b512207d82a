sources:
  - name: shop
    tables:
      - name: orders
      - name: accounts

models:
  - name: priced_orders
    description: Each order at today's prices.
  - name: invoices
    description: Each order at the price of the night when it arrived.
    columns:
      - name: order_id
        description: The order's number.
        data_tests: [unique, not_null]
      - name: plan
        data_tests:
          - relationships:
              arguments: { to: ref('plans'), field: plan }

unit_tests:
  - name: revenue_adds_up_each_plan
    model: revenue_by_plan
    given:
      - input: ref('invoices')
        rows:
          - { plan: basic, amount: 1.50 }
          - { plan: basic, amount: 3.00 }
    expect:
      rows:
        - { plan: basic, revenue: 4.50 }
