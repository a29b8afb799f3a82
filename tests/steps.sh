# shellcheck shell=bash
# Runs steps side by side. Each has its own log, and any of them can fail the run.

logs=$(realpath -m "${CARGO_TARGET_DIR:-target}/logs")
mkdir -p "$logs"
declare -A steps=()
# No step outlives a run that ends early.
trap wait EXIT

# step NAME COMMAND...: starts the command. A function runs under `set -e`, as if it were a script.
step() {
    (
        # Bash starts a background command deaf to Ctrl-C.
        trap - INT QUIT
        SECONDS=0
        trap 'echo "$SECONDS s"' EXIT
        ("${@:2}")
    ) </dev/null &>"$logs/$1.log" &
    steps[$1]=$!
}

# finish_steps [NAME...]: waits for those of these steps that were started, or else for all.
# It prints the log of each that failed, and fails if any did.
finish_steps() {
    local name passed=() failed=()
    (($#)) || set -- "${!steps[@]}"
    for name; do
        [[ -v steps[$name] ]] || continue
        if wait "${steps[$name]}"; then passed+=("$name"); else failed+=("$name"); fi
        unset "steps[$name]"
    done
    for name in "${failed[@]}"; do
        echo "==== The log of $name"
        cat "$logs/$name.log"
    done
    for name in "${passed[@]}"; do echo "ok: $name, $(tail -n 1 "$logs/$name.log")"; done
    for name in "${failed[@]}"; do echo "FAILED: $name, see $logs/$name.log"; done
    ((${#failed[@]} == 0))
}
