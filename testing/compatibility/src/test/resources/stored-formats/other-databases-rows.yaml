config: {edition: 3}
streams:
  stock:
    queries:
      - SELECT _id AS id FROM erp.parts WHERE crew IN (SELECT crew FROM hr.members WHERE owner = auth.user_id())
      - SELECT _id AS id FROM parts WHERE crew IN (SELECT crew FROM hr.members WHERE owner = auth.user_id())

# Other databases, as resolved at deployment: erp hr
