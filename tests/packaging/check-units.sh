#!/bin/bash
# Runs as a service in the container of scripts/test-deb.sh, with one etcd member, one coordinator and one worker.
set -euo pipefail
trap 'echo "FAILED in line $LINENO"; journalctl --no-pager --lines 40 --unit "pipesort-*"' ERR
units=(pipesort-{etcd,coordinator,worker,mount})
export PIPESORT_CLUSTER=/etc/pipesort/client.toml DEBIAN_FRONTEND=noninteractive

wait_until() {
  for _ in {1..120}; do
    if "$@" &>/dev/null; then return; fi
    sleep 0.5
  done
  "$@"
}

is_worker_up() { pipesort nodes | grep --quiet ' up '; }
is_mount_correct() { cmp /mnt/pipesort/.local/sorted/part-0000000.dat /root/expected; }
count_listeners() { ss --no-header --listening --tcp | wc --lines; }
has_new_process() { [[ $(systemctl show --value --property MainPID "$1") != @(0|"$2") ]]; }

echo "== The installation starts nothing"
apt-get install --yes --quiet=2 /pipesort.deb >/dev/null
(($(count_listeners) == 0))
systemd-analyze verify "${units[@]/%/.service}"

echo "== An invalid configuration is not retried"
echo 'unknown = 1' >/etc/pipesort/worker.toml
systemctl start pipesort-worker
wait_until systemctl is-failed pipesort-worker

echo "== The examples form a cluster"
echo '127.0.0.1 sort1.example.com sort2.example.com sort3.example.com node17.example.com' >>/etc/hosts
pipesort credentials create --directory /etc/pipesort/credentials --host=sort{1,2,3}.example.com >/dev/null
chown -R pipesort: /etc/pipesort/credentials
install -d -o pipesort -g pipesort /disk{1..4}/{pipesort,incoming,sorted}
cp /usr/share/pipesort/{etcd.yaml,coordinator.toml,worker.toml,client.toml} /etc/pipesort/
sed -i 's/,sort2=.*//' /etc/pipesort/etcd.yaml
sed -i 's/56GB/256MiB/' /etc/pipesort/worker.toml
# In the worst order.
for index in 3 2 1 0; do systemctl --quiet enable --now "${units[index]}"; done
wait_until is_worker_up
pipesort --quiet generate input --records 1e6
pipesort --quiet sort input sorted
pipesort --quiet export sorted night
pipesort --quiet get sorted /root/expected
wait_until is_mount_correct
pipesort-etcdctl endpoint health

echo "== Only the group pipesort reads the mount"
useradd --groups pipesort consumer
runuser --user consumer -- head --bytes 100 /mnt/pipesort/sorted/part-0000000.dat >/dev/null
if runuser --user nobody -- ls /mnt/pipesort 2>/dev/null; then false; fi

echo "== A killed service is restarted"
for unit in "${units[@]}"; do
  process_id=$(systemctl show --value --property MainPID "$unit")
  kill -KILL "$process_id"
  wait_until has_new_process "$unit" "$process_id"
  wait_until pipesort --quiet verify sorted --input input
  wait_until is_mount_correct
done

echo "== A stop is clean"
for index in 3 2 1 0; do
  systemctl stop "${units[index]}"
  [[ $(systemctl show --value --property Result "${units[index]}") == success ]]
done
if mountpoint --quiet /mnt/pipesort; then false; fi
systemctl start "${units[@]}"
wait_until is_mount_correct

echo "== An upgrade leaves the services running"
process_id=$(systemctl show --value --property MainPID pipesort-worker)
dpkg --install /pipesort.deb >/dev/null
[[ $(systemctl show --value --property MainPID pipesort-worker) == "$process_id" ]]

echo "== The removal stops the services, and keeps the data"
apt-get purge --yes --quiet=2 pipesort >/dev/null
if pgrep --list-full 'pipesort|etcd'; then false; fi
(($(count_listeners) == 0))
[[ -z $(find /etc/systemd -name 'pipesort-*') && -d /var/lib/pipesort/etcd && -d /etc/pipesort/credentials ]]
if mountpoint --quiet /mnt/pipesort; then false; fi
echo "== All checks passed"
