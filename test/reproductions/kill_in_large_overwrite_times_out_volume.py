#!/usr/bin/env python3
# reproduction: bug=volumes-6 set=long expected=stat_of_other_file=ETIMEDOUT
"""After a kill during one large overwrite, recovery keeps the whole volume down until that write is undone, and other calls time out."""
import os
import runpy

os.environ["STOP_SIGNAL"] = "SIGKILL"
os.environ.setdefault("BYTES_PER_SECOND", "50000000")
runpy.run_module("restart_in_large_overwrite_times_out_volume")
