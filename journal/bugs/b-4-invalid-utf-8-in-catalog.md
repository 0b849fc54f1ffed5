# B-4: A token prefix that is not UTF-8 made the catalog unloadable

**Found by.** An independent tester of the guards, which is a model.

**Symptom.** After one `ls` with a token whose prefix was in Latin-1, every new leader exited, and so did the leader of
every later backup.

**Cause.** Protocol Buffers serializes invalid UTF-8 in a string field, but refuses to parse it.

**Fix.** `token create` refuses such a prefix, and the leader stores U+FFFD for the invalid bytes of an existing token.
If an entry does not parse, the loader walks its fields by the message's descriptor, replaces invalid UTF-8 in every
string, and parses it again. That opens catalogs and backups that are already damaged, and covers any other string that
reaches the catalog unchecked. Manifests have a parser of their own; their strings come from parsed messages.

Parsing each value in `CatalogWriter::put` was rejected. At that point the state in memory has changed, so the only safe
reaction is to step down, and the client would repeat its request to the next leader.

**Cost.** None for a valid entry.

**Tests.** `test_token_prefix_must_be_utf_8` and `test_existing_token_with_a_latin_1_prefix_leaves_the_catalog_loadable`
fail on 0.4.1. `DamagedCatalogTest.EntryWithInvalidUtf8IsLoaded` covers the damaged catalog.
