# RJ.WATERMARK overtook the write before it in a pipeline

**Found by** an independent test of the record commands.

**Symptom.** In 600 of 600 pipelines, the watermark did not cover the preceding `SET`.

**Cause.** The watermark was fetched when the command was decoded.

**Fix.** It is fetched once its exchange is the connection's oldest. So is the keyspace section of `INFO`. A former leader that has forwarded a write [gives none](forwarded-write-escapes-watermark.md).

**Cost.** Later replies of the connection wait for that fetch, which is one task of the core's loop.

**Test.** `RoutingTest.watermarkCoversTheWriteBeforeItInAPipeline`.
