// services: store faults
// Sockets, timers and socket errors on Node's event loop.
const net = require("net");

for (const variable of ["DEVICE", "DEVICE", "FLAKY_DEVICE", "FLAKY_DEVICE", "REFUSED_ADDRESS"]) {
  const [host, port] = process.env[variable].split(":");
  setTimeout(() => {
    const socket = net.connect(port, host, () => socket.write("counters\n"));
    socket.on("data", (reply) => {
      console.log(variable, Date.now(), reply.toString().trim());
      socket.end();
    });
    socket.on("error", (error) => console.error(variable, error.code));
  }, Math.random() * 20);
}
