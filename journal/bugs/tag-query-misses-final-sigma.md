# A case-insensitive tag query missed Greek words that end in sigma

**Found by** an independent test of the indexes.

**Symptom.** Of `Βόλος`, `ΒΌΛΟΣ` and `βόλος`, the upper-case query found one and the lower-case query the other two.

**Cause.** Tags are lowered one code point at a time. That turns `Σ` into `σ`, whereas lower-case text ends its words in `ς`.

**Fix.** A query looks for both forms of each sigma that ends a word. Folding the stored tags was rejected: existing indexes would stay wrong until they were rebuilt,
and routers of 0.3.0 would compute the wrong slot for a partitioned tag. Letters that are equal only in upper case, such as `µ` and `μ`, stay distinct, as they are in lower case.

**Cost.** Such a tag has two or more spellings, so its partitioned lookup asks every group. A query with over 4,096 spellings is refused.

**Test.** `SearchSyntaxTest.tagMatchesInEitherCaseOfAFinalSigma`.
