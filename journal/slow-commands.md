# Slow commands and the election timeout

## Problem

In the first run of the survey, on a loaded machine, 12 of 24 commands on million-element collections
failed: `SUNION`, `ZUNION`, every `STORE` and `COPY`, `ZREMRANGEBYRANK` and `SPOP`. Each outlasted
the 450 ms election timeout, deposed its primary and was answered with `MOVED`, after 1 to 11 s. A
client that follows the redirect deposes the next primary.

## Options

| Option | Verdict |
|---|---|
| Make the commands faster | Done ([survey.md](survey.md)), but a larger collection always exists |
| Refuse work above a limit | Not built: legal commands would have no reply |
| Run commands in slices | Not built: atomicity would need key locks or versions, on replicas too |
| Send heartbeats from inside long loops | Not built: every loop would need the call, sorts and rollbacks included |
| A watchdog thread that sends busy signals | Chosen. It covers every long iteration |

With it, all 24 commands succeeded in each of nine runs.

## Details that mattered

- A busy signal only postpones timeouts. It acknowledges nothing, so safety does not depend on it.
- The watchdog requires that the loop consumes CPU time, and gives up after `busy-timeout-ms`. A
  paused or blocked primary is replaced as fast as before. One in an endless loop now takes 60 s.
- Replicas signal too. Both apply a slow write at the same time, and the primary would step down for
  lack of a quorum, or of commits.
- Linux applies `TCP_USER_TIMEOUT` to a closed receive window, so a replica that reads nothing for
  2 s under write load would lose its link. A busy signal suspends that timeout. No test covers this.
- The first integration tests passed without proving anything: their commands took 1.2 s, and the
  harness raises the election timeout to 2 s.
- The simulator does not model the watchdog.

The cost is ten wake-ups per second, and an uncontended mutex in the peer transport.
