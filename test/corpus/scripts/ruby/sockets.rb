# services: store faults
# Sockets, a select timeout, a refused connection and a child process.
require "securerandom"
require "socket"

TCPSocket.open(*ENV["DEVICE"].split(":")) do |device|
  device.puts "set description #{SecureRandom.hex(4)}"
  puts device.gets, rand, Time.now.to_f
end
TCPSocket.open(*ENV["SILENT_DEVICE"].split(":")) { |device| p IO.select([device], nil, nil, 0.02) }
begin
  TCPSocket.open(*ENV["REFUSED_ADDRESS"].split(":"))
rescue SystemCallError => error
  warn error.class
end
puts `date +%N`
