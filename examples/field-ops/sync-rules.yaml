config:
  edition: 3

streams:
  # Reassigning a work order removes it from one tablet and adds it to another.
  work_orders:
    auto_subscribe: true
    query: >
      SELECT _id AS id, title, status, notes, technician_id FROM work_orders
      WHERE technician_id = auth.user_id()

  # A technician who changes crew gets the new crew's sites without reconnecting.
  sites:
    auto_subscribe: true
    query: >
      SELECT _id AS id, name, crew_id FROM sites
      WHERE crew_id IN (SELECT crew_id FROM crew_members WHERE technician_id = auth.user_id())

  parts:
    auto_subscribe: true
    query: SELECT _id AS id, name, stock_count FROM parts
