# The controller can put two voters of a group on one machine

**Found by** an independent test of the controller.

**How it shows.** A machine returned just after `start`, so its successor stayed as a spare. The next successor started on the spare's machine, and the spare later got a seat too.

**Cause.** `HookCalls.startProcess` avoids only the machines of names with a seat.

**Open.** No fix has been tried yet. It could count every assigned name of the group.

**Test.** `ControllerRoundTest.startsNoSuccessorOnTheMachineOfASpare` is expected to fail.
