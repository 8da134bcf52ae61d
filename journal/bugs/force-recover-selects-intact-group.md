# `force-recover` was advised for, and forced, a group with four intact volumes

**Found by** an independent test of the operator's tools.

**How it showed.** In a cold start, the only running member had a volume that did not match. `status` advised `force-recover`, and the command selected the
group and polled. It was accepted when two lagging members started, and none of 100 acknowledged keys remained.

**Cause.** A replica reports "too few matching volumes" from those that it has heard, and the tools took that as a statement about all five. The command
never asked again whether the group needed it.

**Fix.** `status` lists the members whose volumes it has not seen under `waiting_for`, and advises the command only once there is none. In every poll,
`ForcedRecoveryCheck` [waits for every member](force-recover-skips-starting-member.md) that `--lost-member` does not name, and counts the matching volumes itself. It forces only if
those are no majority, or if the best log is behind a watermark.

Changing the obstacle in the replica was not enough: a member whose seat is absent is not awaited by a recovery, although its volume can still match.

**Cost.** An operator starts or names the members that are down. The status has one more field, `starting`, for each member.

**Tests.** `admin`'s `ForcedRecoveryTest`: `neitherAdvisesNorForcesWhileIntactVolumesMayBeDown`, `doesNotForceAGroupWhoseMajorityMatchesOnAnOutdatedObstacle` and
`ignoresTheWatermarkObstacleOfAShorterLog`.
