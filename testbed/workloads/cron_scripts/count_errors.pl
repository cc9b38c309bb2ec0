#!/usr/bin/perl
# Adds a device's errors to its total.
use strict;
use FindBin;
use lib $FindBin::Bin;
use NetOps;
my ($error_count) = (ask_device($key, 'counters') // '') =~ /errors=(\d+)/ or exit;
print call_redis('HINCRBY', 'errors', $key % 16, $error_count), "\n";
