# WebSocket compression

**Problem.** A model tester's first download took 26.1 MB over WebSocket and 10.0 MB over HTTP with gzip. The gateway declined
permessage-deflate, because zlib's state for one connection is many times the 16 KiB that an idle client may take.

**Decision.** Negotiate permessage-deflate without context takeover in both directions. Netty checks the offer and frames the messages.
A worker deflates each page once for all its recipients, as it does for gzip, and each event loop has one Inflater.
