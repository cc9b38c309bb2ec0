# What the Perl jobs share. Each job takes one key, and JOB_ID names its start.
package NetOps;
use strict;
use Exporter 'import';
use IO::Select;
use IO::Socket::INET;
our @EXPORT = qw($key ask_device call_redis);
our $key = $ARGV[0];
$SIG{PIPE} = 'IGNORE';

# Returns undef after a reset or a timeout.
sub ask_device {
    my ($number, $line) = @_;
    my $device = IO::Socket::INET->new('10.88.3.' . (10 + $number % 16) . ':830') or return undef;
    print $device "$line\n";
    my $reply = IO::Select->new($device)->can_read(2) ? <$device> : undef;
    chomp $reply if defined $reply;
    return $reply;
}

my $redis;

# The reply must not be an array.
sub call_redis {
    $redis ||= IO::Socket::INET->new('10.88.3.2:6379') or die "connect to Redis: $!\n";
    print $redis join '', '*' . @_ . "\r\n", map { '$' . length($_) . "\r\n$_\r\n" } @_;
    my ($type, $text) = <$redis> =~ /^(.)(.*)\r/ or die "Redis closed the connection\n";
    die "Redis: $text\n" if $type eq '-';
    return $type ne '$' ? $text : $text < 0 ? undef : <$redis> =~ s/\r\n//r;
}

1;
