# Stalled sources kept another import's `COMMIT` unread

**Found by** an independent tester (a model). Beside 400 sources that stalled within a request and reconnected, a healthy job timed out.

**Cause.** Under pressure only sources with a partial request were read, and the reconnections kept up the pressure.

**Fix.** A source with an empty buffer that has been paused for 2 s is read once, the longest paused first. That uses an eighth of the
share which new sources cannot take.

**Test.** `SourceLimitTest.CommitIsReadBesideStalledSourcesThatReconnect`.
