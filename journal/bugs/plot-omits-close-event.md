# The benchmark's plot omitted an event that closely followed another

**Found by** a full run of the tests, in which `BenchCommandTest.runsScenarioOnTemporaryClusterAndCleansUp` failed once.

**Cause.** A native member became a voter so soon after its start that the two labels would have overlapped, and the plot dropped the second.

**Fix.** A label moves right by up to its own width before it is dropped. It costs nothing.

**Test.** That test, which shows it only with a fast enough start.
