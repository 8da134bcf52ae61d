# An upgraded process sent 0.1.0 a frame that it lacks

**Found by** an independent test of upgrades.

**How it showed.** Behind a frame that took over a second to arrive, a follower sent a pong to its leader of 0.1.0. The leader closed the connection and sent the frame again, for good.

**Cause.** `Link.write` checked the peer's protocol, and `Link.sendFrame` did not.

**Fix.** Both check it.

**Cost.** None.

**Test.** `LinkTest`.
