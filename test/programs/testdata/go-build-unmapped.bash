# Without MAP_SHARED, the compiler cannot import a package whose archive is in the
# mount. It can if only the sources and its output are there.
printf 'package greeting\nconst Text = "hello"\n' >greeting.go
printf 'package main\nimport "greeting"\nfunc main() { println(greeting.Text) }\n' >main.go
compiler=$(go env GOTOOLDIR)/compile
"$compiler" -pack -p greeting greeting.go
cd "$B"
"$compiler" -p main -I . main.go 2>&1 | grep -o 'no such device' || true
mv greeting.a "$SCRATCH"
"$compiler" -p main -I "$SCRATCH" main.go
ls ./*.o
