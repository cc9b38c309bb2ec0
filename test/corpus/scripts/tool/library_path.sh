# With LD_LIBRARY_PATH the loader searches directories that depend on the processor.
LD_LIBRARY_PATH=$HOME/lib exec date +%s.%N
