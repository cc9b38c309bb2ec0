# The limits for new and changed code, which 'make lint-new' applies. Older code exceeds them.
version: "2"

run:
  allow-parallel-runners: true

linters:
  default: none
  enable: [gocyclo, lll]
  settings:
    gocyclo:
      min-complexity: 30
    lll:
      line-length: 120
      tab-width: 1

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
