# Three open bugs from the last test before the release

**Found by** an independent tester (a model), on dec4a610. **No fix was tried,** and none has a test, because they came after the last change of the code.

| Bug | Evidence | Cause and untried fix |
|---|---|---|
| The copy after a target's failover evicts keys | Redis with `allkeys-lru`, `maxmemory` at 150% of the data and a list of 30 MB: 20,001 keys fell to 9,077, and the copy repeated. `promote` refused. One run, and one on 7048b429 | A key is sent in one transaction, whose request counts against `maxmemory`. Send only the keys that differ |
| `DBSIZE` answers `LOCKED` | 2 to 4 of about 40 calls in each of three runs, with 70 to 100 migrations/s, 16 `KEYS` clients on eight proxies and 2 million keys. None without migrations | By the code, the time of declined attempts counts against the retry timeout after one failed attempt. Restart that time after a declined one |
| The census counts against the `--timeout` of a planned `promote` | One run with 2 million keys and `--timeout 2`. By extrapolation, the default fails at 15 to 30 million | Count the scan's progress as activity, and name it in the error |
