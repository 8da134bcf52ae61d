# `force-recover` was advised for, and forced, a group with four intact volumes

**Found by** an independent test of the operator's tools.

**How it showed.** In a cold start, the only running member had a volume that did not match. `status` advised `force-recover`, and the command selected the
group and polled. It was accepted when two lagging members started, and none of 100 acknowledged keys remained.

**Cause.** A replica reports "too few matching volumes" from those that it has heard, and the tools took that as a statement about all five. The command
never asked again whether the group needed it.

**Fix.** `status` lists the members whose volumes it has not seen under `waiting_for`, and advises the command only once there is none. In every poll,
`ForcedRecoveryCheck` counts the matching volumes itself, and counts each stopped member as matching unless `--lost-member` names it. It forces only if
that is no majority, or if the best log is behind a watermark and every member is seen or named.

Changing the obstacle in the replica was not enough: a member whose seat is absent is not awaited by a recovery, although its volume can still match.
Waiting for every stopped member was considered. It would end the documented use with a majority running, in which a loss is certain anyway; the report
names that member, and its data is set aside, not deleted.

**Cost.** An operator starts or names the members that are down. The status has one more field, `starting`, for each member.

**Tests.** `admin`'s `ForcedRecoveryTest`: `neitherAdvisesNorForcesWhileIntactVolumesMayBeDown`, `doesNotForceAGroupWhoseMajorityMatchesOnAnOutdatedObstacle` and
`ignoresTheWatermarkObstacleOfAShorterLog`.
