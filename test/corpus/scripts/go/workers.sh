# A static Go program whose goroutines compute, collect garbage and talk HTTPS to each other.
exec "$PROGRAMS/goworkers"
