# MooseFS: a master and three chunkservers, two copies, no trash, default caches.

# It will not hand out loopback addresses, so this private network gets another.
host=192.0.2.1
ip address add $host/32 dev lo

settings() { printf '%s\n' "WORKING_USER=root" "WORKING_GROUP=root" "NICE_LEVEL=0" "DATA_PATH=$1" "${@:2}" >"$1/settings"; }

mkdir "$dir/master" "${mounts[@]}"
printf 'MFSM NEW' >"$dir/master/metadata.mfs"
echo "* / rw,alldirs,admin,maproot=0:0" >"$dir/master/exports"
settings "$dir/master" "EXPORTS_FILENAME=$dir/master/exports"
background master mfsmaster -f -c "$dir/master/settings"
eventually bash -c "exec 3<>/dev/tcp/$host/9420"

for n in 1 2 3; do
	mkdir -p "$dir/chunks$n/disk"
	echo "$dir/chunks$n/disk" >"$dir/chunks$n/disks"
	settings "$dir/chunks$n" "HDD_CONF_FILENAME=$dir/chunks$n/disks" "MASTER_HOST=$host" "CSSERV_LISTEN_PORT=$((9500 + n))"
	background "chunks$n" mfschunkserver -f -c "$dir/chunks$n/settings"
done

for mountpoint in "${mounts[@]}"; do
	background "${mountpoint##*/}" mfsmount -f -H $host -o mfsnice=0 "$mountpoint"
done
eventually mfssetgoal 2 "${mounts[0]}"
mfssettrashtime 0 "${mounts[0]}"

# The first write waits until the chunkservers have registered, which no load should pay for.
echo >"${mounts[0]}/first"
rm "${mounts[0]}/first"
