# A short `token_window` let one call of the Java client apply twice

**Found by** a comparison of the manual's promises: tokens last "at least 10 minutes", a call may retry for 5 minutes, and yet the setting took 10 s.

**How it showed.** With a replicated window of 10 s, the table had forgotten a token after 20 s. A resend after a lost reply and a longer outage would have run again.

**Cause.** Only a sentence in the manual tied the window to the clients' timeouts.

**Fix.** A window below 10 minutes counts as 10 minutes. Files and replicated settings with a shorter one stay valid, because an upgrade must not change them.

Two designs that keep short windows were rejected. If the client learns the window, `apply-config` can shorten it during a call. If a resend states its age, `apply-config` can lengthen the window, or a move can take
the slot to a group with a longer one, after the token is gone. Neither protects the released clients.

**Cost.** A shorter window no longer helps at the limit of 8 GiB, so a group stores at most 14 MB of tokens and replies a second. A leader of an earlier build still obeys the short window.

**Test.** `TokenTableTest.keepsATokenForTenMinutesDespiteAShorterReplicatedWindow`.
