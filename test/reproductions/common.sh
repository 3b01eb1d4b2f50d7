# shellcheck shell=bash disable=SC2034 # The scripts that source this file use its variables.
# Shared by the reproduction scripts. The first argument of each script is the nelfs binary.
set -u
nelfs_binary=$(readlink -f "${1:?usage: $0 NELFS_BINARY}")
script_directory=$(dirname "$(readlink -f "$0")")
work_directory=$(mktemp -d)
chmod 755 "$work_directory"
cluster_directory=$work_directory/cluster
mount0=$cluster_directory/mnt/client0/vol0
mount1=$cluster_directory/mnt/client1/vol0
PYTHON=/usr/bin/python3

# start_cluster [OPTION...] starts one server and two clients, with users ann (2001) and bob (2002).
start_cluster() {
    printf 'root:x:0:0::/:/bin/sh\nann:x:2001:2001::/:/bin/sh\nbob:x:2002:2002::/:/bin/sh\n' >"$work_directory/passwd"
    printf 'root:x:0:\nann:x:2001:\nbob:x:2002:\nrender:x:3000:ann\n' >"$work_directory/group"
    trap stop_cluster EXIT
    timeout 120 "$nelfs_binary" cluster up --dir "$cluster_directory" --servers 1 --clients 2 \
        --passwd-file "$work_directory/passwd" --group-file "$work_directory/group" "$@" >"$work_directory/up.log" 2>&1 ||
        { cat "$work_directory/up.log"; exit 2; }
}

stop_cluster() {
    cd /
    timeout 60 "$nelfs_binary" cluster down --dir "$cluster_directory" >/dev/null 2>&1 && rm -rf --one-file-system "$work_directory"
}

# run_as UID COMMAND... runs COMMAND with that uid and gid, and no supplementary group.
run_as() {
    local uid=$1
    shift
    setpriv --reuid "$uid" --regid "$uid" --clear-groups "$@"
}

# start_outage_cluster DEFAULT_SECONDS [OPTION...] starts a cluster with one client, for run_outage. The environment may set
# OUTAGE (pause or partition), OUTAGE_SECONDS, and HARD=false. A partition needs a network namespace of its own: see
# jobs_through_long_partition.sh. With SERVER_BINARY, the servers run that release.
start_outage_cluster() {
    outage_seconds=${OUTAGE_SECONDS:-$1}
    if [[ -z ${SERVER_BINARY:-} ]]; then
        start_cluster --clients 1 --hard="${HARD:-true}" --lease 15m "${@:2}"
        return
    fi
    nelfs_binary=$SERVER_BINARY start_cluster --clients 1 "${@:2}"
    sed -i "1i hard = ${HARD:-true}" "$cluster_directory/client0/config.toml"
    kill "$(cat "$cluster_directory/client0/pid")"
    "$nelfs_binary" cluster start --dir "$cluster_directory" client0 || exit 2
}

# run_outage makes server0 unreachable for outage_seconds. A partition drops every packet of the network namespace.
run_outage() {
    if [[ ${OUTAGE:-pause} == partition ]]; then
        [[ $(readlink /proc/self/ns/net) != "${OUTER_NETWORK_NAMESPACE:?}" ]] || exit 2
        tc qdisc add dev lo root tbf rate 8bit burst 1 limit 1 || exit 2
        sleep "$outage_seconds"
        tc qdisc del dev lo root
    else
        kill -STOP "$(cat "$cluster_directory/server0/pid")"
        sleep "$outage_seconds"
        kill -CONT "$(cat "$cluster_directory/server0/pid")"
    fi
}
