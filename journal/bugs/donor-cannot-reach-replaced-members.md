# A donor never reached members that `replace-member` had renamed

**Found by** an independent test of recovery.

**Symptom.** Two groups' volumes were swapped in a cold restart. The group with renamed members waited for good, although its volume was on offer.

**Cause.** A donor has no membership, so `AddressSources` dialed only the layout's names and dropped the addresses that peers shared for any other.

**Fix.** Without a membership, a core dials every name of its group that the address file, a peer or the volume's `member-names` has.
That also covers a process on an empty or refused volume.

**Cost.** Such a core also dials retired names that are still listed.

**Test.** `ConsensusNetworkTest.connectsADonorToRenamedMembersThatTheAddressBookOrAPeerKnows`.
