# `declare-lost` had no effect if one log predated the lost member

**Found by** an independent test of recovery.

**Symptom.** A member that `replace-member` had added was lost, and another returned on a copy from before that. `declare-lost` exited with 0, and the group waited for good.

**Cause.** The stale member found the name in none of its memberships, and rejected the declaration as obsolete. A recovery needs every reporter to hold it.

**Fix.** A name that a log does not know no longer makes a declaration obsolete. One that lingers after a replacement is harmless, since it applies to one generation of a seat that is gone.

**Cost.** None.

**Test.** The scenario `DECLARE_ADDED_MEMBER_LOST`, and its mutant of `LossDeclarations` in `MutationTest`.
