# An insertion into a large list failed each time

**Found by** an independent reading of the code.

**How it showed.** After over 1,000 `LINSERT`s, each between the previous two, the next one got `ERR the request writes more than 20971520 bytes` if the list was large.

**Cause.** No position was left between the neighbors, and the whole list was renumbered in one write.

**Fix.** Only a range around the index is renumbered. It doubles until bisection gives short enough positions, and each doubling demands shorter ones, so large ranges are rare.

**Cost.** Such renumberings are more frequent, and far smaller.

**Test.** `CollectionsTest.insertionsRenumberOnlyAPartOfALargeList`.
