#!/usr/bin/env bash
# Follows docs/install.md from the install of /old.deb, through the upgrade to /new.deb, to the purge.
# scripts/test-package runs it under systemd, in a container that is thrown away.
exec >/result/log 2>&1
set -euxo pipefail
plant=/var/lib/vplc/plant.toml
hosts=(a b c)

ask() { runuser -u vplc -- vplc "$1" $plant "${@:2}"; }
says() { [[ $("${@:2}") == *"$1"* ]]; }
protected() { says "3 of 3 hosts up. Controllers: 1 protected" ask status; }
pids() { systemctl show --property MainPID --value vplc-host@{a,b,c} vplc-field@field; }
keeps_setting() { says 1234 ask read tank Setpoint; }

# Reads register 0 on the usual port, which takes a right that only the unit gives.
serves_setting() (
  exec 3<>/dev/tcp/127.0.1.11/502 || exit
  printf '\0\1\0\0\0\6\1\3\0\0\0\1' >&3
  (($(timeout 2 od --address-radix=n --format=u2 --endian=big --skip-bytes=9 --read-bytes=2 <&3) == 1234))
)

await() {
  for _ in {1..150}; do
    "$@" && return
    sleep 0.2
  done
  return 1
}

trap 'journalctl --no-pager --lines 60 --unit "vplc-*"' ERR

dpkg --install /old.deb
vplc init /tmp/first
cp -r /tmp/first/. /var/lib/vplc
chown -R vplc: /var/lib/vplc
ask check
for host in "${hosts[@]}"; do ask format "$host"; done
systemctl enable --now vplc-field@field vplc-host@{a,b,c}
await protected
ask write tank Setpoint 1234

before=$(pids)
dpkg --install /new.deb
[[ $(pids) == "$before" ]]
for host in "${hosts[@]}"; do
  systemctl restart "vplc-host@$host"
  await protected
done
keeps_setting
ask upgrade --commit

# Hosts that are told at once take turns, so the first run goes on.
systemctl restart vplc-host@{a,b,c}
await protected
(($(journalctl --unit 'vplc-*' | grep --count event=run_began) == 1))
ask shutdown
sleep 3 # Longer than RestartSec.
[[ $(systemctl is-active vplc-host@{a,b,c} | sort -u) == inactive ]]
systemctl restart vplc-field@field
mkdir /etc/systemd/system/vplc-host@.service.d
printf '[Service]\nEnvironment=TURN_WAIT=3s\n' >/etc/systemd/system/vplc-host@.service.d/wait.conf
systemctl daemon-reload
systemctl start vplc-host@{a,b,c}
await protected
keeps_setting

runuser -u nobody -- sh -c 'cd /tmp && vplc generate small --hosts 3 --controllers 100ms=3'
# Status 3 says only that the machine was late.
runuser -u nobody -- vplc drill /tmp/small/plant.toml --duration 3s --kills 1 || (($? == 3))

before=$(pids)
systemctl kill --signal KILL vplc-host@a
await says 1 systemctl show --property NRestarts --value vplc-host@a
await protected

# Hosts that did not end their runs in order would come back with the controller lost.
dpkg --remove vplc
[[ $(pids | tr -d '0\n') == "" ]]
dpkg --install /new.deb
printf '%s\n' '[modbus_server]' '[[expose]]' 'tag = "tank.Setpoint"' 'register = 0' 'as = "INT"' >>$plant
systemctl start vplc-field@field vplc-host@{a,b,c}
await protected
keeps_setting
ask deploy
await serves_setting

dpkg --purge vplc
rm -r /etc/systemd/system/vplc-host@.service.d
[[ $(pids | tr -d '0\n') == "" ]]
[[ $(find /etc/systemd -name 'vplc*') == "" ]]
[[ $(systemctl list-units --all --no-legend 'vplc-*') == "" ]]
[[ -f /var/lib/vplc/keys/read.token ]]
touch /result/passed
