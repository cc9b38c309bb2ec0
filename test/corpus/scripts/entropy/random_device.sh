# C++'s std::random_device executes rdseed or rdrand.
exec "$PROGRAMS/random_device"
