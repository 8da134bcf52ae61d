# A feed copied stale rows of slots that a recovered group had given up

- **Found by** the simulator, once the seeds that lose entries had a feed consumer: 3 of about 10,000 such seeds. It was not reproduced on real processes.
- **Symptom:** `force-recover` took a group back to a time when it owned slots that had since moved. A consumer that started just as the group confirmed its slots got a stream with those slots,
  their old records and the state `current`, while the group already redirected reads of them. The old records overwrote those from the owner's stream.
- **Cause:** the router admits a request by the proposed ownership. Other reads check the ownership again in their snapshot, but `RJ.CHANGES` did not, so it read the unconfirmed state until the confirmation committed.
- **Fix:** `FeedRead` rejects a snapshot whose slots are unconfirmed, and the router resubmits the request.
- **Cost:** each snapshot of a feed request decodes the ownership row. That was not measured.
- **Test:** `FeedRecoveryTest.recoveredSourceStartsNoStreamBeforeItsConfirmationCommits`.
