# A returning lost source deletes released rows that no group acquired

**Open. Found by** an independent review of the slot ownership fixes, and confirmed in process only.

**Symptom.** A group releases slots and is then named with `--lost-group`, while its recovered target confirms older rows of them. When the group returns, it deletes its newer rows, without a dispute.

**Cause.** The target reports an acquisition whenever its epoch is at least the move's. A confirmation raises the epoch whether or not it follows the acquisition.

**No fix was implemented.** The epochs cannot separate the two cases, so the target would have to store which moves it has acquired. Keep a lost group stopped, or copy its volumes before starting it.

**Test.** `SlotOwnerTest.returningLostSourceKeepsReleasedRowsThatTheOwnerNeverAcquired`, which is expected to fail.
