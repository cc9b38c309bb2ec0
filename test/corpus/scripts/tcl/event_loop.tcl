# services: store
# fileevent and after, which start Tcl's notifier thread.
proc print_reply {channel index} {
    puts "$index [clock microseconds] [gets $channel]"
    close $channel
    incr ::reply_count
}

proc poll_device {index} {
    set channel [socket {*}[split $::env(DEVICE) :]]
    fconfigure $channel -buffering line
    puts $channel counters
    fileevent $channel readable [list print_reply $channel $index]
}

set reply_count 0
foreach index {1 2 3 4} { after [expr {int(rand() * 20)}] [list poll_device $index] }
while {$reply_count < 4} { vwait reply_count }
