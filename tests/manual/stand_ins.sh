# shellcheck shell=bash
# Stand-ins that keep each machine of the guides in a directory here, with its processes on loopback.

machine=$PWD/machines/local

# Puts the system's paths under the current machine's directory.
localise() {
    sed -E "s#(/etc|/var/lib|/run|/usr/local/bin)/quorate#$machine&#g; s#\"0\.0\.0\.0:#\"127.0.0.1:#"
}

# ssh [-n] HOST sudo COMMAND...
ssh() {
    if [[ $1 == -n ]]; then
        ssh "${@:2}" </dev/null
    else
        machine=$PWD/machines/$1 sudo "${@:3}"
    fi
}

# sudo [-u USER] COMMAND...
sudo() {
    local words
    if [[ $1 == -u ]]; then shift 2; fi
    mkdir -p "$machine/usr/local/bin"
    mapfile -t words < <(printf '%s\n' "$@" | sed '/^-o$/{n;s/.*/0/}' | localise)
    case $1 in
    useradd) ;;
    systemctl) restart_unit "${words[-1]}" ;;
    tee) localise | "${words[@]}" ;;
    *) "${words[@]}" ;;
    esac
}

# Runs the command of a shipped unit, after stopping any earlier run.
restart_unit() {
    local pid_file=$machine/$1.pid words
    if [[ -e $pid_file ]]; then
        kill "$(<"$pid_file")"
        while [[ -e /proc/$(<"$pid_file") ]]; do sleep 0.05; done
    fi
    mkdir -p "$machine/run/$1"
    read -ra words < <(
        sed -z 's/\\\n//g' "$ROOT/deploy/$1.service" | sed -n 's#^ExecStart=/usr/local/bin/##p' |
            sed 's/--socket-group [^ ]*/--socket-group root/' | localise
    )
    "${words[@]}" &>>"$machine/$1.log" </dev/null &
    echo $! >"$pid_file"
}

# The binaries have been built already.
cargo() {
    [[ $* == "build --release" ]]
    mkdir target
    ln -s "$BIN" target/release
}
