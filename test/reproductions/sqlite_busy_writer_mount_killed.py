import faulthandler
import os
import random
import resource
import signal
import sqlite3
import subprocess
import sys
import time

from harness import Cluster, get_option
def write_rows(path, log):
    d = sqlite3.connect(path, isolation_level=None, timeout=60); d.execute("pragma synchronous=full")
    while True:
        key = random.getrandbits(60); d.execute("insert into t values(?, randomblob(3000))", [key]); os.write(log, b"%d\n" % key)
bad = 0; codes = {}
with Cluster() as cluster:
    for r in range(get_option("ROUNDS", 40)):
        p = [cluster.get_path(i, f"db{r}") for i in (0, 1)]
        sv = subprocess.Popen([sys.executable, "-c", f"""
import sqlite3
s = sqlite3.connect({p[1]!r}, isolation_level=None, timeout=60); s.execute("pragma journal_mode=wal"); s.execute("create table t(k integer primary key, d)"); s.execute("select count(*) from t").fetchall()
print(flush=True); input(); s.execute("insert into t values(1, randomblob(3000))")
"""], stdin=subprocess.PIPE, stdout=subprocess.PIPE); sv.stdout.readline()
        lp = cluster.local_directory + f"/log{r}"; log = os.open(lp, os.O_CREAT | os.O_WRONLY)
        pid = subprocess.Popen([sys.executable, "-c", f"""
import sqlite3, random, os
d = sqlite3.connect({p[0]!r}, isolation_level=None, timeout=60); d.execute("pragma synchronous=full")
while True:
    key = random.getrandbits(60); d.execute("insert into t values(?, randomblob(3000))", [key]); os.write(1, b"%d\\n" % key)
"""], stdout=log, stderr=subprocess.DEVNULL)
        while os.path.getsize(lp) < 600: time.sleep(.02)
        time.sleep(.05 + random.random() * .3)
        cluster.send_signal("client0", signal.SIGKILL); pid.kill(); cluster.run_command("start", "client0"); pid.wait()
        keys = set(map(int, open(lp).read().split()))
        try:
            sv.communicate(b"\n"); codes[sv.returncode] = codes.get(sv.returncode, 0) + 1
            s = sqlite3.connect(p[1], isolation_level=None, timeout=60); s.execute("insert into t values(2, randomblob(3000))")
            have = {k for k, in s.execute("select k from t")}; ok = s.execute("pragma integrity_check").fetchall()
        except sqlite3.Error as e: have, ok = set(), e
        if keys - have or ok != [("ok",)]: bad += 1; print(r, len(keys), len(keys - have), str(ok)[:100], flush=True)
        s.close(); print(r, codes, bad, flush=True)
print("bad", bad, codes, "last round commits", len(keys))
