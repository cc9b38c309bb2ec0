#!/usr/bin/perl
# Prints a router's cached software version.
use strict;
use FindBin;
use lib $FindBin::Bin;
use NetOps;
print call_redis('GET', 'version:' . $key % 8) // 'unknown', "\n";
