#!/usr/bin/env python3
# reproduction: bug=transfers-10 set=release expected=pass
"""transfers-10, E10, U2: appends_stay_split_after_upgrade.py with buffers of zeros, whose first request equals every later one."""
import os
import runpy

os.environ["HAS_ONLY_ZEROS"] = "1"
runpy.run_module("appends_stay_split_after_upgrade", run_name="__main__")
