// Runs jobs in BullMQ queues, and prints the results and job counts of each queue as JSON.
// Usage: node bullmq_application.mjs standalone|cluster PORT JOB_COUNT QUEUE_NAME...

import { Queue, QueueEvents, Worker } from "bullmq";
import { connectIoredis, exitWithError, printResultAndExit } from "./connections.mjs";

const [jobCount, ...queueNames] = process.argv.slice(4);
const connection = connectIoredis({ maxRetriesPerRequest: null });

// The jobs alternate between these options. A job with `attempts` fails at its first attempt.
const JOB_OPTIONS = [{}, { delay: 50 }, { priority: 2 }, { attempts: 2, backoff: 10 }];

async function processJob(job) {
  if (job.opts.attempts > 1 && job.attemptsMade === 0) {
    throw new Error(`the first attempt of job ${job.id} fails`);
  }
  return job.data.index * 2;
}

async function runQueue(name) {
  const queue = new Queue(name, { connection });
  const events = new QueueEvents(name, { connection, lastEventId: "0" });
  const workers = [0, 1].map(() => new Worker(name, processJob, { connection, concurrency: 4 }));
  const clients = [queue, events, ...workers];
  for (const client of clients) {
    client.on("error", exitWithError);
  }
  await Promise.all(clients.map((client) => client.waitUntilReady()));

  const pendingResults = [];
  queue.setMaxListeners(0);
  events.setMaxListeners(0);
  for (let index = 0; index < Number(jobCount); ++index) {
    const job = await queue.add("order", { index }, JOB_OPTIONS[index % JOB_OPTIONS.length]);
    pendingResults.push(job.waitUntilFinished(events));
  }
  const results = await Promise.all(pendingResults);
  const counts = await queue.getJobCounts();
  await Promise.all(clients.map((client) => client.close()));
  return { results, counts };
}

printResultAndExit(await Promise.all(queueNames.map(runQueue)));
