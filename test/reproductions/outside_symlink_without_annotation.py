#!/usr/bin/python3
# reproduction: bug=callers-8 set=6.1 expected=local=EACCES nelfs=ok
"""Runs outside_symlink_skips_search_permission.py on a kernel whose requests have no annotation."""
import runpy

runpy.run_module("outside_symlink_skips_search_permission", run_name="__main__")
