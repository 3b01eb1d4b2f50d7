# Two builds share sources, a build cache and a temporary directory in the mount.
# The compiler maps its inputs, and the linker writes through a shared mapping.
export GOTOOLCHAIN=local GOPROXY=off GOFLAGS='-trimpath -buildvcs=false -p=4' CGO_ENABLED=0
go telemetry off
mkdir -p module/greeting tmp
printf 'module example/hello\ngo 1.21\n' >module/go.mod
printf 'package greeting\nconst Text = "hello"\n' >module/greeting/greeting.go
printf 'package main\nimport "example/hello/greeting"\nfunc main() { println(greeting.Text) }\n' >module/main.go
build() { GOCACHE=$PWD/cache GOTMPDIR=$PWD/tmp go build -C module -o "../program$1" "${@:2}" .; }

run_workers 2 build
cmp program0 program1
assert_equal hello "$("$B/program0" 2>&1)"
assert_equal '' "$(cd "$B" && build 2 -v 2>&1)"

sed -i s/hello/howdy/ module/greeting/greeting.go
(cd "$B" && build 0 -v)
assert_equal howdy "$(./program0 2>&1)"
sha256sum program?
ls -A tmp
