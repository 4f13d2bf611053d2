// Usage: node bull_application.mjs standalone|cluster PORT
// Runs jobs in a Bull queue, and prints their results and the job counts as JSON.

import Queue from "bull";
import { connectIoredis, exitWithError, printResultAndExit } from "./connections.mjs";

// The jobs alternate between these options. A job with `attempts` fails at its first attempt.
const JOB_OPTIONS = [{}, { delay: 50 }, { priority: 2 }, { attempts: 2, backoff: 10 }];

const createClient = () => connectIoredis({ maxRetriesPerRequest: null, enableReadyCheck: false });
const queue = new Queue("orders", { prefix: "{bull}", createClient });
queue.on("error", exitWithError).setMaxListeners(0);
queue.process(4, async (job) => {
  if (job.opts.attempts > 1 && job.attemptsMade === 0) {
    throw new Error(`the first attempt of job ${job.id} fails`);
  }
  return job.data.index * 2;
});

const jobs = [];
for (let index = 0; index < 30; ++index) {
  jobs.push(await queue.add({ index }, JOB_OPTIONS[index % JOB_OPTIONS.length]));
}
const results = await Promise.all(jobs.map((job) => job.finished()));
printResultAndExit({ results, completed: await queue.getCompletedCount() });
