# The example `CustomerIndex` listed wrong orders

- **Found by** an independent test of the record commands.
- **Symptom:** an order stayed listed after `HDEL` of its customer or `SET` over it, and a large hash that was renamed to an order was never listed.
- **Cause:** the example only added the `customer` fields that a change carried. It ignored removed fields, replaced values and the base of a patch.
- **Fix:** it keeps the customer of every hash, and applies a transaction in two steps, so that a patch sees its base from before the transaction.
- **Cost:** the example also holds the hashes that have a customer but are no orders.
- **Test:** `CustomerIndexTest`.
