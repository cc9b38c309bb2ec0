# services: store
# programs: python3.14
# conda-forge's build finds its libraries through an RPATH, which the loader searches by the processor's features.
exec python3.14 "$PYTHONPATH/threads_and_tls.py"
