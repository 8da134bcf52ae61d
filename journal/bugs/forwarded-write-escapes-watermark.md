# RJ.WATERMARK did not cover a write that a former leader had forwarded

**Found by** an independent test of the clients.

**How it showed.** A connection sent `SET` and `RJ.WATERMARK` just after a planned handover. The group was then restored from copies without that write, and `RJ.SESSION` with the watermark passed.

**Cause.** The successor executed the write, and the former leader answered `RJ.WATERMARK` from its own state.

**Fix.** Once a request of a connection has been forwarded, only a serving leader gives that connection a watermark. Any other replica replies `NOTAPPLIED`.

**Cost.** Such a client must ask the new leader. The Java client's requests are not forwarded.

**Test.** `ForwardingFaultsTest.formerLeaderGivesNoWatermarkAfterAForwardedWrite`.
