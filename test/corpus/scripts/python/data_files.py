# Temporary files, a rename, a directory listing, a mapped file and logging.
import json
import logging
import mmap
import os
import pathlib
import tempfile

import fleet

logging.basicConfig(level=logging.INFO, format="%(asctime)s %(process)d %(message)s")
with tempfile.TemporaryDirectory() as directory:
    for index in range(4):
        draft = pathlib.Path(directory, "draft")
        draft.write_text(json.dumps({"serial": fleet.create_stamp()}))
        draft.rename(draft.with_name(f"router{index}.json"))
    for entry in os.scandir(directory):
        with open(entry.path) as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as contents:
            print(entry.name, entry.stat().st_mtime_ns, contents[:])
    logging.info("listed %s", directory)
