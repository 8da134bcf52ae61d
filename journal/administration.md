# Configuration and administration

## TOML library

The parser is on a replica's start path, and an error must name its line. The first parse of a five-line
file, three runs each on a shared 32-core VM:

| Library | ms | With an AOT cache |
| --- | --- | --- |
| tomlj 2.2.0 (chosen) | 118–150 | 14–22 |
| jtoml 1.8.2 | 66–91 | 19–25 |
| night-config 3.8.3 | 42–49 | 10–12 |

tomlj is the slowest without the cache and within 10 ms of the best with it. It gives the position of each
key, so an unknown key or a bad value gets a line number too, and not only a syntax error.

## Status is computed by the client

Each process reports only its core's state. The client merges the reports, so that `status` works when no
leader exists, which is when it is needed. A member counts as a voter only if the best membership names the
generation that answered; a zombie that believes it is proven does not.

2,008 requests go out on virtual threads with `HttpURLConnection`. Against one mock process that served
realistic replies for 400 groups, on a machine with a load average of 24 to 29, `status` took 1.9 s with
6 s of CPU time. The profile was flat: about 30% JSON and 20% HTTP. Four carrier threads and a 192 MiB
young generation cut the CPU time to 3.8–4.9 s; the wall time was 1.7–2.4 s, so the 2 s target is marginal
there. It was not run against 2,000 real processes.

A wrong password first got status 401. A test with a real process showed that `HttpURLConnection` turns a
401 to a streamed POST into "cannot retry due to server authentication, in streaming mode", so it is 403.

## `init` waits for every replica before it creates any group

Rule 6 refuses when a replica is active under an unlisted plan, but an unreachable replica shows nothing.
With an unspent copy of the bootstrap file, one wiped group and the others unreachable, acting group by
group would have created that group again. Waiting for all costs nothing on the first day. The file is
updated through its real path, because replacing a symbolic link would leave the target unspent.

## What "safe to stop" means

Keeping the quorum is the weakest answer, but then one crash during a nightly roll stops a group. The rule
is to keep the quorum and one spare voter. A group of three never has two spare voters, so it keeps only its
quorum. The cost is that a roll waits in a group that already has a dead member, until that is back.
