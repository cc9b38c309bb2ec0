# The name of an imported run meant the longest import

**Found by** an independent review of the retention fixes.

**How it showed.** With two imports of `nightly`, commands silently used the older one. After an earlier fix, a user without a certificate could also not remove an import.

**Cause.** The choice assumed snapshots of one growing run.

**Fix.** The name means the latest import, with a notice. Without a certificate, an ID names the import.

**Test.** `TestImportsWithOneRunName` in `internal/recording`.
