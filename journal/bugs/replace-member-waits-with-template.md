# With an address template, `replace-member` never found the new process

**Found by** an independent test of the core.

**Symptom.** The command waited for the new name "to run on an empty volume" until its timeout, while that process ran.

**Cause.** `StatusCollector` asked only the names of the layout and of the address file.

**Fix.** It resolves through the template the new name, and every name in a membership that it has been told.

**Cost.** A second round of status requests for groups with such names. Once no process with an initial name of a group runs, a command has nobody to learn
the names from, and the address file must list them.

**Test.** `MemberReplacerTest`.
