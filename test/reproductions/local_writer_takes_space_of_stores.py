#!/usr/bin/python3
# reproduction: bug=realwork-3 set=long expected=lost_size=[1-9]
"""realwork-3: other_file_takes_space_of_stores.py with a program on the server that fills the disk."""
import os
import runpy

os.environ["FILLER"] = "local"
runpy.run_path(os.path.join(os.path.dirname(__file__), "other_file_takes_space_of_stores.py"))
