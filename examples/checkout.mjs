// Usage: node checkout.mjs HOST PORT EVENT CART SEAT...
// Holds the seats and buys them. Running it again with the same CART is safe.

import { readFileSync } from "node:fs";
import { Cluster } from "ioredis";

const [host, port, event, cart, ...seats] = process.argv.slice(2);
const client = new Cluster([{ host, port }], { redisOptions: { socketTimeout: 1000 } });
client.defineCommand("checkOut", {
  lua: readFileSync(new URL("checkout.lua", import.meta.url), "utf8"),
});

// The hash tag keeps all keys of an event in one slot.
const tag = `{${event}}`;
const keys = [`order:${tag}:${cart}`, `cart:${tag}:${cart}`, `sold-count:${tag}`];
for (const seat of seats) {
  await client.set(`hold:${tag}:${seat}`, cart, "EX", 600, "NX");
  keys.push(`hold:${tag}:${seat}`, `sold:${tag}:${seat}`);
}
console.log((await client.checkOut(keys.length, ...keys, cart)) ? "sold" : "unavailable");
client.disconnect();
