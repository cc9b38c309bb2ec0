# The fleet's history missed requests on a range

`history --since 1h --key 'postgres.addresses*'` said that no request matched, although scripts had inserted rows without naming a key. Such a write is a range,
and the index listed ranges only by their namespace. A scan would have found them, but it runs only if the lookups return no row at all.
A range now also has the term of its target (`TestLookupOfAKeyPrefixFindsRanges`).
