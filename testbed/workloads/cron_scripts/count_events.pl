#!/usr/bin/perl
# Caches the number of a site's events.
use strict;
use FindBin;
use lib $FindBin::Bin;
use NetOps;
chomp(my $event_count = `psql -At -h 10.88.3.1 -U postgres -c 'SELECT count(*) FROM events WHERE site = $key'`);
print call_redis('SETEX', "event_count:$key", 60, $event_count), " $event_count\n";
