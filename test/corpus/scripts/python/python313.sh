# services: store
# programs: python3.13
# conda-forge's build finds its libraries through an RPATH, which the loader searches by the processor's features.
exec python3.13 "$PYTHONPATH/threads_and_tls.py"
