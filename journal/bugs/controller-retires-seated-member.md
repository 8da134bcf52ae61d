# The controller can retire a member that has a seat

**Found by** an independent test of the controller.

**How it shows.** During one controller's slow `list`, a spare's machine booted, a second controller gave the spare a seat, and the site lost power. The first controller retired the name, and the recovery waited for it.

**Cause.** `RetirementRules` takes two inventories that say `down` as proof that the machine was down between them.

**Open.** No fix has been tried yet. The group could first commit that the name never gets a seat. A boot counter in the hook's condition would also do.

**Test.** `ControllerRoundTest.doesNotRetireASpareThatGotASeatDuringTheRound` is expected to fail.
