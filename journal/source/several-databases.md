# Several databases of one deployment

**Problem.** `FROM erp.parts` was refused, and works in PowerSync. One change stream of the deployment orders all its databases against the one sentinel, so the protocol needs no change. But every index key, spool event and filter
names a collection without its database, and stored rules can have a qualifier that is no longer the source database's name.

| Question | Chosen | Rejected |
|---|---|---|
| How is a collection named? | `$erp.parts` for another database, and the plain name in `source.database`. No real name has a `$`, so stored keys and formats stay as they are | A pair of names in every event, key and message: new formats for a feature that most deployments do not use. `erp.parts`: a collection's name can contain dots |
| Where does an event get that name? | In the cursor's `$project`. The parser, the merger of split cursors and the assembler of sharded transactions then cannot confuse two databases | Comparing `ns.db` in each of them, which would also cost a cursor of one database |
| Where is a qualifier's meaning stored? | In a comment that the deployment appends to the text. Held rules, rollbacks, rebuilds, exports and the digest in the sentinel all carry only that text | A field beside each copy of the text. A list of databases in `config`, which a PowerSync file lacks |
| What does a wildcard qualifier select? | Only `source.database`, as before | Every matching database: stored rules with `"%".parts` would gain other tenants' rows |
| A qualifier for the source database's earlier name | Refused while the deployed rules have it | Resolving it anew. A pipeline that deploys the same file after a move would switch to the stale copy |
| A database without collections | Refused when a rule set first names it | A warning. `FROM public.parts` or a misspelling was an error before, and would yield an empty table |
| Which cursor? | That of the deployment only while some rule names another database. Both kinds deliver equal events and tokens for `source.database`, so a change needs no re-snapshot | Always the wider one, which needs `readAnyDatabase` |
| What holds the drop of another database? | The wait for a reload, as for any dropped collection. MongoDB reports each collection's drop in order, and the position stays valid | The hold for an operator. That exists because a lost sentinel cannot tell a drop from a wrong address |
| The check for lost data after a repair | Compares each database with the tables that only it fills | The sum alone: the documents of `erp` hid the drop of `app` |
| Azure DocumentDB | Refused. Its documentation describes change streams of collections and databases, and no order between them | Relying on the cluster scope that the service already uses there. Rounds and the detection of renames would also need a listing for each database |

**Cost.** The deployment's cursor computes the qualified name for each oplog entry, also for databases that no rule reads. Skipping 300,000 writes of a third database took 0.9 to 1.3 s on MongoDB 8.0 and 1.9 to 2.4 s on
7.0, against 0.5 to 0.8 s and 1.4 to 1.7 s for the database's own cursor. Those are three alternating runs each on a shared machine. The rate of delivered events was not measured.

**Tests.** Without the comparison for each database, `SeveralDatabasesIT` dropped `app` and no hold followed. Its first run through mongos failed for another reason: the service's mongos had cached the user from before the grant.
