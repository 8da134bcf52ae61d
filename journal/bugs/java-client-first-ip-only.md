# The Java client tried only the first IP address of a name

**Found by** an independent check of users' reports, with one seed name for three members.

**Symptom.** While the member at the first address was down, every call timed out.

**Cause.** `Connection` always connected to the first result of the lookup.

**Fix.** It tries the addresses in turn, each but the last for up to 1 s. Those of a seed are shuffled, so a member that accepts connections but does not answer blocks no start either.

**Cost.** None for a name with one address.

**Test.** `RejoinClientTest.triesEveryIpAddressOfASeed`.
