// Usage: node glide_scanner.mjs PORT
// Scans the cluster. It prints each page as a JSON line, and then waits for a line of input.

import { createInterface } from "node:readline";
import { ClusterScanCursor, GlideClusterClient } from "@valkey/valkey-glide";

const inputLines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const client = await GlideClusterClient.createClient({
  addresses: [{ host: "127.0.0.1", port: Number(process.argv[2]) }],
  requestTimeout: 30000,
  advancedConfiguration: { connectionTimeout: 30000 },
});
for (let cursor = new ClusterScanCursor(), keys; !cursor.isFinished(); ) {
  [cursor, keys] = await client.scan(cursor, { count: 100 });
  console.log(JSON.stringify(keys));
  await inputLines.next();
}
process.exit(0);
