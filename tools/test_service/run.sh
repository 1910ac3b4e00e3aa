#!/bin/sh
# Installs a node as docs/operating.md says, in a virtual machine that has systemd, only cgroup v2 and
# no network, and runs native commands on it. It needs root and QEMU, takes minutes, and is not in CI.
#
#     debootstrap --variant=minbase --include=systemd-sysv,udev,dbus,kmod,procps,linux-image-cloud-amd64 trixie ROOT
#     tools/test_service/run.sh target/release/kiln ROOT
set -eu
here=$(dirname "$0") root=$2 work=$(mktemp -d)
trap 'rm -r "$work"' EXIT

strip -o "$root/usr/local/bin/kiln" "$1"
cp "$here/guest.sh" "$here/../../docs/kiln.service" "$root/root/"
mkfs.ext4 -q -d "$root" "$work/disk" 8G
qemu-system-x86_64 -accel tcg -cpu max -smp 4 -m 6G -nographic -nic none -no-reboot \
    -drive "file=$work/disk,format=raw,if=virtio,cache=unsafe" \
    -kernel "$root"/boot/vmlinuz-* -initrd "$root"/boot/initrd.img-*64 \
    -append 'root=/dev/vda rw console=ttyS0 quiet panic=1 systemd.run=/root/guest.sh' </dev/null |
    tee "$work/log"
grep -q 'all is well' "$work/log"
