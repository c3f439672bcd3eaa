config: {edition: 3}
streams:
  stock:
    query: SELECT _id AS id FROM erp.parts WHERE site IN (SELECT site FROM hr.members WHERE name = auth.user_id())
  orders:
    query: SELECT _id AS id FROM app.orders

# Other databases, as resolved at deployment: erp hr
