# shellcheck shell=bash
# What the benchmark scripts share. They need Linux, jq, curl and iproute2's ss.
#
# A script keeps its reports and logs in $OUT, and its stores' data in $data, which goes when it
# ends. It collects its results with `row` and `note`, and they are printed last even if it fails.
set -euo pipefail
export LC_ALL=C

root=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
: "${BIN:=$root/target/release}" "${OUT:=$root/scratch/${0##*/}}"
lab=$BIN/quorate-lab
quorate=$BIN/quorate
# The load generator may be another build's, so that two builds meet the same load.
generator=${GENERATOR:-$lab}
[[ -x $lab && -x $quorate ]] || { echo "$lab is missing: run cargo build --release" >&2; exit 2; }

# Everything started from here inherits these cores.
[[ -z ${CORES:-} ]] || taskset --pid --cpu-list "$CORES" $$ >/dev/null
mkdir -p "$OUT"
data=$(mktemp -d "$OUT/data.XXXXXX")
cluster=$data/quorate
export QUORATE_CONFIG=$cluster/client/client.toml
pids=()
rows=()
notes=()
: >"$OUT/failures"

# spawn COMMAND...: runs it in the background, until `stop` or `reap`.
spawn() {
    "$@" &
    pids+=($!)
}

# reap PID: waits for something that was spawned, and returns its status.
reap() {
    local at
    for at in "${!pids[@]}"; do
        [[ ${pids[at]} != "$1" ]] || unset "pids[at]"
    done
    wait "$1" 2>/dev/null
}

# Ends everything that was spawned, and deletes the stores' data.
stop() {
    local pid
    for pid in "${pids[@]}"; do
        kill "$pid" 2>/dev/null || true
        reap "$pid" || true
    done
    # A cluster keeps its runtime directories outside its own.
    [[ ! -f $cluster/settings.json ]] || "$quorate" dev clean --dir "$cluster" || true
    find "$data" -mindepth 1 -delete
}

