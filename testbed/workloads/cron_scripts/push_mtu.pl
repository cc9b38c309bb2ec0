#!/usr/bin/perl
# Sets one MTU on both ends of a link.
use strict;
use FindBin;
use lib $FindBin::Bin;
use NetOps;
my $mtu = 1500 + int rand 7500;
for my $device ($key, $key + 1) {
    print ask_device($device, "set mtu$key $mtu") // 'no reply', "\n";
    select undef, undef, undef, 0.05;    # the port restarts
}
print "link $key has MTU $mtu\n";
