#!/usr/bin/python3
# reproduction: bug=traces-5 set=long expected=pass
"""F_SETLKW gives EDEADLK for a wait that has returned EINTR on a client whose requests are held for 6 s.

This runs interrupted_wait_gives_false_deadlock.py with that delay. CONTROL=1 holds none.
"""
import os
import sys

script = os.path.dirname(os.path.abspath(__file__)) + "/interrupted_wait_gives_false_deadlock.py"
os.execve(sys.executable, [sys.executable, script, *sys.argv[1:]], {**os.environ, "HOLD_SECONDS": "6"})
