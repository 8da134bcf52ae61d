# A held clock step was followed if the only running voter paused in the recovery

**Found by** an independent test of the core, on real processes.

**How it shows.** All wall clocks step by two days, and four of five members restart. The fifth pauses for a second between its promise and the new leader's first append. A key with a day to live expires.

**Cause.** A steady clock reaches a leader only in the response to an append, and a silent voter is awaited for one election timeout.

**Fix.** A report says whether its sender's wall clock contradicts its steady clock. A leader without any steady clock takes the time as unknown while such a member is not a live voter: time-dependent requests are refused, and others are served. Waiting longer for any silent voter instead would stall all writes after ordinary cold restarts, and only narrow the window.

**Cost.** A flag in peer protocol 5. If the only member that outlasts a restart has a wrong clock and then dies, those refusals last until it restarts, for at most the absence timeout.
Release 0.3.0's commands reject a status with an unknown flag, so the status omits the flags of protocol 5.

**Tests.** The scenario `SILENCE_ONLY_STEADY_CLOCK`, and its mutant in `ClockMutationTest`.
