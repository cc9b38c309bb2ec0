# services: faults
# The eval-and-alarm timeout idiom, in forked workers.
use strict;
use warnings;
use IO::Socket::INET;
use Time::HiRes qw(alarm time);

my @workers;
for (1 .. 3) {
    my $pid = open(my $output, '-|') // die "fork: $!";
    push @workers, $output;
    next if $pid;
    my $device = IO::Socket::INET->new($ENV{FLAKY_DEVICE}) or die "connect: $!";
    local $SIG{ALRM} = sub { die "timeout\n" };
    my $reply = eval {
        alarm 0.05;
        print $device "counters\n";
        my $line = <$device> // "error: $!\n";
        alarm 0;
        $line;
    };
    print "$$ ", time, " ", $reply // $@;
    exit;
}
print <$_> for @workers;
