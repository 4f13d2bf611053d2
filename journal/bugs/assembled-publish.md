# A script that assembled the name PUBLISH overtook an earlier write

**Found by** the developer (a model) of [the order across shards](proxy-messages-across-shards.md). In a pipeline through a proxy, the message of
`redis.call('PUB' .. 'LISH', ...)` preceded a write on another shard.

**Cause.** The proxy presumed that a script without the word does not publish.

**Fix.** The presumption is reversed. `may_script_publish` splits the source into tokens. A script waits unless each use of `redis` or `server` is
another field than `call` and `pcall`, or a call with the literal name of another command. `_G` and `loadstring`, the sandbox's only other ways to the
library, make it wait too.

**Rejected.** A node could refuse the unexpected message, and the proxy retry. But a refusal closes the stream, which ends its `WATCH`.

**Cost.** Pipelined scripts with `local call = redis.call` or `redis.call(ARGV[1])` take one commit for each change of shard. Those with the word only in a
comment, a key or an argument no longer do.

**Tests.** `ScriptScannerTest` and `test_message_of_an_assembled_command_name_follows_a_write_on_another_shard`.
