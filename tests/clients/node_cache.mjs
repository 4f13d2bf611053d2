// Usage: node node_cache.mjs cluster|standalone PORT
// See test_client_caches.py.

import { createInterface } from "node:readline";
import { createClient, createCluster } from "redis";

const [mode, port] = process.argv.slice(2);
const url = `redis://127.0.0.1:${port}`;
const options = { RESP: 3, clientSideCache: { ttl: 0, maxEntries: 0 } };
const client =
  mode === "cluster"
    ? createCluster({ rootNodes: [{ url }], ...options })
    : createClient({ url, ...options });
await client.on("error", (error) => console.error(String(error))).connect();
for await (const key of createInterface({ input: process.stdin })) {
  console.log(await client.get(key).catch(String));
}
