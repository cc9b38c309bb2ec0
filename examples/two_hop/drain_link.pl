# Drain a link before maintenance, and confirm the state in the database.
# Usage: perl drain_link.pl DEVICE STORE LINK
#
# Bug: restore_link.tcl can reactivate the link during the drain. It talks only
# to the device, and this script sees the result only in the database.
use strict;
use warnings;
use IO::Socket::INET;
use Time::HiRes qw(sleep);

my ($device_address, $store_address, $link) = @ARGV;
my $device = IO::Socket::INET->new($device_address) or die "$device_address: $!\n";
my $store  = IO::Socket::INET->new($store_address)  or die "$store_address: $!\n";

sleep(0.05 + rand 0.05);    # Run the pre-checks.
my $expected = sprintf 'drained-%08x', int rand 2**32;
print $device "set $link.state $expected\n";
(<$device> // '') =~ /^ok/ or die "$device_address did not accept the change\n";
sleep 0.04;                 # Let the traffic move to other links.

my $key = "device:$link.state";
printf $store "*2\r\n\$3\r\nGET\r\n\$%d\r\n%s\r\n", length $key, $key;
(<$store> // '') =~ /^\$\d/ or die "$key is not in the database\n";
(my $actual = <$store>) =~ s/\r\n//;
if ($actual ne $expected) {
    warn "$link is $actual, expected $expected; aborting maintenance\n";
    exit 1;
}
print "$link is $actual\n";
