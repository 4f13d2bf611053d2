// Usage: node glide_buyer.mjs PORT USER PASSWORD
// Watches a seat and prints its value. After a line of input, it sets the seat in a transaction.

import { once } from "node:events";
import { ClusterBatch, GlideClusterClient } from "@valkey/valkey-glide";

const client = await GlideClusterClient.createClient({
  addresses: [{ host: "127.0.0.1", port: Number(process.argv[2]) }],
  credentials: { username: process.argv[3], password: process.argv[4] },
  requestTimeout: 30000,
  advancedConfiguration: { connectionTimeout: 30000 },
});
await client.watch(["seat"]);
console.log(await client.get("seat"));
await once(process.stdin, "data");
await client.exec(new ClusterBatch(true).set("seat", "alice"), true);
process.exit(0);
