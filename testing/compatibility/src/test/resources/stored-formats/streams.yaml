config: {edition: 3}
streams:
  own:
    auto_subscribe: true
    queries:
      - SELECT _id AS id, * FROM jobs WHERE owner = auth.user_id()
      - SELECT _id AS id, rate FROM sites WHERE owner = auth.user_id()
      - SELECT _id AS id FROM parts
  alternatives:
    query: >
      SELECT _id AS id FROM jobs
      WHERE (region = auth.parameter('region') AND crew = auth.parameter('crew')) OR auth.user_id() IN tags OR open
  nested:
    with:
      crews: SELECT crew FROM members WHERE owner = auth.user_id()
    queries:
      - SELECT _id AS id FROM sites WHERE crew IN crews
      - SELECT _id AS id FROM parts WHERE rate IN (SELECT rate FROM sites WHERE crew IN crews)
  joined:
    query: >
      SELECT jobs._id AS id FROM jobs JOIN members ON jobs.region = members.region AND jobs.crew = members.crew
      WHERE members.owner = auth.user_id() AND jobs.open = subscription.parameter('open')