finish() {
    local status=$?
    stop
    rmdir "$data"
    if ((${#rows[@]})); then
        printf '%s\n' "${rows[@]}" | awk -F '\t' '
            { for (n = 1; n <= NF; n++) if (length(cell[NR, n] = $n) > width[n]) width[n] = length($n)
              cells[NR] = NF }
            END { for (r = 1; r <= NR; r++) {
                printf "%-*s", width[1], cell[r, 1]
                for (n = 2; n <= cells[r]; n++) printf "%*s", width[n] + 2, cell[r, n]
                print "" } }'
    fi
    ((${#notes[@]} == 0)) || printf '%s\n' "${notes[@]}"
    [[ ! -s $OUT/failures ]] || { head -n 3 "$OUT/failures" | cut -c -160; status=1; }
    exit "$status"
}
trap finish EXIT

# row CELL...: adds a line to the table. A tab also separates cells.
row() {
    local IFS=$'\t'
    rows+=("$*")
}

# note TEXT...: adds a line below the table.
note() { notes+=("$*"); }

# await WHAT COMMAND...: waits up to two minutes for the command to succeed.
await() {
    local pid deadline=$((SECONDS + 120))
    while ((SECONDS < deadline)); do
        "${@:2}" 2>/dev/null && return
        for pid in "${pids[@]}"; do
            kill -0 "$pid" 2>/dev/null || break 2
        done
        sleep 0.05
    done
    note "FAILED waiting for $1: see the logs in $OUT"
    exit 1
}

# start_cluster FLAG...: starts a new cluster in $cluster, in place of any other. f is $FAULTS, or 3.
# Set UNORDERED for gateways with --unordered-pipelines.
start_cluster() {
    stop
    spawn "$lab" cluster --dir "$cluster" --faults "${FAULTS:-3}" --base-port 0 ${UNORDERED:+--unordered-pipelines} "$@" &>"$OUT/quorate.log"
    await "the cluster" test -f "$cluster/dev.json"
}

# start_etcd PROGRAM: starts $MEMBERS members from port $PORT on, in place of any other store. It sets
# $etcd_store to the load generator's flags for them.
start_etcd() {
    stop
    : "${PORT:=23700}" "${MEMBERS:=3}"
    local peers='' members=''
    for ((n = 0; n < MEMBERS; n++)); do
        peers+=,m$n=http://127.0.0.1:$((PORT + MEMBERS + n))
        members+=,127.0.0.1:$((PORT + n))
    done
    for ((n = 0; n < MEMBERS; n++)); do
        local client=http://127.0.0.1:$((PORT + n)) peer=http://127.0.0.1:$((PORT + MEMBERS + n))
        spawn "$1" --name "m$n" --data-dir "$data/etcd$n" --initial-cluster "${peers#,}" \
            --listen-client-urls "$client" --advertise-client-urls "$client" \
            --listen-peer-urls "$peer" --initial-advertise-peer-urls "$peer" \
            --quota-backend-bytes $((8 << 30)) --experimental-warning-apply-duration 1m \
            2>"$OUT/etcd$n.log"
        await etcd test -d "$data/etcd$n"
    done
    for ((n = 0; n < MEMBERS; n++)); do
        await etcd grep -q 'ready to serve client requests' "$OUT/etcd$n.log"
    done
    # shellcheck disable=SC2034
    etcd_store=(--etcd "${members#,}" --server-pid "$(IFS=,; echo "${pids[*]}")")
}

# manifest FILTER: reads the cluster's dev.json.
manifest() { jq -r "$1" "$cluster/dev.json"; }

# preload FLAG...: writes every key of a run.
preload() { "$generator" bench --dir "$cluster" --preload only "$@" >&2; }

# preload_aged CONFIG FLAG...: the same for that client, with two records to a signature. Years of
# skewed overwrites leave a store so.
preload_aged() {
    local aged
    aged=$(mktemp "$data/aged.XXXXXX")
    { sed '/^\[tuning\]/,$d' "$1"; printf '[tuning]\nbatch_items = 2\n'; } >"$aged"
    "$lab" bench --config "$aged" --preload only "${@:2}" >&2
}

# Takes the replicas' sealed segments out of the page cache every few seconds, until it is stopped.
keep_cold() {
    local dir
    while :; do
        for dir in $(manifest '.nodes[].data_dir'); do
            find "$dir" -name '*.log' | sort | head -n -1 | xargs -r -I {} dd if={} iflag=nocache count=0 status=none
        done 2>/dev/null || true
        sleep 3
    done
}

# begin NAME FLAG...: starts the load generator on the cluster, and sets $running for `end`.
begin() {
    echo "running $1" >&2
    rm -f "$OUT/$1.json"
    spawn "$generator" bench --dir "$cluster" --json "$OUT/$1.json" "${@:2}" >"$OUT/$1.txt" 2>"$OUT/$1.log"
    running=$!
}

# end NAME PID: waits for it. After a wrong answer or no success the script goes on, and then fails.
end() { reap "$2" || echo "FAILED $1: $(head -n 1 "$OUT/$1.log")" >>"$OUT/failures"; }

# measure NAME FLAG...: runs the load generator on the cluster.
measure() {
    begin "$@"
    end "$1" "$running"
}

# shellcheck disable=SC2016
definitions='
    def fixed($places): pow(10; $places) as $scale | . * $scale | round / $scale;
    def ms: if . then . / 1000 | fixed(if . < 10 then 2 else 0 end) else "failed" end;
    def over($base): if . and $base and $base > 0 then . / $base | fixed(2) else "-" end;
    def rate: .counts.ops_per_second | round;
    def per_cpu: .ops_per_cpu_second // 0 | round;
    def errors: .counts.errors;
    def p99_us($kind): .latency[$kind].p99_us;
    def p99($kind): p99_us($kind) | ms;
    def worst($quantile): [.latency[][$quantile]] | if length > 0 and all then max else null end;
'

# report NAME FILTER [BASE]: prints cells from a run's report. The filter has BASE's as $base.
report() {
    jq -r --slurpfile bases "$OUT/${3:-$1}.json" \
        "$definitions \$bases[0] as \$base | [$2] | @tsv" "$OUT/$1.json" 2>/dev/null || echo failed
}

# calc EXPRESSION: arithmetic with fractions.
calc() { jq -nr "$definitions $1"; }

# metric_of PID ADDRESS NAME: a metric of the replica that serves at ADDRESS, from its other port.
metric_of() {
    local at
    at=$(ss -tlnpH | awk -v own="pid=$1," -v served="$2" 'index($0, own) && $4 != served { print $4 }')
    [[ $at ]] && curl -sf --noproxy '*' "http://$at/metrics" | awk -v name="quorate_replica_$3" '$1 == name { print $2 }'
}

# peak_mib PID: the most memory that a process has had resident.
peak_mib() { awk '$1 == "VmHWM:" { print int($2 / 1024) }' "/proc/$1/status"; }

# time_runs COUNT COMMAND...: prints the median and the longest time, in milliseconds.
time_runs() {
    local n began
    for ((n = 0; n < $1; n++)); do
        began=${EPOCHREALTIME/./}
        "${@:2}" >/dev/null 2>>"$OUT/commands.log" || echo "FAILED: ${*:3}" >>"$OUT/failures"
        echo $((${EPOCHREALTIME/./} - began))
    done | jq -rs "$definitions"' sort | [.[length / 2 | floor], last | ms] | @tsv'
}
