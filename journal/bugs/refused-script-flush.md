# A refused `SCRIPT FLUSH` emptied the proxy's cache

**Found by** a model. Through a proxy, `SCRIPT FLUSH BAD` got `ERR`, but a later `EVALSHA` could get `NOSCRIPT`.

**Cause.** The proxy flushes before the broadcast, so that it cannot load a script into a node again after that node's flush. Only the nodes checked the option.

**Fix.** The proxy checks the option first. Any error after its own flush, such as `CLUSTERDOWN` if no node answers, becomes `UNKNOWN` and names the original.

**Tests.** `RefusedScriptFlushKeepsTheScripts` and `ScriptFlushThatOnlyTheProxyAppliesIsUnknown`.
