"""The mixed run and the cron fleet, on which every figure is measured. docs/workloads.md describes them."""
