# redis-py rejected the certificate authority that the manual creates

**Found by** an independent test of the clients: "CA cert does not include key usage extension".

**Cause.** Python verifies strictly from 3.13 on, and the recipe's authority had no `keyUsage`.

**Fix.** The recipe adds it. An existing authority needs a new certificate.

**Test.** None in the project. The reproduction, which connects with redis-py, passes.
