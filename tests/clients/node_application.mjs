// Usage: node node_application.mjs CLIENT PORT...
// The application of test_applications.py for each Node.js client, with the settings of
// docs/guide/clients.md.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const BUYER_COUNT = 8;
const EVENT_COUNT = 16;
const CARTS_PER_SEAT = 3;
const RETRY_DELAY_MS = process.argv[2].endsWith("-plain") ? 1 : 20;
const CHECKOUT_URL = new URL("../../examples/checkout.lua", import.meta.url);
const CHECKOUT_SCRIPT = readFileSync(CHECKOUT_URL, "utf8");

function logError(error) {
  console.error(String(error));
}

async function connectIoredis(seeds) {
  const { Cluster } = await import("ioredis");
  const client = new Cluster(seeds, {
    scaleReads: "slave",
    redisOptions: { socketTimeout: 1000, connectTimeout: 1000 },
  });
  client.on("error", logError);
  client.defineCommand("checkOut", { lua: CHECKOUT_SCRIPT });
  return {
    holdSeat: (key, cart) => client.set(key, cart, "EX", 600, "NX"),
    fillCart: (key, seat) => client.multi().hset(key, { seat }).expire(key, 1800).exec(),
    checkOut: (keys, cart) => client.checkOut(keys.length, ...keys, cart),
    readOwner: (key) => client.get(key),
  };
}

async function connectNodeRedis(seeds) {
  const { createCluster } = await import("redis");
  const client = createCluster({
    rootNodes: seeds.map((socket) => ({ socket })),
    useReplicas: true,
    topologyRefreshOnReconnectionAttemptStrategy: 50,
    defaults: {
      disableOfflineQueue: true,
      pingInterval: 500,
      socket: { socketTimeout: 1000, connectTimeout: 1000, reconnectStrategy: 50 },
    },
  });
  await client.on("error", logError).connect();
  return {
    holdSeat: (key, cart) => client.set(key, cart, { NX: true, EX: 600 }),
    fillCart: (key, seat) => client.multi().hSet(key, { seat }).expire(key, 1800).exec(),
    checkOut: (keys, cart) => client.eval(CHECKOUT_SCRIPT, { keys, arguments: [cart] }),
    readOwner: (key) => client.get(key),
  };
}

async function connectPlainIoredis([proxy]) {
  const { Redis } = await import("ioredis");
  const client = new Redis(proxy).on("error", logError);
  return {
    holdSeat: (key, cart) => client.set(key, cart, "EX", 600, "NX"),
    runMultiSlotCheckout: async (cartKey, seat, keys, cart) => {
      const transaction = client.multi().hset(cartKey, { seat });
      transaction.eval(CHECKOUT_SCRIPT, keys.length, ...keys, cart).randomkey();
      return (await transaction.exec()).map(([, reply]) => reply);
    },
    readOwner: (key) => client.get(key),
  };
}

async function connectPlainNodeRedis([socket]) {
  const { createClient } = await import("redis");
  const client = await createClient({ socket }).on("error", logError).connect();
  return {
    holdSeat: (key, cart) => client.set(key, cart, { NX: true, EX: 600 }),
    runMultiSlotCheckout: (cartKey, seat, keys, cart) => {
      const transaction = client.multi().hSet(cartKey, { seat });
      return transaction.eval(CHECKOUT_SCRIPT, { keys, arguments: [cart] }).randomKey().exec();
    },
    readOwner: (key) => client.get(key),
  };
}

async function connectGlide(seeds) {
  const glide = await import("@valkey/valkey-glide");
  const createClient = () =>
    glide.GlideClusterClient.createClient({
      addresses: seeds,
      readFrom: "preferReplica",
      requestTimeout: 1500,
      advancedConfiguration: { connectionTimeout: 1000 },
    });
  let pendingClient = retryCall(createClient);

  // GLIDE keeps sending to a primary that is silent, so a timeout replaces the client.
  async function callClient(call) {
    const usedClient = pendingClient;
    const client = await usedClient;
    try {
      return await call(client);
    } catch (error) {
      if (error instanceof glide.TimeoutError && usedClient === pendingClient) {
        pendingClient = retryCall(createClient);
        client.close();
      }
      throw error;
    }
  }

  const script = new glide.Script(CHECKOUT_SCRIPT);
  const holdOptions = {
    conditionalSet: "onlyIfDoesNotExist",
    expiry: { type: glide.TimeUnit.Seconds, count: 600 },
  };
  return {
    holdSeat: (key, cart) => callClient((client) => client.set(key, cart, holdOptions)),
    fillCart: (key, seat) => {
      const transaction = new glide.ClusterBatch(true).hset(key, { seat }).expire(key, 1800);
      return callClient((client) => client.exec(transaction, true));
    },
    checkOut: (keys, cart) =>
      callClient((client) => client.invokeScript(script, { keys, args: [cart] })),
    readOwner: (key) => callClient((client) => client.get(key)),
  };
}

async function retryCall(call) {
  for (;;) {
    try {
      return await call();
    } catch (error) {
      logError(error);
    }
    await sleep(RETRY_DELAY_MS);
  }
}

async function buySeat(client, cart) {
  const seat = Math.floor(cart / CARTS_PER_SEAT);
  const startTime = performance.now();
  const tag = `{${seat % EVENT_COUNT}}`;
  const hold = `hold:${tag}:${seat}`;
  const sold = `sold:${tag}:${seat}`;
  const cartTag = client.runMultiSlotCheckout ? `{carts${seat % EVENT_COUNT}}` : tag;
  const cartKey = `cart:${cartTag}:${cart}`;
  const keys = [`order:${cartTag}:${cart}`, cartKey, `sold-count:${tag}`, hold, sold];
  await retryCall(() => client.holdSeat(hold, cart));
  const purchase = { cart, key: sold };
  if (client.runMultiSlotCheckout) {
    [, purchase.is_sold, purchase.random_key] = await retryCall(() =>
      client.runMultiSlotCheckout(cartKey, String(seat), keys, cart),
    );
  } else {
    await retryCall(() => client.fillCart(cartKey, String(seat)));
    purchase.is_sold = await retryCall(() => client.checkOut(keys, cart));
  }
  const owner = await retryCall(() => client.readOwner(sold));
  return { ...purchase, owner, duration_ms: performance.now() - startTime };
}

const connectors = {
  ioredis: connectIoredis,
  "ioredis-plain": connectPlainIoredis,
  "node-redis": connectNodeRedis,
  "node-redis-plain": connectPlainNodeRedis,
  glide: connectGlide,
};
const seeds = process.argv.slice(3).map((port) => ({ host: "127.0.0.1", port: Number(port) }));
const client = await connectors[process.argv[2]](seeds);
let nextCartNumber = 0;

async function runBuyer() {
  while (!process.stdin.readableEnded) {
    console.log(JSON.stringify(await buySeat(client, String(nextCartNumber++))));
    await sleep(10);
  }
}

process.stdin.resume();
await Promise.all(Array.from({ length: BUYER_COUNT }, runBuyer));
process.exit();
