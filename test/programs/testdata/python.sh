# Imports, bytecode caches, extension loading and a module that appears while
# the interpreter runs.
mkdir -p package/nested
touch package/{,nested/}__init__.py
for index in $(seq 20); do echo "VALUE = $index" >"package/nested/module$index.py"; done
echo 'int get_answer(void) { return 42; }' | gcc -shared -fPIC -o package/libanswer.so -x c -
cat >main.py <<'END'
import ctypes, importlib
print(sum(importlib.import_module(f"package.nested.module{i}").VALUE for i in range(1, 21)))
assert ctypes.CDLL("package/libanswer.so").get_answer() == 42
END
run_main() { assert_equal 210 "$(python3 main.py)"; }
run_workers 4 run_main
ls -A package/nested/__pycache__
(cd "$B" && python3 -v main.py 2>&1 | grep -c 'package/.*\.pyc matches')

echo 'VALUE = 1001' >"$B/package/nested/module1.py"
assert_equal 1210 "$(python3 main.py)"

python3 - <<'END'
import importlib, os
try:
    import package.late
except ModuleNotFoundError as error:
    print(error)
with open(os.environ["B"] + "/package/late.py", "w") as source:
    source.write("VALUE = 'late'\n")
importlib.invalidate_caches()
import package.late
print(package.late.VALUE)
END
