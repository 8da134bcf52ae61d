# A wildcard tag query returned no hits instead of an error

**Found by** an independent test with queries for Redis's query engine.

**Symptom.** `@tag:{w'a?'}` and `@tag:{%a%}` returned nothing, although a record had the tag `ab`.

**Cause.** The parser recognized patterns only by `*`, and took these as literal tags.

**Fix.** An unquoted tag that starts with `w'`, or is enclosed in `%`, is a syntax error.

**Cost.** A literal tag of that form now needs quotes, a backslash or a parameter.

**Test.** `SearchSyntaxTest.refusesUnsupportedQuery`.
