bucket_definitions:
  global:
    data: [SELECT _id AS id FROM parts]
  by_crew:
    parameters: SELECT region, crew FROM members WHERE owner = request.user_id()
    data:
      - SELECT _id AS id FROM jobs WHERE crew = bucket.crew AND region = bucket.region
      - SELECT _id AS id FROM sites WHERE region = bucket.region AND bucket.crew IN tags
