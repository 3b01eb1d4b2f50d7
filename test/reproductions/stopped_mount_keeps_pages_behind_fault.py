#!/usr/bin/python3
# reproduction: bug=builds-4 set=long expected=stale_file_count=[1-9]
"""builds-4: the watchdog of a stopped mount drops no page behind that of a pending fault, so loads return old data."""
import os
import runpy

os.environ["STOP"] = "mount"
runpy.run_path(os.path.join(os.path.dirname(__file__), "pending_fault_keeps_stale_pages_in_partition.py"), run_name="__main__")
