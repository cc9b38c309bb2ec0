# Goroutines that compute for hundreds of milliseconds without a call or an allocation.
exec "$PROGRAMS/gocompute"
