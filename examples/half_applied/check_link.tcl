# Check that both ends of a link have the same MTU.
# Usage: tclsh check_link.tcl LINK DEVICE DEVICE

proc get_mtu {device link} {
    set channel [socket {*}[split $device :]]
    fconfigure $channel -buffering line -translation lf
    puts $channel "show $link.mtu"
    set reply [gets $channel]
    close $channel
    return [expr {$reply eq "unset" ? 1500 : [lindex $reply 1]}]
}

lassign $argv link near_device far_device
set near_mtu [get_mtu $near_device $link]
set far_mtu [get_mtu $far_device $link]
if {$near_mtu != $far_mtu} {
    puts stderr "$link is half configured: MTU $near_mtu on $near_device, $far_mtu on $far_device"
    exit 1
}
puts "$link has MTU $near_mtu on both ends"
