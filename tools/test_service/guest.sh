#!/bin/bash
# What run.sh runs inside its virtual machine.
set -eu
exec </dev/null > >(cat >/dev/console) 2>&1
trap 'echo "failed at line $LINENO"; journalctl -u kiln -n 30 --no-pager' ERR
export HOME=/root KILN_CLUSTER=/root/farm
cd

expect() { # A pattern, and a command that must print it.
    output=$("${@:2}" 2>&1) || true
    echo "${*:2}: $output"
    [[ $output =~ $1 ]]
}
within() { timeout "$1" sh -c "until $2; do sleep 0.1; done"; }
native() { kiln exec --image "$image" "$@"; }
start_sleeper() {
    native --no-cache sh -c 'sleep 999 & sleep 999' &
    within 120 'pgrep -fx "sleep 999"'
}

kiln cluster plan a=127.0.0.1:7400 --native --slots 2 --memory 3GiB --disk 4GiB
useradd --system kiln
install -d -o kiln -m 700 /var/lib/kiln
install -o kiln -m 600 farm/config/a/{node.toml,credential.pem} /var/lib/kiln/

cp kiln.service /etc/systemd/system/
systemctl start kiln
within 120 'journalctl -u kiln | grep /dev/fuse'
sed -i -E '/^PrivateDevices/d; s/^#([A-Z])/\1/' /etc/systemd/system/kiln.service
systemctl daemon-reload
systemctl restart kiln
within 120 'kiln cluster bootstrap'

programs=$(echo /usr/bin/{sh,cat,id,mv,nproc,ps,sleep,tail})
mkdir -p image source/folder
cp -L --parents $programs $(ldd $programs | grep -o '/lib[^ ]*' | sort -u) image
image=$(kiln put image)

expect '^kiln$' ps -o user= -p "$(systemctl show -P MainPID kiln)"
expect '1000.2' native --cores 2 sh -c 'id -u; nproc'
expect ' 2 .* ps' native ps -e
expect 'moved' native --dir source::/src sh -c 'mv /src/folder /src/moved; echo /src/*'
expect 'No such file' native cat /var/lib/kiln/node.toml
expect 'out of memory' native --memory 64MiB sh -c 'tail /dev/zero; true'
expect '^0$' systemctl show -P NRestarts kiln

start_sleeper
kill -STOP "$(systemctl show -P MainPID kiln)"
within 10 '! pgrep -fx "sleep 999" >/dev/null'
kill -CONT "$(systemctl show -P MainPID kiln)"
within 120 'pgrep -fx "sleep 999"'
kill -KILL "$(systemctl show -P MainPID kiln)"
within 2 '! pgrep -fx "sleep 999" >/dev/null'
within 120 'pgrep -fx "sleep 999"'
expect 'again' native sh -c 'echo again'

systemctl stop kiln
expect '^success$' systemctl show -P Result kiln
expect '^$' pgrep -u kiln
expect '^$' find /sys/fs/cgroup -name 'kiln*'
echo all is well >/dev/console
