# services: store
# Randomized hash order decides the order of requests.
use strict;
use warnings;
use IO::Socket::INET;
use Time::HiRes qw(time);

my $device   = IO::Socket::INET->new($ENV{DEVICE}) or die "connect: $!";
my %settings = map { ("port$_.vlan" => int rand 4096) } 1 .. 8;
for my $name (keys %settings) {
    print $device "set $name $settings{$name}\n";
    print time, " $name ", scalar <$device>;
}
print \%settings, "\n";
