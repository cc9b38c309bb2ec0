# A damaged export header caused an allocation of 1 GiB

**Found by** an independent review of the retention fixes.

**How it showed.** `import` used 1,024 MiB before it reported the damage.

**Cause.** The limit of a manifest had been raised, and it was loaded before its hash was checked.

**Fix.** The hash is checked first, while streaming.

**Test.** `TestDamagedManifestSizeCausesNoAllocation` in `internal/recording/archive`.
