# One node of three. The values that differ between nodes, and all secrets, come from the environment.
# docs/reference/configuration.md lists every key.
node:
  id: ${NODE_ID}
  data_directory: /var/lib/sentinel-sync
  zone: ${ZONE:-default}
cluster:
  listen: 0.0.0.0:8082
  advertise: ${NODE_ID}.${DOMAIN}:8082
  founders:
  - {id: sync-0, address: "sync-0.${DOMAIN}:8082"}
  - {id: sync-1, address: "sync-1.${DOMAIN}:8082"}
  - {id: sync-2, address: "sync-2.${DOMAIN}:8082"}
  tls:
    certificate: /etc/sentinel-sync/tls/node.crt
    key: /etc/sentinel-sync/tls/node.key
    authority: /etc/sentinel-sync/tls/ca.crt
source:
  uri: ${SOURCE_URI}
  database: ${SOURCE_DATABASE}
gateway:
  listen: 0.0.0.0:8080
  jwks_urls: ["${JWKS_URL}"]
  # Set this if the provider signs tokens for other tenants with the same keys.
  # issuers: ["https://auth.example/my-tenant"]
  tls: &tls
    certificate: /etc/sentinel-sync/tls/node.crt
    key: /etc/sentinel-sync/tls/node.key
admin:
  listen: 0.0.0.0:8081
  token: ${SENTINEL_SYNC_ADMIN_TOKEN}
  previous_token: ${SENTINEL_SYNC_PREVIOUS_ADMIN_TOKEN:-}
  read_only_token: ${SENTINEL_SYNC_READ_ONLY_TOKEN:-}
  tls: *tls
log:
  json: true
