# The controller can retire a member that has a seat

**Found by** an independent test of the controller.

**How it shows.** During one controller's slow `list`, a spare's machine booted, a second controller gave the spare a seat, and the site lost power. The first controller retired the name, and the recovery waited for it.

**Cause.** `RetirementRules` takes two inventories that say `down` as proof that the machine was down between them.

**Fix.** A controller seats a spare only in place of a dead member. So a spare whose machine is merely down is now retired only while the member in its seat responds. Otherwise the next name gets that seat, and the spare is retired as replaced.

**Rejected.** Never retiring such a spare would close the race, but every recovery that lacks a volume waits for all listed names, which is likelier than the race.

**What remains.** The member in the seat fails too, between the status and the hook's `retire`, and the spare's machine boots and fails again in that time. That needs a boot counter in the hook's condition, which existing hooks lack.

**Tests.** `ControllerRoundTest.doesNotRetireASpareThatGotASeatDuringTheRound`. `doesNotRetireASpareWhosePredecessorAlsoFailedDuringTheRound` is expected to fail.
