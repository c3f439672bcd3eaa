# `verify` could not find documents that the snapshot's scan omits

Suspected by an independent model tester, after a scan had [omitted half of a clustered collection](../replication/bug-clustered-collation-scan.md).

**Symptom.** By reading: `verify` would report no difference for a stream that lacks those documents.

**Cause.** It read the source with the snapshot's key ranges, sort order and filters, so both sides of its comparison had the same omissions.

**Fix.** It reads each collection through one cursor without a filter or an order (`Source.visitDocuments`).

**Tests.** `SourceComparisonTest`, whose snapshot scan omits a document, and `CollectionScanIT.visitsEveryDocumentOnlyAfterAnAcceptedSentinel`.

**Cost.** `verify` also reads the documents that the rules' filter excludes, and a failed cursor restarts its collection.
