# services: store faults
# Threads that report in completion order, and Timeout.
require "socket"
require "timeout"

results = Queue.new
%w[DEVICE DEVICE DEVICE SILENT_DEVICE].each_with_index do |variable, index|
  Thread.new do
    sleep rand * 0.01
    device = TCPSocket.new(*ENV[variable].split(":"))
    device.puts "counters"
    results << [index, Timeout.timeout(0.05) { device.gets }]
  rescue Timeout::Error => error
    results << [index, error.class]
  end
end
4.times { p results.pop, rand }
