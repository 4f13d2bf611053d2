# A file with only functions superseded the snapshot

**Found by** an independent tester (a model), on 0.4.0. Importing the files of `valkey-cli --rdb` and `--functions-rdb` copied no
key, with status 0.

**Cause.** The greater replication offset won, although a filtered file looks like that of an emptied server.

**Fix.** A file without keys never supersedes one with keys. If it is newer, nothing shows whether the server was emptied, so the
import needs `--allow-incomplete`.

**Cost.** The import of a server that really was emptied needs the flag.

**Tests.** `test_file_of_functions_supersedes_no_snapshot`.
