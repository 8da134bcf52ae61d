# After an outage under load, the Java client's new writes time out

**Found by** an independent test of overloads.

**How it shows.** With 32 clients at three quarters of the top rate, a group was down for 12 s. Writes that began up to 20 s after its recovery still timed out instead of being refused. That showed in two of four runs.

**Cause.** It is inferred from the code, not profiled. A connection sends its oldest call first, however near its deadline, so the leader works on calls that expire before their replies. Retries also reorder the tokens, which makes their lookup slower.

**Open.** No fix has been tried yet. The client should refuse unsent calls that cannot meet their deadlines, and resend the others in the order of their tokens.

**Test.** None: it needs a real leader near its top rate, and depends on the machine's speed.
