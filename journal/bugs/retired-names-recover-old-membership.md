# Retired names completed the recovery of an old membership

**Found by** an independent test of the core. **Fixed, except in the cases below.**

**Symptom.** `replace-member` had retired two names of a group of three. After a power cut, the third member returned on an old copy, and the scheduler also started the retired names.
They recovered the old membership, served an old value, and acknowledged writes that were lost later. Only one member was damaged. Declaring the retired names lost, as `status` advised, did the same in a group of five.

**Cause.** A recovery accepts an empty volume or a declaration for a minority of the seats in its log's membership. A retired name is such a seat for ever, and the fault bound does not count it.

**Fix.** No volume that takes part knows better, so the evidence must come from outside. A recovery with a declared or non-matching member now waits for the names that the address file [of any reporting process](outdated-address-file-recovers-old-membership.md) lists
beyond its membership and the original layout. It also [waits for the witness](detached-intact-volume.md), whose later position vetoes it.
Waiting in every recovery was rejected: a spare or retired name in the file would stop a plain cold start.

**What remains.** A group with no intact witness, and no other group that holds its watermark, is still exposed if its addresses come from a template, if every address file in the recovery predates the replacement, if the successor reuses an original name,
or if every retired name runs on a copy that matches. Closing that needs a record of replacements outside the group's volumes, which every machine receives.

**Cost.** Such a recovery also waits for a listed name that is no member, until it runs or is removed from the file. `status` says so.

**Tests.** The scenario `START_RETIRED_MEMBERS` and the mutant `RECOVERY_IGNORES_ADDED_MEMBERS`. `RetiredMembersTest` is expected to fail, and shows the template case.
