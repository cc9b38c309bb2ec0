# Recording a grown mapping allocated its holes

- **Found by:** an independent test of commit cb880048.
- **Symptom:** after `mremap` had grown a mapping of a sparse file on a tmpfs of 12 MiB, the script's next write failed with `ENOSPC`.
- **Cause:** the shim read up to 16 MiB of added pages, and a read of a shared mapping on tmpfs allocates the page.
- **Fix:** it reads none, and records only the gap. No release read them. The comparison of a small mapping still allocates its first 1 MiB.
- **Cost:** [grown-mapping-lacks-pages](grown-mapping-lacks-pages.md) is open again.
- **Test:** `TestFixedIssues/grown-mapping-fills-tmpfs`.
