# The native executable encrypts in software

**Found by** two independent tests with TLS, of the core and of the operator's tools.

**How it showed.** A snapshot copied at 21 MB/s, against about 200 on the JVM. Writes of 4.4 MB/s changed the leader, whose core thread encrypts each entry once for each follower.

**Cause.** The executable was compiled for x86-64-v3, which has neither AES nor CLMUL. GraalVM then keeps the JDK's Java code, whose GHASH multiplies bit by bit.

**Fix.** The builder gets both features, and the launcher's probe requires them. C substitutions, as for CRC32C, proved unnecessary.

**Cost.** A CPU with AVX2 but without AES-NI runs the JVM. In one run of the same test on a contended machine, the copy had 278 MB/s, and the writes 22 MB/s without a leader change.

**Test.** `NativeRuntimeTest.encryptsWithTheInstructionsOfTheCpu` looks for the compiler's two stubs, which the earlier executable lacks. It measures no rate.
