# `changes` never recovered from a password rotation

- **Found by** an independent test of the clients.
- **Symptom:** after a rotation of the `readonly` password and a restart of the members, `changes` printed `WRONGPASS` every 10 s, and neither continued nor exited.
- **Cause:** it read the password and the CA file once.
- **Fix:** after a failed poll it creates a new client from the files, and resumes from its cursor.
- **Cost:** while a group is unavailable, the command reconnects to the others after each timeout.
- **Test:** `ChangeFeedTest.commandContinuesAfterAPasswordRotation`.
