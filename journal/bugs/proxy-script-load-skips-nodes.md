# A proxied `SCRIPT LOAD` skipped healthy nodes

**Found by** an independent tester (a model). After a `SET` of 300 KB in the same pipeline, `EVALSHA` through a second proxy got `NOSCRIPT`.

**Cause.** The broadcast skipped each link that had 256 KiB unsent, was silent or was still starting, and never retried.

**Fix.** The proxy keeps the digest for such a link, and sends the script once the link can take it. It uses only
[canonical links](proxy-second-link-repeats-messages.md). `SCRIPT FLUSH` cancels the deferred loads. So do a failure of the link and a change
of the proxy's credentials, after which that node lacks the script, as it does after a restart.

**Tests.** `DeferredScriptLoadTest`.
