# Valid tokens, keys, hosts, requests and URI options were refused or ignored

- **Found by** a model that ran faults from other products' issue trackers against 0.5.0.

| Symptom | Cause | Fix |
|---|---|---|
| A JWKS endpoint answered with HTML | `HttpURLConnection` asks for `text/html` by default | `HttpCaller` sends every request, and states its media types |
| Status named `host=null`, and the CLI refused a container's name | `java.net.URI` has no host for a name with an underscore | OkHttp parses URLs and verifies host names. Keeping `HttpURLConnection` would have fixed only `http` |
| An unused `x5c`, `key_ops` or `jku` rejected a key or token | Nimbus validates every member | It receives only the members that verification uses. `use`, `key_ops`, `revoked`, `crit` and `b64` still restrict |
| Entra ID's version 1.0 tokens were refused | Its keys name only the version 2.0 issuer | An issuer in `gateway.issuers` overrides the key's |
| A token of 24 h from a clock 90 s ahead was refused | The lifetime was measured from 60 s after the node's time | `iat` and `exp` give the lifetime. The bound on a future `iat` stays, at 5 minutes; PowerSync has none |
| `HEAD` and absolute targets got 404, and `OPTIONS /probes/readiness` always succeeded | Both servers compared the raw request line | `RequestLine` normalizes it for both |
| `tlsCertificateKeyFile` had no effect, and `tls=ture` meant plain text | The driver logs a count of unknown options, and ignores bad booleans | `UriOptions` applies or refuses each option |
| `owner ->> '$id'` matched nothing | The path syntax drops the first segment | A warning. An error would break deployed rules, and another value would differ from PowerSync's |

- **Cost.** OkHttp brings Okio and Kotlin's library. It ignores a certificate's common name, so a JWKS or admin certificate needs a subject alternative name.
- **Not fixed.** TLS between nodes and to the source uses the JDK's host name check, which is expected to refuse a name with an underscore. That was not run.
