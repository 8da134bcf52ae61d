# A waiter on two keys took the element of an earlier one

**Found by** an independent test of recorded histories.

**How it showed.** One client was blocked on `high`, and a later one on `high` and `low`. After a push to both, the later one often got the element of `high`, and that of `low` stayed.

**Cause.** The check found the later client ready for `low` only, but its attempt was the whole command.

**Fix.** The check defers a waiter while its command would first take an element that is due to another, and it checks again after 50 ms. That keeps the priority of the keys.
The attempt then names only the keys for which the waiter is first, since another push can commit between the two.
Waking a deferred waiter at each change of the other key was rejected: thousands of workers that each wait on an own key and a shared one would all wake at every push.

**Cost.** A deferred waiter can be served 50 ms late. A gateway of 0.3.0 defers it for up to 1 s, and does not omit keys.

**Test.** `BlockingLoad.checkWaitersOnTwoKeys`, with a mutant of each part in `BlockingMutationTest`; `BlockingCallTest`.
Of 5,072 seeds from 100,000, six failed a check of the waiters' order or delay, and one of them, 100681, this check. There the gateway sent the pushes three times, which suggests that its connection to the leader had closed, and the first waiter had lost its position with it. That is not confirmed.
