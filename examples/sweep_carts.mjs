// Usage: node sweep_carts.mjs HOST PORT MAX_AGE_SECONDS
// Deletes the carts of all shards that have not been updated for MAX_AGE_SECONDS.

import { readFileSync } from "node:fs";
import { Cluster } from "ioredis";

const [host, port, maxAgeSeconds] = process.argv.slice(2);
const client = new Cluster([{ host, port }], { lazyConnect: true });
client.defineCommand("deleteCart", {
  numberOfKeys: 1,
  lua: readFileSync(new URL("delete_stale_cart.lua", import.meta.url), "utf8"),
});
await client.connect();

const cutoffTime = Date.now() / 1000 - Number(maxAgeSeconds);
let deletedCount = 0;
for (const primary of client.nodes("master")) {
  for await (const carts of primary.scanStream({ match: "cart:*", count: 1000, type: "hash" })) {
    const results = await Promise.all(carts.map((cart) => client.deleteCart(cart, cutoffTime)));
    deletedCount += results.filter(Boolean).length;
  }
}
console.log(`deleted ${deletedCount} carts`);
client.disconnect();
