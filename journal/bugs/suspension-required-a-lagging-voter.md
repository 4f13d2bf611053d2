# A suspension that required a lagging voter stopped two healthy ones

**Found by** an independent tester (a model). One replica was behind, and the other paused for 1 or 2 s. Behind a slow link, writes stopped
for 14 s. With a full disk, on which the replica refused its snapshot, they stopped for good, and `cluster recover` timed out. 0.4.0 has
both forms. Since [disk faults suspend a voter](reset-beside-failed-disk.md), a disk stall of 2 s sufficed too.

**Cause.** A voter that answered and reported a healthy disk counted as able to commit, wherever its log ended. So the primary appended a
suspension that required it. When the suspended voter returned, no leader asked for a survivor, because both required voters looked usable.

**Fix.** A voter is *behind* if it lacks an entry that a plain majority has held for a quarter of the response timeout. No suspension or
renewal may require such a voter. If one already does, and the suspended voter can acknowledge, the leader proposes the other required voter
as the survivor.

| Option | Verdict |
|---|---|
| Exclude a voter that needs a snapshot, lacks space or exceeds its window | Each misses a form, and a voter that is low on space but current can still vouch for a rebooted one |
| Propose a survivor as soon as the suspended voter is ahead | A returning voter is often ahead for a moment, and a decision is irrevocable |
| Compare the voter's log with an earlier majority index | Chosen. It covers every reason for which a voter stores nothing |

The quorum rule is unchanged. `models/restart.pml` lets a suspension begin, and a witness name either required voter, at any time, so it
already covers both choices.

**Cost.** The leader computes one majority index every third heartbeat. A dead voter's suspension waits until the third voter has caught up,
but it could not commit earlier. A voter that is always that far behind prevents the suspension of one whose directory has failed.
If the returning voter needs a snapshot that includes an uncommitted write, and the required one stores nothing, writes wait for the 3 s after
which a leader without commits steps down.

**Tests.** `LaggingVoterTest`.
