# Connections outlived the password or cluster secret that opened them

**Found by** a reading of the manual, which admitted it and advised a rolling restart.

**How it showed.** A client or peer that had authenticated kept its access after its password or secret was removed.

**Cause.** Credentials were checked only in the handshake.

**Fix.** A client connection keeps the line of `password-hashes` that accepted it, and a peer connection the secret that the other end used. A reload closes those whose credential
is gone. A client that was moving between event loops at that moment is closed by the periodic check for stalls.

**Cost.** The last step of a rotation of the cluster secret closes every older peer connection, which can cause an election. A client that still uses a removed password now fails at once.

**Test.** `RemovedCredentialsTest`.
