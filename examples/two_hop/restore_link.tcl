# Periodic job that returns a link to service.
# Usage: tclsh restore_link.tcl DEVICE LINK

lassign $argv device link
after [expr {int(rand() * 200)}] ;# Spread the load on the device.

set state [format active-%08x [expr {int(rand() * 0x7fffffff)}]]
set channel [socket {*}[split $device :]]
fconfigure $channel -buffering line -translation lf
puts $channel "set $link.state $state"
if {![string match ok* [gets $channel]]} {
    puts stderr "$device did not accept the change"
    exit 1
}
puts "$link is $state"
