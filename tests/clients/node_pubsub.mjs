// Usage: node node_pubsub.mjs CLIENT cluster|standalone PORT UNLOCK_SCRIPT
// See test_pubsub_clients.py.

import { createInterface } from "node:readline";

const [clientName, mode, port, unlockScript] = process.argv.slice(2);
const seed = { host: "127.0.0.1", port: Number(port) };
const logError = (error) => console.error(String(error));

async function connectIoredis() {
  const { Cluster, Redis } = await import("ioredis");
  const connect = (options) =>
    (mode === "cluster" ? new Cluster([seed], options) : new Redis(seed)).on("error", logError);
  const [client, subscriber] = [connect({}), connect({ shardedSubscribers: true })];
  subscriber.on("message", console.log).on("smessage", console.log);
  subscriber.on("pmessage", (pattern, channel, payload) => console.log(channel, payload));
  await subscriber.subscribe("unlocked");
  await subscriber.psubscribe("seat:*");
  await subscriber.ssubscribe("{event}:map");
  return async (token) => {
    await client.set("{event}:lock", token, "PX", 60_000);
    await client.eval(unlockScript, 1, "{event}:lock", token);
    await client.publish("seat:1", token);
    await client.spublish("{event}:map", token);
  };
}

async function connectNodeRedis() {
  const { createClient, createCluster } = await import("redis");
  const client =
    mode === "cluster"
      ? createCluster({ rootNodes: [{ socket: seed }] })
      : createClient({ socket: seed, RESP: 3 });
  await client.on("error", logError).connect();
  const printMessage = (payload, channel) => console.log(channel, payload);
  await client.subscribe("unlocked", printMessage);
  await client.pSubscribe("seat:*", printMessage);
  await client.sSubscribe("{event}:map", printMessage);
  return async (token) => {
    await client.set("{event}:lock", token, { PX: 60_000 });
    await client.eval(unlockScript, { keys: ["{event}:lock"], arguments: [token] });
    await client.publish("seat:1", token);
    await client.sPublish("{event}:map", token);
  };
}

const publishToken = await (clientName === "ioredis" ? connectIoredis() : connectNodeRedis());
for await (const token of createInterface({ input: process.stdin })) {
  await publishToken(token);
}
