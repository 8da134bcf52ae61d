# The controller can put two voters of a group on one machine

**Found by** an independent test of the controller.

**How it shows.** A machine returned just after `start`, so its successor stayed as a spare. The next successor started on the spare's machine, and the spare later got a seat too.

**Cause.** `HookCalls.startProcess` avoids only the machines of names with a seat.

**Fix.** It avoids the machines of all assigned names of the group.

**Cost.** A member waits if a spare's machine is the only one left.

**Test.** `ControllerRoundTest.startsNoSuccessorOnTheMachineOfASpare`.
