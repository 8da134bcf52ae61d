# `changes` never recovered from a password rotation

- **Found by** an independent test of the clients.
- **Symptom:** after a rotation of the `readonly` password and a restart of the members, `changes` printed `WRONGPASS` every 10 s, and neither continued nor exited.
- **Cause:** it read the password and the CA file once.
- **Fix:** if those files have changed at a failed poll, it creates a new client, and resumes from its cursor.
  The first version did so after every timeout. A test of the fix showed that the command then forgot the addresses that it had learned, and never found members that had moved.
- **Cost:** after a rotation, the command needs a current address in its address file.
- **Test:** `ChangeFeedTest.commandContinuesAfterAPasswordRotation` and `commandKeepsLearnedAddressesAfterATimeout`.
