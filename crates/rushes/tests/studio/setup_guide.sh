#!/usr/bin/env bash
# setup_guide.sh GUIDE SCRATCH
# Types each `host$ command` line of the guide on a machine of its own: its own network, host name
# and home folder. They share /srv. Run it in new process, network and mount namespaces, which end with it.
set -euo pipefail
guide=$1 scratch=$2
declare -A machines

ip link add switch up type bridge
mapfile -t lines < <(grep -E '^[a-z0-9-]+\$ ' "$guide")
mapfile -t hosts < <(printf '%s\n' "${lines[@]%%\$*}" | sort -u)
for n in "${!hosts[@]}"; do
    echo "10.0.0.$((n + 1)) ${hosts[n]}.example.com"
done >"$scratch/hosts"
mount --bind "$scratch/hosts" /etc/hosts
mkdir "$scratch/srv"

on() {
    nsenter --target "${machines[$1]}" --net --uts --mount \
        env -i "PATH=$PATH" "HOME=$scratch/$1" bash -c "$2" </dev/null
}

for n in "${!hosts[@]}"; do
    host=${hosts[n]}
    mkdir "$scratch/$host"
    unshare --net --uts --mount sleep infinity &
    machines[$host]=$!
    until [ "$(cat "/proc/$!/comm")" = sleep ]; do sleep 0.01; done
    ip link add "port$n" up master switch type veth peer eth0 netns $!
    on "$host" "hostname $host && mount --bind $scratch/srv /srv && ip link set lo up &&
        ip address add 10.0.0.$((n + 1))/24 dev eth0 && ip link set eth0 up"
done

token=
for line in "${lines[@]}"; do
    echo "$line"
    host=${line%%\$*} command=${line#*\$ }
    command=${command/TOKEN/$token}
    case $command in
    "rushes invite"*) token=$(on "$host" "$command") ;;
    "rushes hub run"* | "rushes store run"* | "rushes peer"*) on "$host" "$command" & ;;
    "rushes mount"*)
        on "$host" "$command" &
        until on "$host" "mountpoint -q ${command#rushes mount }"; do sleep 0.1; done
        ;;
    *) on "$host" "$command" ;;
    esac
done

on hub-1 "rushes admin status"
# Every machine's placeholder and every node that was started must still be running.
test -z "$(jobs -n | grep -v Running)"
