# services: faults
# A child pipeline, a refused connection and a reset.
puts "[expr {rand()}] [exec date +%N | rev]"
catch {socket {*}[split $env(REFUSED_ADDRESS) :]} message
puts stderr $message
set channel [socket {*}[split $env(RESET_DEVICE) :]]
puts $channel counters
flush $channel
puts "read status [catch {gets $channel} reply]: $reply, end of file [eof $channel]"
