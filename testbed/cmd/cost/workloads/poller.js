// Prints the nanoseconds per request of eight unpaced loops: in one thread, or with "workers" in one each.
const { once } = require("events");
const http = require("http");
const { json } = require("stream/consumers");
const { Worker, isMainThread, parentPort } = require("worker_threads");

const duration = 2000;

async function pollDevice() {
  let requestCount = 0;
  for (const deadline = Date.now() + duration; Date.now() < deadline; requestCount++) {
    const [response] = await once(http.get(process.env.DEVICE), "response");
    await json(response);
  }
  return requestCount;
}

async function pollInWorker() {
  const [requestCount] = await once(new Worker(__filename), "message");
  return requestCount;
}

if (isMainThread) {
  Promise.all(Array.from({ length: 8 }, process.argv[2] ? pollInWorker : pollDevice)).then((requestCounts) =>
    console.log(String((duration * 1e6) / requestCounts.reduce((sum, count) => sum + count))),
  );
} else {
  pollDevice().then((requestCount) => parentPort.postMessage(requestCount));
}
