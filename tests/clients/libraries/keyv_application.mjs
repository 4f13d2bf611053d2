// Usage: node keyv_application.mjs standalone|cluster PORT
// Prints the results of Keyv's operations as JSON.

import KeyvRedis from "@keyv/redis";
import Keyv from "keyv";
import { connectNodeRedis, exitWithError, printResultAndExit } from "./connections.mjs";

const cache = new Keyv(new KeyvRedis(await connectNodeRedis()), { namespace: "shop" });
cache.on("error", exitWithError); // By default, Keyv reports an error as a cache miss.
const keys = Array.from({ length: 50 }, (_, index) => `price:${index}`);
const readValues = async () => (await cache.getMany(keys)).filter((value) => value !== undefined);

await cache.setMany(keys.map((key, value) => ({ key, value, ttl: 600_000 })));
const results = { written: await readValues() };
await cache.deleteMany(keys.slice(10));
results.after_delete = await readValues();
results.iterated = [];
for await (const [, value] of cache.iterator()) {
  results.iterated.push(value);
}
results.iterated.sort();
await cache.clear();
printResultAndExit({ ...results, after_clear: await readValues() });
