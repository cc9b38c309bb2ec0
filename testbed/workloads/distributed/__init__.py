"""The mixed run on several machines. Each step runs on one machine, and only the clock coordinates them."""
