# Stand-ins that keep each of the deployment guide's servers in a directory here, on loopback.

services=()
trap 'kill "${services[@]}"; wait' EXIT

# ssh [-n] HOST sudo [-u USER] COMMAND...
ssh() {
    if [[ $1 == -n ]]; then
        ssh "${@:2}" < /dev/null
        return
    fi
    local root=$PWD/machines/$1 words
    local localise="s#/\(etc\|var/lib\|run\)/quorate#$root&#g; s#\"0\.0\.0\.0:#\"127.0.0.1:#"
    shift 2
    if [[ $1 == -u ]]; then shift 2; fi
    mapfile -t words < <(printf '%s\n' "$@" | sed "$localise")
    case $1 in
    install) mkdir -p "${words[-1]}" ;;
    systemctl)
        quorate serve --config "$root/etc/quorate/replica.toml" &> "$root/log" < /dev/null &
        services+=($!)
        ;;
    *) sed "$localise" | "${words[@]}" ;;
    esac
}

