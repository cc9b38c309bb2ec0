#!/usr/bin/perl
# Sets a device's clock.
use strict;
use FindBin;
use lib $FindBin::Bin;
use NetOps;
print ask_device($key, 'set clock ' . time) // 'no reply', "\n";
